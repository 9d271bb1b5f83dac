package feed

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestACopyBeginsAtTheOldestEntryOfAnyMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := new(history)
		for range 10 {
			h.write("x")
		}
		withEntriesFrom := func(first view.Seq) *Chain {
			c := newNode(t, new(history)).store.Chain(0)
			for _, e := range h.entries[first-1:] {
				c.Add(e, nil)
			}
			return c
		}
		for _, c := range []struct{ own, others, expired, want view.Seq }{{6, 3, 0, 3}, {11, 3, 0, 3}, {3, 6, 0, 3}, {8, 3, 4, 5}} {
			source := withEntriesFrom(c.own)
			source.mu.Lock()
			source.expired = view.Position{View: 1, Seq: c.expired}
			source.mu.Unlock()
			var stream bytes.Buffer
			if err := source.Send(&stream, 10, withEntriesFrom(c.others).EntriesOrLater); err != nil {
				t.Fatal(err)
			}
			if got, err := ReadBlock(&stream); err != nil || len(got) != int(11-c.want) || got[0].Seq != c.want {
				t.Errorf("%+v: the copy has %d entries: %v", c, len(got), err)
			}
		}
	})
}
