// Package backend is what the server needs of its node, and what both its data
// commands and its own commands work out from that.
package backend

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// Backend is the node, as its clients' connections see it. It is safe for concurrent use.
type Backend interface {
	// Map returns the newest map, or nil until a manager has sent one. It takes no lock.
	Map() *view.Map
	// AwaitNewestMap waits until Map is as new as the leading manager's was at the call, and reports whether it is.
	AwaitNewestMap(context.Context) bool
	// NoteReleased has Map route a move's slots to its target, whose source has given them up. It takes no lock.
	NoteReleased(view.Move)
	// NoteScan has the managers keep the chains' former heads, since a client may be touring the masters.
	NoteScan()
	// View returns the newest view of the chain that this node knows, which may be
	// newer than the map's (V3). It takes no lock, but to unpack a view at its first use. Map must have returned a map.
	View(view.ChainID) *view.View
	// ViewNumber returns that view's number, and leaves it packed.
	ViewNumber(view.ChainID) view.Number
	// Replica returns this node's replica of the chain, or nil. It takes no lock.
	// The replica need not be a member.
	Replica(view.ChainID) Replica
	// Aim returns a glance at a user's key, and asks for its memory. It uses the spare one again, which may be nil.
	// The glance cannot be opened until the chain's replica has attached it.
	Aim(spare Glance, id view.ChainID, key []byte) Glance
	// Now reads the clock that the replicas go by.
	Now() chain.Time
	// NoEarlierThanNow is a quicker reading of it, for ConfirmAt.
	NoEarlierThanNow() chain.Time
	// DialForward connects to the named node, which hands its end of the
	// connection to Server.ServeForwarded.
	DialForward(ctx context.Context, node string) (net.Conn, error)
}

// Replica is this node's replica of one chain. Nothing here waits for another
// node, and every Done and Ready comes within 1.4 s of the chain's last progress (W7).
//
// A read goes: Admit (or else Await), a Glance (or else Peek, or else State), run the command, Confirm, answer.
// If Confirm fails, the reply is thrown away and the read starts again with Await.
type Replica interface {
	// Admit lets a read of the kv keys (nil for any key) go ahead at once, if the
	// state is current for it and the replica serves. It takes no lock.
	Admit(keys [][]byte, arrived chain.Time) (chain.Ticket, bool)
	// Served returns the slots that an admitted read may show. It comes after Admit, and takes no lock.
	Served() view.Range
	// Await admits the read as soon as the rules allow.
	Await(chain.Read)
	// State opens the committed state, with the given keys as of one instant.
	State(together ...[]byte) kv.Reading
	// Peek is State for a caller that must not wait for the disk.
	Peek(together ...[]byte) Peek
	// Expect is a hint that Holds and Write will soon come for the keys. It takes no lock.
	Expect(keys [][]byte)
	// Holds reports whether the keys are most likely in memory, and asks for that memory.
	Holds(keys [][]byte) bool
	// FetchAtOnce brings the keys' player into memory if that needs no wait for the disk, and reports whether it did.
	FetchAtOnce(keys [][]byte) bool
	// Attach gives its state to a glance that has been aimed at its chain, and asks for the memory that Admit will read.
	Attach(Glance)
	// IsNewcomer reports whether the keys are those of a player who is not in memory, and who was not asked for
	// until just now. It counts as asking.
	IsNewcomer(keys [][]byte) bool
	// History returns the applied entries. Like State, it is for a read that has been admitted.
	History() kv.History
	// Confirm checks the lease after a read (R1). It takes no lock.
	Confirm(chain.Ticket) bool
	// ConfirmAt is Confirm for several reads, with one reading of the clock that was taken after them all.
	ConfirmAt(chain.Time, chain.Ticket) bool
	// TailStandsStill reports whether one answer from the tail is about to admit all dirty reads. It takes no lock.
	TailStandsStill() bool
	// FailingOver reports whether a waiting read may be in for a long wait. It takes no lock.
	FailingOver() bool
	// HeadLost reports whether the chain's head has fallen silent, and how long ago. It takes no lock.
	HeadLost() (ago time.Duration, lost bool)
	// WarmMate names a member that has loaded the chain's keys while this one has not, or else is "". It takes no lock.
	WarmMate() string
	// Clock tells the chain's time. It takes no lock.
	kv.Clock
	// Write hands a request to the head. It may execute before Write returns.
	Write(chain.Write)
	Status() chain.Status
}

// Fetch gives a request a dry run, which brings into memory whatever the head will read under its lock.
// A request that outruns chain.EventBudget needs none, since the head runs it outside that. The reply is made in scratch, and thrown away.
func Fetch(head Replica, request *command.Request, scratch []byte) {
	state, budget := head.State(), chain.EventBudget
	defer state.Close()
	now, doubt := head.TimeOfDay()
	request.Execute(state, kv.Turn{Time: now, Doubt: doubt, Format: format.Known.Newest, Budget: &budget, Watches: new(kv.Watches)}, command.RESP2, scratch[:0])
	_ = state.Err() // The head will meet any damage too, and say so.
}

// Peek is a reading of what is in memory.
type Peek interface {
	kv.Reading
	// Missed reports whether it has needed the disk, so that what it showed is wrong.
	Missed() bool
}

// Glance is a reading of one key where it lies in memory, with no copy.
type Glance interface {
	kv.Reader
	command.Stored
	// Fetch is a hint that Open will come soon, to read the whole key or not. It is best given a little after Aim.
	Fetch(whole bool)
	// FetchField is a hint of the one member that will be read. It is best given a little after Fetch.
	FetchField(field []byte)
	// Open reports whether the key is at hand. If so, Close must follow soon, since writes wait for it.
	Open() bool
	// IsCold follows an Open that failed, and reports whether the key may exist though the cache has nothing of it.
	IsCold() bool
	// Close reports whether the glance had all that it was asked for. If not, what it showed is wrong.
	Close() bool
	// CloseFromDisk is Close for a caller that may wait for a value which lies apart.
	CloseFromDisk() bool
}

const (
	ErrNoMap     chain.TryAgain = "this node has not heard from a manager yet, or the cluster awaits picket init"
	ErrNoView    chain.TryAgain = "the chain has no members yet"
	ErrNotPlaced chain.TryAgain = "the chain is changing its view, or its members cannot be reached"
	ErrReadLate  chain.TryAgain = "the chain did not answer the read in time"
)

// Node is a Backend with its name.
type Node struct {
	Backend
	Name    string
	Started time.Time
	// Led, if set, reports whether a manager leads, so that a failover can be expected to end.
	Led func() bool
}

// Stranded reports whether the replica's chain has lost a member, and no manager leads that could remove it.
func (n *Node) Stranded(r Replica) bool { return r.FailingOver() && (n.Led == nil || !n.Led()) }

// Timing returns the cluster's waits. It takes no lock.
func (n *Node) Timing() view.Timing { return n.Map().Timing() }

// Uptime is the server's clock. It only times requests; no lease depends on it.
func (n *Node) Uptime() time.Duration { return time.Since(n.Started) }

// ChainOf returns the chain to which a slot's requests go first, if the node has a map with chains. It takes no lock.
func (n *Node) ChainOf(slot view.Slot) (view.ChainID, bool) {
	if m := n.Map(); m != nil && len(m.Chains) > 0 {
		return m.ChainOf(slot), true
	}
	return 0, false
}

// Chains returns the number of chains' IDs, retired ones too, which is 0 until a manager has sent a map, and until picket init.
func (n *Node) Chains() int {
	if m := n.Map(); m != nil {
		return len(m.Chains)
	}
	return 0
}

// Layout returns the chains' slots, as the managers last told them. It is empty until then.
func (n *Node) Layout() view.Layout {
	if m := n.Map(); m != nil {
		return m.Layout()
	}
	return nil
}

// View never returns nil. The view has no members if the chain has had none yet.
func (n *Node) View(id view.ChainID) *view.View {
	if v := n.Backend.View(id); v != nil {
		return v
	}
	return &view.View{Chain: id}
}

// AppendMembers appends the nodes of View, for a chain that the map has. It is for walks of all chains, since it seldom unpacks one.
func (n *Node) AppendMembers(nodes []string, m *view.Map, id view.ChainID) []string {
	if entry := m.Chains[id]; entry.Number() == n.ViewNumber(id) {
		return entry.AppendNodes(nodes)
	}
	return append(nodes, n.View(id).Nodes()...)
}

// IsMember reports whether the named node is in any chain.
func (n *Node) IsMember(name string) bool {
	var nodes []string
	for id := range view.ChainID(n.Chains()) {
		nodes = n.AppendMembers(nodes[:0], n.Map(), id)
		if slices.Contains(nodes, name) {
			return true
		}
	}
	return false
}

// HeadSilent reports whether this node knows the chain's head to be silent,
// and whether a failover should have replaced that head by now.
func (n *Node) HeadSilent(id view.ChainID) (silent, overdue bool) {
	replica := n.Replica(id)
	if replica == nil {
		return false, false
	}
	ago, silent := replica.HeadLost()
	return silent, silent && ago >= n.Timing().Patience()
}

// Redirection is a slot, and where to send its requests.
type Redirection string

func (r Redirection) Error() string { return "MOVED " + string(r) }

// Redirect returns the error that sends a request to its chain's head.
// Another node gets the head's name, and a client its address.
func (n *Node) Redirect(slot view.Slot, toNode bool) error {
	m := n.Map()
	if _, overdue := n.HeadSilent(m.ChainOf(slot)); overdue && toNode && m.ReleaseOf(slot) == nil {
		return chain.ErrMemberMissing
	}
	return n.RedirectRead(slot, toNode)
}

// RedirectRead is Redirect for a request that any member may serve. A silent head is no reason to refuse that.
func (n *Node) RedirectRead(slot view.Slot, toNode bool) error {
	m := n.Map()
	v := n.View(m.ChainOf(slot))
	if len(v.Members) == 0 {
		return ErrNoView
	}
	head := v.Members[0].Node
	if toNode {
		if move := m.ReleaseOf(slot); move != nil {
			return Redirection(fmt.Sprintf("%d "+releaseFormat+" %s", slot, move.Slots.First, move.Slots.Last, move.From, move.To, move.Epoch, head))
		}
		return Redirection(fmt.Sprintf("%d %s", slot, head))
	}
	return n.RedirectTo(head, slot)
}

// RedirectTo returns the error that sends a client to another node.
func (n *Node) RedirectTo(node string, slot view.Slot) error {
	info := n.Map().Nodes[node]
	if info.Addr == "" || node == n.Name {
		return chain.ErrChanging
	}
	host, port := Address(info, view.HeadPort)
	return Redirection(fmt.Sprintf("%d %s:%d", slot, host, port))
}

// releaseFormat is how one node tells another of a move that the map does not show yet.
const releaseFormat = "slots %d-%d left %d for %d in %d"

// Heed takes another node's error reply, and notes the move that it tells of, if any.
func (n *Node) Heed(reply []byte) {
	if !bytes.HasPrefix(reply, []byte("-MOVED ")) {
		return
	}
	var move view.Move
	_, err := fmt.Sscanf(string(reply), "-MOVED %d "+releaseFormat, new(int), &move.Slots.First, &move.Slots.Last, &move.From, &move.To, &move.Epoch)
	if err == nil && move.Slots.Last < view.SlotCount {
		n.NoteReleased(move)
	}
}

// Address returns one of a node's ports. As in Redis, an IPv6 host has no brackets.
func Address(node view.NodeInfo, port view.Port) (host string, number int) {
	host, digits, _ := net.SplitHostPort(port.At(node.Addr))
	number, _ = strconv.Atoi(digits)
	return host, number
}
