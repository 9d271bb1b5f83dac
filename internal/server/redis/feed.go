package redis

import (
	"bytes"
	"context"
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/view"
)

func (s *Session) picketChains([][]byte) error {
	chains := s.node.Chains()
	if chains == 0 {
		return backend.ErrNoMap
	}
	s.out = command.AppendInt(s.out, int64(chains))
	return nil
}

// picketFeed replies with a page of one chain's change feed. That is a read of every key (R1, R2),
// so an empty page means that the reader has had every write that was acknowledged before it asked.
func (s *Session) picketFeed(args [][]byte) error {
	if s.node.Chains() == 0 {
		return backend.ErrNoMap
	}
	feed, err := command.ParseFeed(args, s.node.Map().Settings)
	if err != nil {
		return err
	}
	v := s.node.View(feed.Chain)
	switch {
	case v.Names(s.node.Name):
		if err := s.readFeed(feed); err != command.ErrFellOff || s.Direct {
			return err
		}
	case len(v.Members) == 0:
		return backend.ErrNoView
	case s.Direct:
		slot, _ := feed.Chain.Slots(s.node.Chains())
		return s.node.Redirect(slot, s.fromNode())
	}
	return s.forwardFeed(v, append([][]byte{[]byte("picket"), []byte("feed")}, args...))
}

func (s *Session) readFeed(feed command.Feed) error {
	var page []byte
	var refusal error
	err := s.readChain(feed.Chain, func(kv.Reader) {
		page, refusal = feed.Page(s.node.Replica(feed.Chain).History(), s.out)
	})
	if err == nil && refusal == nil {
		s.out = page
	}
	if err != nil {
		return err
	}
	return refusal
}

// forwardFeed passes on the page of the first other member that has it. Each keeps
// what its own disk has room for, so a reader has fallen off only if all of them say so (F3).
func (s *Session) forwardFeed(v *view.View, words [][]byte) error {
	ctx, cancel := context.WithTimeout(context.Background(), s.deadline-s.node.Uptime())
	defer cancel()
	others := slices.DeleteFunc(v.Nodes(), func(node string) bool { return node == s.node.Name })
	if i := slices.Index(others, s.scanLink.node); i > 0 { // That one needs no new connection.
		others[0], others[i] = others[i], others[0]
	}
	verdict := command.ErrFellOff
	for _, node := range others {
		switch reply, err := s.scanLink.ask(ctx, s.node, node, words); {
		case err == nil && reply[0] != '-':
			s.out = append(s.out, reply...)
			return nil
		case err == nil && bytes.HasPrefix(reply, []byte("-BADCURSOR")):
			return command.ErrBadCursor
		case err != nil || !bytes.HasPrefix(reply, []byte("-FELLOFF")):
			verdict = backend.ErrNotPlaced
			s.scanLink.close()
		}
	}
	return verdict
}
