package redis

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"sync"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/resp"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/view"
)

// SCAN and DBSIZE name no key, so a client works out from the cluster map which slots an
// address answers for. If the node has fewer in mind, the client misses keys and is never told.

// lists reports whether CLUSTER SLOTS lists this connection's port for a chain.
func (s *Session) lists(v *view.View) bool {
	place := slices.IndexFunc(v.Members, func(m view.Member) bool { return m.Node == s.node.Name })
	if s.conn.Port == view.ReplicaPort {
		return place > 0
	}
	return place == 0
}

func (s *Session) dbSize([][]byte) (any, error) {
	if t := s.node.currentTopology(); t != nil && len(t.standsIn) > 0 { // The masters' sizes would not add up.
		return nil, chain.ErrChanging
	}
	var total, size int64
	for id := range view.ChainID(s.node.Chains()) {
		if !s.lists(s.node.View(id)) {
			continue
		}
		if err := s.readChain(id, chain.AwaitScan, func(state kv.Reader) { size = command.Size(state) }); err != nil {
			return nil, err
		}
		total += size
	}
	return total, nil
}

// coverage says which chains a scan takes in.
type coverage func(view.ChainID) bool

// mastersOf returns each node that a client may take for a chain's master. Its map may be older than this node's.
// Unless that is known to be the newest, the client's may also be newer, and have any member or learner at the head.
func (s *Session) mastersOf(m *view.Map, id view.ChainID, newest bool) []string {
	a := &m.Chains[id]
	masters := slices.Clone(a.FormerHeads)
	for _, v := range []*view.View{&a.View, s.node.View(id)} {
		for place, member := range v.Members {
			if place == 0 || !newest {
				masters = append(masters, member.Node)
			}
		}
	}
	if !newest {
		for _, learner := range a.Learners {
			masters = append(masters, learner.Node)
		}
	}
	return masters
}

// covered returns the chains that SCAN covers: all those of each master that this port stands for. On the
// head port, that is the node itself. On the replica port it takes in chains that the node does not hold: a Redis
// replica has all of its master's slots, so clients scan one replica in its master's place.
func (s *Session) covered() coverage {
	stoodIn := s.node.standIns.scan(s.node.Uptime())
	// That asks a manager, which a page in the middle of a chain need not.
	headed := sync.OnceValue(s.headed)
	return func(id view.ChainID) bool { return stoodIn[id] || headed()(id) }
}

// headed is the part of that which goes by the views.
func (s *Session) headed() coverage {
	ctx, cancel := context.WithTimeout(context.Background(), s.node.Timing().Preliminary())
	defer cancel()
	newest := s.node.AwaitNewestMap(ctx)
	m, standsFor := s.node.Map(), map[string]bool{}
	if s.conn.Port == view.ReplicaPort {
		for id := range view.ChainID(len(m.Chains)) {
			if s.lists(s.node.View(id)) {
				for _, master := range s.mastersOf(m, id, newest) {
					standsFor[master] = true
				}
			}
		}
	} else {
		standsFor[s.node.Name] = true
	}
	return func(id view.ChainID) bool {
		return slices.ContainsFunc(s.mastersOf(m, id, newest), func(master string) bool { return standsFor[master] })
	}
}

func (s *Session) scan(args [][]byte) (any, error) {
	s.node.NoteScan()
	next, names, err := s.page(s.covered(), args...)
	return encoded(command.AppendScan(nil, next, names)), err
}

// picketScan covers every chain, so it misses nothing however the heads move meanwhile.
func (s *Session) picketScan(args [][]byte) (any, error) {
	next, names, err := s.page(func(view.ChainID) bool { return true }, args...)
	return encoded(command.AppendScan(nil, next, names)), err
}

// page takes SCAN's arguments, and returns one page of one chain. The page is the cursor's own if the cursor is
// part of the way through a chain, covered or not, and otherwise starts the next covered chain.
func (s *Session) page(covers coverage, args ...[]byte) (next uint64, names [][]byte, err error) {
	scan, err := command.ParseScan(append([][]byte{[]byte("scan")}, args...))
	if err != nil {
		return 0, nil, err
	}
	id := s.node.Map().ChainOf(scan.Slot())
	for scan.Cursor == s.startOf(id) && !covers(id) {
		id++
		if scan.Cursor = s.startOf(id); scan.Cursor == 0 {
			return 0, nil, nil
		}
	}
	v := s.node.View(id)
	switch {
	case v.Names(s.node.Name):
		err = s.readChain(id, chain.AwaitScan, func(state kv.Reader) { names, next = scan.Page(state) })
		if err != chain.ErrChanging || s.Direct { // A node that has restarted is named until the managers can say otherwise.
			return cmp.Or(next, s.startOf(id+1)), names, err
		}
	case s.Direct:
		return 0, nil, s.node.Redirect(scan.Slot(), s.fromNode())
	}
	return s.pageFromMember(v, append([][]byte{number(scan.Cursor)}, args[1:]...))
}

// startOf returns the cursor that starts a chain. After the last chain comes 0, which ends a scan.
func (s *Session) startOf(id view.ChainID) uint64 {
	if int(id) == s.node.Chains() {
		return 0
	}
	first := view.EvenSlots(id, s.node.Chains()).First
	return command.CursorAt(first)
}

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
		}
	}
	return 0, nil, backend.ErrNotPlaced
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
