package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

var both = []view.ChainID{lost, other}

func (s *shop) restoreBoth(options backup.Options, dir string, erase ...string) []*backup.Mended {
	s.t.Helper()
	mended, err := backup.RestoreChains(clustertest.Context(s.t), options, dir, both, erase)
	must(s.t, err)
	return mended
}

// interruptBoth leaves both chains sealed.
func (s *shop) interruptBoth(dir string) {
	s.t.Helper()
	interrupted, interrupt := context.WithCancel(clustertest.Context(s.t))
	defer interrupt()
	_, err := backup.RestoreChains(interrupted, s.atStage("restoring", interrupt), dir, both, nil)
	expectError(s.t, err, "run it again")
	_, err = s.Await(clustertest.Context(s.t), func(s *control.Status) bool {
		return s.Chains[lost].Health == "restoring" && s.Chains[other].Health == "restoring"
	})
	must(s.t, err)
}

// B4. The other chain's disks are only unmounted.
func TestNoChainIsRestoredAheadOfOneThatMayComeBack(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 6})
	ann, bob := s.on(lost, 0, "coins"), s.on(other, 0, "coins")
	s.commit(client.NewTxn().Set(ann, "100"))
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, errors.Join(err, s.store.Transfer(ctx, gift("sent", ann, bob, 10)), s.store.Transfer(ctx, gift("got", bob, ann, 3))))
	mount := s.loseAllButKeepDisks()

	for _, flags := range [][]string{nil, {"--partial"}} {
		s.expectExit(1, "add 1 to --chain, so that all lost chains are restored together; nothing was changed", append([]string{"restore", dir, "--chain=0"}, flags...)...)
	}
	for _, node := range s.Nodes() {
		if reply, err := direct(t, node, "GET", ann); err == nil {
			t.Fatalf("%s answers %v", node.Name, reply)
		}
	}
	mount()
	s.expectListedOnce(s.options(), dir, ann, bob)
}

// loseAllButKeepDisks has the other chain's disks only unmounted.
func (s *shop) loseAllButKeepDisks() (mount func()) {
	t, ctx := s.t, clustertest.Context(s.t)
	status, err := s.Await(ctx, (*control.Status).Whole)
	must(t, err)
	unmounted := status.Chains[other].Members
	for _, node := range s.Nodes() {
		node.Pause()
	}
	for _, node := range s.Nodes() {
		if node.Kill(); slices.Contains(unmounted, node.Name) {
			must(t, os.Rename(node.Dir, node.Dir+".disk"))
		}
	}
	s.loseAll()
	return func() {
		for _, name := range unmounted {
			node := s.Process(name)
			node.Kill()
			must(t, errors.Join(node.Wipe(), os.RemoveAll(node.Dir), os.Rename(node.Dir+".disk", node.Dir), node.Start()))
		}
		_, err = s.Await(ctx, func(s *control.Status) bool { return s.Chains[other].Writable })
		must(t, err)
	}
}

// The other chain's disks come back once the lists are made, so the first chain must not open with its list.
func TestNoChainOpensIfAnothersDisksComeBackAmidTheirRestore(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 6})
	ann, bob := s.on(lost, 0, "coins"), s.on(other, 0, "coins")
	s.commit(client.NewTxn().Set(ann, "100"))
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, errors.Join(err, s.store.Transfer(ctx, gift("sent", ann, bob, 10)), s.store.Transfer(ctx, gift("got", bob, ann, 3))))
	mount, options := sync.OnceFunc(s.loseAllButKeepDisks()), s.options()
	options.Listed = func(*backup.Mended) { mount() }
	_, err = backup.RestoreChains(ctx, options, dir, both, nil)
	expectError(t, err, "chain 1: its disks have come back")
	s.expectListedOnce(s.options(), dir, ann, bob)
}

// The archive gets further between the reading of the two chains, as when it stores its last round just then.
func TestNoChainIsRestoredPastWhatAnotherHasReadOfIt(t *testing.T) {
	ctx, dir, shorter, s := clustertest.Context(t), t.TempDir(), t.TempDir(), start(t, cluster.Config{})
	ann, bob := s.on(lost, 0, "coins"), s.on(other, 0, "coins")
	s.commit(client.NewTxn().Set(ann, "100"))
	a := s.startRounds(s.options(), dir)
	must(t, s.store.Transfer(ctx, gift("sent", ann, bob, 10)))
	s.awaitArchived(dir, lost)
	s.awaitArchived(dir, other)
	a.stop()
	must(t, errors.Join(os.CopyFS(shorter, os.DirFS(dir)), os.RemoveAll(shorter+"/recent")))
	s.loseAll()

	grow, options := sync.OnceValue(func() error { return os.CopyFS(shorter+"/recent", os.DirFS(dir+"/recent")) }), s.options()
	options.Progress = func(p backup.Progress) {
		if p.Stage == "listing transfers" && p.Done > 0 && grow() != nil {
			t.Error(grow())
		}
	}
	for _, mended := range s.restoreBoth(options, shorter) {
		s.expectUndone(mended, nil)
	}
	must(t, s.store.Transfer(ctx, gift("sent", ann, bob, 10)))
	s.expectNumber(ann, 90)
	s.expectNumber(bob, 10)
}

// awaitArchived returns once the recent changes have all of a chain's writes so far.
func (s *shop) awaitArchived(dir string, id view.ChainID) {
	by := time.Now()
	eventually(s.t, "the archive has that", func() bool {
		s.commit(client.NewTxn().IncrBy(s.on(other, 0, "ticks"), 1))
		until, err := backup.RecentUntil(s.t.Context(), dir, id)
		return err == nil && until.After(by)
	})
}

func TestASealedChainIsKnownAsSuchWhileAMemberJoins(t *testing.T) {
	dir, s := t.TempDir(), start(t, cluster.Config{})
	a := s.startRounds(s.options(), dir)
	ann := s.on(lost, 0, "coins")
	s.commit(client.NewTxn().Set(ann, "100"))
	s.awaitArchived(dir, lost)
	a.stop()
	s.loseAll()
	s.interruptBoth(dir)
	options := s.options()
	options.Network = amidChange{options.Network}
	_, err := backup.RestoreChain(clustertest.Context(t), options, dir, lost, nil)
	expectError(t, err, "add 1 to --chain")
	s.restoreBoth(options, dir)
	s.expectNumber(ann, 100)
}

// amidChange is a Network over which the status shows a sealed chain as it does while a member joins.
type amidChange struct{ transport.Network }

func (n amidChange) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, addr)
	return amidChangeConn{conn}, err
}

type amidChangeConn struct{ net.Conn }

func (c amidChangeConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	copy(b, bytes.ReplaceAll(b[:n], []byte(`"health":"restoring"`), []byte(`"health": "changing"`)))
	return n, err
}

func TestAChainThatOpensMeanwhileIsNotCalledErased(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{})
	ann := s.on(lost, 0, "coins")
	s.commit(client.NewTxn().Set(ann, "100"))
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	s.loseAll()
	options, anotherRun := s.options(), sync.OnceFunc(func() { s.restoreBoth(s.options(), dir) })
	options.Listed = func(*backup.Mended) { anotherRun() }
	_, err = backup.RestoreChains(ctx, options, dir, both, []string{ann})
	expectError(t, err, "may NOT be erased")
}

// Another run opens the chain, just before this one reads the other's feed.
func TestAChainThatOpensMeanwhileListsNoNewTransfer(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 6})
	ann, bob := s.on(lost, 0, "coins"), s.on(other, 0, "coins")
	s.commit(client.NewTxn().Set(bob, "100"))
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	s.loseChain()
	interrupted, interrupt := context.WithCancel(ctx)
	_, err = backup.RestoreChain(interrupted, s.atStage("restoring", interrupt), dir, lost, nil)
	expectError(t, err, "run it again")
	options := s.atStage("reading the backup", func() {
		_, err := backup.RestoreChain(ctx, s.options(), dir, lost, nil)
		must(t, errors.Join(err, s.store.Transfer(ctx, gift("new", bob, ann, 1))))
	})
	options.Listed = func(m *backup.Mended) { t.Errorf("these are said to cross: %v", m.Crossings) }
	_, err = backup.RestoreChain(ctx, options, dir, lost, nil)
	expectError(t, err, "not lost any more", "nothing was changed")
}

// B4. The chain that is down may have paid a payee, whose sale the restored chain would then be free to refuse.
//
//ci:long
func TestNoRestoreGoesOnWithoutAChainThatIsDown(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 6})
	ann, bob := s.on(lost, 0, "coins"), s.on(other, 0, "coins")
	s.commit(client.NewTxn().Set(ann, "100"))
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, errors.Join(err, s.store.Transfer(ctx, gift("sent", ann, bob, 10)), s.store.Transfer(ctx, gift("got", bob, ann, 3))))
	s.loseOnly(lost)
	status, err := s.Status(ctx)
	must(t, err)
	s.takeDown(other)
	s.expectExit(1, "`picket node lost`; nothing was changed", "restore", dir, "--chain=0", "--partial")
	for _, name := range status.Chain(other).Members {
		must(t, s.Process(name).Start())
	}
	s.expectListedOnce(s.options(), dir, ann, bob)
}

// A sender that was paused may yet deliver a transfer that has long been settled.
func TestARestoredChainKnowsWhatOthersHaveSettled(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 6})
	ann, bob := s.on(lost, 0, "coins"), s.on(other, 0, "coins")
	s.commit(client.NewTxn().Set(bob, "100"))
	s.commit(client.NewTxn().Set(ann, "100"))
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	s.commit(client.NewTxn().Set(ann, "0"))
	expectError(t, s.store.Transfer(ctx, gift("refused", bob, ann, 1).Give(ann, bob, 50)), "refused")
	refused := command.LastSerial(s.states()[other])
	must(t, s.store.Transfer(ctx, gift("done", bob, ann, 1)))
	done := command.LastSerial(s.states()[other])
	s.loseChain()
	_, err = backup.RestoreChain(ctx, s.options(), dir, lost, nil)
	must(t, err)

	restored := s.states()[lost]
	for id, number := range map[string]command.Serial{"refused": refused, "done": done} {
		words := [][]byte{[]byte(bob), []byte(id), []byte("4"), []byte("GIVE"), []byte(bob), []byte(ann), []byte("1")}
		var parcel []byte
		for _, word := range words {
			parcel = append(append(parcel, byte(len(word))), word...)
		}
		if outcome, _, err := command.Recall(restored, kv.Turn{}, other, number, nil, parcel); outcome == nil || (id == "done") != (string(outcome[2:]) == "DONE") {
			t.Errorf("a late delivery of %q finds %q (%v)", id, outcome, err)
		}
	}
}

// states returns each chain's, by way of a backup.
func (s *shop) states() []*kv.Memory {
	ctx, dir := clustertest.Context(s.t), s.t.TempDir()
	_, err := backup.Take(ctx, s.options(), dir)
	must(s.t, err)
	states, err := backup.States(ctx, s.options(), dir)
	must(s.t, err)
	return states
}

func (s *shop) awaitRounds(dir string, count int) {
	eventually(s.t, "there are some rounds", func() bool {
		s.commit(client.NewTxn().IncrBy(s.on(0, 0, "ticks"), 1))
		return len(roundsIn(dir)) >= count
	})
}

func TestAnInterruptedChainStartsOverWithoutItsRecentChanges(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 6})
	written, ann := s.fill(), s.on(lost, players, "")
	timed := client.NewTxn().Do("SET", ann+"rented", "1", "EX", "3600")
	s.commit(timed)
	a := s.startRounds(s.options(), dir)
	later := client.NewTxnWithID("later").IncrBy(ann+"coins", 1)
	for i := range 1200 { // More than one entry removes.
		later.Set(fmt.Sprint(ann, i), "1")
	}
	s.commit(later)
	by := time.Now()
	s.awaitRounds(dir, 1)
	eventually(t, "the archive has that", func() bool {
		s.commit(client.NewTxn().IncrBy(s.on(0, 0, "ticks"), 1))
		until, err := backup.RecentUntil(ctx, dir, lost)
		return err == nil && until.After(by)
	})
	a.stop()
	s.loseChain()

	interrupted, interrupt := context.WithCancel(ctx)
	options := s.options()
	options.Network = watchful{options.Network, `"extra":true`, interrupt} // The chain has all its rows by then.
	_, err := backup.RestoreChain(interrupted, options, dir, lost, nil)
	expectError(t, err, "run it again")
	must(t, os.RemoveAll(dir+"/recent"))
	mended, err := backup.RestoreChain(ctx, s.options(), dir, lost, nil)
	must(t, err)
	expectError(t, mended.Doubt, "lacks recent/")

	s.expectSaves(written)
	want, err := backup.States(ctx, s.options(), dir)
	must(t, err)
	if got := s.states()[lost]; usersRows(got) != usersRows(want[lost]) || command.Size(got) != command.Size(want[lost]) {
		t.Errorf("the chain has %d keys, and the cut %d", command.Size(got), command.Size(want[lost]))
	}
	s.commit(later)
	s.expectNumber(ann+"coins", 1)
	s.expectEqualReplicas()
}

func TestAnInterruptedChainStartsOverFromAnotherBackupIfAsked(t *testing.T) {
	ctx, monday, friday, s := clustertest.Context(t), t.TempDir(), t.TempDir(), start(t, cluster.Config{Nodes: 6})
	old, added := s.on(lost, 0, "old"), s.on(lost, 0, "added")
	s.commit(client.NewTxn().Set(old, "1"))
	_, err := backup.Take(ctx, s.options(), monday)
	must(t, err)
	s.commit(client.NewTxn().Del(old))
	s.commit(client.NewTxn().Set(added, "5"))
	_, err = backup.Take(ctx, s.options(), friday)
	must(t, err)
	s.loseChain()

	interrupted, interrupt := context.WithCancel(ctx)
	options := s.options()
	options.Network = watchful{options.Network, `"extra":true`, interrupt} // The chain has all its rows by then.
	_, err = backup.RestoreChain(interrupted, options, monday, lost, nil)
	expectError(t, err, "run it again")
	_, err = backup.RestoreChain(ctx, s.options(), friday, lost, nil)
	expectError(t, err, "--start-over", "nothing was changed")
	s.expectOutput([]string{"restored chain 0"}, "restore", friday, "--chain=0", "--start-over")
	s.expectNumber(added, 5)
	if found, err := s.store.Exists(ctx, old); found || err != nil {
		t.Errorf("a key of the first backup is left (%v)", err)
	}
}

func TestAChainStartsOverBesideOneThatHasTheOtherBackupToo(t *testing.T) {
	ctx, monday, friday, s := clustertest.Context(t), t.TempDir(), t.TempDir(), start(t, cluster.Config{})
	for _, dir := range []string{monday, friday} {
		s.commit(client.NewTxn().IncrBy(s.on(lost, 0, "days"), 1))
		s.commit(client.NewTxn().IncrBy(s.on(other, 0, "days"), 1))
		_, err := backup.Take(ctx, s.options(), dir)
		must(t, err)
	}
	s.loseAll()
	s.interruptBoth(monday)
	options := s.options()
	_, err := backup.RestoreChains(ctx, options, friday, both, nil)
	expectError(t, err, "--start-over", "nothing was changed")
	options.StartOver = true
	s.restoreBoth(options, friday)
	s.expectNumber(s.on(lost, 0, "days"), 2)
	s.expectNumber(s.on(other, 0, "days"), 2)
}

func TestTwoInterruptedChainsBothStartOver(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{})
	written := s.fill()
	a := s.startRounds(s.options(), dir)
	for _, id := range []view.ChainID{lost, other} {
		s.commit(client.NewTxn().IncrBy(s.on(id, 0, "ticks"), 1))
	}
	by := time.Now()
	for _, id := range []view.ChainID{lost, other} {
		eventually(t, "the archive has that", func() bool {
			s.commit(client.NewTxn().IncrBy(s.on(id, 0, "ticks"), 1))
			until, err := backup.RecentUntil(ctx, dir, id)
			return err == nil && until.After(by)
		})
	}
	a.stop()
	s.loseAll()
	s.interruptBoth(dir)
	must(t, os.RemoveAll(dir+"/recent"))
	s.restoreBoth(s.options(), dir)
	s.expectSaves(written)
}

func usersRows(state *kv.Memory) string {
	var rows kv.Batch
	for op := range state.Dump().Ops() {
		if op.Key[0] != kv.SpaceChain && op.Key[0] != kv.SpaceTimed {
			rows.Add(op)
		}
	}
	return string(rows)
}
