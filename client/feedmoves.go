package client

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// handOver is an entry with which slots leave a chain, or arrive in it.
type handOver struct {
	leaves       bool
	epoch        view.Epoch // Both entries of a move have the same, and they rise along each chain's log.
	other        int        // the chain that the slots go to, or come from
	before, past Cursor
}

// unknownChain is the other chain of each hand-over that a node of the last release lists.
const unknownChain = -1

// handOvers is what lies ahead of a cursor.
type handOvers struct {
	ahead []handOver
	whole bool       // The chain has had none before the cursor. The one that gave it its first slots may not be listed.
	epoch view.Epoch // It has had none with a later epoch.
}

// isBehind reports whether the chain's part in a move comes before the cursor.
func (h handOvers) isBehind(epoch view.Epoch) bool {
	if len(h.ahead) > 0 {
		return !h.whole && epoch < h.ahead[0].epoch
	}
	return !h.whole && epoch <= h.epoch
}

// beforeArrival returns the number of an entry before the chain's part in a move, or 0 if that is not listed.
func (h handOvers) beforeArrival(epoch view.Epoch) view.Seq {
	for _, in := range h.ahead {
		if in.epoch == epoch {
			return seqOf(in.before)
		}
	}
	return 0
}

// handOversAfter searches a chain's feed from a cursor to its last hand-over.
func (c *Client) handOversAfter(ctx context.Context, key string, chain int, cursor Cursor) (found handOvers, _ error) {
	for first := true; cursor != End; first = false {
		request := []string{"PICKET", "FEED", strconv.Itoa(chain), string(cursor), "MOVES", "NEXTMOVE"}
		reply, err := c.doUpTo(ctx, 1, read, key, append(request, "DETAILS"))
		if err != nil && strings.Contains(err.Error(), "syntax error") { // A node of the last release, amid a rolling upgrade.
			reply, err = c.doUpTo(ctx, 1, read, key, request)
		}
		if err != nil {
			return found, fmt.Errorf("chain %d: %w", chain, err)
		}
		var p parser
		parts := p.array(reply, 4)
		what := p.text(parts[1])
		h := handOver{leaves: what == "OUT", epoch: view.Epoch(p.number(parts[2])), other: unknownChain, before: Cursor(p.text(parts[0]))}
		if first {
			found.whole = p.number(parts[3]) == 1
		}
		if len(parts) >= 6 {
			h.past, h.other = Cursor(p.text(parts[4])), int(p.number(parts[5]))
		}
		switch {
		case p.err != nil || what == "NONE":
			found.epoch = h.epoch
			return found, p.err
		case what == "MORE":
			cursor = h.before
			continue
		case h.past == "": // A page that begins with a hand-over ends before the next.
			page, err := c.page(ctx, 1, read, key, chain, h.before, "COUNT", "1")
			if err != nil {
				return found, err
			}
			h.past = page.Cursor
		}
		found.ahead, cursor = append(found.ahead, h), h.past
	}
	found.epoch = math.MaxInt64 // No slots come to a retired chain.
	return found, nil
}
