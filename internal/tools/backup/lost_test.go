package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

const lost, other = view.ChainID(0), view.ChainID(1)

// wipe takes the nodes' disks at one instant.
func (s *shop) wipe(nodes []*cluster.Process) {
	for _, node := range nodes {
		node.Pause()
	}
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		must(s.t, errors.Join(node.Wipe(), node.Start()))
	}
}

// loseChain wipes all disks of one of the two chains. It needs six nodes.
func (s *shop) loseChain() { s.lose(lost) }

func (s *shop) lose(id view.ChainID) {
	ctx := clustertest.Context(s.t)
	status, err := s.Await(ctx, (*control.Status).Whole)
	must(s.t, err)
	var doomed []*cluster.Process
	for _, name := range status.Chains[id].Members {
		doomed = append(doomed, s.Process(name))
	}
	s.wipe(doomed)
	_, err = s.Await(ctx, func(s *control.Status) bool { return s.Chains[id].Lost && s.Chains[1-id].Writable })
	must(s.t, err)
}

// B5
//
//ci:long
func TestALostChainKeepsWhatCameAfterItsLastCut(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 6})
	ann, bob := s.on(lost, players, "coins"), s.on(other, players, "coins")
	erased, erasedLast := s.on(lost, players+1, "coins"), s.on(lost, players+2, "coins")
	for _, wallet := range []string{ann, bob, erased, erasedLast} {
		s.commit(client.NewTxn().Set(wallet, "100"))
	}
	traffic := s.startTraffic()
	a := s.startArchive(s.options(), dir)
	a.await(3) // These cuts fall within rounds.
	a.stop()
	metrics, err := http.Get("http://" + view.NodeAdminPort.At(s.headOf(0).Addr) + "/metrics")
	must(t, err)
	defer metrics.Body.Close()
	if text, _ := io.ReadAll(metrics.Body); !regexp.MustCompile(`\npicket_archive_cut_timestamp_seconds [1-9]`).Match(text) {
		t.Error("no metric tells of the archive's cuts")
	}
	a = s.startRounds(s.options(), dir)

	receipt, sent, got := client.NewTxnWithID("receipt").IncrBy(ann, 20), gift("sent", ann, bob, 10), gift("got", bob, ann, 3)
	s.commit(receipt)
	must(t, errors.Join(s.store.Transfer(ctx, sent), s.store.Transfer(ctx, got)))
	_, err = s.store.EraseTag(ctx, erased)
	must(t, err)
	acknowledged, by := traffic.counts(), time.Now()
	eventually(t, "the archive has all that", func() bool {
		until, err := backup.RecentUntil(ctx, dir, lost)
		return err == nil && until.After(by)
	})
	traffic.stop()
	a.stop()
	_, err = s.store.EraseTag(ctx, erasedLast)
	must(t, err)
	s.loseChain()

	s.expectOutput([]string{"1 tags of --erase", "copied nowhere", "0 transfers cross"}, "restore", dir, "--chain", "0", "--erase", erasedLast, "--erase", bob)
	s.expectNumber(ann, 100+20-10+3)
	s.commit(receipt)
	must(t, errors.Join(s.store.Transfer(ctx, sent), s.store.Transfer(ctx, got)))
	s.expectNumber(ann, 100+20-10+3)
	s.expectNumber(bob, 100+10-3)
	for _, key := range []string{erased, erasedLast} {
		if found, err := s.store.Exists(ctx, key); found || err != nil {
			t.Errorf("%s is back: %v", key, err)
		}
	}
	for p := range players {
		expectOneCommitPoint(t, s, p, acknowledged[p])
	}
	s.expectEqualReplicas()
	if _, err := os.Stat(filepath.Join(dir, "recent", "000000000001")); err == nil {
		t.Error("the archive keeps rounds that its cuts have made needless")
	}
}

// ignorant is a Network over which no node knows one action.
type ignorant struct {
	transport.Network
	action string
}

func (i ignorant) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := i.Network.Dial(ctx, addr)
	return ignorantConn{conn, i.action}, err
}

type ignorantConn struct {
	net.Conn
	action string
}

func (c ignorantConn) Write(b []byte) (int, error) {
	return c.Conn.Write(bytes.Replace(b, []byte(`"`+c.action+`"`), []byte(`"`+strings.ToUpper(c.action)+`"`), 1))
}

// The other chain's floor and horizon have passed the transfers that were pending at the cut. Each swaps a coin for a gem.
//
//ci:long
func TestALateRestoreEndsEveryTransfer(t *testing.T) {
	for _, feed := range []bool{true, false} {
		t.Run(fmt.Sprint("feed=", feed), func(t *testing.T) {
			const each = 1_000_000
			config := withRetention(time.Second)
			config.Nodes = 6
			ctx, s := clustertest.Context(t), start(t, config)
			ann, bob := s.on(lost, 0, ""), s.on(other, 0, "")
			s.commit(client.NewTxnWithID("ann").Set(ann+"coins", fmt.Sprint(each)))
			s.commit(client.NewTxnWithID("bob").Set(bob+"gems", fmt.Sprint(each)))
			swap := func(id string) *client.Transfer {
				return gift(id, ann+"coins", bob+"coins", 1).Give(bob+"gems", ann+"gems", 1)
			}
			stop := s.trade(ctx, func(i, n int) *client.Transfer { return swap(fmt.Sprint("swap-", i, "-", n)) })
			defer stop()
			var dir string
			var pending map[string]bool // whether each had been delivered
			eventually(t, "a cut has transfers at both stages", func() bool {
				dir = t.TempDir()
				pending = s.takePending(dir, other)
				stages := slices.Collect(maps.Values(pending))
				return slices.Contains(stages, true) && slices.Contains(stages, false)
			})
			stop()
			for i := range 3 { // These raise the floor.
				must(t, s.store.Transfer(ctx, swap(fmt.Sprint("last-", i))))
			}
			probe := client.NewTxnWithID(uuid.Must(uuid.NewV7()).String()).IncrBy(bob+"probes", 1)
			eventually(t, "the other chain's horizon has passed", func() bool {
				_, err := s.store.Commit(ctx, probe)
				return errors.Is(err, client.ErrIDExpired)
			})
			s.loseChain()

			options := s.options()
			if !feed {
				options.Network, options.Partial = ignorant{options.Network, "changes"}, true
			}
			mended, err := backup.RestoreChain(ctx, options, dir, lost, nil)
			must(t, err)
			if i := slices.IndexFunc(mended.Crossings, func(c backup.Crossing) bool { return c.Undone == "outcome" }); i >= 0 {
				t.Errorf("the outcome of %s is lost", mended.Crossings[i].ID)
			}
			for id, delivered := range pending {
				brief, cancel := context.WithTimeout(ctx, 20*time.Second)
				err := s.store.Transfer(brief, swap(id))
				if cancel(); err != nil {
					t.Fatalf("%s, delivered at the cut: %t, now gives %v", id, delivered, err)
				}
			}
			for _, player := range []string{ann, bob} {
				coins, err := s.store.GetInt(ctx, player+"coins")
				must(t, err)
				s.expectNumber(player+"gems", each-coins)
			}
			_, err = s.store.EraseTag(ctx, ann) // This waits for any transfer that is still pending.
			must(t, err)
		})
	}
}

//ci:long
func TestRestoreAPlayerTooLargeForOneEntry(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{})
	ann, bob := s.on(0, players, ""), s.on(1, players, "")
	for i := range 20 {
		s.commit(client.NewTxn().Do("HSET", ann+"saves", fmt.Sprint(i), strings.Repeat(fmt.Sprint(i%10), 1<<19)))
	}
	s.commit(client.NewTxn().Set(ann+"coins", "100").Do("SET", ann+"boost", "1", "EX", "3600"))
	then, err := s.store.ExportTag(ctx, ann)
	must(t, err)
	s.startTraffic()
	_, err = backup.Take(ctx, s.options(), dir)
	must(t, err)

	bad := client.NewTxnWithID("bad").Do("HDEL", ann+"saves", "3")
	for i := range 2500 { // More than one entry removes.
		bad.Set(fmt.Sprint(ann, "junk", i), "1")
	}
	s.commit(bad)
	must(t, s.store.Transfer(ctx, gift("sent", ann+"coins", bob+"coins", 10)))

	// A head that cannot hold the rows leaves the steps to the command, which may then stop halfway.
	interrupted, interrupt := context.WithCancel(ctx)
	options := s.options()
	options.Network = ignorant{options.Network, "stage-tag"}
	options.Progress = func(p backup.Progress) {
		if p.Stage == "restoring" {
			interrupt()
		}
	}
	_, err = backup.RestoreTag(interrupted, options, dir, ann)
	expectError(t, err, "run it again")
	for _, node := range s.Nodes() {
		if reply, err := direct(t, node, "HLEN", ann+"saves"); err == nil {
			t.Fatalf("%s answers %v from half a player", node.Name, reply)
		}
	}
	_, err = s.Await(ctx, func(s *control.Status) bool { return s.Chains[0].Health == "restoring" })
	must(t, err)
	_, err = backup.RestoreTag(ctx, s.options(), dir, s.on(0, 0, ""))
	expectError(t, err, "another restore", "nothing was changed")

	head := s.headOf(0)
	options = s.options()
	options.Progress = func(p backup.Progress) {
		if p.Stage == "restoring" && head.Running() {
			head.Kill()
		}
	}
	mended, err := backup.RestoreTag(ctx, options, dir, ann)
	must(t, err)
	if head.Running() || len(mended.Crossings) != 1 || mended.Unlisted != nil {
		t.Errorf("the head runs: %t; these cross: %v (%v)", head.Running(), mended.Crossings, mended.Unlisted)
	}
	must(t, head.Start())
	s.commit(bad)
	if now, err := s.store.ExportTag(ctx, ann); fmt.Sprint(now) != fmt.Sprint(then) {
		t.Errorf("the player has %d commands' worth (%v), and had %d", len(now), err, len(then))
	}
	s.expectEqualReplicas()

	_, err = s.store.EraseTag(ctx, ann)
	must(t, err)
	_, err = backup.RestoreTag(ctx, s.options(), dir, ann)
	expectError(t, err, "erased since", "nothing was changed")
}

// Each chain goes as far as the archive has it, so transfers between them cross in both directions.
//
//ci:long
func TestRestoreTwoLostChains(t *testing.T) {
	const each = 1_000_000
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{})
	wallets := []string{s.on(lost, 0, "coins"), s.on(other, 0, "coins")}
	for _, wallet := range wallets {
		s.commit(client.NewTxn().Set(wallet, fmt.Sprint(each)))
	}
	a := s.startRounds(s.options(), dir)
	trading, stop := context.WithCancel(ctx)
	var traders sync.WaitGroup
	var done atomic.Int64
	for i := range 16 {
		traders.Go(func() {
			for n := 0; s.store.Transfer(trading, gift(fmt.Sprint(i, "-", n), wallets[i%2], wallets[1-i%2], 1)) == nil; n++ {
				done.Add(1)
			}
		})
	}
	eventually(t, "many transfers are done", func() bool { return done.Load() > 300 })
	a.stop()
	stop()
	traders.Wait()
	s.wipe(s.Nodes())
	_, err := s.Await(ctx, func(s *control.Status) bool { return s.Chains[lost].Lost && s.Chains[other].Lost })
	must(t, err)

	want := int64(2 * each)
	for _, mended := range s.restoreBoth(s.options(), dir) {
		for _, c := range mended.Crossings {
			want += map[string]int64{"home": 1, "away": -1}[c.Undone]
		}
	}
	eventually(t, "every coin is in a wallet, or on the list", func() bool {
		hers, err := s.store.GetInt(ctx, wallets[0])
		his, failed := s.store.GetInt(ctx, wallets[1])
		return errors.Join(err, failed) == nil && hers+his == want
	})
}

// Two players may share a chain. Both halves of their transfer then go back to one instant, and there is no other chain to ask.
//
//ci:long
func TestALostChainFinishesItsTransfersToItself(t *testing.T) {
	const each = 1_000_000
	ctx, s := clustertest.Context(t), start(t, cluster.Config{Nodes: 6})
	ann, bob := s.on(lost, 0, "coins"), s.on(lost, 1, "coins")
	s.commit(client.NewTxn().Set(ann, fmt.Sprint(each)))
	stop := s.trade(ctx, func(i, n int) *client.Transfer { return gift(fmt.Sprint("gift-", i, "-", n), ann, bob, 1) })
	defer stop()
	var dir string
	var pending map[string]bool // whether each had been delivered
	eventually(t, "a cut has a transfer that is yet to be delivered", func() bool {
		dir = t.TempDir()
		pending = s.takePending(dir, lost)
		return slices.Contains(slices.Collect(maps.Values(pending)), false)
	})
	stop()
	s.loseChain()

	interrupted, interrupt := context.WithCancel(ctx) // The second run finds the chain sealed, and no longer lost.
	options := s.options()
	options.Progress = func(p backup.Progress) {
		if p.Stage == "restoring" {
			interrupt()
		}
	}
	_, err := backup.RestoreChain(interrupted, options, dir, lost, nil)
	expectError(t, err, "run it again")
	mended, err := backup.RestoreChain(ctx, s.options(), dir, lost, nil)
	must(t, err)
	if len(mended.Crossings) > 0 {
		t.Errorf("these are said to cross: %v", mended.Crossings)
	}
	for id := range pending {
		must(t, s.store.Transfer(ctx, gift(id, ann, bob, 1)))
	}
	hers, err := s.store.GetInt(ctx, ann)
	must(t, err)
	s.expectNumber(bob, each-hers)
}

// takePending takes a backup. For each transfer that it has in the lost chain's outbox, it says whether the away chain has had it.
func (s *shop) takePending(dir string, away view.ChainID) (delivered map[string]bool) {
	ctx := clustertest.Context(s.t)
	_, err := backup.Take(ctx, s.options(), dir)
	must(s.t, err)
	states, err := backup.States(ctx, s.options(), dir)
	must(s.t, err)
	inbox, delivered := command.NewExcerpt(nil), map[string]bool{}
	inbox.Apply(states[away].Dump())
	command.ScanOutbox(states[lost], 0, func(number command.Serial, _ view.Slot) bool {
		parcel, _ := command.ParcelIn(states[lost], number)
		delivered[parcel.ID()] = inbox.HasDelivered(command.Route{Origin: lost}, number)
		return true
	})
	return delivered
}

// holdWatcher is a Network that notes when it last asked a head to hold its log.
type holdWatcher struct {
	transport.Network
	last *atomic.Pointer[time.Time]
}

func (h holdWatcher) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := h.Network.Dial(ctx, addr)
	return holdWatcherConn{conn, h.last}, err
}

type holdWatcherConn struct {
	net.Conn
	last *atomic.Pointer[time.Time]
}

func (c holdWatcherConn) Write(b []byte) (int, error) {
	if bytes.Contains(b, []byte(`"action":"hold"`)) {
		c.last.Store(new(time.Now()))
	}
	return c.Conn.Write(b)
}

// Heads go on before a cut is given its time. What they acknowledge in between is not in the cut.
func TestALostChainIsPromisedNoWriteFromAfterItsCut(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{})
	var held atomic.Pointer[time.Time]
	options := s.options()
	options.Network = holdWatcher{options.Network, &held}
	expectPromise := func(of string, from time.Time) {
		if until, err := backup.RecentUntil(ctx, dir, lost); err != nil || until.Before(from) || until.After(*held.Load()) {
			t.Errorf("%s began at %v and held the logs at %v, but promises the writes up to %v (%v)", of, from, *held.Load(), until, err)
		}
	}
	began := time.Now()
	_, err := backup.Take(ctx, options, dir)
	must(t, err)
	expectPromise("a backup", began)

	began = time.Now()
	archiving, stop := context.WithCancel(ctx)
	must(t, backup.Archive(archiving, options, dir, backup.Archiving{Every: time.Second,
		Began: func(*backup.Manifest) {}, Added: func(backup.Cut) { stop() }, Missed: func(err error) { t.Log("no cut:", err) }}))
	expectPromise("a later cut", began)
}
