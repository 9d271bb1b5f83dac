package server

import (
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/view"
)

// lookAhead is how many requests of a pipeline have their keys fetched from memory together.
const lookAhead = 32

// prefetch is called for every request of a batch, once it has been read. It guesses
// that each of those behind it names a key first; a wrong guess costs only time.
func (c *conn) prefetch() {
	if c.inBatch%lookAhead != 1 || c.requests.Buffered() == 0 || c.access == "" {
		return
	}
	m := c.server.Backend.Map()
	if !hasChains(m) {
		return
	}
	c.server.Backend.Prefetch(func(yield func(view.ChainID, []byte) bool) {
		key := make([]byte, 0, 64)
		for words := range c.requests.Ahead(lookAhead) {
			if len(words) < 2 || len(words[1]) > command.MaxKey {
				continue
			}
			slot := view.SlotOf(words[1])
			if key = command.AppendKey(key[:0], slot, words[1]); !yield(slot.Chain(len(m.Chains)), key) {
				return
			}
		}
	})
}
