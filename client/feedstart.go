package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// The chains' feeds begin at different moments, and their newest cursors are taken at different moments. A reader that
// got a source's changes from before a move, and started the target after the slots' arrival, would miss what lies
// between. So the words are resolved once, before the first page: wherever slots leave a chain, and their arrival is
// behind the target's cursor, the source starts after their departure (F6). Each key's changes then come whole from
// some point on.

// place is a Cursor, taken apart. The oldest entries may go before the reader asks for them, so a cursor that stands
// for Oldest ends in "+n": the reader may start up to n entries later, without missing an arrival that it needs.
type place struct {
	at     Cursor
	latest view.Seq // the furthest that at may move on
}

func placeOf(cursor Cursor) place {
	at, slack, _ := strings.Cut(string(cursor), "+")
	n, err := strconv.ParseUint(slack, 10, 63)
	if err != nil { // If it is malformed, the node will say so.
		return place{at: cursor}
	}
	return place{Cursor(at), seqOf(Cursor(at)) + view.Seq(n)}
}

func (p place) cursor() Cursor {
	if seq := seqOf(p.at); p.latest > seq && p.at != First && p.at != End {
		return Cursor(fmt.Sprintf("%s+%d", p.at, p.latest-seq))
	}
	return p.at
}

// seqOf returns the number of the entry before a cursor, or 0 for a word.
func seqOf(cursor Cursor) view.Seq {
	var at view.Position
	fmt.Sscanf(string(cursor), "%d-%d-", &at.View, &at.Seq)
	return at.Seq
}

// slide moves a place that has fallen off to the chain's oldest entry. It returns fell if the place may not go so far.
func (c *Client) slide(ctx context.Context, key string, chain int, p *place, fell error) error {
	if p.latest <= seqOf(p.at) {
		return fell
	}
	page, err := c.page(ctx, 1, read, key, chain, Oldest, "COUNT", "0")
	if err != nil {
		return err
	} else if seq := seqOf(page.Cursor); seq <= seqOf(p.at) || seq > p.latest {
		return fell
	}
	p.at = page.Cursor
	return nil
}

// start is where a reader is to begin in one chain.
type start struct {
	place
	word   Cursor   // Oldest or Newest, or empty if the caller has given the cursor
	key    string   // routes a request to the chain's members
	newest view.Seq // when the word was looked up
	handOvers
}

func isWord(cursor Cursor) bool { return cursor == Oldest || cursor == Newest }

// errOutrun says that all of a feed has aged out while the words were being resolved.
var errOutrun = errors.New("a feed has aged faster than it was searched")

// resolve replaces the words among some cursors. A chain that has been made since they were counted gets the last argument.
func (c *Client) resolve(ctx context.Context, cursors []Cursor, further Cursor) ([]start, error) {
	for attempt := 1; ; attempt++ {
		starts, err := c.lookUp(ctx, cursors, further)
		if err == nil {
			// A release commits before its acquire. So this finds the departure for each arrival up to any start's newest.
			err = eachChain(ctx, len(starts), func(ctx context.Context, chain int) error { return c.search(ctx, chain, &starts[chain]) })
		}
		if err == nil {
			return starts, fitTogether(starts)
		} else if err != errOutrun {
			return nil, err
		} else if !pause(ctx, attempt) {
			return nil, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
		}
	}
}

// lookUp finds what each word stands for in its own chain.
func (c *Client) lookUp(ctx context.Context, cursors []Cursor, further Cursor) (starts []start, _ error) {
	// The count may have been stale, which takes a second round. Chains that are newer still are read from their start,
	// so that a cluster which keeps splitting holds nobody up.
	for _, further := range []Cursor{further, First, ""} {
		known, keys := len(starts), keysByChain(len(cursors))
		starts = append(starts, make([]start, len(cursors)-known)...)
		counts := make([]int, len(cursors))
		err := eachChain(ctx, len(cursors), func(ctx context.Context, chain int) error {
			if chain < known {
				return nil
			} else if cursor := cursors[chain]; !isWord(cursor) {
				starts[chain] = start{place: placeOf(cursor), key: keys[chain]}
				return nil
			}
			page, err := c.page(ctx, math.MaxInt, read, keys[chain], chain, cursors[chain], "COUNT", "0")
			s := start{place: place{at: page.Cursor}, word: cursors[chain], key: page.key, newest: seqOf(page.Cursor) + view.Seq(page.Behind)}
			if s.word == Oldest {
				s.latest = s.newest
			}
			starts[chain], counts[chain] = s, page.Chains
			return err
		})
		if err != nil {
			return nil, err
		}
		cursors = slices.Concat(cursors, slices.Repeat([]Cursor{further}, max(slices.Max(counts)-len(cursors), 0)))
	}
	return starts, nil
}

// search lists the hand-overs ahead of a start.
func (c *Client) search(ctx context.Context, chain int, s *start) (err error) {
	for attempt := 1; ; attempt++ {
		if s.handOvers, err = c.handOversAfter(ctx, s.key, chain, s.at); errors.Is(err, ErrFellOff) {
			if err = c.slide(ctx, s.key, chain, &s.place, err); err == nil {
				continue
			}
		}
		switch {
		case errors.Is(err, ErrFellOff) && s.word != "":
			return errOutrun
		case !errors.Is(err, ErrUnavailable):
			return err
		case !pause(ctx, attempt):
			return fmt.Errorf("%w: %w", err, ctx.Err())
		}
	}
}

// fitTogether moves each start past the departures whose arrivals the reader will not get. That may pass arrivals too,
// so it goes on until nothing moves. It then keeps each start from sliding past an arrival that the reader needs.
func fitTogether(starts []start) error {
	for moved := true; moved; {
		moved = false
		for chain := range starts {
			s := &starts[chain]
			for i, h := range slices.Backward(s.ahead) {
				missed, byWord := isMissed(h, starts)
				if missed && s.word != "" {
					s.at, s.ahead, s.whole, moved = h.past, s.ahead[i+1:], false, true
					break
				} else if byWord {
					return fmt.Errorf("chain %d: %w: slots leave it after this cursor, and their next changes are no longer kept; "+
						"to go on without its changes up to there, read this chain from OLDEST too", chain, ErrFellOff)
				}
			}
		}
	}
	for _, source := range starts {
		for _, out := range source.ahead {
			targets := targetsOf(out, starts)
			for i := range targets {
				targets[i].latest = min(targets[i].latest, targets[i].beforeArrival(out.epoch))
			}
		}
	}
	return nil
}

// targetsOf returns the starts of the chains that a hand-over may have given slots to. A newer chain is read from its birth.
func targetsOf(h handOver, starts []start) []start {
	switch {
	case !h.leaves || h.other >= len(starts):
		return nil
	case h.other == unknownChain:
		return starts
	}
	return starts[h.other:][:1]
}

// isMissed reports whether a departure's arrival may be behind its target's start, and whether a word has put it there.
func isMissed(h handOver, starts []start) (missed, byWord bool) {
	for _, target := range targetsOf(h, starts) {
		if target.isBehind(h.epoch) {
			missed, byWord = true, byWord || target.word != ""
		}
	}
	return missed, byWord
}

func eachChain(ctx context.Context, chains int, do func(ctx context.Context, chain int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxOpenPages)
	for chain := range chains {
		group.Go(func() error { return do(ctx, chain) })
	}
	return group.Wait()
}
