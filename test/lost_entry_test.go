package test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// oneSlowChain keeps a frozen member for long enough to stop the others.
var oneSlowChain = cluster.Config{Settings: view.Settings{Chains: 1, Lease: 2 * time.Second}}

// loseAWriteInFlight stops every node while only the first members have logged a write, and spoils its record on those.
// The others are frozen, since a head feeds them all. Given a board, only the next is frozen and the head is cut off
// from the rest. The first members then go first, and the others' power fails as the managers issue a view without them.
func loseAWriteInFlight(t *testing.T, c *cluster.Cluster, logged int, board *fault.Board) (f *forgetful, spoilt, sound []*cluster.Process) {
	f = &forgetful{T: t, Cluster: c}
	awaitWhole(t, f.Cluster)
	f.set("paid")
	before := await(t, f.Cluster, "the chain is whole", (*control.Status).Whole).Chains[0]
	for _, name := range before.Members {
		sound = append(sound, f.Process(name))
	}
	spoilt, sound = sound[:logged], sound[logged:]
	noteOf := func(node *cluster.Process) []byte { // It changes once a frame is on the disk.
		note, err := os.ReadFile(filepath.Join(node.Dir, "data", "log.synced"))
		must(t, err)
		return note
	}
	notes := map[*cluster.Process][]byte{}
	for _, node := range spoilt {
		notes[node] = noteOf(node)
	}
	frozen := sound
	if board != nil {
		frozen = sound[:1]
		board.Change([]string{spoilt[0].Name}, func(_ string, faults *fault.Faults) {
			for _, node := range sound[1:] {
				faults.Links[view.PeerPort.At(node.Addr)] = fault.Link{Out: fault.Lane{Cut: true}}
			}
		})
	}
	for _, node := range frozen {
		node.Pause()
	}
	inFlight, head := noise(1, 64), direct(f.Cluster, spoilt[0])
	defer head.Close()
	reply := make(chan error, 1)
	go func() { reply <- head.Set(t.Context(), "other", inFlight, 0).Err() }()
	for _, node := range spoilt {
		eventually(t, func(context.Context) error {
			if bytes.Equal(noteOf(node), notes[node]) {
				return errors.New("the write has not been synced")
			}
			return nil
		})
	}
	if board != nil {
		kill(spoilt...)
		board.Change([]string{spoilt[0].Name}, func(_ string, faults *fault.Faults) { clear(faults.Links) })
		await(t, f.Cluster, "a view is issued", func(s *control.Status) bool { return s.Chains[0].View > before.View })
	}
	if kill(f.Nodes()...); <-reply == nil {
		t.Fatal("the write was acknowledged, though a member was frozen")
	}
	for _, node := range spoilt {
		spoil(t, node, ".log", inFlight)
	}
	return f, spoilt, sound
}

// expectOnlyAside requires that the chain is whole, and that nothing is amiss but for what these nodes have set aside.
func (f *forgetful) expectOnlyAside(nodes []*cluster.Process) {
	awaitWhole(f, f.Cluster)
	for _, node := range nodes {
		f.expect(node, "paid")
		aside, _ := filepath.Glob(filepath.Join(node.Dir, "aside", "*"))
		if len(aside) != 1 {
			f.Fatalf("%s has set aside %q", node.Name, aside)
		}
		if text, _ := os.ReadFile(aside[0]); !strings.Contains(string(text), "lost-entry") {
			f.Errorf("%s has %q", aside[0], text)
		}
		must(f, os.Remove(aside[0]))
	}
	await(f, f.Cluster, "all is well", func(s *control.Status) bool { return len(s.Problems) == 0 })
}

//ci:long
func TestALostWriteInFlightStopsNoChain(t *testing.T) { // D4
	t.Parallel()
	t.Run("on two members", func(t *testing.T) {
		t.Parallel()
		f, spoilt, _ := loseAWriteInFlight(t, clustertest.Start(t, oneSlowChain), 2, nil)
		startEach(t, f.Nodes()...)
		f.expectOnlyAside(spoilt)
	})
	t.Run("before a view that never opened", func(t *testing.T) {
		t.Parallel()
		board, err := fault.NewBoard()
		must(t, err)
		t.Cleanup(board.Close)
		config, lab := oneSlowChain, clustertest.LabBinary(t)
		config.Prepare = func(p *cluster.Process) {
			p.Argv = append(p.Argv, "--faults", board.Addr())
			p.Argv[0] = lab
		}
		f, spoilt, _ := loseAWriteInFlight(t, clustertest.Start(t, config), 1, board)
		startEach(t, f.Nodes()...)
		f.expectOnlyAside(spoilt)
	})
}

// Only the damaged nodes run this release. The managers and the sound nodes run the last one.
//
//ci:long
func TestALostWriteInFlightIsGivenUpBesideTheLastRelease(t *testing.T) { // D4, U1
	t.Parallel()
	f, spoilt, _ := loseAWriteInFlight(t, clustertest.StartRelease(t, lastRelease, oneSlowChain), 2, nil)
	for _, node := range spoilt {
		node.Argv[0] = clustertest.Binary(t)
	}
	startEach(t, f.Nodes()...)
	f.expectOnlyAside(spoilt)
}

//ci:long
func TestNodesThatWereDeclaredLostHaltNoChainForAWriteInFlight(t *testing.T) { // C5
	t.Parallel()
	f, spoilt, sound := loseAWriteInFlight(t, clustertest.Start(t, oneSlowChain), 2, nil)
	startEach(t, sound...)
	for _, node := range spoilt {
		eventually(t, func(ctx context.Context) error { return f.Admin().Lost(ctx, node.Name) })
	}
	f.expect(sound[0], "paid")
	startEach(t, spoilt...)
	await(t, f.Cluster, "the chain is whole", func(s *control.Status) bool {
		if s.Alarm {
			t.Fatalf("the chain is halted: %v", s.Problems)
		}
		return s.Whole()
	})
	f.expectOnlyAside(spoilt)
}

// Every node loses the same recent table, which has one key and the chain's count of keys.
//
//ci:long
func TestALostCountOfKeysStopsNoWrite(t *testing.T) {
	t.Parallel()
	f := &forgetful{T: t, Cluster: clustertest.Start(t, cluster.Config{Nodes: 2, Settings: view.Settings{Chains: 1, Replicas: 2}})}
	awaitWhole(t, f.Cluster)
	recent := noise(1, 64)
	removed := map[string]string{}
	setAll(t, f.Cluster, map[string]string{"recent": recent})
	expectOnEveryReplica(t, f.Cluster, "recent", recent)
	var restore func() error
	restartNodes(t, f.Cluster, flushAndStop, func() {
		var err error
		restore, err = f.Nodes()[0].SaveDisk()
		must(t, err)
		for _, node := range f.Nodes() {
			tables, _ := filepath.Glob(filepath.Join(node.Dir, "data", "state", "*.sst"))
			for _, table := range tables {
				if data, _ := os.ReadFile(table); bytes.Contains(data, []byte(recent)) {
					removed[node.Name] = table
					must(t, os.Remove(table))
				}
			}
		}
	})
	if len(removed) != 2 {
		t.Fatalf("the key was only in %v", removed)
	}
	time.Sleep(2 * time.Second) // A head measures its chains each second, and must outlive that.
	setAll(t, f.Cluster, map[string]string{"new": "1", "newer": "2"})
	size := func(ctx context.Context) (keys int64, err error) {
		conn := direct(f.Cluster, f.head(await(t, f.Cluster, "the chain takes writes", func(s *control.Status) bool { return s.Chains[0].Writable })))
		defer conn.Close()
		return conn.DBSize(ctx).Result()
	}
	if keys, err := size(t.Context()); err == nil {
		t.Errorf("DBSIZE says %d, though the count is lost", keys)
	}

	f.Nodes()[0].Kill() // A good copy turns up.
	must(t, restore())
	startEach(t, f.Nodes()[0])
	awaitWhole(t, f.Cluster)
	var keys int64
	eventually(t, func(ctx context.Context) (err error) {
		keys, err = size(ctx)
		return err
	})
	if keys != 3 {
		t.Errorf("DBSIZE says %d", keys)
	}
}
