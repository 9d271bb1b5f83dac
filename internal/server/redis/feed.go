package redis

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/view"
)

func (s *Session) picketChains([][]byte) error {
	s.out = command.AppendInt(s.out, int64(s.node.Chains()))
	return nil
}

// picketFeed replies with a page of one chain's change feed. That is a read of every key (R1, R2),
// so an empty page means that the reader has had every write that was acknowledged before it asked.
func (s *Session) picketFeed(args [][]byte) error {
	feed, err := command.ParseFeed(args, s.node.Map().Settings)
	if err != nil {
		return err
	}
	v := s.node.View(feed.Chain)
	nodes := v.Nodes()
	switch {
	case len(nodes) == 0:
		return backend.ErrNoView
	case s.Direct && v.Names(s.node.Name):
		return s.readFeed(feed)
	case s.Direct:
		slot, _ := feed.Chain.Slots(s.node.Chains())
		return s.node.Redirect(slot, s.fromNode())
	}
	// This node is the cheapest to ask, and then the one to which it has a connection already.
	for _, first := range []string{s.scanLink.node, s.node.Name} {
		if i := slices.Index(nodes, first); i > 0 {
			nodes = slices.Insert(slices.Delete(nodes, i, i+1), 0, first)
		}
	}
	if feed.FromOldest {
		return s.feedFromOldest(nodes, args)
	}
	return s.feedFromAny(nodes, args)
}

// feedFromAny appends the page of the first member that has it. Each keeps what its
// own disk has room for, so a reader has fallen off only if all of them say so (F3).
func (s *Session) feedFromAny(nodes []string, args [][]byte) error {
	verdict := command.ErrFellOff
	for _, node := range nodes {
		switch err := s.feedFrom(node, args); err {
		case nil, command.ErrBadCursor:
			return err
		case command.ErrFellOff:
		default:
			verdict = err
		}
	}
	return verdict
}

// feedFromOldest appends the first page of the member whose feed reaches back the furthest.
func (s *Session) feedFromOldest(nodes []string, args [][]byte) error {
	best, oldest, start := "", view.Seq(math.MaxUint64), len(s.out)
	for i := 0; i < len(nodes) && oldest > 0; i++ {
		if err := s.feedFrom(nodes[i], [][]byte{args[0], args[1], []byte("count"), []byte("0")}); err != nil {
			return err
		}
		cursor := bytes.SplitN(s.out[start:], []byte("\r\n"), 4)[2] // after the array's header, and its own
		if at := command.CursorPosition(cursor); at.Seq < oldest {
			best, oldest = nodes[i], at.Seq
		}
		s.out = s.out[:start]
	}
	err := s.feedFrom(best, args)
	if err == command.ErrFellOff {
		return errOldestGone
	}
	return err
}

const errOldestGone chain.TryAgain = "the feed's oldest entry went while it was being read"

// feedFrom appends one member's page.
func (s *Session) feedFrom(node string, args [][]byte) error {
	if node == s.node.Name {
		feed, _ := command.ParseFeed(args, s.node.Map().Settings)
		return s.readFeed(feed)
	}
	switch reply, err := s.ask(node, "feed", args); {
	case err != nil:
	case reply[0] != '-':
		s.out = append(s.out, reply...)
		return nil
	case bytes.HasPrefix(reply, []byte("-BADCURSOR")):
		return command.ErrBadCursor
	case bytes.HasPrefix(reply, []byte("-FELLOFF")):
		return command.ErrFellOff
	}
	return backend.ErrNotPlaced
}

func (s *Session) readFeed(feed command.Feed) error {
	var page []byte
	var refusal error
	err := s.readChain(feed.Chain, func(kv.Reader) {
		page, refusal = feed.Page(s.node.Replica(feed.Chain).History(), s.out)
	})
	if err = cmp.Or(err, refusal); err == nil {
		s.out = page
	}
	return err
}
