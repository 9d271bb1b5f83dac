package redis

import (
	"context"
	"net"
	"slices"
	"strconv"
	"time"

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

func (s *Session) dbSize([][]byte) error {
	var total, size int64
	for id := range view.ChainID(s.node.Chains()) {
		if !s.lists(s.node.View(id)) {
			continue
		}
		if err := s.readChain(id, func(state kv.Reader) { size = command.Size(state) }); err != nil {
			return err
		}
		total += size
	}
	s.out = command.AppendInt(s.out, total)
	return nil
}

// scan covers every chain of each master that this port is listed with. On the head port, that
// is the node itself. On the replica port it takes in chains that the node does not hold: a Redis
// replica has all of its master's slots, so clients scan one replica in its master's place.
func (s *Session) scan(args [][]byte) error {
	heads, masters := make([]string, s.node.Chains()), map[string]bool{}
	for id := range heads {
		if v := s.node.View(view.ChainID(id)); len(v.Members) > 0 {
			if heads[id] = v.Members[0].Node; s.lists(v) {
				masters[heads[id]] = true
			}
		}
	}
	return s.scanPage(args, func(id view.ChainID) bool { return masters[heads[id]] })
}

// picketScan covers every chain, so it misses nothing however the heads move meanwhile.
func (s *Session) picketScan(args [][]byte) error {
	return s.scanPage(args, func(view.ChainID) bool { return true })
}

// scanPage replies with one page of one chain. The page is the cursor's own if the cursor is
// part of the way through a chain, covered or not, and otherwise starts the next covered chain.
func (s *Session) scanPage(args [][]byte, covers func(view.ChainID) bool) error {
	scan, err := command.ParseScan(append([][]byte{[]byte("scan")}, args...))
	if err != nil {
		return err
	}
	chains := s.node.Chains()
	startOf := func(id view.ChainID) uint64 {
		if int(id) == chains {
			return 0 // This cursor ends a scan.
		}
		first, _ := id.Slots(chains)
		return command.CursorAt(first)
	}
	id := scan.Slot().Chain(chains)
	for scan.Cursor == startOf(id) && !covers(id) {
		id++
		if scan.Cursor = startOf(id); scan.Cursor == 0 {
			s.out = command.AppendScan(s.out, 0, nil)
			return nil
		}
	}
	if v := s.node.View(id); !v.Names(s.node.Name) {
		if s.Direct {
			return s.node.Redirect(scan.Slot(), s.fromNode())
		}
		cursor := strconv.AppendUint(nil, scan.Cursor, 10)
		return s.forwardScan(v, append([][]byte{cursor}, args[1:]...))
	}
	var names [][]byte
	var next uint64
	if err := s.readChain(id, func(state kv.Reader) { names, next = scan.Page(state) }); err != nil {
		return err
	}
	if next == 0 {
		next = startOf(id + 1)
	}
	s.out = command.AppendScan(s.out, next, names)
	return nil
}

// forwardScan passes on the page of the first member that gives one.
// It starts at the tail, which never has to ask what is committed.
func (s *Session) forwardScan(v *view.View, args [][]byte) error {
	for _, member := range slices.Backward(v.Members) {
		if reply, err := s.ask(member.Node, "scan", args); err == nil && reply[0] != '-' {
			s.out = append(s.out, reply...)
			return nil
		}
	}
	return backend.ErrNotPlaced
}

// scanLink is a client's own connection to the node that serves its scan or feed, kept from page to page.
// A page holds up the connection that it runs on, so it must stay off the links that clients share.
type scanLink struct {
	node    string
	socket  net.Conn
	replies *resp.ReplyReader
}

// ask sends a subcommand of PICKET to another node. The reply is valid until the next call.
func (s *Session) ask(node, subcommand string, args [][]byte) (reply []byte, err error) {
	l, deadline := &s.scanLink, s.node.Started.Add(s.deadline)
	if l.node != node {
		l.close()
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		socket, err := s.node.DialForward(ctx, node)
		if err != nil {
			return nil, err
		}
		*l = scanLink{node, socket, resp.NewReplyReader(socket)}
	}
	l.socket.SetDeadline(deadline)
	_, err = l.socket.Write(resp.AppendRequest(nil, append([][]byte{[]byte("picket"), []byte(subcommand)}, args...)))
	// A node puts the request's number before a reply. With one request at a time, it can be skipped.
	for err == nil && (reply == nil || reply[0] == ':') {
		reply, err = l.replies.Await()
	}
	if err != nil {
		l.close()
	}
	return reply, err
}

func (l *scanLink) close() {
	if l.socket != nil {
		l.socket.Close()
	}
	*l = scanLink{}
}

// readChain runs a read that may touch any key, perhaps more than once.
// Unlike a read of one slot it holds up the connection, whose queue is empty.
func (s *Session) readChain(id view.ChainID, read func(kv.Reader)) error {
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
		left := s.deadline - s.node.Uptime()
		if left <= 0 {
			return backend.ErrReadLate
		}
		wait := chain.NewAnyKeyRead()
		replica.Await(wait)
		var admission chain.Admission
		select {
		case admission = <-wait:
		case <-time.After(left):
			return backend.ErrReadLate
		}
		if admission.Err == chain.ErrElsewhere {
			return chain.ErrChanging
		} else if admission.Err != nil {
			return admission.Err
		}
		ticket, admitted = admission.Ticket, true
	}
}
