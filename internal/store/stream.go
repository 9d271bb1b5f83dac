package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// A snapshot travels, and is kept in backups, as a stream:
//
//	"picket snapshot\n"
//	chunk: version (2 bytes), chain (2), view (8), seq (8), estimated size (8)
//	chunk: a kv.Batch of Puts, in the order of keys and fields
//	...
//	chunk: empty
//
// A chunk is its length (4), its bytes, and the CRC-32C (4) of all chunks so
// far, so a chunk that is lost or out of place shows too. Numbers are big-endian.
const (
	streamMagic   = "picket snapshot\n"
	streamVersion = 1
	headerLen     = 4 + positionLen + 8

	chunkBytes = 256 << 10 // a chunk ends at the first row past this
	// MaxChunkBytes leaves room for the largest row.
	MaxChunkBytes = 16 << 20
)

// ErrBadSnapshot marks a stream that is not a whole and sound snapshot.
// It says nothing about this node's own disk.
var ErrBadSnapshot = errors.New("bad snapshot")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type streamHeader struct {
	chain    view.ChainID
	position view.Position
	estimate int64
}

type streamWriter struct {
	w   io.Writer
	crc uint32
	buf []byte
}

func (s *streamWriter) header(h streamHeader) error {
	if _, err := io.WriteString(s.w, streamMagic); err != nil {
		return err
	}
	b := binary.BigEndian.AppendUint16(nil, streamVersion)
	b = binary.BigEndian.AppendUint16(b, uint16(h.chain))
	return s.chunk(binary.BigEndian.AppendUint64(appendPosition(b, h.position), uint64(h.estimate)))
}

func (s *streamWriter) chunk(data []byte) error {
	s.buf = append(binary.BigEndian.AppendUint32(s.buf[:0], uint32(len(data))), data...)
	s.crc = crc32.Update(s.crc, castagnoli, s.buf)
	s.buf = binary.BigEndian.AppendUint32(s.buf, s.crc)
	_, err := s.w.Write(s.buf)
	return err
}

// ScanSnapshot passes the chunks of a chain's snapshot to use, each once it has been
// checked, and valid until use returns. It reads no byte past the snapshot's end.
func ScanSnapshot(r io.Reader, chain view.ChainID, use func(rows kv.Batch) error) (view.Position, error) {
	in := streamReader{r: r}
	header, err := in.header(chain)
	if err != nil {
		return view.Position{}, err
	}
	return header.position, in.eachChunk(use)
}

// streamReader reads no byte past the snapshot's end.
type streamReader struct {
	r   io.Reader
	crc uint32
	buf []byte
}

func (s *streamReader) header(chain view.ChainID) (h streamHeader, err error) {
	if err := s.fill(len(streamMagic)); err != nil {
		return h, err
	} else if string(s.buf) != streamMagic {
		return h, fmt.Errorf("%w: it does not start like one", ErrBadSnapshot)
	}
	b, err := s.chunk()
	if err != nil {
		return h, err
	}
	if len(b) != headerLen || binary.BigEndian.Uint16(b) != streamVersion {
		return h, fmt.Errorf("%w: this release reads only format version %d; use the release that wrote it", ErrBadSnapshot, streamVersion)
	}
	h.chain, h.position = view.ChainID(binary.BigEndian.Uint16(b[2:])), parsePosition(b[4:])
	h.estimate = int64(binary.BigEndian.Uint64(b[4+positionLen:]))
	if h.chain != chain {
		return h, fmt.Errorf("%w: it is of chain %d", ErrBadSnapshot, h.chain)
	}
	return h, nil
}

func (s *streamReader) eachChunk(use func(kv.Batch) error) error {
	for {
		chunk, err := s.chunk()
		if err != nil || len(chunk) == 0 {
			return err
		}
		if !kv.Batch(chunk).Valid() {
			return fmt.Errorf("%w: malformed rows", ErrBadSnapshot)
		}
		if err := use(chunk); err != nil {
			return err
		}
	}
}

// chunk returns the next chunk's bytes, which are valid until the next call.
func (s *streamReader) chunk() ([]byte, error) {
	if err := s.fill(4); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(s.buf)
	if size > MaxChunkBytes {
		return nil, fmt.Errorf("%w: a chunk claims %d bytes", ErrBadSnapshot, size)
	}
	s.crc = crc32.Update(s.crc, castagnoli, s.buf)
	if err := s.fill(int(size) + 4); err != nil {
		return nil, err
	}
	if s.crc = crc32.Update(s.crc, castagnoli, s.buf[:size]); s.crc != binary.BigEndian.Uint32(s.buf[size:]) {
		return nil, fmt.Errorf("%w: checksum mismatch", ErrBadSnapshot)
	}
	return s.buf[:size], nil
}

func (s *streamReader) fill(n int) error {
	s.buf = slices.Grow(s.buf[:0], n)[:n]
	_, err := io.ReadFull(s.r, s.buf)
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		return fmt.Errorf("%w: it is cut short", ErrBadSnapshot)
	}
	return err
}
