package redis

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/resp"
)

// SCAN and DBSIZE name no key, so a client works out from the cluster map which slots an
// address answers for. If the node has fewer in mind, the client misses keys and is never told.

// lists reports whether CLUSTER SLOTS lists this connection's port for a chain.
func (s *Session) lists(v *view.View) bool {
	masters := s.masterOf(v) == s.node.Name
	if s.conn.Port == view.ReplicaPort {
		return !masters && v.Names(s.node.Name)
	}
	return masters
}

func (s *Session) dbSize([][]byte) (any, error) {
	if t := s.node.currentTopology(s.region()); t != nil && len(t.standsIn) > 0 { // The masters' sizes would not add up.
		return nil, chain.ErrChanging
	}
	for {
		total, err := s.countListed()
		if err != errSlotsMoving || !s.pauseForMove() {
			return total, err
		}
	}
}

const errSlotsMoving chain.TryAgain = "slots are moving between two chains, and the map does not show that yet"

// pauseForMove waits a moment for news of a hand-over, unless the request has no time left.
func (s *Session) pauseForMove() bool {
	const pause = 5 * time.Millisecond
	if s.node.Uptime()+s.node.Timing().Preliminary() >= s.deadline {
		return false
	}
	time.Sleep(pause)
	return true
}

// countListed fails while a chain serves other slots than clients are told, since the masters' sizes would not add up.
func (s *Session) countListed() (total int64, err error) {
	for _, share := range s.node.Map().Layout() {
		if !s.lists(s.node.View(share.Chain)) {
			continue
		}
		var size int64
		var counted view.Range
		err := s.readUnexpired(share.Chain, share.First, func(state kv.Reader, clock kv.Clock, served view.Range) (err error) {
			size, err = command.UnexpiredSize(state, clock, served)
			counted = served
			return err
		})
		if err != nil {
			return 0, err
		} else if counted != share.Range {
			return 0, errSlotsMoving
		}
		total += size
	}
	return total, nil
}

// coverage says whether a scan takes in any of a range. It goes by slots, since it may outlast a split or a merge.
type coverage func(view.Range) bool

// coverageOf takes in the slots of some of a map's chains.
func coverageOf(m *view.Map, covers func(view.ChainID) bool) coverage {
	layout := m.Layout()
	return func(slots view.Range) bool {
		return slices.ContainsFunc(layout[layout.Index(slots.First):layout.Index(slots.Last)+1], func(s view.Share) bool { return covers(s.Chain) })
	}
}

// confirmMap reports whether the node's map is now known to be the newest.
func (s *Session) confirmMap() bool {
	ctx, cancel := context.WithTimeout(context.Background(), s.node.Timing().Preliminary())
	defer cancel()
	return s.node.AwaitNewestMap(ctx)
}

// mastersOf returns each node that a client may take for a chain's master. Its map may be older than this node's.
// Unless that is known to be the newest, the client's may also be newer, and have any member or learner at the head.
func (s *Session) mastersOf(m *view.Map, id view.ChainID, newest bool) []string {
	a := m.Chain(id)
	masters := slices.Clone(a.FormerHeads)
	for _, v := range []*view.View{&a.View, s.node.View(id)} {
		master := s.masterOf(v)
		for _, member := range v.Members {
			if member.Node == master || !newest {
				masters = append(masters, member.Node)
			}
		}
	}
	if !newest {
		for _, learner := range a.Learners {
			masters = append(masters, learner.Node)
		}
		if a.Move != nil && a.Move.From == id {
			masters = append(masters, s.mastersOf(m, a.Move.To, false)...)
		}
	}
	return masters
}

// covered returns the chains that SCAN covers: all those of each master that this port stands for. On the
// head port, that is the node itself. On the replica port it takes in chains that the node does not hold: a Redis
// replica has all of its master's slots, so clients scan one replica in its master's place.
func (s *Session) covered() coverage {
	stoodIn := s.node.stoodIn().scan(s.node.Uptime())
	// That asks a manager, which a page in the middle of a chain need not.
	headed := sync.OnceValue(s.headed)
	return func(slots view.Range) bool { return stoodIn(slots) || headed()(slots) }
}

// headed is the part of that which goes by the views.
func (s *Session) headed() coverage {
	newest := s.confirmMap()
	m, standsFor := s.node.Map(), map[string]bool{view.AnyNode: true}
	if s.conn.Port == view.ReplicaPort {
		for id := range view.ChainID(len(m.Chains)) {
			if _, listed := m.SlotsOf(id); (listed || !newest || m.Chain(id).Retired) && s.lists(s.node.View(id)) {
				for _, master := range s.mastersOf(m, id, newest) {
					standsFor[master] = true
				}
			}
		}
	} else {
		standsFor[s.node.Name] = true
	}
	return coverageOf(m, func(id view.ChainID) bool {
		// Any of this replica's masters may be standing in for a chain whose own master it cannot list.
		if s.conn.Port == view.ReplicaPort && m.Nodes[s.masterOf(s.node.View(id))].Addr == "" {
			return true
		}
		return slices.ContainsFunc(s.mastersOf(m, id, newest), func(master string) bool { return standsFor[master] })
	})
}

func (s *Session) scan(args [][]byte) (any, error) {
	s.node.NoteScan()
	if s.roams() {
		next, names, err := s.roamingPage(args)
		return encoded(command.AppendScan(nil, next, names)), err
	}
	next, names, err := s.page(s.covered(), args...)
	return encoded(command.AppendScan(nil, next, names)), err
}

// picketScan covers every chain, so it misses nothing however the heads move meanwhile.
func (s *Session) picketScan(args [][]byte) (any, error) {
	next, names, err := s.page(func(view.Range) bool { return true }, args...)
	return encoded(command.AppendScan(nil, next, names)), err
}

// page takes SCAN's arguments, and returns one page of one chain. The page is the cursor's own if the cursor is
// part of the way through a chain, covered or not, and otherwise starts the next covered chain.
func (s *Session) page(covers coverage, args ...[]byte) (next uint64, names [][]byte, err error) {
	scan, err := command.ParseScan(append([][]byte{[]byte("scan")}, args...))
	if err != nil {
		return 0, nil, err
	}
	scan.Visible = cmp.Or(s.rules, s.Sender).Keys()
	layout := s.node.Map().Layout()
	for i := layout.Index(scan.Slot()); scan.Cursor == command.CursorAt(layout[i].First) && !covers(layout[i].Range); i++ {
		if scan.Cursor = cursorAfter(layout[i].Range); scan.Cursor == 0 {
			return 0, nil, nil
		}
	}
	for {
		id := s.node.Map().ChainOf(scan.Slot())
		next, names, err = s.pageOf(id, scan, args[1:])
		_, redirected := err.(backend.Redirection)
		m := s.node.Map()
		moving := err == errSlotsMoving || m.ChainOf(scan.Slot()) != id || m.MoveOf(scan.Slot()) != nil
		if err == nil || redirected || !moving || !s.pauseForMove() {
			return next, s.readable(names), err // A member of an earlier release gives every name.
		}
	}
}

// pageOf returns a page of one chain, from this node or from a member.
func (s *Session) pageOf(id view.ChainID, scan command.Scan, options [][]byte) (next uint64, names [][]byte, err error) {
	v := s.node.View(id)
	switch {
	case v.Names(s.node.Name):
		err = s.readUnexpired(id, scan.Slot(), func(state kv.Reader, clock kv.Clock, served view.Range) error {
			scan.End = cursorAfter(served)
			names, next = scan.Page(state)
			return command.AnyOverdue(state, clock, names)
		})
		if err != chain.ErrChanging || s.Direct { // A node that has restarted is named until the managers can say otherwise.
			return cmp.Or(next, scan.End), names, err
		}
	case s.Direct:
		return 0, nil, s.node.Redirect(scan.Slot(), s.fromNode())
	}
	return s.pageFromMember(v, append([][]byte{number(scan.Cursor)}, options...))
}

// cursorAfter returns the cursor that follows a range. After the last slot comes 0, which ends a scan.
func cursorAfter(slots view.Range) uint64 { return command.CursorAt((slots.Last + 1) % view.SlotCount) }

// pageFromMember returns the page of the first member that gives one.
// It starts at the tail, which never has to ask what is committed.
func (s *Session) pageFromMember(v *view.View, args [][]byte) (next uint64, names [][]byte, err error) {
	nodes := v.Nodes()
	slices.Reverse(nodes)
	for _, node := range s.node.pageLinks.silentLast(nodes) {
		if reply, err := s.ask(node, "scan", args); err == nil && reply[0] != '-' {
			page := resp.Strings(reply) // the cursor, and then the names
			next, err = strconv.ParseUint(string(page[0]), 10, 64)
			return next, page[1:], err
		} else if err == nil {
			s.node.Heed(reply)
		}
	}
	return 0, nil, backend.ErrNotPlaced
}

// readSlots is readChain for a read that needs the chain to serve a slot. It is told all that the chain serves.
func (s *Session) readSlots(id view.ChainID, slot view.Slot, read func(kv.Reader, view.Range)) error {
	var moved error
	err := s.readChain(id, chain.AwaitScan, func(state kv.Reader) {
		moved = errSlotsMoving
		if served := s.served(id); served.Has(slot) {
			read(state, served)
			if s.served(id) == served { // If not, rows may have been dropped meanwhile.
				moved = nil
			}
		}
	})
	return cmp.Or(err, moved)
}

// readChain runs a read that may touch any key, perhaps more than once.
// Unlike a read of one slot it holds up the connection, whose queue is empty.
func (s *Session) readChain(id view.ChainID, await func(context.Context, chain.Awaiter) (chain.Ticket, error), read func(kv.Reader)) error {
	replica := s.node.Replica(id)
	if replica == nil {
		return chain.ErrChanging
	}
	ticket, admitted := replica.Admit(nil, chain.JustNow)
	for {
		if admitted {
			state := replica.State()
			read(state)
			damage := state.Err()
			state.Close()
			if damage != nil {
				return chain.ErrDamaged
			}
			if replica.Confirm(ticket) {
				return nil
			}
		}
		ctx, cancel := context.WithDeadlineCause(context.Background(), s.node.Started.Add(s.deadline), backend.ErrReadLate)
		next, err := await(ctx, replica)
		cancel()
		if err == chain.ErrElsewhere {
			return chain.ErrChanging
		} else if err != nil {
			return err
		}
		ticket, admitted = next, true
	}
}

// served returns the slots that this node's replica may show.
func (s *Session) served(id view.ChainID) view.Range {
	if replica := s.node.Replica(id); replica != nil {
		return replica.Served()
	}
	return view.NoSlots
}
