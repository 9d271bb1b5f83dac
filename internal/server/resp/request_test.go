package resp

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

// requests describes all that a reader makes of src.
func requests(src io.Reader, limit int) (seen []string) {
	r := NewRequestReader(src, limit)
	for {
		switch words, err := r.Next(); {
		case errors.Is(err, ErrTooLarge):
			seen = append(seen, "too large")
		case err != nil:
			return append(seen, strings.TrimPrefix(err.Error(), "ERR Protocol error: "))
		case words != nil:
			seen = append(seen, fmt.Sprintf("%q", words))
		case r.Fill() != nil:
			return seen
		}
	}
}

var requestCases = []struct {
	in   string
	want []string
}{
	{"*2\r\n$3\r\nGET\r\n$0\r\n\r\n*1\r\n$2\r\n\r\n\r\n", []string{`["GET" ""]`, `["\r\n"]`}},
	{"*0\r\n*-1\r\n\r\n  \nPING\n", []string{`["PING"]`}},
	{`SET "a b\x41\n\q" 'it\'s\n' ""` + "\r\n", []string{`["SET" "a bA\nq" "it's\\n" ""]`}},
	{"*2\r\n$3\r\nGET\r\n$5\r\nab", nil},
	{"*3\r\n$1\r\na\r\n$70\r\n" + strings.Repeat("x", 70) + "\r\n$1\r\nb\r\nPING\n", []string{"too large", `["PING"]`}},
	{"*20\r\n" + strings.Repeat("$0\r\n\r\n", 20) + "PING\n", []string{"too large", `["PING"]`}},
	{strings.Repeat("x", 64), []string{"too big inline request"}},
	{"GET \"a\n", []string{"unbalanced quotes in request"}},
	{"GET 'a'b\n", []string{"unbalanced quotes in request"}},
	{"*x\r\n", []string{"invalid multibulk length"}},
	{"*\r\n", []string{"invalid multibulk length"}},
	{"*99999999999999999999\r\n", []string{"invalid multibulk length"}},
	{"*1\r\n:1\r\n", []string{"expected '$', got ':'"}},
	{"*1\r\n\r\n", []string{`expected '$', got '\r'`}},
	{"*1\r\n$-1\r\n", []string{"invalid bulk length"}},
	{"*1\r\n$999999999\r\n", []string{"invalid bulk length"}},
	{"*1\r\n$1\r\nab\r\n", []string{"a bulk string is longer than its length says"}},
}

func TestRequests(t *testing.T) {
	for _, c := range requestCases {
		if got := requests(strings.NewReader(c.in), 64); !slices.Equal(got, c.want) {
			t.Errorf("%q gave %s, want %s", c.in, got, c.want)
		}
	}
}

// What a reader makes of its input must not depend on how the network cuts it up.
func FuzzRequestsInPieces(f *testing.F) {
	for _, c := range requestCases {
		f.Add([]byte(c.in))
	}
	f.Fuzz(func(t *testing.T, in []byte) {
		whole := requests(bytes.NewReader(in), 64)
		if pieces := requests(iotest.OneByteReader(bytes.NewReader(in)), 64); !slices.Equal(whole, pieces) {
			t.Fatalf("whole: %s\nbyte by byte: %s", whole, pieces)
		}
	})
}

func FuzzRequestRoundTrip(f *testing.F) {
	f.Add([]byte("SET"), []byte("\r\n$1"), uint16(40_000))
	f.Fuzz(func(t *testing.T, a, b []byte, times uint16) {
		words := [][]byte{a, bytes.Repeat(b[:min(len(b), 4)], int(times)), b}
		want := fmt.Sprintf("%q", words)
		in := AppendRequest(AppendRequest(nil, words), words)
		if got := requests(iotest.HalfReader(bytes.NewReader(in)), len(in)/2); !slices.Equal(got, []string{want, want}) {
			t.Fatalf("got %.100s, want %.100s twice", got, want)
		}
	})
}

func TestBufferShrinksAfterALargeRequest(t *testing.T) {
	large := AppendRequest(nil, [][]byte{make([]byte, 1<<20)})
	small := iotest.OneByteReader(strings.NewReader(strings.Repeat("PING\n", 200)))
	r := NewRequestReader(io.MultiReader(bytes.NewReader(large), small), 2<<20)
	for r.Fill() == nil {
		r.Next()
	}
	if cap(r.data) != MinBuffer {
		t.Errorf("the buffer still holds %d bytes", cap(r.data))
	}
}
