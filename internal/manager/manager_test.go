package manager

import (
	"bytes"
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want an error with %q", err, text)
	}
}

func TestInit(t *testing.T) {
	c := newCluster(t, 3, 2)
	wantError(t, c.admin.Init(c.ctx(), control.InitRequest{Nodes: 2, Settings: testSettings}, nil), "2 nodes cannot hold 3 replicas")

	request := control.InitRequest{Nodes: 3, Settings: testSettings}
	c.check(c.admin.Init(c.ctx(), request, func(reason string) {
		if reason == "2 of 3 nodes have reported" && len(c.nodes) == 2 {
			c.addNode()
		}
	}))
	first := c.await("every chain is whole", (*control.Status).Whole)
	if chain := first.Chains[1]; chain.Slots[0] != 2048 || chain.Slots[1] != 4095 || len(chain.Members) != 3 {
		t.Errorf("chain 1 is %+v", chain)
	}

	if again := c.init(); again.Settings != first.Settings {
		t.Errorf("a second init changed %+v to %+v", first.Settings, again.Settings)
	}
	request.Settings.Chains++
	wantError(t, c.admin.Init(c.ctx(), request, nil), "exists already, with --chains 8")
	wantError(t, c.admin.Lost(c.ctx(), "n9"), "no node named")
	wantError(t, c.admin.Drain(c.ctx(), "n1"), "start another node first")
}

// The old leader keeps its streams to the nodes, and hears nothing of the new one.
func TestNodesTurnFromALeaderThatIsCutOff(t *testing.T) {
	c := newCluster(t, 3, 4)
	c.init()
	old := c.leader()
	c.cutOff(old, true)
	c.await("another leads", func(s *control.Status) bool { return s.Leader != "" && s.Leader != old })
	c.check(c.admin.Drain(c.ctx(), "n4"))
	c.await("n4 is empty", func(s *control.Status) bool { return s.Nodes[3].Replicas == 0 && s.Whole() })
	c.eventually("a majority is confirmed", func() bool { return c.nodes[0].session.ConfirmMajority(c.ctx()) == nil })
	c.cutOff(old, false)
	c.await("all is well", func(s *control.Status) bool { return len(s.Problems) == 0 })
}

func TestOutage(t *testing.T) {
	c := newCluster(t, 3, 4)
	c.init()
	survivor := c.leader()
	others := c.managers(survivor)
	c.stop(others...)
	if err := c.nodes[0].session.ConfirmMajority(c.ctx()); err == nil {
		t.Error("a leader without followers confirmed its majority (W5)")
	}
	status := c.await("the survivor hears the nodes", func(s *control.Status) bool { return s.Leader == "" && s.Whole() })
	if problem := status.Problems[0]; !strings.Contains(problem.What, "no majority") {
		t.Errorf("the first problem is %+v", problem)
	}
}

// Two of five reach their floors, with no leader to tell them what is committed.
func TestMinorityServesTheLastMap(t *testing.T) {
	c := newCluster(t, 5, 4)
	version := c.init().Version
	survivor := c.leader()
	c.stop(c.managers(survivor)...)
	c.stop(survivor, "n1")
	c.start(survivor, c.managers(survivor)[0])
	c.startNode(c.nodes[0])
	c.eventually("a restarted node gets the last map", func() bool { return c.nodes[0].version() >= version })

	c.start(c.managers(survivor)[1])
	c.eventually("a majority is confirmed", func() bool { return c.nodes[0].session.ConfirmMajority(c.ctx()) == nil })
}

func TestMajorityIgnoresAnswersToEarlierRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMajority(3)
		m.lead(2)
		defer inBackground(t.Context(), func(ctx context.Context) { m.run(ctx, func() {}) })()
		ask := func() chan error {
			answer := make(chan error, 1)
			go func() { answer <- m.confirm(t.Context()) }()
			synctest.Wait()
			return answer
		}

		early := m.ticket()
		first := ask()
		m.followed("m2", 2, early)
		m.followed("m3", 1, m.ticket())
		if synctest.Wait(); len(first) > 0 {
			t.Fatal("confirmed by a request that left before the question, or in another term")
		}
		between := m.ticket()
		second := ask()
		m.followed("m2", 2, between)
		if err := <-first; err != nil {
			t.Fatal(err)
		}
		if synctest.Wait(); len(second) > 0 {
			t.Fatal("a question shared a round that had begun")
		}
		m.lead(0)
		if <-second == nil {
			t.Fatal("confirmed by a deposed leader")
		}
	})
}

func TestRefusesTheWrongFolder(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.init()
	run := func(edit func(*Options)) error {
		options := c.options("m1")
		edit(&options)
		return Run(c.ctx(), options)
	}
	wantError(t, run(func(*Options) {}), "in use by another manager")
	wantError(t, run(func(o *Options) { o.Dir = t.TempDir() }), "address already in use")
	wantError(t, run(func(o *Options) { o.Peers = map[string]string{"m1": ":1", "m2": ":2"} }), "one, three or five")
	c.stop("m1")
	wantError(t, run(func(o *Options) { o.Name = "m2" }), "belongs to manager m1, not m2")
	wantError(t, run(func(o *Options) { o.Peers = map[string]string{"m1": o.Listen} }), "belongs to the managers m1,m2,m3")

	later := t.TempDir()
	c.check(os.WriteFile(filepath.Join(later, "manager.json"), []byte(`{"format":99}`), 0o600))
	wantError(t, run(func(o *Options) { o.Dir = later }), "is at format 99")

	other := launch(t, 3, 3)
	other.init()
	other.stop("m1")
	wantError(t, run(func(o *Options) { o.Dir = other.folder("m1") }), "this folder is of cluster")
}

// A follower that missed its leader's last word once raised M4's alarm, and advised a rebuild.
func TestFollowerBehindTheNodesRaisesNoAlarm(t *testing.T) {
	c := newCluster(t, 3, 4)
	c.init()
	behind := c.managers(c.leader())[0]
	c.eventually("the follower has the map", func() bool { s, err := c.statusOf(behind); return err == nil && s.Version > 0 })
	c.cutOff(behind, true)
	c.check(c.admin.Drain(c.ctx(), "n4"))
	c.await("n4 is empty", func(s *control.Status) bool { return s.Nodes[3].Replicas == 0 && s.Whole() })
	c.stop(c.managers(behind)...)
	status := c.await("the follower hears of newer views", func(s *control.Status) bool {
		return slices.ContainsFunc(s.Chains, func(c control.ChainStatus) bool { return strings.Contains(c.Problem, "newer view") })
	})
	if status.Alarm {
		t.Errorf("a false alarm: %+v", status.Problems)
	}
	c.await("status shows the nodes' views", func(s *control.Status) bool {
		return !slices.ContainsFunc(s.Chains, func(c control.ChainStatus) bool { return slices.Contains(c.Members, "n4") })
	})
}

func TestReplace(t *testing.T) {
	c := newCluster(t, 3, 4)
	c.init()
	request := control.ReplaceRequest{Manager: "m3", Addr: c.addr(6920)}
	wantError(t, c.admin.Replace(c.ctx(), control.ReplaceRequest{Manager: "m4", Addr: request.Addr}), `none is named "m4"`)
	c.eventually("a running manager is not replaced", func() bool {
		err := c.admin.Call(c.ctx(), c.peers[c.leader()], control.ReplacePath, request, new(struct{}))
		if err == nil {
			t.Fatal("a manager was replaced while it ran")
		}
		return strings.Contains(err.Error(), "still runs")
	})
	old := c.options("m3")
	c.stop("m3")
	c.check(c.admin.Replace(c.ctx(), request))

	replacement := c.options("m3")
	replacement.Dir, replacement.Listen, replacement.Peers = t.TempDir(), request.Addr, maps.Clone(c.peers)
	replacement.Peers["m3"] = request.Addr
	c.spawn("m3", func(ctx context.Context) error { return Run(ctx, replacement) })
	c.admin = control.NewClient([]string{request.Addr}, transport.TCP{})
	c.await("the replacement has caught up", func(s *control.Status) bool { return len(s.Problems) == 0 })
	wantError(t, Run(c.ctx(), old), "has moved m3")

	// m2 starts with its old flags, and no node was ever given the new address.
	c.stop("m1", "m2")
	c.await("the nodes report to the replacement", func(s *control.Status) bool { return s.Leader == "" && s.Whole() })
	c.start("m2")
	c.leader()
}

// The entry still parses, and this manager would have led the cluster down to one replica.
func TestAFlippedBitInTheLogStopsAManager(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.init()
	c.stop("m1")
	path := filepath.Join(c.folder("m1"), "raft.db")
	data, err := os.ReadFile(path)
	c.check(err)
	c.check(os.WriteFile(path, bytes.ReplaceAll(data, []byte(`"replicas":3`), []byte(`"replicas":1`)), 0o600))
	ctx, cancel := context.WithTimeout(c.ctx(), 5*time.Second)
	defer cancel()
	wantError(t, Run(ctx, c.options("m1")), "is damaged")
}

func TestAManagerThatCannotVoteIsAProblem(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.init()
	deaf := c.managers(c.leader())[0]
	c.board.Change(c.managers(deaf), func(_ string, faults *fault.Faults) {
		faults.Links = map[string]fault.Link{view.RaftPort.At(c.peers[deaf]): {Out: fault.Lane{Cut: true}, In: fault.Lane{Cut: true}}}
	})
	c.await("status names it", func(s *control.Status) bool {
		return slices.ContainsFunc(s.Problems, func(p control.Problem) bool {
			return strings.Contains(p.What, "following the leader: 1 manager ("+deaf)
		})
	})
}
