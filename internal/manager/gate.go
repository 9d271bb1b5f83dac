package manager

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"github.com/tallow-arcade/picket/internal/protocol/notes"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	raftTimeout  = 5 * time.Second
	raftPoolSize = 3 // for heartbeats, entries, and an append that those have overtaken
	raftRedial   = 50 * time.Millisecond
)

var (
	errBelowFloor = errors.New("the candidate knows less than this manager once did (M3)")
	errOvertaken  = errors.New("the entry will go with a later one")
	errDiskHangs  = errors.New("this manager's disk does not answer")
)

// gate is Raft's transport, with rule M3 in it: this manager counts toward no majority before
// a quorum holds its note, and no candidate below its floor gets a hearing.
type gate struct {
	*raft.NetworkTransport
	ctx      context.Context
	manager  *manager
	floor    notes.Note
	incoming chan raft.RPC
	// snapshotEnd is the last entry of the snapshot that this manager has started from, or been sent since.
	snapshotEnd atomic.Pointer[notes.LogPosition]
	preVotes    sync.Map // the newest request to each manager
	candidacy   candidacy
	stalemate   stalemate

	closing sync.RWMutex
	closed  bool
}

func newGate(ctx context.Context, m *manager, listener net.Listener, floor notes.Note, logger hclog.Logger) *gate {
	g := &gate{ctx: ctx, manager: m, floor: floor, incoming: make(chan raft.RPC)}
	if taken, _ := m.folder.snapshots.List(); len(taken) > 0 { // Raft meets any error again as it starts.
		g.snapshotEnd.Store(&notes.LogPosition{Term: taken[0].Term, Index: taken[0].Index})
	}
	g.NetworkTransport = raft.NewNetworkTransportWithConfig(&raft.NetworkTransportConfig{
		Stream:  newStreams(ctx, m, listener).withSpares(),
		MaxPool: raftPoolSize,
		Timeout: raftTimeout,
		Logger:  logger,
	})
	go g.receive()
	go g.watchCommits()
	return g
}

// judgeVote refuses a vote that this manager may already have cast, and any
// candidate that lacks an entry which this manager may have helped to commit.
func (g *gate) judgeVote(request any) error {
	switch r := request.(type) {
	case *raft.RequestVoteRequest:
		if !g.floor.AllowsVote(r.Term, notes.LogPosition{Term: r.LastLogTerm, Index: r.LastLogIndex}) {
			return errBelowFloor
		}
	case *raft.RequestPreVoteRequest:
		if !g.floor.AllowsPreVote(notes.LogPosition{Term: r.LastLogTerm, Index: r.LastLogIndex}) {
			return errBelowFloor
		}
	}
	return nil
}

// vouch waits until a quorum holds so much of the note.
func (g *gate) vouch(claim notes.Note) error {
	ctx, cancel := context.WithTimeout(g.ctx, raftTimeout)
	defer cancel()
	return g.manager.noteReplicator.sync(ctx, claim)
}

// noteFor returns what a request, or the reply to it, could rest on.
// A heartbeat rests only on a term, so a slow sync of the log deposes nobody.
func (g *gate) noteFor(request any) notes.Note {
	note := g.manager.noteReplicator.note()
	if r, isAppend := request.(*raft.AppendEntriesRequest); isAppend && isHeartbeat(r) {
		return notes.Note{Term: note.Term}
	}
	return note
}

func isHeartbeat(r *raft.AppendEntriesRequest) bool {
	return r.PrevLogEntry == 0 && len(r.Entries) == 0
}

// exchange makes one call. Entries and requests for votes travel beside their note, and Raft gets the answer once both are through.
func (g *gate) exchange(request any, call func() error) error {
	if g.stalemate.standsAside() {
		return errStandsAside
	}
	note, step := g.noteFor(request), notes.Speak
	switch request.(type) {
	case *raft.AppendEntriesRequest:
		step = notes.Lead
	case *raft.RequestVoteRequest:
		step = notes.Canvass
	}
	if err := g.vouch(note.Claim(step)); err != nil {
		return err
	}
	if err := call(); err != nil {
		return err
	}
	return g.vouch(note.Claim(notes.Count))
}

func (g *gate) Consumer() <-chan raft.RPC { return g.incoming }

func (g *gate) receive() {
	for {
		select {
		case <-g.ctx.Done():
			return
		case rpc := <-g.NetworkTransport.Consumer():
			if err := g.judgeVote(rpc.Command); err != nil {
				rpc.Respond(nil, err)
				continue
			}
			if _, isPreVote := rpc.Command.(*raft.RequestPreVoteRequest); isPreVote && !g.candidacy.mayBack(g.manager.timing(), time.Now()) {
				rpc.Respond(nil, errCampaigning)
				continue
			}
			select {
			case g.incoming <- g.pastSnapshot(g.holdReply(rpc)):
			case <-g.ctx.Done():
			}
		}
	}
}

// pastSnapshot spares the library a check that it gets wrong. It looks for the entry before an append in the log, unless that is
// its last. So it would refuse, for ever, a repeat of the first append after a snapshot, whose last entry the log does not have.
func (g *gate) pastSnapshot(rpc raft.RPC) raft.RPC {
	request, isAppend := rpc.Command.(*raft.AppendEntriesRequest)
	if end := g.snapshotEnd.Load(); isAppend && end != nil && *end == (notes.LogPosition{Term: request.PrevLogTerm, Index: request.PrevLogEntry}) {
		matched := *request
		matched.PrevLogEntry, matched.PrevLogTerm = 0, 0
		rpc.Command = &matched
	}
	return rpc
}

func (g *gate) SetHeartbeatHandler(handle func(raft.RPC)) {
	g.NetworkTransport.SetHeartbeatHandler(func(rpc raft.RPC) { g.whileOpen(func() { handle(g.holdReply(rpc)) }) })
}

func (g *gate) whileOpen(do func()) {
	g.closing.RLock()
	defer g.closing.RUnlock()
	if !g.closed {
		do()
	}
}

// Close is the last step of the library's shutdown. It waits for heartbeats, which
// the library does not: one may store a term, and would panic once the folder is closed.
func (g *gate) Close() error {
	g.closing.Lock()
	g.closed = true
	g.closing.Unlock()
	return g.NetworkTransport.Close()
}

// holdReply returns the same call, with a reply that waits for the note.
func (g *gate) holdReply(rpc raft.RPC) raft.RPC {
	replies := make(chan raft.RPCResponse, 1)
	go func() {
		var reply raft.RPCResponse
		select {
		case reply = <-replies:
		case <-g.ctx.Done():
			return
		}
		if r, ok := reply.Response.(*raft.InstallSnapshotResponse); ok && r.Success {
			request := rpc.Command.(*raft.InstallSnapshotRequest)
			end := notes.LogPosition{Term: request.LastLogTerm, Index: request.LastLogIndex}
			g.snapshotEnd.Store(&end)
			g.manager.noteReplicator.stored(notes.Note{Log: end})
		}
		if r, ok := reply.Response.(*raft.RequestPreVoteResponse); ok && r.Granted {
			request := rpc.Command.(*raft.RequestPreVoteRequest)
			g.manager.noteReplicator.foresee(request.Term)
			if string(request.ID) < g.manager.Name {
				g.candidacy.giveWay(time.Now())
			}
		}
		if err := g.vouch(g.noteFor(rpc.Command).Claim(notes.Speak)); err != nil {
			reply = raft.RPCResponse{Error: err}
		}
		rpc.RespChan <- reply
	}()
	return raft.RPC{Command: rpc.Command, Reader: rpc.Reader, RespChan: replies}
}

// insist repeats a leader's call for as long as it leads in that term. If the
// library saw the failures it would back off for up to 10 s, and nothing can
// interrupt that when the follower returns.
func (g *gate) insist(term uint64, request any, call func() error) error {
	for {
		err := g.exchange(request, call)
		if err == nil || err == errOvertaken || !wait.Sleep(g.ctx, raftRedial) {
			return err
		}
		if r := g.manager.raft.Load(); r == nil || r.State() != raft.Leader || r.CurrentTerm() != term {
			return err
		}
	}
}

// attempt makes a call that is soon out of date. It tries again only to get past
// pooled connections to a process that has since restarted.
func (g *gate) attempt(request any, call func() error) error {
	if err := g.judgeVote(request); err != nil {
		return err
	}
	return g.exchange(request, func() (err error) {
		for range raftPoolSize + 1 {
			if err = call(); err == nil {
				break
			}
		}
		return err
	})
}

func (g *gate) AppendEntries(id raft.ServerID, to raft.ServerAddress, request *raft.AppendEntriesRequest, reply *raft.AppendEntriesResponse) error {
	return g.insist(request.Term, request, func() error {
		// Heartbeats need no disk, and would keep a leader in place that can commit nothing.
		if g.manager.writes.hung() {
			return errDiskHangs
		}
		send, ticket := g.NetworkTransport.AppendEntries, g.manager.majority.ticket()
		if g.manager.timing().Distant() {
			send = g.appendUnlessOvertaken
		}
		err := send(id, to, request, reply)
		if err == nil && reply.Term == request.Term {
			g.manager.majority.followed(id, request.Term, ticket)
			g.stalemate.answered(id)
			if reply.Success && !isHeartbeat(request) {
				g.manager.majority.logsHeld.Store(id, heldLog{request.PrevLogEntry + uint64(len(request.Entries)), time.Now()})
			}
		}
		return err
	})
}

// appendUnlessOvertaken gives up on an append with nothing to decide as soon as the log grows. The library has one under way
// at a time, and a decision would wait up to two trips behind it. If it fails, the library sends all that it has at once.
func (g *gate) appendUnlessOvertaken(id raft.ServerID, to raft.ServerAddress, request *raft.AppendEntriesRequest, reply *raft.AppendEntriesResponse) error {
	end := notes.LogPosition{Term: request.PrevLogTerm, Index: request.PrevLogEntry}
	if len(request.Entries) == 1 && request.Entries[0].Type == raft.LogNoop {
		end = notes.LogPosition{Term: request.Entries[0].Term, Index: request.Entries[0].Index}
	} else if len(request.Entries) > 0 || isHeartbeat(request) {
		return g.NetworkTransport.AppendEntries(id, to, request, reply)
	}
	// The call may outlive this one, and the library uses its request and reply again.
	sent, answer, outcome := *request, raft.AppendEntriesResponse{}, make(chan error, 1)
	underWay, ended := context.WithCancel(context.Background())
	go func() {
		defer ended()
		outcome <- g.NetworkTransport.AppendEntries(id, to, &sent, &answer)
	}()
	if g.manager.noteReplicator.awaitEntryAfter(underWay, end) == nil {
		return errOvertaken
	}
	err := <-outcome
	*reply = answer
	return err
}

// AppendEntriesPipeline declines: a leader has one decision in flight at a time.
func (g *gate) AppendEntriesPipeline(raft.ServerID, raft.ServerAddress) (raft.AppendPipeline, error) {
	return nil, raft.ErrPipelineReplicationNotSupported
}

func (g *gate) InstallSnapshot(id raft.ServerID, to raft.ServerAddress, request *raft.InstallSnapshotRequest, reply *raft.InstallSnapshotResponse, data io.Reader) error {
	snapshot, err := io.ReadAll(data)
	if err != nil {
		return err
	}
	return g.insist(request.Term, request, func() error {
		return g.NetworkTransport.InstallSnapshot(id, to, request, reply, bytes.NewReader(snapshot))
	})
}

func (g *gate) RequestVote(id raft.ServerID, to raft.ServerAddress, request *raft.RequestVoteRequest, reply *raft.RequestVoteResponse) error {
	return g.attempt(request, func() error { return g.NetworkTransport.RequestVote(id, to, request, reply) })
}

func (g *gate) RequestPreVote(id raft.ServerID, to raft.ServerAddress, request *raft.RequestPreVoteRequest, reply *raft.RequestPreVoteResponse) error {
	g.preVotes.Store(id, request)
	for {
		asked := time.Now()
		*reply = raft.RequestPreVoteResponse{}
		err := g.attempt(request, func() error { return g.NetworkTransport.RequestPreVote(id, to, request, reply) })
		if reply.Granted || reply.Term > request.Term || !g.asksAgain(id, request, err) {
			reply.Granted = reply.Granted && g.candidacy.accepts(g.manager.timing(), asked, time.Now())
			return err
		}
	}
}

// asksAgain pauses, and reports whether a pre-vote's round still runs. A manager that starts should not wait for the next round.
// Nor should one that gives up on the old leader a moment later, between regions, where a round lasts seconds.
func (g *gate) asksAgain(id raft.ServerID, request *raft.RequestPreVoteRequest, failure error) bool {
	if !g.manager.timing().Distant() && !errors.Is(failure, syscall.ECONNREFUSED) || !wait.Sleep(g.ctx, raftRedial) {
		return false
	}
	newest, _ := g.preVotes.Load(id)
	r := g.manager.raft.Load()
	return newest == request && r != nil && r.State() == raft.Candidate
}
