package backup_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// atStage returns options that call do once, when a stage first reports.
func (s *shop) atStage(stage string, do func()) backup.Options {
	options, once := s.options(), sync.OnceFunc(do)
	options.Progress = func(p backup.Progress) {
		if p.Stage == stage {
			once()
		}
	}
	return options
}

func (s *shop) loseAll() {
	s.wipe(s.Nodes())
	_, err := s.Await(clustertest.Context(s.t), func(s *control.Status) bool { return s.Chains[lost].Lost && s.Chains[other].Lost })
	must(s.t, err)
}

func (s *shop) expectSaves(written map[string]string) {
	s.t.Helper()
	for name, want := range written {
		if got, err := s.store.Get(clustertest.Context(s.t), name); got != want {
			s.t.Errorf("%s came back with %d bytes: %v", name, len(got), err)
		}
	}
}

// hasty is a Network whose connections to nodes last for one chunk, as when the storage is so slow that the node hangs up.
type hasty struct{ transport.Network }

func (h hasty) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := h.Network.Dial(ctx, addr)
	return &hastyConn{Conn: conn}, err
}

type hastyConn struct {
	net.Conn
	filled atomic.Bool
}

func (c *hastyConn) Write(b []byte) (int, error) {
	if bytes.Contains(b, []byte(`"action":"fill"`)) && c.filled.Swap(true) {
		c.Close()
	}
	return c.Conn.Write(b)
}

func TestARestoreOutlastsItsConnections(t *testing.T) {
	ctx, dir, old, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{}), start(t, cluster.Config{})
	written := map[string]string{}
	for i := range 50 { // These are more chunks than there are attempts.
		name := old.on(0, 0, fmt.Sprint("save", i))
		written[name] = strings.Repeat(fmt.Sprint(i%10), 1<<18)
		old.commit(client.NewTxn().Set(name, written[name]))
	}
	_, err := backup.Take(ctx, old.options(), dir)
	must(t, err)
	options := s.options()
	options.Network = hasty{options.Network}
	_, err = backup.Restore(ctx, options, dir)
	must(t, err)
	s.expectSaves(written)
}

func TestARestoreCarriesOnWithItsOwnCut(t *testing.T) {
	ctx, dir, old, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{}), start(t, cluster.Config{})
	written, coins := old.fill(), old.on(1, 0, "coins")
	old.commit(client.NewTxn().IncrBy(coins, 1))
	must(t, addCut(t, old.options(), dir))
	interrupted, interrupt := context.WithCancel(ctx)
	_, err := backup.Restore(interrupted, s.atStage("restoring", interrupt), dir)
	expectError(t, err, "run it again")
	old.commit(client.NewTxn().IncrBy(coins, 1))
	must(t, addCut(t, old.options(), dir))

	options := s.options()
	options.To = time.Now()
	_, err = backup.Restore(ctx, options, dir)
	expectError(t, err, "carry on with --to")
	s.expectOutput([]string{"an earlier run had begun"}, "restore", dir)
	s.expectSaves(written)
	s.expectNumber(coins, 1)
}

func TestErasedPlayersAreListedBeforeTheyAreBack(t *testing.T) {
	ctx, dir, old, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{}), start(t, cluster.Config{})
	old.commit(client.NewTxn().Set("{ann}:name", "Ann"))
	m, err := backup.Take(ctx, old.options(), dir)
	must(t, err)
	_, err = old.store.EraseTag(ctx, "{ann}")
	must(t, errors.Join(err, addCut(t, old.options(), dir)))
	const listed = `"{ann}" was erased after this cut`
	to := "--to=" + m.CutAt.Format(time.RFC3339Nano)
	s.expectOutput([]string{listed}, "restore", dir, to, "--check")
	said, err := s.picket("restore", dir, to)
	if before, _, _ := strings.Cut(said, "sealing"); err != nil || !strings.Contains(before, listed) {
		t.Errorf("%v:\n%s", err, said)
	}
}

func TestALostChainIsRestoredAfterARebuild(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 6})
	written := s.fill()
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	status, err := s.Await(ctx, (*control.Status).Whole)
	must(t, err)
	doomed := s.Managers()
	for _, name := range status.Chains[lost].Members {
		doomed = append(doomed, s.Process(name))
	}
	s.wipe(doomed)
	must(t, s.Admin().Rebuild(ctx, control.RebuildRequest{AcceptLoss: view.Chains{lost, other}}, nil))
	_, err = s.Await(ctx, func(s *control.Status) bool {
		return len(s.Chains) > 0 && s.Chains[lost].Lost && s.Chains[other].Writable
	})
	must(t, err)
	_, err = backup.RestoreChain(ctx, s.options(), dir, lost, nil)
	must(t, err)
	s.expectSaves(written)
}

func TestAWrongKeyCastsNoDoubtOnRecentChanges(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{})
	right, err := age.GenerateHybridIdentity()
	must(t, err)
	wrong, err := age.GenerateHybridIdentity()
	must(t, err)
	options := s.options()
	options.Recipients, options.Identities = []age.Recipient{right.Recipient()}, []age.Identity{wrong}
	a := s.startRounds(options, dir)
	eventually(t, "there are some rounds", func() bool {
		s.commit(client.NewTxn().IncrBy("coins", 1))
		return len(roundsIn(dir)) > 1
	})
	a.stop()
	s.loseAll()
	_, err = backup.RestoreChains(ctx, options, dir, both, nil)
	if expectError(t, err, "cannot be decrypted"); strings.Contains(err.Error(), "without that file") {
		t.Error(err)
	}
}

func TestARefusedRestoreLeavesNoChainSealed(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{})
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	write := func() { s.commit(client.NewTxn().IncrBy(s.on(1, 0, "logins"), 1)) }
	_, err = backup.Restore(ctx, s.atStage("checking the backup", write), dir)
	expectError(t, err, "not empty", "nothing was changed")
	s.commit(client.NewTxn().IncrBy(s.on(0, 0, "logins"), 1))
}

// watchful is a Network that calls a function once it has sent a request with some text, and its rows.
type watchful struct {
	transport.Network
	text string
	sent func()
}

func (w watchful) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := w.Network.Dial(ctx, addr)
	return &watchfulConn{Conn: conn, network: w}, err
}

type watchfulConn struct {
	net.Conn
	network watchful
	due     bool
}

func (c *watchfulConn) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	if c.due {
		c.network.sent()
	}
	c.due = bytes.Contains(b, []byte(c.network.text))
	return n, err
}

// The command goes as soon as it has asked for what seals the chain.
func TestTheHeadFinishesALargePlayerAlone(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{})
	ann, written := s.on(0, 0, ""), map[string]string{}
	for i := range 18 {
		name := fmt.Sprint(ann, "save", i)
		written[name] = strings.Repeat(fmt.Sprint(i%10), 1<<19)
		s.commit(client.NewTxn().Set(name, written[name]))
	}
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	s.commit(client.NewTxn().Set(ann+"junk", "1"))

	interrupted, interrupt := context.WithCancel(ctx)
	options := s.options()
	options.Network = watchful{watchful{options.Network, `"seal-tag"`, interrupt}, `"last":true`, interrupt}
	if _, err = backup.RestoreTag(interrupted, options, dir, ann); err == nil {
		t.Fatal("it was not interrupted")
	}
	eventually(t, "the chain serves the restored player", func() bool {
		found, err := s.store.Exists(ctx, ann+"junk")
		return err == nil && !found
	})
	s.expectSaves(written)
}

func TestTwoInterruptedChainsBothCarryOn(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{})
	written := s.fill()
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	s.loseAll()
	s.expectExit(1, "add 1 to --chain", "restore", dir, "--chain=0", "--check")
	s.expectOutput([]string{"would restore chain 0", "would restore chain 1"}, "restore", dir, "--chain=0,1", "--check")
	s.interruptBoth(dir)
	s.expectOutput([]string{"restored chain 0", "restored chain 1"}, "restore", dir, "--chain=1", "--chain=0")
	s.expectSaves(written)
}

// expectListedOnce restores the lost chain, of which Ann has sent Bob 10 coins and got 3 since the backup.
func (s *shop) expectListedOnce(options backup.Options, dir, ann, bob string) *backup.Mended {
	ctx := clustertest.Context(s.t)
	mended, err := backup.RestoreChain(ctx, options, dir, lost, nil)
	must(s.t, err)
	undone := map[string]string{}
	for _, c := range mended.Crossings {
		undone[c.ID] += c.Undone
	}
	if !maps.Equal(undone, map[string]string{"sent": "home", "got": "away"}) {
		s.t.Errorf("these are said to cross: %v", mended.Crossings)
	}
	must(s.t, errors.Join(s.store.Transfer(ctx, gift("sent", ann, bob, 10)), s.store.Transfer(ctx, gift("got", bob, ann, 3))))
	s.expectNumber(ann, 100)
	s.expectNumber(bob, 10-3)
	return mended
}

//ci:long
func TestASecondLostChainListsItsTransfers(t *testing.T) {
	t.Parallel()
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 6})
	ann, bob := s.on(lost, 0, "coins"), s.on(other, 0, "coins")
	s.commit(client.NewTxn().Set(ann, "100"))
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	s.lose(other)
	_, err = backup.RestoreChain(ctx, s.options(), dir, other, nil)
	must(t, err)
	must(t, errors.Join(s.store.Transfer(ctx, gift("sent", ann, bob, 10)), s.store.Transfer(ctx, gift("got", bob, ann, 3))))
	s.loseChain()
	s.expectListedOnce(s.options(), dir, ann, bob)
}

// The operator has put the first restore's list right, and must learn that the other halves are now undone too.
//
//ci:long
func TestASecondLostChainListsWhatTheFirstHasListed(t *testing.T) {
	t.Parallel()
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 6})
	ann, bob := s.on(lost, 0, "coins"), s.on(other, 0, "coins")
	s.commit(client.NewTxn().Set(ann, "100"))
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	sendBoth := func() {
		must(t, errors.Join(s.store.Transfer(ctx, gift("sent", ann, bob, 10)), s.store.Transfer(ctx, gift("got", bob, ann, 3))))
	}
	sendBoth()
	s.lose(other)
	_, err = backup.RestoreChain(ctx, s.options(), dir, other, nil)
	must(t, err)
	s.commit(client.NewTxn().IncrBy(bob, 10-3))
	s.loseChain()
	s.expectOutput([]string{"2 transfers cross", `"sent": both its halves`, `"got": both its halves`}, "restore", dir, "--chain=0")
	sendBoth()
	s.expectNumber(ann, 100)
	s.expectNumber(bob, 10-3)
}

// The archive has the second chain's halves, but not the TXN with which the operator has put them right.
//
//ci:long
func TestASecondLostChainListsWhatWasPutRightOnIt(t *testing.T) {
	t.Parallel()
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 6})
	ann, bob := s.on(lost, 0, "coins"), s.on(other, 0, "coins")
	s.commit(client.NewTxn().Set(ann, "100"))
	status, err := s.Await(ctx, (*control.Status).Whole)
	must(t, err)
	options, muted := s.options(), new(atomic.Bool)
	for _, name := range status.Chains[lost].Members {
		options.Network = muting{options.Network, view.PeerPort.At(s.Process(name).Addr), muted, new(atomic.Int64)}
	}
	a := s.startRounds(options, dir)
	muted.Store(true)
	s.awaitArchived(dir, other) // No earlier round is under way after that.
	must(t, errors.Join(s.store.Transfer(ctx, gift("sent", ann, bob, 10)), s.store.Transfer(ctx, gift("got", bob, ann, 3))))
	s.awaitArchived(dir, other)
	a.stop()
	s.loseChain()
	s.expectListedOnce(s.options(), dir, ann, bob)
	s.commit(client.NewTxn().IncrBy(bob, 3-10))
	s.lose(other)
	s.expectOutput([]string{"2 transfers cross", `"sent": the other chain's restore`, `"got": the other chain's restore`}, "restore", dir, "--chain=1")
	s.expectNumber(bob, 10-3)
}

//ci:long
func TestAPartialBackupHidesNoTransfer(t *testing.T) {
	t.Parallel()
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 6})
	ann, bob := s.on(lost, 0, "coins"), s.on(other, 0, "coins")
	s.commit(client.NewTxn().Set(ann, "100"))
	m, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	m.Chains[other] = backup.ChainFiles{Missing: "it was down"}
	text, err := json.Marshal(m)
	must(t, errors.Join(err, os.WriteFile(dir+"/manifest.json", text, 0o600)))
	must(t, errors.Join(s.store.Transfer(ctx, gift("sent", ann, bob, 10)), s.store.Transfer(ctx, gift("got", bob, ann, 3))))
	s.loseChain()

	options := s.options()
	_, err = backup.RestoreChain(ctx, options, dir, lost, nil)
	expectError(t, err, "PARTIAL", "--partial", "nothing was changed")
	options.Partial = true
	expectError(t, s.expectListedOnce(options, dir, ann, bob).Unlisted, "PARTIAL")
}

// narrow is a Network that fails a write of more than a chunk, as a node does at a size that takes minutes to reach.
type narrow struct{ transport.Network }

func (n narrow) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, addr)
	return narrowConn{conn}, err
}

type narrowConn struct{ net.Conn }

func (c narrowConn) Write(b []byte) (int, error) {
	if len(b) > snapshot.ChunkBytes+1024 {
		return 0, errors.New("that is more than a chunk")
	}
	return c.Conn.Write(b)
}

//ci:long
func TestALostChainsLaterTransfersTakeManyChunks(t *testing.T) {
	t.Parallel()
	const senders, each = 100, 20
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 6})
	ann, bob := s.on(lost, 0, "coins"), s.on(other, 0, "coins")
	s.commit(client.NewTxn().Set(ann, fmt.Sprint(senders*each)))
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	sendAll := func() {
		var sending errgroup.Group
		for i := range senders {
			sending.Go(func() (err error) {
				for n := 0; n < each && err == nil; n++ {
					err = s.store.Transfer(ctx, gift(fmt.Sprintf("%064d%064d", i, n), ann, bob, 1))
				}
				return err
			})
		}
		must(t, sending.Wait())
	}
	sendAll()
	s.loseChain()
	options := s.options()
	options.Network = narrow{options.Network}
	_, err = backup.RestoreChain(ctx, options, dir, lost, nil)
	must(t, err)
	sendAll()
	s.expectNumber(ann, senders*each)
	s.expectNumber(bob, senders*each)
}

// Ann's gifts to her neighbour and to a chain that is lost as well are pending, and so are her neighbour's to her.
func TestALostChainErasesAPlayerWithTransfersPending(t *testing.T) {
	const each = 1_000_000
	ctx, s := clustertest.Context(t), start(t, cluster.Config{})
	ann, neighbour, bob := s.on(lost, 0, "coins"), s.on(lost, 1, "coins"), s.on(other, 0, "coins")
	s.commit(client.NewTxn().Set(ann, fmt.Sprint(each)))
	s.commit(client.NewTxn().Set(neighbour, fmt.Sprint(each)))
	ways := [][2]string{{ann, neighbour}, {neighbour, ann}, {ann, bob}}
	stop := s.trade(ctx, func(i, n int) *client.Transfer {
		return gift(fmt.Sprint(i%3, "-", i, "-", n), ways[i%3][0], ways[i%3][1], 1)
	})
	defer stop()
	var dir string
	var undelivered map[byte]string // one of each way
	eventually(t, "a cut has each kind of transfer yet to be delivered", func() bool {
		dir, undelivered = t.TempDir(), map[byte]string{}
		for id, delivered := range s.takePending(dir, other) {
			if !delivered {
				undelivered[id[0]] = id
			}
		}
		return len(undelivered) == len(ways)
	})
	stop()
	s.loseAll()

	mended := s.restoreBoth(s.options(), dir, ann)[lost]
	if !slices.ContainsFunc(mended.Crossings, func(c backup.Crossing) bool { return c.ID == undelivered['2'] && c.Undone == "outcome" }) {
		t.Errorf("%s is not among %v", undelivered['2'], mended.Crossings)
	}
	must(t, s.store.Transfer(ctx, gift(undelivered['0'], ann, neighbour, 1)))
	must(t, s.store.Transfer(ctx, gift(undelivered['1'], neighbour, ann, 1)))
	if found, err := s.store.Exists(ctx, ann); found || err != nil {
		t.Errorf("the erased player is back: %v", err)
	}
}

// TestKillsAndDamage kills each command at random times, and damages each file of their archive in turn.
//
//ci:long
func TestKillsAndDamage(t *testing.T) {
	for _, kind := range []string{"folder", "S3"} {
		t.Run(kind, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "monday")
			location, random := dir, rand.New(rand.NewPCG(28, 0))
			if kind == "S3" {
				location, dir = startS3(t)
			}
			old := start(t, cluster.Config{})
			written, traffic := old.fill(), old.startTraffic()
			for done := false; !done; {
				// Each try has a new place, since an S3 server keeps the names of files that are removed behind its back.
				location, dir = strings.Replace(location, "/monday", "/monday-", 1), strings.Replace(dir, "/monday", "/monday-", 1)
				done = old.runKilled(random, "backup", location, "--rate=4MiB")
				if err := check(t, location); err == nil {
					break
				} else if _, missing := os.Stat(dir + "/manifest.json"); done || missing == nil {
					t.Fatal(err)
				}
			}
			for range 4 {
				old.runKilled(random, "archive", location, "--every=700ms", "--recent-every=200ms")
				must(t, check(t, location))
			}
			acknowledged := traffic.counts()
			a := old.startArchiveEvery(2*time.Second, old.options(), location)
			a.await(1)
			expectAll := func(s *shop) {
				s.expectSaves(written)
				for p := range players {
					expectOneCommitPoint(t, s, p, acknowledged[p])
				}
			}

			fresh := start(t, cluster.Config{})
			fresh.finishDespiteKills(random, "restored here already", "restore", location, "--rate=2MiB")
			expectAll(fresh)
			fresh.KillAll()

			a.stop()
			must(t, backup.DeleteRounds(t.Context(), location)) // Hundreds of rounds would make the damage take minutes.
			a = old.startRounds(old.options(), location)
			atCut := slices.Max(append(roundsIn(dir), "")) // The cut may have all that those have, and then nothing shows a gap.
			eventually(t, "there are some rounds after the cut", func() bool {
				return len(slices.DeleteFunc(roundsIn(dir), func(path string) bool { return path <= atCut })) > 5
			})
			a.stop()
			traffic.stop()
			old.loseAll()
			old.finishDespiteKills(random, "is not lost", "restore", location, "--rate=2MiB", "--chain=0,1")
			expectAll(old)
			old.KillAll()
			damageEachFile(t, random, location, dir)
		})
	}
}

//ci:long
func TestAStoppedArchiveHasCountedItsLastRound(t *testing.T) {
	location, dir := startS3(t)
	s := start(t, cluster.Config{})
	s.startTraffic()
	for i := range 20 {
		a := s.startArchiveEvery(time.Hour, s.options(), location)
		before := slices.Max(append(roundsIn(dir), ""))
		eventually(t, "there is a new round", func() bool { return slices.Max(append(roundsIn(dir), "")) > before })
		time.Sleep(time.Duration(i) * time.Millisecond / 2)
		a.stop()
		counts, _ := filepath.Glob(dir + "/count/*-recent")
		counted, newest := filepath.Base(slices.Max(append(counts, ""))), filepath.Base(slices.Max(append(roundsIn(dir), "")))
		if newest > "00"+counted { // A round's name has two more digits.
			t.Fatalf("the count is %s, and the newest round %s", counted, newest)
		}
	}
}

// runKilled reports whether a command ended well before it was killed. It must not end in any other way.
func (s *shop) runKilled(random *rand.Rand, args ...string) (done bool) {
	s.t.Helper()
	said, code := s.runFor(time.Duration(random.Int64N(int64(1500*time.Millisecond))), args...)
	if code > 0 {
		s.t.Fatalf("%v: %s", args, said)
	}
	return code == 0
}

// runFor returns -1 if the command had to be killed.
func (s *shop) runFor(life time.Duration, args ...string) (said string, code int) {
	var out strings.Builder
	command := s.command(args...)
	command.Stdout, command.Stderr = &out, &out
	must(s.t, command.Start())
	defer time.AfterFunc(life, func() { command.Process.Kill() }).Stop()
	command.Wait()
	return out.String(), command.ProcessState.ExitCode()
}

// finishDespiteKills runs a restore until it ends well, or says that a run which was killed had got to the end.
func (s *shop) finishDespiteKills(random *rand.Rand, finished string, args ...string) {
	s.t.Helper()
	for longest := 300 * time.Millisecond; ; longest += longest / 4 {
		said, code := s.runFor(time.Duration(random.Int64N(int64(longest))), args...)
		if code == 0 || code == 3 && strings.Contains(said, "which are lost too") || code == 1 && strings.Contains(said, finished) {
			return
		} else if code > 0 {
			s.t.Fatalf("%v: %s", args, said)
		}
	}
}

// roundsIn leaves out the half files of a killed archive.
func roundsIn(dir string) []string {
	paths, _ := filepath.Glob(dir + "/recent/" + strings.Repeat("[0-9]", 12))
	return paths
}

func damageEachFile(t *testing.T, random *rand.Rand, location, dir string) {
	m, err := backup.Check(t.Context(), backup.Options{}, location)
	must(t, err)
	files := filesIn(t, dir)
	names := slices.Sorted(maps.Keys(files))
	decompressor, _ := zstd.NewReader(nil)
	defer decompressor.Close()
	for _, name := range names {
		sound, path, round := files[name], filepath.Join(dir, name), strings.HasPrefix(name, "recent/")
		if !backup.Needs(m, name) {
			continue
		}
		flipped := bytes.Clone(sound)
		flipped[random.IntN(len(sound))] ^= 1 << random.IntN(8)
		damages := map[string][]byte{"flipped": flipped, "cut short": sound[:random.IntN(len(sound))], "empty": {}, "longer": append(bytes.Clone(sound), 0), "gone": nil}
		if round { // A few of their bits say nothing.
			want, _ := decompressor.DecodeAll(sound, nil)
			if got, err := decompressor.DecodeAll(flipped, nil); err == nil && bytes.Equal(got, want) {
				delete(damages, "flipped")
			}
		}
		kinds := slices.Sorted(maps.Keys(damages))
		random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
		if name != "manifest.json" && !strings.HasPrefix(name, "chain-") { // Each check reads all the files, and there are many of these.
			kinds = kinds[:2]
		}
		for _, how := range kinds {
			content := damages[how]
			must(t, os.Remove(path))
			if content != nil {
				must(t, os.WriteFile(path, content, 0o600))
			}
			if check(t, location) == nil {
				t.Errorf("%s is %s, and the archive is called sound", name, how)
			}
			must(t, os.WriteFile(path, sound, 0o600))
		}
	}
	must(t, check(t, location))

	for _, pattern := range []string{"count/*[0-9]", "count/*-recent"} { // A killed archive may have left older ones, which say less.
		counts, _ := filepath.Glob(filepath.Join(dir, pattern))
		for _, path := range counts {
			must(t, os.Remove(path))
		}
		expectError(t, check(t, location), "count/ lacks")
		must(t, os.WriteFile(counts[len(counts)-1], nil, 0o600))
	}
	must(t, check(t, location))

	rounds := roundsIn(dir)
	newest := rounds[len(rounds)-1]
	must(t, os.Rename(newest, newest+".aside"))
	expectError(t, check(t, location), "lacks recent/")
	must(t, os.Rename(newest+".aside", newest))
	for _, path := range rounds[:len(rounds)-1] {
		must(t, os.Remove(path))
	}
	expectError(t, check(t, location), "recent/ lacks")
}
