package importer

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"unicode/utf16"

	"github.com/tallow-arcade/picket/internal/sys/textfile"
)

// textOf returns a file of lines as UTF-8. It refuses, by name, the other files that people are likely to give.
func textOf(file io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(file)
	start, err := buffered.Peek(6)
	begins := func(magic string) bool { return bytes.HasPrefix(start, []byte(magic)) }
	switch {
	case err != nil && err != io.EOF:
		return nil, err
	case begins("\x1f\x8b"):
		return nil, refuse("the file is compressed with gzip; pipe it through zcat, and give --from -")
	case begins("age-en"):
		return nil, refuse("the file is encrypted; pipe it through `age -d -i IDENTITY`, and give --from -")
	case begins("REDIS"), begins("VALKEY"):
		return nil, refuse("the file is an RDB file; start a Redis on it, and give that as --from")
	case begins("\xff\xfe"):
		return textfile.Decoded(io.TeeReader(buffered, &pairCheck{order: binary.LittleEndian})), nil
	case begins("\xfe\xff"):
		return textfile.Decoded(io.TeeReader(buffered, &pairCheck{order: binary.BigEndian})), nil
	case bytes.IndexByte(start, 0) >= 0:
		return nil, refuse("the file is binary, or UTF-16 with no byte order mark; save it as UTF-8")
	}
	return textfile.Decoded(buffered), nil
}

// pairCheck fails at half of a surrogate pair in UTF-16, which the decoder would silently turn into U+FFFD.
type pairCheck struct {
	order  binary.ByteOrder
	unit   []byte
	inPair bool
}

func (p *pairCheck) Write(more []byte) (int, error) {
	const firstLowHalf = 0xdc00
	for i, b := range more {
		p.unit = append(p.unit, b)
		if len(p.unit) < 2 {
			continue
		}
		unit := rune(p.order.Uint16(p.unit))
		isLow := utf16.IsSurrogate(unit) && unit >= firstLowHalf
		if isLow != p.inPair {
			return i, errors.New("the UTF-16 has half of a surrogate pair")
		}
		p.unit, p.inPair = p.unit[:0], utf16.IsSurrogate(unit) && !isLow
	}
	return len(more), nil
}
