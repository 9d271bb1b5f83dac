package client

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

// Chain 1's cursor is taken, then its keys go to chain 0, and only then is that chain's taken.
func TestNewestCursorsLeaveNoGapAcrossAMove(t *testing.T) {
	for name, move := range map[string]func(*feedModel){
		"a merge": func(m *feedModel) { m.move(m.chains[1], m.chains[0], 0) },
		"through a new chain": func(m *feedModel) {
			m.move(m.chains[1], m.addChain(2), 0)
			m.move(m.chains[2], m.chains[0], 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := &feedModel{keyOf: []int{-1}}
			m.write(m.addChain(0, 0))
			m.write(m.addChain(1, 1))
			var moved atomic.Bool
			c := (&scriptedNode{feed: func(words []string) string {
				if words[1] == "FEED" && words[2] == "0" && !moved.Load() {
					return "-CLUSTERDOWN no member answers"
				}
				reply := m.answer(words)
				if words[1] == "FEED" && words[2] == "1" && !moved.Load() {
					m.Lock()
					defer m.Unlock()
					move(m)
					moved.Store(true)
				}
				return reply
			}}).dial(t)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			cursors, err := c.Cursors(ctx, Newest)
			if err != nil {
				t.Fatal(err)
			}
			m.Lock()
			m.write(m.chains[0])
			m.Unlock()

			var heard []int
			ended := map[int]bool{}
			err = c.Follow(ctx, cursors, func(page Page) error {
				for _, e := range page.Entries {
					if write := int(e.Time.UnixMilli()); m.keyOf[write] == 1 {
						heard = append(heard, write)
					}
				}
				if page.Behind == 0 {
					ended[page.Chain] = true
				}
				if len(ended) == len(m.chains) {
					return io.EOF
				}
				return nil
			})
			var written []int
			for write, key := range m.keyOf {
				if key == 1 {
					written = append(written, write)
				}
			}
			if err != io.EOF || len(heard) == 0 || !slices.Equal(heard, written[len(written)-len(heard):]) {
				t.Errorf("of the writes %v, the reader got %v: %v", written, heard, err)
			}
		})
	}
}
