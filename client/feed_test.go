package client

import (
	"context"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Chain 0 gave slots to chain 1 at its entry 4, and took them back at its entry 9. The reader stopped between those.
func TestFollowResumesBetweenASplitAndItsMerge(t *testing.T) {
	page := func(cursor string, afterChain, afterEntry int) string {
		return fmt.Sprintf("*6\r\n+%s\r\n*0\r\n:0\r\n:2\r\n*2\r\n:%d\r\n:%d\r\n:0", cursor, afterChain, afterEntry)
	}
	c := (&scriptedNode{feed: func(words []string) string {
		if words[1] == "CHAINS" {
			return ":2"
		} else if words[2] == "0" {
			return page("1-9-0", 1, 7)
		}
		return page("END", 0, 4)
	}}).dial(t)
	for _, saved := range [][]Cursor{{"1-8-0", First}, {"1-8-0"}} {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var order []int
		err := c.Follow(ctx, saved, func(page Page) error {
			if order = append(order, page.Chain); len(order) == 2 {
				return io.EOF
			}
			return nil
		})
		if !slices.Equal(order, []int{1, 0}) {
			t.Errorf("from %v came the pages of chains %v, and then %v", saved, order, err)
		}
	}
}

func TestMoreChainsThanSlotsGetKeys(t *testing.T) {
	found := make(chan []string, 1)
	go func() { found <- keysByChain(view.MaxChainIDs) }()
	select {
	case keys := <-found:
		if len(keys) != view.MaxChainIDs {
			t.Errorf("there are %d keys", len(keys))
		}
	case <-time.After(time.Minute / 2):
		t.Error("the search does not end")
	}
}
