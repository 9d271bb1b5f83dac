package resp

import (
	"bytes"
	"reflect"
	"testing"

	"pgregory.net/rapid"
)

func TestPeekSplitsAsNextDoesOrNotAtAll(t *testing.T) {
	word := rapid.OneOf(rapid.SliceOfN(rapid.SampledFrom([]byte("a1$*\r\n")), 0, 12), rapid.SliceOfN(rapid.Byte(), 98, 101))
	rapid.Check(t, func(t *rapid.T) {
		request := AppendRequest(nil, rapid.SliceOfN(word, 1, 12).Draw(t, "words"))
		in, flaws := append(bytes.Clone(request), "*1\r\n$4\r\nPING\r\n"...), rapid.IntRange(0, 2).Draw(t, "flaws")
		for range flaws {
			at := rapid.IntRange(0, min(len(request), len(in))-1).Draw(t, "place")
			if rapid.Bool().Draw(t, "it ends there") {
				in = in[:at+1]
			} else {
				in[at] = rapid.SampledFrom([]byte("019:/-$*\r\n")).Draw(t, "byte")
			}
		}
		limit := len(request) + rapid.IntRange(-1, 20).Draw(t, "slack")
		peeker, taker := NewRequestReader(nil, limit), NewRequestReader(nil, limit)
		peeker.data, taker.data = bytes.Clone(in), in
		got, size := peeker.Peek(0, make([][]byte, 0, FewWords))
		if size == 0 {
			if flaws == 0 && limit >= len(request) {
				t.Fatalf("it passed over %q", in)
			}
			return
		}
		peeker.Consume(size)
		if want, err := taker.Next(); !reflect.DeepEqual(got, want) || peeker.Buffered() != taker.Buffered() {
			t.Fatalf("%q is %q of %d bytes, and for Next %q (%v)", in, got, size, want, err)
		}
	})
}
