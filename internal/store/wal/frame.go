package wal

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/view"
)

// The log is a row of segment files, and a segment is a row of frames. A frame
// is what one sync wrote, and counts whole or not at all:
//
//	frame:  checksum (4), number (8), size (4), records, zeros to the end of the page
//	record: checksum (4), size (4), chain (2), generation, applied, previous view,
//	        time, view, seq (8 each), effects
//
// Frames are numbered through all segments, and each is written only after the
// one before is on disk. So a crash can tear the last alone: a bad frame with
// a good one after it is damage. Frames start on a page of their own, so that
// a torn write spoils nothing that was synced.
//
// Checksums start from the segment's random salt and the offset. What a
// recycled file held before thus never passes, nor does a user's value that
// was made to look like a frame.
const (
	pageSize        = 4096
	frameHeaderLen  = 16
	recordHeaderLen = 42 + disk.PositionBytes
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
}

// place is where a record lies. It has no pointer, so millions cost the collector nothing.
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
	records []record
	places  []place
}

func (f *frame) size() int {
	size := frameHeaderLen
	for i := range f.records {
		size += recordHeaderLen + len(f.records[i].entry.Effects)
	}
	return size
}

// encode fills out, which has the frame's size in whole pages, and sets f.places.
func (f *frame) encode(out []byte, id segmentID, offset int) {
	be, b := binary.BigEndian, out[:frameHeaderLen]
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

// parse reads the frame at offset in a segment's bytes, and returns where the
// next would start. The entries point into data.
func (f *frame) parse(data []byte, id segmentID, offset int) (next int, ok bool) {
	number, size, ok := parseFrameHeader(data, id, offset)
	end := offset + size
	if !ok || end > len(data) {
		return 0, false
	}
	f.number, f.records, f.places = number, f.records[:0], f.places[:0]
	for at := offset + frameHeaderLen; at < end; {
		r, ok := parseRecord(data[at:end], id, at)
		if !ok {
			return 0, false
		}
		size := recordHeaderLen + len(r.entry.Effects)
		f.records, f.places = append(f.records, r), append(f.places, place{id, uint32(at), uint32(size)})
		at += size
	}
	return roundToPage(end), true
}

// parseRecord reads the record that b starts with. The entry points into b.
func parseRecord(b []byte, id segmentID, offset int) (r record, ok bool) {
	if len(b) < recordHeaderLen {
		return r, false
	}
	be := binary.BigEndian
	size := int(be.Uint32(b[4:]))
	if size < recordHeaderLen || size > len(b) || be.Uint32(b) != id.checksum(offset, b[4:size]) {
		return r, false
	}
	r.chain, r.generation, r.applied = view.ChainID(be.Uint16(b[8:])), be.Uint64(b[10:]), view.Seq(be.Uint64(b[18:]))
	r.entry = kv.Entry{
		PrevView: view.Number(be.Uint64(b[26:])), Time: kv.Timestamp(be.Uint64(b[34:])),
		Position: disk.ParsePosition(b[42:]), Effects: b[recordHeaderLen:size:size],
	}
	return r, true
}
