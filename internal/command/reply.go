package command

import (
	"strconv"
	"strings"
)

// Protocol is the version of RESP that a connection has chosen with HELLO.
type Protocol int

// The values are those that HELLO uses.
const (
	RESP2 Protocol = 2
	RESP3 Protocol = 3
)

// AppendSimple appends a status such as OK.
func AppendSimple(out []byte, status string) []byte { return appendLine(out, '+', status) }

// AppendError appends an error. The text starts with its prefix, such as ERR.
//
// It may quote what a player has chosen. go-redis sends a whole pipeline again if Redis's error for a read-only replica
// is anywhere in a text, so the start of that is escaped, as in a Go string.
func AppendError(out []byte, text string) []byte {
	return appendLine(out, '-', strings.ReplaceAll(text, "-READONLY", `\x2dREADONLY`))
}

// AppendInt appends an integer.
func AppendInt(out []byte, n int64) []byte { return appendNumber(out, ':', n) }

// AppendBulk appends a binary-safe string.
func AppendBulk[T string | []byte](out []byte, s T) []byte {
	return append(append(appendNumber(out, '$', int64(len(s))), s...), "\r\n"...)
}

// AppendNull appends the reply for a missing value.
func AppendNull(out []byte, p Protocol) []byte {
	if p == RESP3 {
		return append(out, "_\r\n"...)
	}
	return append(out, "$-1\r\n"...)
}

// AppendNullArray appends the reply for a missing array.
func AppendNullArray(out []byte, p Protocol) []byte {
	if p == RESP3 {
		return AppendNull(out, p)
	}
	return AppendArray(out, -1)
}

// AppendArray appends the header of an array of n replies.
func AppendArray(out []byte, n int) []byte { return appendNumber(out, '*', int64(n)) }

// AppendMap appends the header of a map of n pairs of replies.
func AppendMap(out []byte, p Protocol, n int) []byte {
	if p == RESP3 {
		return appendNumber(out, '%', int64(n))
	}
	return AppendArray(out, 2*n)
}

// AppendSet appends the header of a set of n replies.
func AppendSet(out []byte, p Protocol, n int) []byte {
	if p == RESP3 {
		return appendNumber(out, '~', int64(n))
	}
	return AppendArray(out, n)
}

// AppendVerbatim appends text that is meant to be shown as it is, like INFO's.
func AppendVerbatim(out []byte, p Protocol, text string) []byte {
	if p != RESP3 {
		return AppendBulk(out, text)
	}
	const format = "txt:"
	out = append(appendNumber(out, '=', int64(len(format)+len(text))), format...)
	return append(append(out, text...), "\r\n"...)
}

func appendNumber(out []byte, marker byte, n int64) []byte {
	switch { // Nearly all lengths are short, and a whole inventory has hundreds.
	case 0 <= n && n < 10:
		return append(out, marker, '0'+byte(n), '\r', '\n')
	case 10 <= n && n < 100:
		return append(out, marker, '0'+byte(n/10), '0'+byte(n%10), '\r', '\n')
	}
	return append(strconv.AppendInt(append(out, marker), n, 10), "\r\n"...)
}

// appendLine blanks line breaks: the text may quote a client, and must not end the reply early.
func appendLine[T string | []byte](out []byte, marker byte, text T) []byte {
	out = append(out, marker)
	for i := range len(text) {
		c := text[i]
		if c == '\r' || c == '\n' {
			c = ' '
		}
		out = append(out, c)
	}
	return append(out, "\r\n"...)
}
