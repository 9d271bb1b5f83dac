package redis

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/resp"
)

// picketChains counts the IDs that have been given out. A reader that took an old count would never hear of the newest chains.
func (s *Session) picketChains([][]byte) (any, error) {
	if !s.confirmMap() && !s.goClient { // That client learns of further chains from its pages.
		return nil, errCountUnconfirmed
	}
	return s.node.Chains(), nil
}

const errCountUnconfirmed chain.TryAgain = "no manager can say whether a chain has split; a reader that uses MOVES can take its count from PICKET FEED 0 END MOVES"

// parseFeed also fills in what the map knows of the chain's life.
func (s *Session) parseFeed(args [][]byte) (command.Feed, error) {
	m := s.node.Map()
	feed, err := command.ParseFeed(args, m.Settings)
	if err != nil {
		return feed, err
	} else if int(feed.Chain) >= len(m.Chains) {
		return feed, command.ErrNoSuchChain
	}
	a := m.Chain(feed.Chain)
	slots, _ := m.SlotsOf(feed.Chain)
	feed.Life = command.Life{IDs: len(m.Chains), Slot: cmp.Or(a.Slots, &slots).First, Retired: a.Retired, Gone: a.Gone, Unborn: a.Retired && a.Slots == nil}
	feed.Life.MayReturn = a.MayBeMissed() && int(feed.Chain) >= m.Settings.ChainsAtInit()
	return feed, nil
}

const errChainUnheardOf chain.TryAgain = "this node has not heard of that chain, and no manager can say whether it exists"

// picketFeed replies with a page of one chain's change feed. That is a read of every key (R1, R2),
// so an empty page means that the reader has had every write that was acknowledged before it asked.
func (s *Session) picketFeed(args [][]byte) (any, error) {
	if !s.fromNode() && slices.ContainsFunc(args, func(arg []byte) bool { return command.Is(arg, "keys") }) { // Only a user's rules give those.
		return nil, errSyntax
	}
	args = command.FeedOf(s.rules.Keys(), args)
	for managed := false; ; managed = true {
		page, err := s.feedPage(args)
		if whole, is := page.(encoded); is && err == nil {
			raw := slices.ContainsFunc(args, func(arg []byte) bool { return command.Is(arg, "raw") })
			page = encoded(command.PageFor(s.rules, whole, raw))
		}
		// Readers hear of a split's new chain before its members do. Without the managers they would wait in vain.
		unplaced := err == backend.ErrNoView || err == backend.ErrNotPlaced || err == chain.ErrChanging
		if !unplaced || s.fromNode() || !s.awaitsItsSlots(args) || !managed && !s.confirmMap() || !s.pauseForMove() {
			return page, err
		}
	}
}

// awaitsItsSlots reports whether a request for a feed names the new chain of a split.
func (s *Session) awaitsItsSlots(args [][]byte) bool {
	feed, _ := s.parseFeed(args)
	_, hasSlots := s.node.Map().SlotsOf(feed.Chain)
	return !hasSlots && !feed.Life.Retired
}

func (s *Session) feedPage(args [][]byte) (any, error) {
	lost := s.fromNode() && len(args) == 3 && command.Is(args[2], "lost")
	if lost {
		args = args[:2]
	}
	feed, err := s.parseFeed(args)
	if err == command.ErrNoSuchChain {
		newest := s.confirmMap()
		knowsMoves := slices.ContainsFunc(args, func(arg []byte) bool { return command.Is(arg, "moves") })
		if feed, err = s.parseFeed(args); err == command.ErrNoSuchChain && !newest && knowsMoves { // Another node may have told it of the chain.
			err = errChainUnheardOf
		}
	}
	if err != nil {
		return nil, err
	} else if page, answered, err := feed.PageOfNoHistory(nil); answered {
		return encoded(page), err
	} else if lost {
		s.giveUpFeed(s.node.Name, args)
		return nil, command.ErrFellOff
	}
	v := s.node.View(feed.Chain)
	nodes := v.Nodes()
	switch {
	case len(nodes) == 0:
		return nil, backend.ErrNoView
	case s.fromNode() && v.Names(s.node.Name):
		// Only a node gets one member's verdict, since it asks the others itself. A client would take it for the chain's (F3).
		return s.feedFrom(s.node.Name, args)
	case s.Direct && !v.Names(s.node.Name) && s.node.Map().ChainOf(feed.Life.Slot) == feed.Chain:
		return nil, s.redirect(feed.Life.Slot)
	case s.fromNode():
		return nil, backend.ErrNotPlaced
	}
	nodes = s.node.pageLinks.silentLast(nodes)
	if i := slices.Index(nodes, s.node.Name); i > 0 { // This node is the cheapest to ask.
		nodes = slices.Insert(slices.Delete(nodes, i, i+1), 0, s.node.Name)
	}
	if feed.FromOldest {
		return s.feedFromOldest(nodes, args)
	}
	return s.feedFromAny(feed.Chain, nodes, args)
}

// feedFromAny returns the page of the first member that has it. Each keeps what its
// own disk has room for, so a reader has fallen off only if all of them say so (F3).
func (s *Session) feedFromAny(id view.ChainID, nodes []string, args [][]byte) (encoded, error) {
	verdict := command.ErrFellOff
	for _, node := range nodes {
		// The others have refused, most likely for this one's silence. To wait for it would hold up the connection's other chains.
		if replica := s.node.Replica(id); verdict != command.ErrFellOff && replica != nil && replica.FailingOver() && s.node.pageLinks.wasSilent(node) {
			continue
		}
		switch page, err := s.feedFrom(node, args); err {
		case nil, command.ErrBadCursor, command.ErrResharded:
			return page, err
		case command.ErrFellOff:
		default:
			if verdict = err; s.Direct && node == s.node.Name { // Such a client hears from the others only of entries that this node lacks.
				return nil, err
			}
		}
	}
	for i := 0; verdict == command.ErrFellOff && i < len(nodes); i++ {
		s.giveUpFeed(nodes[i], args)
	}
	return nil, verdict
}

// giveUpFeed tells a member that none has the entry after the cursor. If damage has taken it,
// the reader would otherwise start from OLDEST, and fall off there again.
func (s *Session) giveUpFeed(node string, args [][]byte) {
	if node != s.node.Name {
		_, _ = s.ask(node, "feed", [][]byte{args[0], args[1], []byte("lost")}) // The next reader to fall off tells it again.
		return
	}
	feed, _ := command.ParseFeed(args, s.node.Map().Settings)
	if replica := s.node.Replica(feed.Chain); replica != nil {
		replica.History().GiveUp(command.CursorPosition(args[1]).Seq + 1)
	}
}

// feedFromOldest returns the first page of the member whose feed reaches back the furthest.
func (s *Session) feedFromOldest(nodes []string, args [][]byte) (encoded, error) {
	best, oldest := nodes[0], view.Seq(math.MaxUint64)
	for i := 0; i < len(nodes) && oldest > 0; i++ {
		empty, err := s.feedFrom(nodes[i], [][]byte{args[0], args[1], []byte("count"), []byte("0")})
		if err != nil {
			return nil, err
		}
		cursor := resp.Strings(empty)[0]
		if command.Is(cursor, "end") { // This member has nothing left of a retired chain.
			continue
		}
		if at := command.CursorPosition(cursor); at.Seq < oldest {
			best, oldest = nodes[i], at.Seq
		}
	}
	page, err := s.feedFrom(best, args)
	if err == command.ErrFellOff {
		return nil, errOldestGone
	}
	return page, err
}

const errOldestGone chain.TryAgain = "the feed's oldest entry went while it was being read"

// feedFrom returns one member's page. The caller has parsed the arguments once already.
func (s *Session) feedFrom(node string, args [][]byte) (page encoded, refusal error) {
	if node == s.node.Name {
		// A marker is no change, so no page waits for one that is in doubt. But another member may have given it out as a cursor.
		if page, refusal = s.ownFeedPage(chain.AwaitScan, args); refusal == command.ErrBadCursor {
			return s.ownFeedPage(chain.AwaitAnyKey, args)
		}
		return page, refusal
	}
	switch reply, err := s.ask(node, "feed", args); {
	case err != nil:
	case reply[0] != '-':
		return reply, nil
	case bytes.HasPrefix(reply, []byte("-BADCURSOR")):
		return nil, command.ErrBadCursor
	case bytes.HasPrefix(reply, []byte("-RESHARDED")):
		return nil, command.ErrResharded
	case bytes.HasPrefix(reply, []byte("-"+errSyntax.Error())) && slices.ContainsFunc(args, func(arg []byte) bool { return command.Is(arg, "nextmove") || command.Is(arg, "tags") }):
		return nil, errSyntax // A member of the last release, amid a rolling upgrade.
	case bytes.HasPrefix(reply, []byte("-FELLOFF")):
		return nil, command.ErrFellOff
	}
	return nil, backend.ErrNotPlaced
}

func (s *Session) ownFeedPage(await func(context.Context, chain.Awaiter) (chain.Ticket, error), args [][]byte) (page encoded, refusal error) {
	feed, _ := s.parseFeed(args)
	err := s.readChain(feed.Chain, await, func(state kv.Reader) {
		if int(feed.Chain) >= s.node.Map().Settings.ChainsAtInit() {
			feed.Life.Born, feed.Life.Unborn = command.Birth(state)
		}
		feed.SkipDroppedRestore(state)
		feed.NoteMoves(state)
		if replica := s.node.Replica(feed.Chain); replica != nil {
			page, refusal = feed.Page(replica.History(), nil)
		} else {
			refusal = chain.ErrChanging
		}
	})
	return page, cmp.Or(err, refusal)
}
