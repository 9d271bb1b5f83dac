package server

import (
	"iter"
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// SCAN and DBSIZE cover the chains that this node heads, so that a client
// which visits every master, as it would in Redis Cluster, meets each key once.

func (c *conn) dbSize([][]byte) error {
	m := c.server.Backend.Map()
	if !hasChains(m) {
		return errNoMap
	}
	var total, size int64
	for id := range c.server.headed(m, 0) {
		if err := c.readChain(id, func(state kv.Reader) { size = command.Size(state) }); err != nil {
			return err
		}
		total += size
	}
	c.out = command.AppendInt(c.out, total)
	return nil
}

func (c *conn) scan(args [][]byte) error {
	scan, err := command.ParseScan(append([][]byte{[]byte("scan")}, args...))
	if err != nil {
		return err
	}
	m := c.server.Backend.Map()
	if !hasChains(m) {
		return errNoMap
	}
	var names [][]byte
	var next uint64
	for id := range c.server.headed(m, scan.Slot().Chain(len(m.Chains))) {
		if first, _ := id.Slots(len(m.Chains)); scan.Slot() < first {
			scan.Cursor = command.CursorAt(first)
		}
		if len(names) > 0 {
			next = scan.Cursor
			break
		}
		if err := c.readChain(id, func(state kv.Reader) { names, next = scan.Page(state) }); err != nil {
			return err
		}
		if next != 0 {
			break
		}
	}
	c.out = command.AppendScan(c.out, next, names)
	return nil
}

// headed yields the chains that this node heads.
func (s *Server) headed(m *view.Map, from view.ChainID) iter.Seq[view.ChainID] {
	return func(yield func(view.ChainID) bool) {
		for id := int(from); id < len(m.Chains); id++ {
			members := s.view(view.ChainID(id)).Members
			if len(members) > 0 && members[0].Node == s.Name && !yield(view.ChainID(id)) {
				return
			}
		}
	}
}

// readChain runs a read that may touch any key, perhaps more than once.
// Unlike a read of one slot it holds up the connection, whose queue is empty.
func (c *conn) readChain(id view.ChainID, read func(kv.Reader)) error {
	replica := c.server.Backend.Replica(id)
	if replica == nil {
		return chain.ErrChanging
	}
	ticket, admitted := replica.Admit(nil)
	for {
		if admitted {
			state := replica.State(kv.EachKey)
			read(state)
			state.Close()
			if replica.Confirm(ticket) {
				return nil
			}
		}
		left := c.arrived + answerWithin - c.server.now()
		if left <= 0 {
			return errReadLate
		}
		wait := chain.NewAnyKeyRead()
		replica.Await(wait)
		var admission chain.Admission
		select {
		case admission = <-wait:
		case <-time.After(left):
			return errReadLate
		}
		if turnedAway(admission.Err) {
			return chain.ErrChanging
		} else if admission.Err != nil {
			return admission.Err
		}
		ticket, admitted = admission.Ticket, true
	}
}
