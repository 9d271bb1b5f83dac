package resp

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

func replies(src io.Reader) (seen []string) {
	r := NewReplyReader(src)
	for {
		switch reply, err := r.Next(); {
		case err != nil:
			return append(seen, err.Error())
		case reply != nil:
			seen = append(seen, string(reply))
		case r.Fill() != nil:
			return seen
		}
	}
}

var everyReply = []string{
	"+OK\r\n", "-ERR no\r\n", ":-3\r\n", "_\r\n", "$-1\r\n", "*-1\r\n", "*0\r\n", "$4\r\n\r\n\r\n\r\n",
	"%1\r\n$1\r\na\r\n~2\r\n:1\r\n*0\r\n", "*2\r\n*1\r\n*1\r\n+deep\r\n=5\r\ntxt:a\r\n",
}

func TestReplies(t *testing.T) {
	if got := replies(strings.NewReader(strings.Join(everyReply, "") + "*2\r\n:1\r\n")); !slices.Equal(got, everyReply) {
		t.Errorf("got %q", got)
	}
}

func TestStrings(t *testing.T) {
	if got := fmt.Sprintf("%q", Strings([]byte(strings.Join(everyReply, "")))); got != `["\r\n\r\n" "a"]` {
		t.Errorf("got %s", got)
	}
}

func FuzzRepliesInPieces(f *testing.F) {
	f.Add(strings.Join(everyReply, ""))
	f.Fuzz(func(t *testing.T, in string) {
		whole := replies(strings.NewReader(in))
		if pieces := replies(iotest.OneByteReader(strings.NewReader(in))); !slices.Equal(whole, pieces) {
			t.Fatalf("whole: %q\nbyte by byte: %q", whole, pieces)
		}
	})
}
