package resp

import (
	"bytes"
	"encoding/hex"
	"strings"
)

const maxInline = 64 << 10

// inline consumes a request as a person types it: words on a line, perhaps quoted.
func (r *RequestReader) inline() (whole bool, err error) {
	limit := min(maxInline, r.Limit)
	in := r.unread()[:min(r.Buffered(), limit)]
	end := bytes.IndexByte(in[r.scanned:], '\n')
	if end < 0 {
		if r.scanned = len(in); r.scanned == limit {
			return false, ProtocolError("too big inline request")
		}
		return false, nil
	}
	line := in[:r.scanned+end]
	if !r.claimWords(len(line) / 2) {
		return false, ErrNoRoom
	}
	r.start += len(line) + 1
	r.scanned = 0
	for {
		if line = bytes.TrimLeft(line, spaces); len(line) == 0 {
			return true, nil
		}
		word, rest, ok := cutWord(line)
		if !ok {
			return false, ProtocolError("unbalanced quotes in request")
		}
		r.words, line = append(r.words, word), rest
	}
}

const spaces = " \t\r\v\f"

func isSpace(b byte) bool { return strings.IndexByte(spaces, b) >= 0 }

// cutWord takes the first word off a line, and unquotes it in place by Redis's rules.
func cutWord(line []byte) (word, rest []byte, ok bool) {
	word = line[:0]
	var quote byte
	for len(line) > 0 {
		b, size := line[0], 1
		switch {
		case quote == 0 && isSpace(b):
			return word, line, true
		case quote == 0 && (b == '"' || b == '\''):
			quote, line = b, line[1:]
			continue
		case quote != 0 && b == quote:
			return word, line[1:], len(line) == 1 || isSpace(line[1])
		case quote == '"' && b == '\\' && len(line) > 1:
			b, size = unescape(line)
		case quote == '\'' && bytes.HasPrefix(line, []byte(`\'`)):
			b, size = '\'', 2
		}
		word, line = append(word, b), line[size:]
	}
	return word, nil, quote == 0
}

// unescape decodes the backslash sequence that in starts with.
func unescape(in []byte) (b byte, size int) {
	if in[1] == 'x' && len(in) >= 4 {
		var decoded [1]byte
		if _, err := hex.Decode(decoded[:], in[2:4]); err == nil {
			return decoded[0], 4
		}
	}
	if i := strings.IndexByte("nrtba", in[1]); i >= 0 {
		return "\n\r\t\b\a"[i], 2
	}
	return in[1], 2
}
