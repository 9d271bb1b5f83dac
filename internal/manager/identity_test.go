package manager

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"os"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

// It once took the leader's whole log, and went on to lead the cluster as a majority of one.
func TestAManagerWithoutItsPeersGetsNoLog(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.init()
	stray := c.managers(c.leader())[0]
	c.stop(stray)
	c.wipe(stray)
	options := c.options(stray)
	options.Peers = map[string]string{stray: options.Listen}
	c.spawn(stray, func(ctx context.Context) error { return Run(ctx, options) })
	c.eventually("the stray leads itself", func() bool {
		status, err := c.statusOf(stray)
		if err == nil && status.Version > 0 {
			t.Fatal("the stray has the cluster's state")
		}
		return err == nil && status.Leader == stray
	})
	c.check(c.admin.Undrain(c.ctx(), "n1"))
	if status, _ := c.statusOf(stray); status.Version > 0 {
		t.Error("the stray has the cluster's state")
	}
}

func TestBothOfAManagersPortsCheckTheCaller(t *testing.T) {
	c := newCluster(t, 3, 3)
	group := c.init().Settings.Cluster
	call := func(edit func(*control.Caller)) (raftPort, notes error) {
		caller := control.Caller{Manager: "m1", Managers: c.managers(), To: "m2", Group: group, Sender: control.Sender{Process: 1, Addr: c.peers["m1"]}}
		edit(&caller)
		conn, err := transport.TCP{}.Dial(c.ctx(), view.RaftPort.At(c.peers["m2"]))
		c.check(err)
		defer conn.Close()
		request := control.NoteRequest{Manager: caller.Manager, Managers: caller.Managers, To: caller.To, Group: caller.Group, Peers: caller.Peers, Sender: caller.Sender, Knows: format.Known}
		request.Note.Term = 1
		return greet(conn, caller), c.admin.Call(c.ctx(), c.peers["m2"], control.NotesPath, request, new(control.NoteReply))
	}
	if raftPort, notes := call(func(*control.Caller) {}); raftPort != nil || notes != nil {
		t.Fatalf("a true manager got %v and %v", raftPort, notes)
	}
	for who, edit := range map[string]func(*control.Caller){
		"another cluster's leader":       func(c *control.Caller) { c.Group = "other" },
		"one with other peers":           func(c *control.Caller) { c.Managers = []string{"m1", "m2", "m4"} },
		"one that means another":         func(c *control.Caller) { c.To = "m3" },
		"an empty one of some other set": func(c *control.Caller) { c.Group, c.Addr = "", "elsewhere:1" },
	} {
		if raftPort, notes := call(edit); raftPort == nil || notes == nil {
			t.Errorf("%s got %v and %v", who, raftPort, notes)
		}
	}
	c.eventually("a copy of a manager that runs is refused", func() bool {
		raftPort, notes := call(func(caller *control.Caller) { caller.Addr, caller.Peers = "copy:1", c.addrs() })
		return raftPort != nil && notes != nil
	})

	// m2 may have missed a `picket manager replace`. The newcomer has some of its peers, and a copy has none.
	c.stop("m1")
	c.eventually("a replacement is let in", func() bool {
		raftPort, notes := call(func(caller *control.Caller) { caller.Addr, caller.Peers = "new:1", []string{"new:1", c.peers["m2"]} })
		return raftPort == nil && notes == nil
	})
	if raftPort, notes := call(func(c *control.Caller) { c.Addr, c.Peers = "copy:1", []string{"copy:1", "copy:2"} }); raftPort == nil || notes == nil {
		t.Errorf("a copy of a manager that is down got %v and %v", raftPort, notes)
	}

	conn, err := transport.TCP{}.Dial(c.ctx(), view.RaftPort.At(c.peers["m2"]))
	c.check(err)
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(patience))
	conn.Write([]byte{0}) // begins the library's AppendEntries
	if _, err := conn.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("a caller with no greeting was let in")
	}
}

// The library would give each a buffer of 256 KiB, and keep it for as long as the stranger liked.
func TestSilentStrangersNeverReachRaft(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := newStreams(t.Context(), new(manager), listener)
	var first net.Conn
	for range maxUngreeted + 1 {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		first = cmp.Or(first, conn)
	}
	first.SetDeadline(time.Now().Add(raftTimeout / 2))
	if _, err := first.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the oldest did not give way")
	}
	s.Close()
	if _, err := s.Accept(); err == nil {
		t.Error("Raft was given a stranger")
	}
}

// The library runs a heartbeat on its connection's goroutine, does not wait for that, and panics if its store has been closed.
func TestAManagerStopsOnlyAfterItsLastHeartbeat(t *testing.T) {
	listen := func() *raft.NetworkTransport {
		port, err := raft.NewTCPTransport("127.0.0.1:0", nil, 1, patience, io.Discard)
		if err != nil {
			t.Fatal(err)
		}
		return port
	}
	g, leader := &gate{ctx: t.Context(), NetworkTransport: listen()}, listen()
	defer leader.Close()
	entered, left, closed := make(chan struct{}), make(chan struct{}), make(chan struct{})
	go func() { <-entered; g.Close(); close(closed) }()
	g.SetHeartbeatHandler(func(raft.RPC) {
		defer close(left)
		close(entered)
		select {
		case <-closed:
			t.Error("the gate closed amid a heartbeat")
		case <-time.After(200 * time.Millisecond):
		}
	})
	heartbeat := &raft.AppendEntriesRequest{RPCHeader: raft.RPCHeader{Addr: []byte("m2")}, Term: 1}
	leader.AppendEntries("m1", g.LocalAddr(), heartbeat, new(raft.AppendEntriesResponse)) // It is never answered.
	<-left
	<-closed
	g.whileOpen(func() { t.Error("a heartbeat ran after that") })
}

// --advertise respells a manager's own address alone, so none can be known by the address that it gives.
func TestManagersThatSpellTheirAddressesOtherwiseLetEachOtherIn(t *testing.T) {
	c := newCluster(t, 3, 0)
	c.stop(c.managers()...)
	c.wipe(c.managers()...)
	start := func(name string) {
		options := c.options(name)
		options.Peers = maps.Clone(c.peers)
		options.Peers[name] = name + ".example:6900"
		c.spawn(name, func(ctx context.Context) error { return Run(ctx, options) })
	}
	for _, name := range c.managers() {
		start(name)
		c.addNode()
	}
	c.init()
	c.stop("m3")
	c.wipe("m3")
	start("m3")
	c.eventually("m3 is back", func() bool { s, err := c.statusOf("m3"); return err == nil && s.Version > 0 })
}

func TestAManagerThatMissedAMoveTakesTheNewerWord(t *testing.T) {
	c := newCluster(t, 5, 3)
	c.init()
	replace := func(port int) {
		c.stop("m1")
		c.wipe("m1")
		c.check(c.admin.Replace(c.ctx(), control.ReplaceRequest{Manager: "m1", Addr: c.addr(port)}))
		c.peers = maps.Clone(c.peers)
		c.peers["m1"] = c.addr(port)
		c.start("m1")
	}
	knows := func(name string) {
		c.eventually(name+" knows where m1 is", func() bool {
			s, err := c.statusOf(name)
			return err == nil && s.Managers[0].Addr == c.peers["m1"] && s.Version > 0
		})
	}
	replace(6950)
	knows("m4")
	c.stop("m4")
	replace(6960)
	knows("m1")
	c.check(c.admin.Undrain(c.ctx(), "n1")) // By now m1 has applied its move.

	// Of those that know better, m4 hears only m1.
	c.stop("m2", "m3", "m5")
	c.start("m4")
	c.eventually("m4 takes m1's note", func() bool {
		s, err := c.statusOf("m1")
		return err == nil && s.Managers[3].Up
	})
}
