// Package snapshot is the stream in which a chain's state travels to a new replica, and is kept
// in backups. It lists the state's fields, and so does not depend on how a store lays them out.
package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// The stream is:
//
//	"picket snapshot\n"
//	chunk: version (2 bytes), chain (2), view (8), seq (8), estimated size (8)
//	chunk: a kv.Batch of Puts, in the order of keys and fields
//	       (in a replica's copy, a Delete stands for a value that is lost, a Clear for some fields, and a Forget for some keys)
//	...
//	chunk: empty
//
// A chunk is its length (4), its bytes, and the CRC-32C (4) of all chunks so
// far, so a chunk that is lost or out of place shows too. Numbers are big-endian.
const (
	streamMagic   = "picket snapshot\n"
	streamVersion = 1
	headerLen     = 4 + disk.PositionBytes + 8

	// A chunk ends at the first row past ChunkBytes.
	ChunkBytes = 256 << 10
	// MaxChunkBytes leaves room for the largest row.
	MaxChunkBytes = 16 << 20
)

// ErrBad marks a stream that is not a whole and sound snapshot.
// It says nothing about this node's own disk.
var ErrBad = errors.New("bad snapshot")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Header says what a snapshot is of.
type Header struct {
	Chain    view.ChainID
	Position view.Position
	Estimate int64 // of its size
}

// Writer writes one snapshot.
type Writer struct {
	w   io.Writer
	crc uint32
	buf []byte
}

// NewWriter writes the start of a snapshot.
func NewWriter(w io.Writer, h Header) (*Writer, error) {
	if _, err := io.WriteString(w, streamMagic); err != nil {
		return nil, err
	}
	b := binary.BigEndian.AppendUint16(nil, streamVersion)
	b = binary.BigEndian.AppendUint16(b, uint16(h.Chain))
	s := &Writer{w: w}
	return s, s.Chunk(binary.BigEndian.AppendUint64(disk.AppendPosition(b, h.Position), uint64(h.Estimate)))
}

// Chunk writes the next fields. With none it writes nothing, since an empty chunk ends the snapshot.
func (s *Writer) Chunk(puts kv.Batch) error {
	if len(puts) == 0 {
		return nil
	}
	return s.write(puts)
}

func (s *Writer) write(puts kv.Batch) error {
	s.buf = append(binary.BigEndian.AppendUint32(s.buf[:0], uint32(len(puts))), puts...)
	s.crc = crc32.Update(s.crc, castagnoli, s.buf)
	s.buf = binary.BigEndian.AppendUint32(s.buf, s.crc)
	_, err := s.w.Write(s.buf)
	return err
}

// Finish writes the end.
func (s *Writer) Finish() error { return s.write(nil) }

// Reader reads one snapshot, and no byte past its end.
type Reader struct {
	Header
	r   io.Reader
	crc uint32
	buf []byte
}

// NewReader reads the start of a snapshot, which must be of that chain.
func NewReader(r io.Reader, chain view.ChainID) (*Reader, error) {
	s := &Reader{r: r}
	if err := s.fill(len(streamMagic)); err != nil {
		return nil, err
	} else if string(s.buf) != streamMagic {
		return nil, fmt.Errorf("%w: it does not start like one", ErrBad)
	}
	b, err := s.chunk()
	if err != nil {
		return nil, err
	}
	if len(b) != headerLen || binary.BigEndian.Uint16(b) != streamVersion {
		return nil, fmt.Errorf("%w: this release reads only format version %d; use the release that wrote it", ErrBad, streamVersion)
	}
	s.Chain, s.Position = view.ChainID(binary.BigEndian.Uint16(b[2:])), disk.ParsePosition(b[4:])
	s.Estimate = int64(binary.BigEndian.Uint64(b[4+disk.PositionBytes:]))
	if s.Chain != chain {
		return nil, fmt.Errorf("%w: it is of chain %d", ErrBad, s.Chain)
	}
	return s, nil
}

// Chunks passes the chunks to use, each once it has been checked, and valid until use returns.
func (s *Reader) Chunks(use func(puts kv.Batch) error) error {
	for {
		chunk, err := s.chunk()
		if err != nil || len(chunk) == 0 {
			return err
		}
		if !kv.Batch(chunk).Valid() {
			return fmt.Errorf("%w: malformed rows", ErrBad)
		}
		if err := use(chunk); err != nil {
			return err
		}
	}
}

// Scan is NewReader and Chunks. It returns the snapshot's position.
func Scan(r io.Reader, chain view.ChainID, use func(puts kv.Batch) error) (view.Position, error) {
	s, err := NewReader(r, chain)
	if err != nil {
		return view.Position{}, err
	}
	return s.Position, s.Chunks(use)
}

// chunk returns the next chunk's bytes, which are valid until the next call.
func (s *Reader) chunk() ([]byte, error) {
	if err := s.fill(4); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(s.buf)
	if size > MaxChunkBytes {
		return nil, fmt.Errorf("%w: a chunk claims %d bytes", ErrBad, size)
	}
	s.crc = crc32.Update(s.crc, castagnoli, s.buf)
	if err := s.fill(int(size) + 4); err != nil {
		return nil, err
	}
	if s.crc = crc32.Update(s.crc, castagnoli, s.buf[:size]); s.crc != binary.BigEndian.Uint32(s.buf[size:]) {
		return nil, fmt.Errorf("%w: checksum mismatch", ErrBad)
	}
	return s.buf[:size], nil
}

func (s *Reader) fill(n int) error {
	s.buf = slices.Grow(s.buf[:0], n)[:n]
	_, err := io.ReadFull(s.r, s.buf)
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		return fmt.Errorf("%w: it is cut short", ErrBad)
	}
	return err
}
