package wal

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// The log is a row of segment files, and a segment is a row of frames. A frame is what one sync wrote:
//
//	frame:  checksum (4), number (8), size (4), tips, records, zeros to the end of the page
//	tips:   checksum (4), size (4), and for each: chain (2), generation, view, seq (8 each)
//	record: checksum (4), size (4), chain (2), generation, applied, previous view,
//	        time, view, seq (8 each), effects
//
// Frames are numbered through all segments, and each is written only after the
// one before is on disk. So a crash can tear the last alone, which then does not count at all.
// A bad frame with a later one after it is damage. Frames start on a page of their own, so that
// a torn write spoils nothing that was synced.
//
// The tips say where the chains of the frame before now end, and once a second where all chains do.
// They are a second record of which entries exist, away from the entries themselves (D4).
// From format 8 on, those of each second are followed by marks, which say how far each chain
// has been applied (C5). A mark is written as a tip with no view, and markBit in its generation.
//
// Checksums start from the segment's random salt and the offset. What a
// recycled file held before thus never passes, nor does a user's value that
// was made to look like a frame.
const (
	pageSize        = 4096
	frameHeaderLen  = 16
	tipsHeaderLen   = 8
	tipLen          = 10 + disk.PositionBytes
	recordHeaderLen = 42 + disk.PositionBytes
	markBit         = 1 << 63
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// record is an entry as the log holds it.
type record struct {
	chain view.ChainID
	// generation is that of the chain's checkpoint. Older records are void.
	generation uint64
	// applied is how far the chain was known to be committed when this was written.
	applied view.Seq
	entry   kv.Entry
	// afterGap is for the writer: the entry is carried forward, and the one before it could not be.
	afterGap bool
}

// tip is where a chain's log ends.
type tip struct {
	chain      view.ChainID
	generation uint64
	view.Position
}

func (t tip) appendTo(b []byte) []byte {
	be := binary.BigEndian
	return disk.AppendPosition(be.AppendUint64(be.AppendUint16(b, uint16(t.chain)), t.generation), t.Position)
}

// mark says that a chain's entries up to applied have committed.
type mark struct {
	chain      view.ChainID
	generation uint64
	applied    view.Seq
}

// before returns the tip that the record was appended to.
func (r *record) before() tip { return tip{r.chain, r.generation, r.entry.Prev()} }

// place is where a record lies, or with no size, a gap in a chain's log.
// It has no pointer, so millions cost the collector nothing.
type place struct {
	segment      segmentID
	offset, size uint32
}

func (id segmentID) checksum(offset int, data []byte) uint32 {
	return crc32.Update(id.salt+uint32(offset), castagnoli, data)
}

func roundToPage(n int) int { return (n + pageSize - 1) &^ (pageSize - 1) }

// frame is a frame that is being built or has been parsed.
type frame struct {
	number  uint64
	tips    []tip
	marks   []mark
	records []record
	places  []place
}

func (f *frame) size() int {
	size := frameHeaderLen + tipsHeaderLen + tipLen*(len(f.tips)+len(f.marks))
	for i := range f.records {
		size += recordHeaderLen + len(f.records[i].entry.Effects)
	}
	return size
}

// encode fills out, which has the frame's size in whole pages, and sets f.places.
func (f *frame) encode(out []byte, id segmentID, offset int) {
	be, b := binary.BigEndian, out[:frameHeaderLen+tipsHeaderLen]
	for _, t := range f.tips {
		b = t.appendTo(b)
	}
	for _, m := range f.marks {
		b = tip{m.chain, m.generation | markBit, view.Position{Seq: m.applied}}.appendTo(b)
	}
	be.PutUint32(b[frameHeaderLen+4:], uint32(len(b)-frameHeaderLen))
	be.PutUint32(b[frameHeaderLen:], id.checksum(offset+frameHeaderLen, b[frameHeaderLen+4:]))
	f.places = f.places[:0]
	for i := range f.records {
		r, start := &f.records[i], len(b)
		size := uint32(recordHeaderLen + len(r.entry.Effects))
		b = be.AppendUint16(be.AppendUint32(b[:start+4], size), uint16(r.chain))
		b = be.AppendUint64(be.AppendUint64(be.AppendUint64(b, r.generation), uint64(r.applied)), uint64(r.entry.PrevView))
		b = be.AppendUint64(b, uint64(r.entry.Time))
		b = append(disk.AppendPosition(b, r.entry.Position), r.entry.Effects...)
		be.PutUint32(b[start:], id.checksum(offset+start, b[start+4:]))
		f.places = append(f.places, place{id, uint32(offset + start), size})
	}
	be.PutUint64(out[4:], f.number)
	be.PutUint32(out[12:], uint32(len(b)))
	be.PutUint32(out, id.checksum(offset, out[4:frameHeaderLen]))
	clear(out[len(b):])
}

// parseFrameHeader reads the header at offset in a segment's bytes.
func parseFrameHeader(data []byte, id segmentID, offset int) (number uint64, size int, ok bool) {
	be, b := binary.BigEndian, data[min(offset, len(data)):]
	if len(b) < frameHeaderLen || be.Uint32(b) != id.checksum(offset, b[4:frameHeaderLen]) {
		return 0, 0, false
	}
	size = int(be.Uint32(b[12:]))
	return be.Uint64(b[4:]), size, size >= frameHeaderLen
}

// parse reads a frame, which is data, and reports whether it is whole. The entries point into data.
func (f *frame) parse(data []byte, at place) (whole bool) {
	next, ok := f.parseTips(data, at)
	for ok && next < len(data) {
		next, ok = f.parseRecordAt(next, data, at)
	}
	return ok
}

// salvage reads the good records in a damaged frame, or in a row of frames whose headers are damaged.
// After a bad one it tries every byte, since a record's checksum passes only where it was written.
func (f *frame) salvage(data []byte, at place) {
	for next, _ := f.parseTips(data, at); next < len(data); {
		if end, ok := f.parseRecordAt(next, data, at); ok {
			next = end
		} else {
			next++
		}
	}
}

// parseTips starts on a frame, and returns where its records start.
func (f *frame) parseTips(data []byte, at place) (next int, ok bool) {
	f.tips, f.marks, f.records, f.places = f.tips[:0], f.marks[:0], f.records[:0], f.places[:0]
	b, ok := checked(data[min(frameHeaderLen, len(data)):], tipsHeaderLen, at.segment, int(at.offset)+frameHeaderLen)
	if !ok {
		return frameHeaderLen, false
	}
	be := binary.BigEndian
	for raw := range slices.Chunk(b[tipsHeaderLen:], tipLen) {
		t := tip{view.ChainID(be.Uint16(raw)), be.Uint64(raw[2:]), disk.ParsePosition(raw[10:])}
		if t.generation&markBit == 0 {
			f.tips = append(f.tips, t)
		} else {
			f.marks = append(f.marks, mark{t.chain, t.generation &^ markBit, t.Seq})
		}
	}
	return frameHeaderLen + len(b), true
}

func (f *frame) parseRecordAt(start int, data []byte, at place) (end int, ok bool) {
	offset := int(at.offset) + start
	r, ok := parseRecord(data[start:], at.segment, offset)
	if !ok {
		return 0, false
	}
	size := recordHeaderLen + len(r.entry.Effects)
	f.records, f.places = append(f.records, r), append(f.places, place{at.segment, uint32(offset), uint32(size)})
	return start + size, true
}

// checked returns the start of b, if that is a checksum, a size of at least minSize, and the bytes that they describe.
func checked(b []byte, minSize int, id segmentID, offset int) ([]byte, bool) {
	if len(b) < minSize {
		return nil, false
	}
	size := int(binary.BigEndian.Uint32(b[4:]))
	if size < minSize || size > len(b) || binary.BigEndian.Uint32(b) != id.checksum(offset, b[4:size]) {
		return nil, false
	}
	return b[:size:size], true
}

// parseRecord reads the record that b starts with. The entry points into b.
func parseRecord(b []byte, id segmentID, offset int) (r record, ok bool) {
	be := binary.BigEndian
	// No generation is that high. It spares salvage a checksum for nearly every byte that starts no record.
	if len(b) < recordHeaderLen || be.Uint32(b[10:]) != 0 {
		return r, false
	}
	if b, ok = checked(b, recordHeaderLen, id, offset); !ok {
		return r, false
	}
	r.chain, r.generation, r.applied = view.ChainID(be.Uint16(b[8:])), be.Uint64(b[10:]), view.Seq(be.Uint64(b[18:]))
	r.entry = kv.Entry{
		PrevView: view.Number(be.Uint64(b[26:])), Time: kv.Timestamp(be.Uint64(b[34:])),
		Position: disk.ParsePosition(b[42:]), Effects: b[recordHeaderLen:],
	}
	return r, true
}
