package resp

import (
	"bytes"
	"fmt"
	"io"
)

// ReplyReader splits another node's output into replies, without decoding them.
// It knows RESP2 and RESP3, less the pushes, attributes and streams that no node sends.
type ReplyReader struct {
	buffer
	// A reply that is not whole yet has been framed up to scanned, and lacks so many values from there.
	scanned, missing int
}

// NewReplyReader returns a reader of src.
func NewReplyReader(src io.Reader) *ReplyReader { return &ReplyReader{buffer: buffer{src: src}} }

// Next returns the next reply, or nil if Fill must come first. It is valid until then.
func (r *ReplyReader) Next() ([]byte, error) {
	in := r.unread()
	for r.missing = max(r.missing, 1); r.missing > 0; {
		size, children, err := frameValue(in[r.scanned:])
		if size == 0 {
			return nil, err
		}
		r.scanned += size
		r.missing += children - 1
	}
	reply := in[:r.scanned]
	r.start += r.scanned
	r.scanned = 0
	return reply, nil
}

// Await returns the next reply, and reads for as long as that takes. It is valid until the next call.
func (r *ReplyReader) Await() ([]byte, error) {
	for {
		if reply, err := r.Next(); reply != nil || err != nil {
			return reply, err
		}
		if err := r.Fill(); err != nil {
			return nil, err
		}
	}
}

// frameValue measures the first value, less the values inside it. The size is 0 if it is not whole yet.
func frameValue(in []byte) (size, children int, err error) {
	if len(in) == 0 {
		return 0, 0, nil
	}
	switch in[0] {
	case '+', '-', ':', '_', ',', '#', '(':
		return bytes.IndexByte(in, '\n') + 1, 0, nil
	case '$', '=', '!', '*', '~', '%':
	default:
		return 0, 0, ProtocolError(fmt.Sprintf("no reply starts with %+q", in[0]))
	}
	n, size, ok := header(in)
	switch {
	case !ok || n > maxBulk:
		return 0, 0, ProtocolError("invalid length in a reply")
	case size == 0 || n < 0:
		return size, 0, nil
	case in[0] == '*' || in[0] == '~':
		return size, n, nil
	case in[0] == '%':
		return size, 2 * n, nil
	case size+n+2 > len(in):
		return 0, 0, nil
	}
	return size + n + 2, 0, nil
}

// Strings returns the bulk strings in a reply, however deep they lie. The reply must be whole and well-formed.
func Strings(reply []byte) (all [][]byte) {
	for len(reply) > 0 {
		if n, start, _ := header(reply); reply[0] == '$' && n >= 0 {
			all = append(all, reply[start:start+n])
		}
		size, _, _ := frameValue(reply)
		reply = reply[size:]
	}
	return all
}

// Splicer adds items to an array that passes through it, whole or in pieces that each end with a value.
type Splicer struct {
	items   [][]byte // those still to go out: nil stands for the array's next
	missing int      // the values that the array's present item still lacks
	begun   bool
}

// NewSplicer takes the items of the result, with nil for each of the array's own.
func NewSplicer(items [][]byte) *Splicer { return &Splicer{items: items} }

// Splice returns the next piece of the result. A reply that is no array, such as an error, passes as it is.
func (s *Splicer) Splice(piece []byte) (out []byte) {
	if !s.begun {
		if piece[0] != '*' || piece[1] == '-' {
			return piece
		}
		_, piece, _ = bytes.Cut(piece, []byte("\r\n"))
		s.begun, out = true, fmt.Appendf(make([]byte, 0, len(piece)+64), "*%d\r\n", len(s.items))
	}
	for s.missing > 0 || len(s.items) > 0 {
		if s.missing == 0 {
			if out = append(out, s.items[0]...); s.items[0] == nil {
				s.missing = 1
			}
			s.items = s.items[1:]
			continue
		}
		size, children, _ := frameValue(piece)
		if size == 0 {
			break
		}
		out, piece = append(out, piece[:size]...), piece[size:]
		s.missing += children - 1
	}
	return append(out, piece...)
}
