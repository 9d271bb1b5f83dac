package manager

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tallow-arcade/picket/internal/protocol/notes"
)

var errStarted = errors.New("the manager has started")

// startingPeer refuses so many connections first.
type startingPeer struct {
	net.Listener
	refusals int
}

func (p *startingPeer) Dial(raft.ServerAddress, time.Duration) (net.Conn, error) {
	if p.refusals--; p.refusals >= 0 {
		return nil, syscall.ECONNREFUSED
	}
	return nil, errStarted
}

func TestACandidateAsksAManagerThatStartsWithinItsRound(t *testing.T) {
	config, store := raft.DefaultConfig(), raft.NewInmemStore()
	config.LocalID, config.LogOutput, config.ElectionTimeout = "m1", io.Discard, time.Hour
	_, nowhere := raft.NewInmemTransport("m1")
	candidate, err := raft.NewRaft(config, &raft.MockFSM{}, store, store, raft.NewInmemSnapshotStore(), nowhere)
	if err != nil {
		t.Fatal(err)
	}
	defer candidate.Shutdown()
	if err := candidate.BootstrapCluster(raft.Configuration{Servers: []raft.Server{{ID: "m1", Address: "m1"}, {ID: "m2", Address: "m2"}}}).Error(); err != nil {
		t.Fatal(err)
	}
	for candidate.State() != raft.Candidate {
		time.Sleep(10 * time.Millisecond)
	}

	keeper := notes.NewKeeper([]string{"m2"}, 0, notes.Panel{})
	keeper.Record(notes.Acceptor{Name: "m2", Manager: true}, &notes.Note{})
	m := &manager{machine: newMachine(func(*state) {}), noteReplicator: &noteReplicator{keeper: keeper, news: make(chan struct{})}}
	m.raft.Store(candidate)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	g := &gate{ctx: t.Context(), manager: m, NetworkTransport: raft.NewNetworkTransport(&startingPeer{listener, 20}, 1, time.Minute, io.Discard)}
	defer g.Close()

	if err := g.RequestPreVote("m2", "m2", &raft.RequestPreVoteRequest{Term: 2}, new(raft.RequestPreVoteResponse)); !errors.Is(err, errStarted) {
		t.Fatalf("the candidate gave up at: %v", err)
	}
}
