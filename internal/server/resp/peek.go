package resp

import "encoding/binary"

// Peek splits the request that starts so many bytes into the unconsumed input, and leaves it there. It appends the words
// to the list, as far as that has capacity, and returns the request's size. The words are valid until Fill.
//
// The size is 0 unless the request is a whole array of bulk strings. Whatever else it may be is for Next to say.
func (r *RequestReader) Peek(offset int, words [][]byte) (_ [][]byte, size int) {
	const crlf, shortest = '\r' | '\n'<<8, len("*1\r\n$0\r\n\r\n")
	in := r.unread()[offset:]
	if in = in[:min(len(in), r.Limit)]; len(in) < shortest || in[0] != '*' || r.skipping {
		return nil, 0
	}
	count, at := int(in[1]-'0'), 2 // That is at the end of the line before the next word.
	if in[2] != '\r' || count > 9 {
		n, end, ok := header(in)
		if !ok || end == 0 {
			return nil, 0
		}
		count, at = n, end-2
	}
	if count < 1 || count > min(cap(words)-len(words), FewWords) {
		return nil, 0
	}
	for range count {
		if at+8 > len(in) {
			return nil, 0
		}
		// One load has the end of the last line, and as a rule all of this word's header.
		line := binary.LittleEndian.Uint64(in[at:])
		first, second := byte(line>>24)-'0', byte(line>>32)-'0'
		var length int
		switch {
		case line&0xffffff != crlf|'$'<<16 || first > 9:
			return nil, 0
		case uint16(line>>32) == crlf:
			length, at = int(first), at+6
		case uint16(line>>40) == crlf && second <= 9:
			length, at = int(first*10+second), at+7
		default:
			n, end, _ := bulkHeader(in[at+2:])
			if end == 0 {
				return nil, 0
			}
			length, at = n, at+2+end
		}
		if at+length+2 > len(in) {
			return nil, 0
		}
		words = append(words, in[at:at+length:at+length])
		at += length
	}
	if !endsLine(in[at:]) {
		return nil, 0
	}
	return words, at + 2
}

// Consume takes so many bytes of whole requests that Peek has split.
func (r *RequestReader) Consume(bytes int) {
	if bytes > 0 {
		r.parsed.Release()
		r.start += bytes
		r.parsed, r.least, r.scanned, r.missing = nil, 0, 0, 0
	}
}
