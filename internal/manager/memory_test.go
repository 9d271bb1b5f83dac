package manager

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/protocol/notes"
)

// forget sets up M3's hard case. Only m1 and m2 store the views that empty n4.
// Then all stop, and m2's disk is put back or wiped. It returns the version forgotten.
func forget(c *cluster, disk string) uint64 {
	c.init()
	c.stop("m2")
	restore := c.saveDisk("m2")
	c.start("m2")
	c.eventually("m2 is back", func() bool { _, err := c.statusOf("m2"); return err == nil })
	c.stop("m3")
	c.check(c.admin.Drain(c.ctx(), "n4"))
	status := c.await("n4 is empty", func(s *control.Status) bool { return s.Nodes[3].Replicas == 0 && s.Whole() })
	c.stop("m1", "m2")
	if restore(); disk == "empty" {
		c.wipe("m2")
	}
	return status.Version
}

func TestManagerThatForgotCannotMakeAMajority(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk+" disk", func(t *testing.T) {
			c := newCluster(t, 3, 4)
			version := forget(c, disk)
			c.start("m2", "m3")
			c.eventually("m2 knows that it forgot", func() bool {
				_, err := c.statusOf("m2")
				return err != nil && strings.Contains(err.Error(), "old or empty disk")
			})
			for range 10 { // Time for several elections.
				if status, err := c.statusOf("m3"); err == nil && status.Leader != "" {
					t.Fatal("m3 leads without the views that only m1 has")
				}
				if _, err := c.statusOf("m2"); err == nil {
					t.Fatal("m2 answers below its floor")
				}
				time.Sleep(raftTimer)
			}

			c.start("m1")
			for _, name := range c.managers() {
				c.eventually(name+" has the views", func() bool {
					status, err := c.statusOf(name)
					return err == nil && status.Version >= version && status.Nodes[3].Draining
				})
			}
		})
	}
}

// A manager that starts knows no node's address, and must give its witnesses time to call.
func TestWitnessesAreHeardThoughEveryManagerAnswers(t *testing.T) {
	c := newCluster(t, 3, 4)
	forget(c, "empty")
	c.wipe("m1")
	c.start("m3", "m1", "m2")
	for _, name := range []string{"m1", "m2"} {
		c.eventually(name+" knows that it forgot", func() bool {
			status, err := c.statusOf(name)
			if err == nil && status.Leader != "" {
				t.Fatalf("%s leads without the views that the witnesses know of", status.Leader)
			}
			return err != nil && strings.Contains(err.Error(), "old or empty disk")
		})
	}
	for range 10 { // Time for several elections.
		if status, err := c.statusOf("m3"); err == nil && status.Leader != "" {
			t.Fatalf("%s leads without the views that the witnesses know of", status.Leader)
		}
		time.Sleep(raftTimer)
	}
}

// This is TestManagerThatForgotCannotMakeAMajority with the notes destroyed too. It shows that the notes are
// what saves the managers there, and that M4 is the next line of defence.
func TestLeaderThatForgotRaisesAnAlarm(t *testing.T) {
	c := newCluster(t, 3, 4)
	forget(c, "old")
	for _, n := range c.nodes {
		c.stop(n.info.Name)
		c.check(os.Remove(filepath.Join(c.folder(n.info.Name), "notes.json")))
		knows := n.latest
		c.startNode(n)
		n.onMap(knows)
	}
	// As it stopped, m3 may have taken m2's note of an entry that it never got itself. Then neither could ever lead.
	var held map[string]notes.Note
	path := filepath.Join(c.folder("m3"), "notes.json")
	data, err := os.ReadFile(path)
	c.check(errors.Join(err, json.Unmarshal(data, &held)))
	for key, note := range held {
		note.Log = notes.LogPosition{}
		held[key] = note
	}
	data, _ = json.Marshal(held)
	c.check(os.WriteFile(path, data, 0o600))
	c.start("m2", "m3")
	alarmed := func(s *control.Status) bool {
		return s.Leader != "" && len(s.Problems) > 0 && strings.Contains(s.Problems[0].What, "forgotten")
	}
	before := c.await("the alarm is raised", alarmed)
	c.check(c.admin.Drain(c.ctx(), "n1"))
	time.Sleep(10 * planTick)
	for i, chain := range c.await("the alarm stays", alarmed).Chains {
		if chain.View != before.Chains[i].View || len(chain.Learners) != len(before.Chains[i].Learners) {
			t.Errorf("chain %d changed during the alarm", i)
		}
	}
}

func TestBareMajorityResumes(t *testing.T) {
	t.Parallel()
	for _, managers := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(managers, " managers"), func(t *testing.T) {
			c := newCluster(t, managers, 4)
			c.init()
			c.stop(c.managers()...)
			c.stop("n1") // A witness may be away too.
			c.start(c.managers()[managers/2:]...)
			c.check(c.admin.Drain(c.ctx(), "n4"))
		})
	}
}

func TestBareMajorityWaitsForItsWitnesses(t *testing.T) {
	c := newCluster(t, 3, 4)
	c.init()
	c.stop("m1", "m2", "m3", "n1", "n2")
	c.start("m1", "m2")
	time.Sleep(3 * raftTimer)
	if _, err := c.admin.Status(c.ctx()); err == nil || !strings.Contains(err.Error(), "most witnesses") {
		t.Fatalf("with half the witnesses away, got %v", err)
	}
	c.startNode(c.nodes[0])
	c.leader()
}

// The operator's word ends that wait too, and the managers keep all that they knew.
func TestWaitingManagersTakeTheOperatorsWord(t *testing.T) {
	c := newCluster(t, 3, 4)
	version := c.init().Version
	c.stop("m1", "m2", "m3", "n1", "n2", "n3")
	c.start("m1", "m2")
	c.eventually("status names the command", func() bool {
		_, err := c.admin.Status(c.ctx())
		return err != nil && strings.Contains(err.Error(), "`picket node lost n1 n2 n3`")
	})
	// A node that runs is not lost, whatever the operator says.
	briefly, cancel := context.WithTimeout(c.ctx(), 3*raftTimer)
	defer cancel()
	wantError(t, c.admin.Lost(briefly, "n1", "n4"), "`picket node lost n2 n3`")
	c.check(c.admin.Lost(c.ctx(), "n1", "n2", "n3"))
	c.await("they go on from their views", func(s *control.Status) bool { return s.Version > version && s.Nodes[0].Lost })
}

// With no node to ask, each is told its floor by the other two.
func TestAllManagersNeedNoWitness(t *testing.T) {
	c := newCluster(t, 3, 4)
	version := forget(c, "old")
	c.stop("n1", "n2", "n3", "n4")
	c.start("m1", "m2", "m3")
	if status := c.await("one leads", func(s *control.Status) bool { return s.Leader != "" }); status.Version < version {
		t.Errorf("%s leads from version %d, and has forgotten %d", status.Leader, status.Version, version)
	}
}

func TestOneManagerAtATimeRestartsWithoutWitnesses(t *testing.T) {
	c := newCluster(t, 3, 4)
	c.init()
	c.stop("n1", "n2", "n3")
	for _, name := range c.managers() {
		c.stop(name)
		c.wipe(name)
		c.start(name)
		c.eventually(name+" is level", func() bool { s, err := c.statusOf(name); return err == nil && len(s.Chains) > 0 })
	}
	c.leader()
}

//ci:long
func TestEmptyDiskCatchesUpFromASnapshot(t *testing.T) {
	c := newCluster(t, 3, 4)
	c.init()
	for range 75 { // Each command is two entries, and a snapshot takes 256.
		c.check(c.admin.Undrain(c.ctx(), "n1"))
		c.check(c.admin.Undrain(c.ctx(), "n2"))
	}
	hasSnapshot := func(name string) bool {
		found, _ := filepath.Glob(filepath.Join(c.folder(name), "snapshots", "*[0-9]", "meta.json"))
		return len(found) > 0
	}
	// A log keeps 256 entries, so a snapshot that comes too early cuts nothing, and another is needed.
	for _, name := range []string{"m1", "m2"} {
		c.eventually(name+" has a snapshot that cuts its log", func() bool {
			var newest raft.SnapshotMeta
			found, _ := filepath.Glob(filepath.Join(c.folder(name), "snapshots", "*[0-9]", "meta.json"))
			for _, path := range found {
				if data, _ := os.ReadFile(path); json.Unmarshal(data, &newest) == nil && newest.Index > 258 {
					return true
				}
			}
			if len(found) > 0 {
				c.check(c.admin.Undrain(c.ctx(), "n1"))
			}
			return false
		})
	}
	// The cut follows the snapshot, and a manager that stops waits for it.
	c.stop("m1", "m2")
	c.start("m1", "m2")
	version := c.await("a leader answers", func(s *control.Status) bool { return s.Leader != "" }).Version
	c.stop("m3")
	c.wipe("m3")
	c.start("m3")
	c.eventually("m3 is level", func() bool { s, err := c.statusOf("m3"); return err == nil && s.Version >= version })
	if !hasSnapshot("m3") {
		t.Fatal("m3 caught up from the log, so no snapshot was tested")
	}
	c.repeatAppendAfterSnapshot("m3")

	c.stop("m1", "m2", "m3")
	c.start("m2", "m3")
	c.await("m2 and m3 carry on", func(s *control.Status) bool { return s.Leader != "" && s.Version >= version })
}

// Like a snapshot that is applied before it counts, the entry that takes this manager to its floor changes no state.
func TestAManagerHandsOutTheMapOnceItIsAtItsFloor(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.init()
	leader := c.leader()
	name, witness := c.managers(leader)[0], c.managers(leader)[1]
	note := func() notes.LogPosition {
		held, err := control.OpenWitness(c.folder(witness))
		c.check(err)
		note, _ := held.Hold(control.NoteRequest{Manager: name})
		return note.Log
	}
	c.eventually("it has every change", func() bool {
		ours, _ := c.statusOf(name)
		theirs, _ := c.statusOf(leader)
		return ours.Version == theirs.Version
	})
	c.stop(name)
	restore, saved := c.saveDisk(name), note()
	c.start(name)
	c.eventually("it has held an empty entry", func() bool {
		c.check(c.admin.Init(c.ctx(), control.InitRequest{Nodes: 3, Settings: testSettings}, nil))
		return note().Index > saved.Index+2
	})
	c.stop(name)
	restore()
	c.start(name)
	c.expectMapFrom(name)
}

// expectMapFrom asks one manager alone. In a quiet cluster no later change would make it hand the map out.
func (c *cluster) expectMapFrom(name string) {
	node := &fakeNode{info: view.NodeInfo{Name: "probe"}}
	session := control.NewSession(control.SessionOptions{Managers: []string{c.peers[name]}, Network: transport.TCP{},
		Logger: c.logger("probe"), Report: node.report, OnMap: node.onMap})
	defer inBackground(c.ctx(), func(ctx context.Context) { session.Run(ctx) })()
	c.eventually(name+" hands out the map", func() bool { return node.version() > 0 })
}

// repeatAppendAfterSnapshot does as a leader that has not had the reply to its first append after the snapshot.
func (c *cluster) repeatAppendAfterSnapshot(name string) {
	c.check(c.admin.Configure(c.ctx(), control.SettingsRequest{NodeWait: new(time.Hour)}))
	var status *control.Status
	c.eventually(name+" has entries after the snapshot", func() bool {
		status, _ = c.statusOf(name)
		return status.Settings.NodeWait == time.Hour
	})
	snapshots, err := raft.NewFileSnapshotStore(c.folder(name), 2, io.Discard)
	c.check(err)
	taken, err := snapshots.List()
	c.check(err)
	leader := c.managers(name)[0]
	link := raft.NewNetworkTransport(&impostor{c, control.Caller{Manager: leader, Managers: c.managers(), Group: status.Settings.Cluster,
		Sender: control.Sender{Addr: c.peers[leader]}}}, 1, patience, io.Discard)
	defer link.Close()
	request := &raft.AppendEntriesRequest{RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(leader), Addr: []byte(leader)},
		PrevLogEntry: taken[0].Index, PrevLogTerm: taken[0].Term}
	reply := &raft.AppendEntriesResponse{Term: taken[0].Term}
	for reply.Term > request.Term {
		request.Term = reply.Term
		c.check(link.AppendEntries(raft.ServerID(name), raft.ServerAddress(name), request, reply))
	}
	if !reply.Success {
		c.Error("an append that follows the snapshot was refused")
	}
}

// impostor is a raft.StreamLayer that only dials.
type impostor struct {
	*cluster
	as control.Caller
}

func (i *impostor) Accept() (net.Conn, error) { <-i.Context().Done(); return nil, net.ErrClosed }
func (i *impostor) Close() error              { return nil }
func (i *impostor) Addr() net.Addr            { return managerName(i.as.Manager) }

func (i *impostor) Dial(name raft.ServerAddress, _ time.Duration) (net.Conn, error) {
	conn, err := net.Dial("tcp", view.RaftPort.At(i.peers[string(name)]))
	if err == nil {
		err = greet(conn, i.as)
	}
	return conn, err
}

func TestALeaderWhoseDiskHangsIsDeposed(t *testing.T) {
	c := newCluster(t, 3, 4)
	var hung atomic.Value
	thaw := make(chan struct{})
	defer close(thaw)
	for _, name := range c.managers() {
		c.stop(name)
		options := c.options(name)
		options.beforeWrite = func() {
			if hung.Load() == name {
				<-thaw
			}
		}
		c.spawn(name, func(ctx context.Context) error { return Run(ctx, options) })
	}
	c.init()
	hung.Store(c.leader())
	c.check(c.admin.Drain(c.ctx(), "n4"))
	c.await("n4 is empty", func(s *control.Status) bool { return s.Nodes[3].Replicas == 0 && s.Whole() })
}

func TestWitnessesAreReplaced(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.init()
	for range 3 {
		c.addNode()
	}
	c.await("the new nodes report", func(s *control.Status) bool { return len(s.Nodes) == 6 })
	for _, name := range []string{"n1", "n2", "n3"} {
		c.check(c.admin.Drain(c.ctx(), name))
	}
	want := []string{"n4", "n5", "n6"}
	c.eventually("every manager holds every new panel", func() bool {
		for _, acceptor := range c.managers() {
			held, err := control.OpenWitness(c.folder(acceptor))
			c.check(err)
			for _, name := range c.managers() {
				note, _ := held.Hold(control.NoteRequest{Manager: name})
				if !slices.Equal(note.Panel.Witnesses, want) || note.Panel.Previous != nil {
					return false
				}
			}
		}
		return true
	})
	c.stop("m1", "m2", "m3", "n1", "n2", "n3")
	c.start("m1", "m2")
	c.leader()
}

func TestVotesBelowTheFloor(t *testing.T) {
	g := gate{floor: notes.Note{Term: 6, Log: notes.LogPosition{Term: 5, Index: 20}}}
	for _, test := range []struct {
		name    string
		request any
		refused bool
	}{
		{"level", &raft.RequestVoteRequest{Term: 7, LastLogTerm: 5, LastLogIndex: 20}, false},
		{"a later term overwrote the floor", &raft.RequestVoteRequest{Term: 7, LastLogTerm: 6, LastLogIndex: 19}, false},
		{"may have voted already", &raft.RequestVoteRequest{Term: 6, LastLogTerm: 5, LastLogIndex: 20}, true},
		{"short log", &raft.RequestVoteRequest{Term: 7, LastLogTerm: 5, LastLogIndex: 19}, true},
		{"long log of an earlier term", &raft.RequestVoteRequest{Term: 7, LastLogTerm: 4, LastLogIndex: 99}, true},
		{"pre-vote with a short log", &raft.RequestPreVoteRequest{Term: 7, LastLogTerm: 5, LastLogIndex: 19}, true},
		{"pre-vote of a manager one term behind", &raft.RequestPreVoteRequest{Term: 6, LastLogTerm: 5, LastLogIndex: 21}, false},
	} {
		if err := g.judgeVote(test.request); errors.Is(err, errBelowFloor) != test.refused {
			t.Errorf("%s: got %v", test.name, err)
		}
	}
}
