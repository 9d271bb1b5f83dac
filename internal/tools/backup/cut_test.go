package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// on returns a key of the n'th player on a chain.
func (s *shop) on(chain view.ChainID, n int, name string) string {
	for p := 0; ; p++ {
		if s.ChainOf(key(p, "")) != chain {
			continue
		} else if n--; n < 0 {
			return key(p, name)
		}
	}
}

// archive is a running backup.Archive.
type archive struct {
	t      *testing.T
	mu     sync.Mutex
	cuts   []time.Time
	missed bool
	stop   func()
}

func (s *shop) startArchive(options backup.Options, location string) *archive {
	return s.startArchiveEvery(50*time.Millisecond, options, location)
}

func (s *shop) startArchiveEvery(every time.Duration, options backup.Options, location string) *archive {
	ctx, cancel := context.WithCancel(clustertest.Context(s.t))
	var running sync.WaitGroup
	a := &archive{t: s.t, stop: func() { cancel(); running.Wait() }}
	s.t.Cleanup(a.stop)
	add := func(at time.Time) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.cuts = append(a.cuts, at)
	}
	running.Go(func() {
		err := backup.Archive(ctx, options, location, backup.Archiving{Every: every, RecentEvery: 10 * time.Millisecond,
			Began: func(m *backup.Manifest) { add(m.CutAt) },
			Added: func(cut backup.Cut) { add(cut.At) },
			Missed: func(err error) {
				s.t.Log("no cut:", err)
				a.mu.Lock()
				defer a.mu.Unlock()
				a.missed = true
			},
		})
		if err != nil {
			s.t.Error(err)
		}
	})
	return a
}

// missedCuts is for all tests together, so that a fault of every first cut is not excused.
var missedCuts atomic.Int32

// startRounds returns an archive that has added its one cut, and now stores only recent changes.
// One that misses the cut, as it may when a head is slow, would not try again for an hour.
func (s *shop) startRounds(options backup.Options, location string) *archive {
	a := s.startArchiveEvery(time.Hour, options, location)
	eventually(s.t, "the archive has added a cut", func() bool {
		a.mu.Lock()
		added, missed := len(a.cuts) > 1, a.missed
		a.mu.Unlock()
		if s.t.Failed() {
			s.t.FailNow()
		} else if missed {
			if missedCuts.Add(1) > 2 {
				s.t.Fatal("three archives have missed their cut")
			}
			a.stop()
			a = s.startArchiveEvery(time.Hour, options, location)
		}
		return added
	})
	return a
}

// await returns the time of the last of so many more cuts.
func (a *archive) await(more int) (at time.Time) {
	a.mu.Lock()
	last := len(a.cuts) + more // One may be under way already.
	a.mu.Unlock()
	eventually(a.t, "the archive has more cuts", func() bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		if len(a.cuts) > last {
			at = a.cuts[last]
		} else if a.t.Failed() {
			a.t.FailNow()
		}
		return !at.IsZero()
	})
	return at
}

// lagging delays what is sent on every other connection, so that the heads get a cut's requests at different times.
type lagging struct {
	transport.Network
	dials atomic.Int64
}

func (l *lagging) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := l.Network.Dial(ctx, addr)
	if err == nil && l.dials.Add(1)%2 == 0 {
		conn = laggingConn{conn}
	}
	return conn, err
}

type laggingConn struct{ net.Conn }

func (c laggingConn) Write(b []byte) (int, error) {
	if bytes.Contains(b, []byte(`"hold"`)) {
		time.Sleep(40 * time.Millisecond)
	}
	return c.Conn.Write(b)
}

func numberIn(states []*kv.Memory, name string) (n int64) {
	for _, state := range states {
		state.Keys([]byte{kv.SpaceData}, func(key []byte) bool {
			if bytes.HasSuffix(key, []byte(name)) {
				value, _ := state.Get(key, nil)
				n, _ = strconv.ParseInt(string(value[1:]), 10, 64)
			}
			return true
		})
	}
	return n
}

// TestEveryCutIsOneInstant lets order pass between chains in the three ways that it can: by an
// acknowledgement, by a read, and by a transfer. Meanwhile heads die and freeze, and the archive is restarted.
//
//ci:long
func TestEveryCutIsOneInstant(t *testing.T) {
	const coins, chains = 1_000_000, 3
	ctx, dir := clustertest.Context(t), filepath.Join(t.TempDir(), "archive")
	config := cluster.Config{Nodes: 4, Settings: view.Settings{Chains: chains}}
	old := start(t, config)
	var relay, echo, wallets [chains]string
	for id := range view.ChainID(chains) {
		relay[id], echo[id], wallets[id] = old.on(id, 0, "relay"), old.on(id, 0, "echo"), old.on(id, 0, "wallet")
		_, err := old.store.Commit(ctx, client.NewTxn().Set(wallets[id], fmt.Sprint(coins)).Set(relay[id], "0"))
		must(t, err)
	}
	busy, stop := context.WithCancel(ctx)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	repeat := func(work func(n int) error) {
		clients.Go(func() {
			for n := 0; busy.Err() == nil; n++ {
				if err := work(n); err != nil && busy.Err() == nil {
					t.Error(err)
					return
				}
			}
		})
	}
	repeat(func(n int) error {
		_, err := old.store.Commit(busy, client.NewTxn().IncrBy(relay[n%chains], 1))
		return err
	})
	for id := range chains {
		next := (id + 1) % chains
		repeat(func(int) error {
			seen, err := old.store.Get(busy, relay[id])
			if err == nil {
				_, err = old.store.Commit(busy, client.NewTxn().Set(echo[next], seen))
			}
			return err
		})
		repeat(func(int) error {
			return old.store.Transfer(busy, client.NewTransfer(wallets[id]).Give(wallets[id], wallets[next], 1))
		})
	}

	options := old.options()
	options.Network, options.Hold = &lagging{Network: options.Network}, 500*time.Millisecond
	first := old.startArchive(options, dir)
	first.await(8)
	head := old.headOf(0)
	head.Kill()
	first.await(4)
	must(t, head.Start())
	first.stop()
	options.Hold = 20 * time.Millisecond // That runs out at some heads before others hold, and such cuts must be given up.
	second := old.startArchive(options, dir)
	time.Sleep(2 * time.Second)
	second.stop()
	options.Hold = 500 * time.Millisecond
	third := old.startArchive(options, dir)
	head = old.headOf(1)
	head.Pause()
	third.await(2)
	head.Resume()
	sound := third.await(4)
	stop()
	clients.Wait()
	for _, wallet := range wallets { // a bad deploy
		_, err := old.store.Commit(ctx, client.NewTxn().Set(wallet, "0"))
		must(t, err)
	}
	_, err := old.store.EraseTag(ctx, "{p:0}")
	must(t, err)
	third.await(1)
	third.stop()
	old.KillAll()

	var relayed int64
	for _, at := range append(append(first.cuts, second.cuts...), third.cuts...) {
		if at.After(sound) {
			break
		}
		states, err := backup.States(ctx, backup.Options{To: at}, dir)
		must(t, err)
		relayed = numberIn(states, relay[0])
		for id := range chains {
			count, next := numberIn(states, relay[id]), (id+1)%chains
			if count < relayed-1 || id > 0 && count > numberIn(states, relay[id-1]) {
				t.Errorf("the cut at %v has a write, and lacks one that was acknowledged before it was sent", at)
			}
			if numberIn(states, echo[next]) > count {
				t.Errorf("the cut at %v has a write, and lacks one that its client had read", at)
			}
		}
		sum, pending := int64(0), int64(0)
		for id, state := range states {
			sum += numberIn(states, wallets[id])
			command.ScanOutbox(state, 0, func(command.Serial, view.Slot) bool { pending++; return true })
		}
		if sum > chains*coins || sum+pending < chains*coins {
			t.Errorf("the cut at %v has %d coins too many, with %d transfers pending", at, sum-chains*coins, pending)
		}
	}
	if relayed == 0 {
		t.Error("there was no traffic")
	}

	fresh := start(t, config)
	fresh.expectOutput([]string{`"{p:0}" was erased after this cut`}, "restore", dir, "--to", sound.Format(time.RFC3339Nano))
	if got, err := fresh.store.GetInt(ctx, relay[0]); got != relayed {
		t.Errorf("the restored count is %d, and the cut's %d: %v", got, relayed, err)
	}
	for id := range chains { // The restored outboxes and inboxes take new ones too.
		must(t, fresh.store.Transfer(ctx, client.NewTransfer(wallets[id]).Give(wallets[id], wallets[(id+1)%chains], 1)))
	}
	eventually(t, "the transfers that were pending have ended, and no coin is missing", func() bool {
		a, err0 := fresh.store.GetInt(ctx, wallets[0])
		b, err1 := fresh.store.GetInt(ctx, wallets[1])
		c, err2 := fresh.store.GetInt(ctx, wallets[2])
		must(t, errors.Join(err0, err1, err2))
		return a+b+c == chains*coins
	})
}
