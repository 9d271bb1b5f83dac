package peer

import (
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// BenchmarkCodec encodes and decodes the three messages that one write costs at each hop.
func BenchmarkCodec(b *testing.B) {
	var effects kv.Batch
	for range 4 {
		effects.Add(kv.Op{Kind: kv.Put, Key: make([]byte, 30), Field: make([]byte, 8), Value: make([]byte, 12)})
	}
	last := view.Position{View: 3, Seq: 100_000}
	entry := chain.Message{Kind: chain.Append, Chain: 300, From: 1 << 52, To: 1 << 51, View: 3, Last: last, Mark: 99_999}
	mark, commit := entry, chain.Message{Kind: chain.Commit, Chain: 300, From: 1 << 52, To: 1 << 51, View: 3, Commit: 100_000}
	entry.Entries = []kv.Entry{{Position: last, PrevView: 3, Effects: effects}}

	var (
		out      encoder
		in       decoder
		encoded  []byte
		received chain.Message
	)
	b.ReportAllocs()
	for b.Loop() {
		for _, m := range []*chain.Message{&entry, &mark, &commit} {
			encoded = out.append(encoded[:0], m)
			if err := in.decode(encoded, &received); err != nil {
				b.Fatal(err)
			}
		}
	}
}
