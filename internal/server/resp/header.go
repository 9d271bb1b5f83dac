package resp

import "fmt"

// maxHeader is the longest line that can hold a type byte and a length.
const maxHeader = len("$-2147483648\r\n")

// header reads a line such as "$12\r\n", whatever its first byte.
// The size is 0 if the line is not whole yet.
func header(in []byte) (n, size int, ok bool) {
	i := 1
	negative := len(in) > 1 && in[1] == '-'
	if negative {
		i++
	}
	first := i
	for ; i < len(in) && i < maxHeader-2 && in[i]-'0' <= 9; i++ {
		n = n*10 + int(in[i]-'0')
	}
	if i+2 > len(in) {
		return 0, 0, i >= len(in) || in[i] == '\r'
	}
	if negative {
		n = -n
	}
	return n, i + 2, i > first && endsLine(in[i:])
}

func endsLine(in []byte) bool { return len(in) >= 2 && in[0] == '\r' && in[1] == '\n' }

// shortBulkHeader is bulkHeader for a length of one or two digits. The size is 0 for anything else.
func shortBulkHeader(in []byte) (n, size int) {
	switch {
	case len(in) < 5 || in[0] != '$' || in[1]-'0' > 9:
	case string(in[2:4]) == "\r\n":
		return int(in[1] - '0'), 4
	case string(in[3:5]) == "\r\n" && in[2]-'0' <= 9:
		return int((in[1]-'0')*10 + in[2] - '0'), 5
	}
	return 0, 0
}

func bulkHeader(in []byte) (n, size int, err error) {
	if len(in) > 0 && in[0] != '$' {
		return 0, 0, ProtocolError(fmt.Sprintf("expected '$', got %+q", in[0]))
	}
	n, size, ok := header(in)
	if !ok || n < 0 || n > maxBulk {
		return 0, 0, ProtocolError("invalid bulk length")
	}
	return n, size, nil
}
