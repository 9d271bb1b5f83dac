package backup_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// trade has 16 clients send one transfer after another, of which none may fail. next makes client i's nth.
func (s *shop) trade(ctx context.Context, next func(i, n int) *client.Transfer) (stop func()) {
	var over atomic.Bool
	var trading sync.WaitGroup
	for i := range 16 {
		trading.Go(func() {
			for n := 0; !over.Load(); n++ {
				if err := s.store.Transfer(ctx, next(i, n)); err != nil {
					s.t.Error(err)
					return
				}
			}
		})
	}
	return func() { over.Store(true); trading.Wait() }
}

func (s *shop) commit(txn *client.Txn) {
	s.t.Helper()
	_, err := s.store.Commit(clustertest.Context(s.t), txn)
	must(s.t, err)
}

func (s *shop) expectNumber(key string, want int64) {
	s.t.Helper()
	if got, err := s.store.GetInt(clustertest.Context(s.t), key); got != want || err != nil {
		s.t.Errorf("%s is %d (%v), want %d", key, got, err, want)
	}
}

func (s *shop) expectOutput(saying []string, args ...string) {
	s.t.Helper()
	out, err := s.picket(args...)
	if err != nil || slices.ContainsFunc(saying, func(words string) bool { return !strings.Contains(out, words) }) {
		s.t.Fatalf("%v: %v, want %q:\n%s", args, err, saying, out)
	}
}

func gift(id, from, to string, coins int64) *client.Transfer {
	return client.NewTransferWithID(from, id).Give(from, to, coins)
}

//ci:long
func TestRestoreOnePlayer(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{})
	// The traffic's players come first.
	ann, neighbour, bob, erased := s.on(0, players, ""), s.on(0, players+1, ""), s.on(1, players, ""), s.on(1, players+1, "")
	for _, p := range []string{ann, neighbour, bob, erased} {
		s.commit(client.NewTxn().Set(p+"coins", "100"))
	}
	s.startTraffic()
	a := s.startArchive(s.options(), dir)
	a.await(0)
	s.commit(client.NewTxn().Do("HSET", ann+"items", "sword", "1").Do("XADD", ann+"ledger", "1-1", "paid", "5").Do("SET", ann+"boost", "1", "EX", "3600"))
	must(t, s.store.Transfer(ctx, gift("before", ann+"coins", bob+"coins", 1)))
	then, err := s.store.ExportTag(ctx, ann)
	must(t, err)
	s.commit(client.NewTxn().Do("SET", neighbour+"rental", "1", "PX", "5000"))
	to := a.await(1).Format(time.RFC3339Nano)

	bad := client.NewTxnWithID("bad").Do("DEL", ann+"items", ann+"boost", ann+"ledger").IncrBy(ann+"junk", 1)
	s.commit(bad)
	s.commit(client.NewTxn().IncrBy(neighbour+"coins", 1).Do("DEL", neighbour+"rental"))
	sent, got := gift("sent", ann+"coins", bob+"coins", 10), gift("got", bob+"coins", ann+"coins", 3)
	must(t, s.store.Transfer(ctx, sent))
	a.await(1)
	a.stop() // The rest is only in the feed.
	must(t, s.store.Transfer(ctx, got))
	must(t, s.store.Transfer(ctx, gift("others", neighbour+"coins", bob+"coins", 1)))
	if err := s.store.Transfer(ctx, gift("refunded", ann+"coins", bob+"coins", 1).Give(bob+"none", ann+"coins", 1)); !errors.Is(err, client.ErrRefused) {
		t.Fatal(err)
	}
	_, err = s.store.EraseTag(ctx, erased)
	must(t, err)

	listed := []string{"4 keys", "2 transfers cross", `"sent": its home half is undone`, `"got": its away half is undone`}
	s.expectOutput(listed, "restore", dir, "--tag", ann, "--to", to, "--check")
	s.expectNumber(ann+"junk", 1)
	s.headOf(0).Kill()
	s.expectOutput(listed, "restore", dir, "--tag", ann, "--to", to)

	s.commit(bad)
	must(t, errors.Join(s.store.Transfer(ctx, sent), s.store.Transfer(ctx, got)))
	if now, err := s.store.ExportTag(ctx, ann); fmt.Sprint(now) != fmt.Sprint(then) {
		t.Errorf("after the restore and some repeats, the player has\n%v (%v), and had\n%v", now, err, then)
	}
	s.expectNumber(bob+"coins", 100+1+10-3+1)
	s.expectNumber(neighbour+"coins", 100)

	if out, err := s.picket("restore", dir, "--tag", erased, "--to", to); err == nil || !strings.Contains(out, "erased since") {
		t.Errorf("restoring an erased player: %v\n%s", err, out)
	}
	if found, err := s.store.Exists(ctx, erased+"coins"); found || err != nil {
		t.Errorf("an erased player is back: %v", err)
	}
	s.expectOutput([]string{`"others": its home half is undone`}, "restore", dir, "--tag", neighbour, "--to", to)
	eventually(t, "a restored rental runs out", func() bool {
		found, err := s.store.Exists(ctx, neighbour+"rental")
		return err == nil && !found
	})
}

// A cut that has a transfer pending has already taken what its home gives. So a restore undoes only what the settlement paid.
func TestATransferThatWasPendingAtTheCutLosesOnlyItsPayout(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{})
	ann, bob := s.on(0, 0, ""), s.on(1, 0, "")
	const each = 1_000_000
	s.commit(client.NewTxn().Set(ann+"coins", fmt.Sprint(each)).Set(ann+"gems", "0"))
	s.commit(client.NewTxn().Set(bob+"gems", fmt.Sprint(each)))
	stop := s.trade(ctx, func(i, n int) *client.Transfer {
		if i%2 == 0 {
			return gift(fmt.Sprint("swap-", i, "-", n), ann+"coins", bob+"coins", 1).Give(bob+"gems", ann+"gems", 1)
		}
		return gift(fmt.Sprint("gift-", i, "-", n), ann+"coins", bob+"coins", 1)
	})
	defer stop()
	a, options := s.startArchive(s.options(), dir), s.options()
	eventually(t, "a cut has both gifts and swaps pending", func() bool {
		options.To = a.await(1)
		states, err := backup.States(ctx, options, dir)
		must(t, err)
		kinds := map[string]bool{}
		command.ScanOutbox(states[0], 0, func(number command.Serial, _ view.Slot) bool {
			parcel, _ := command.ParcelIn(states[0], number)
			kinds[parcel.ID()[:4]] = true
			return true
		})
		return len(kinds) == 2
	})
	stop()
	a.stop()

	mended, err := backup.RestoreTag(ctx, options, dir, ann)
	must(t, err)
	var doubledCoins, lostGems int64
	for _, c := range mended.Crossings {
		if c.Undone == "home" {
			doubledCoins++
		}
		if strings.HasPrefix(c.ID, "swap") {
			lostGems++
		} else if c.Undone != "home" {
			t.Errorf("%+v is listed, though nothing of it was undone", c)
		}
	}
	for goods, want := range map[string]int64{"coins": each + doubledCoins, "gems": each - lostGems} {
		hers, err := s.store.GetInt(ctx, ann+goods)
		must(t, err)
		s.expectNumber(bob+goods, want-hers)
	}
}

//ci:long
func TestRestoreALostChain(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 6})
	written := s.fill()
	ann, bob, erased := s.on(lost, players, "coins"), s.on(other, players, "coins"), s.on(lost, players+1, "coins")
	for _, wallet := range []string{ann, bob, erased} {
		s.commit(client.NewTxn().Set(wallet, "100"))
	}
	a := s.startArchive(s.options(), dir)
	a.await(0)
	archived, before := client.NewTxnWithID("archived").IncrBy(ann, 20), gift("before", ann, bob, 1)
	s.commit(archived)
	must(t, s.store.Transfer(ctx, before))
	_, err := s.store.EraseTag(ctx, erased)
	must(t, err)
	a.await(1)
	a.stop()
	if out, err := s.picket("restore", dir, "--chain", "0"); err == nil || !strings.Contains(out, "is not lost") {
		t.Fatalf("restoring a chain that serves: %v\n%s", err, out)
	}

	unarchived, sent, got := client.NewTxn().IncrBy(ann, 1000), gift("sent", ann, bob, 10), gift("got", bob, ann, 3)
	s.commit(unarchived)
	must(t, errors.Join(s.store.Transfer(ctx, sent), s.store.Transfer(ctx, got)))
	s.loseChain()
	waiting := gift("waiting", bob, ann, 5)
	must(t, s.store.StartTransfer(ctx, waiting))

	interrupted, interrupt := context.WithCancel(ctx)
	options := s.options()
	options.Progress = func(p backup.Progress) {
		if p.Stage == "restoring" {
			interrupt()
		}
	}
	_, err = backup.RestoreChain(interrupted, options, dir, lost, nil)
	expectError(t, err, "run it again")
	for _, node := range s.Nodes() {
		if reply, err := direct(t, node, "EXISTS", ann); err == nil {
			t.Fatalf("%s answers %v from half a chain", node.Name, reply)
		}
	}
	eventually(t, "status shows the unfinished restore", func() bool {
		out, _ := s.picket("status")
		return strings.Contains(out, "run `picket restore` again")
	})
	s.expectOutput([]string{"2 transfers cross", `"sent": its home half is undone`, `"got": its away half is undone`}, "restore", dir, "--chain", "0")

	s.commit(archived)
	for _, transfer := range []*client.Transfer{before, sent, got, waiting} {
		must(t, s.store.Transfer(ctx, transfer))
	}
	if _, err := s.store.Commit(ctx, unarchived); !errors.Is(err, client.ErrIDExpired) {
		t.Errorf("an ID that was spent after the cut gives %v", err)
	}
	s.commit(client.NewTxn().IncrBy(ann, 1))
	s.expectNumber(ann, 100+20-1+5+1)
	s.expectNumber(bob, 100+1+10-3-5)
	if found, err := s.store.Exists(ctx, erased); found || err != nil {
		t.Errorf("an erased player is back: %v", err)
	}
	for name, want := range written {
		if got, err := s.store.Get(ctx, name); got != want {
			t.Errorf("%s came back with %d bytes: %v", name, len(got), err)
		}
	}
	s.expectEqualReplicas()
	err = backup.Archive(ctx, s.options(), dir, backup.Archiving{Every: time.Millisecond, Began: func(*backup.Manifest) {},
		Added: func(backup.Cut) { t.Fatal("the old archive goes on") }, Missed: func(error) {}})
	expectError(t, err, "start another")
}
