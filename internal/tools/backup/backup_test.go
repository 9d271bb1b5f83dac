package backup_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/store"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// TestBackupAndRestore follows one backup from a cluster that loses a node
// under traffic, past every refusal, into a cluster that loses nodes as well.
func TestBackupAndRestore(t *testing.T) {
	ctx, dir := clustertest.Context(t), filepath.Join(t.TempDir(), "backup")
	old := start(t, withRetention(48*time.Hour))
	written := old.fill()
	// This ID is older than the new cluster's own horizon, and must be replayed all the same (W6).
	then := time.Now().Add(-30 * time.Hour).UnixMilli()
	timed := client.NewTxnWithID(fmt.Sprintf("%08x-%04x-7000-8000-000000000000", then>>16, then&0xffff)).IncrBy(key(0, "gifts"), 1)
	_, err := old.store.Commit(ctx, timed)
	must(t, err)

	traffic := old.startTraffic()
	old.expectEqualReplicas()
	before := traffic.counts()
	source := old.headOf(0)
	options := old.options()
	options.Network = &deadly{Network: options.Network, after: 300 << 10, kill: source.Kill}
	_, err = backup.Take(ctx, options, dir)
	must(t, err)
	if source.Running() {
		t.Fatal("the source did not die in mid-copy")
	}
	traffic.stop()

	_, err = backup.Take(ctx, old.options(), dir)
	expectError(t, err, "never overwrites")
	_, err = backup.Restore(ctx, old.options(), dir)
	expectError(t, err, "not empty", "nothing was changed")
	old.KillAll()

	fresh := start(t, cluster.Config{})
	refusesBadBackups(t, fresh, dir)
	interruptRestore(t, fresh, dir)

	// The head dies in mid-chain, and this time the command carries on by itself.
	head := fresh.headOf(0)
	options = fresh.options()
	options.Network = &deadly{Network: options.Network, after: 300 << 10, kill: head.Kill}
	_, err = backup.Restore(ctx, options, dir)
	must(t, err)
	if head.Running() {
		t.Fatal("the head did not die in mid-restore")
	}
	must(t, head.Start())

	for name, want := range written {
		if got, err := fresh.store.Get(ctx, name); err != nil || got != want {
			t.Errorf("%s came back with %d bytes that are not the same: %v", name, len(got), err)
		}
	}
	if replies, err := fresh.store.Commit(ctx, timed); err != nil || replies[0].Int() != 1 {
		t.Errorf("a UUIDv7 that the backup knew gives %v, %v", replies, err)
	}
	for p := range players {
		expectOneCommitPoint(t, fresh, p, before[p])
	}

	// Once it is complete, running it again must neither undo what clients have done since, nor claim to.
	_, err = fresh.store.Commit(ctx, client.NewTxnWithID("later").Set(key(0, "save0"), "newer"))
	must(t, err)
	if out, err := fresh.picket("restore", dir); err == nil || !strings.Contains(out, "restored here already") || !strings.Contains(out, "nothing was changed") {
		t.Errorf("restoring again: %v\n%s", err, out)
	}
	if got, err := fresh.store.Get(ctx, key(0, "save0")); got != "newer" {
		t.Errorf("a repeated restore undid a later write: %v", err)
	}
	fresh.expectEqualReplicas()
}

func (s *shop) headOf(chain view.ChainID) *cluster.Process {
	status, err := s.Await(clustertest.Context(s.t), func(status *control.Status) bool {
		for i, c := range status.Chains { // A sealed chain takes a restore's writes, though not a client's.
			status.Chains[i].Writable = c.Writable || c.Health == "restoring"
		}
		return status.Whole()
	})
	must(s.t, err)
	return s.Process(status.Chains[chain].Members[0])
}

// expectOneCommitPoint checks that a player's keys and request IDs all stop at the same coin.
func expectOneCommitPoint(t *testing.T, s *shop, player int, acknowledged int64) {
	ctx := clustertest.Context(t)
	wallet, err := s.store.GetInt(ctx, key(player, "wallet"))
	must(t, err)
	coins, err := s.store.SCard(ctx, key(player, "coins"))
	must(t, err)
	if wallet < acknowledged || coins != wallet {
		t.Errorf("player %d has a wallet of %d and %d coins, after %d were acknowledged", player, wallet, coins, acknowledged)
	}
	for _, n := range []int64{1, wallet, wallet + 1} { // two repeats, and the first that is new
		if replies, err := s.store.Commit(ctx, coin(player, n)); err != nil || replies[0].Int() != n {
			t.Errorf("player %d's coin %d gives %v, %v", player, n, replies, err)
		}
	}
	if after, err := s.store.GetInt(ctx, key(player, "wallet")); after != wallet+1 {
		t.Errorf("player %d's wallet went from %d to %d: %v", player, wallet, after, err)
	}
}

func refusesBadBackups(t *testing.T, s *shop, good string) {
	const last = "chain-00001.snapshot"
	for _, damage := range []struct {
		file, saying string
		change       func([]byte) []byte
	}{
		{last, "checksum mismatch", func(b []byte) []byte { b[len(b)/2] ^= 1; return b }},
		{last, "cut short", func(b []byte) []byte { return b[:len(b)-8] }},
		{last, "not the file", func(b []byte) []byte { return append(b, 0) }},
		{last, "no such file", nil},
		{"manifest.json", "never finished", nil},
		{"manifest.json", "damaged", func(b []byte) []byte { return b[:len(b)/2] }},
		{"manifest.json", "data of format 99", func(b []byte) []byte {
			return backup.Resum(regexp.MustCompile(`"required_format":\d+`).ReplaceAll(b, []byte(`"required_format":99`)))
		}},
		{"manifest.json", "version 5", func(b []byte) []byte { return bytes.Replace(b, []byte(`"version":3`), []byte(`"version":5`), 1) }},
	} {
		dir := t.TempDir()
		must(t, os.CopyFS(dir, os.DirFS(good)))
		path := filepath.Join(dir, damage.file)
		content, err := os.ReadFile(path)
		must(t, errors.Join(err, os.Remove(path)))
		if damage.change != nil {
			must(t, os.WriteFile(path, damage.change(content), 0o600))
		}
		_, err = backup.Restore(clustertest.Context(t), s.options(), dir)
		expectError(t, err, damage.saying, "nothing was changed")
	}
	for p := range players {
		if found, err := s.store.Exists(clustertest.Context(t), key(p, "wallet")); found || err != nil {
			t.Fatalf("a refused restore left its mark: %t, %v", found, err)
		}
	}
}

// interruptRestore stops a restore in its first chain. Every chain must refuse clients, even after a restart.
func interruptRestore(t *testing.T, s *shop, dir string) {
	ctx, interrupt := context.WithCancel(clustertest.Context(t))
	options := s.options()
	options.Progress = func(p backup.Progress) {
		if p.Stage == "restoring" {
			interrupt()
		}
	}
	_, err := backup.Restore(ctx, options, dir)
	expectError(t, err, "run it again")
	expectSealed(t, s)
	s.KillAll()
	must(t, s.StartAll())
	expectSealed(t, s)
	expectNoSplits(t, s)
}

func expectSealed(t *testing.T, s *shop) {
	for p := range players {
		for _, node := range s.Nodes() {
			eventually(t, node.Name+" says why it refuses", func() bool {
				reply, err := direct(t, node, "EXISTS", key(p, "wallet"))
				if err == nil {
					t.Fatalf("%s answers %v from a half-restored cluster", node.Name, reply)
				}
				return strings.Contains(err.Error(), "being restored")
			})
		}
		eventually(t, "the head says why it refuses", func() bool {
			_, err := direct(t, s.headOf(s.ChainOf(key(p, ""))), "SET", key(p, "wallet"), 1)
			if err == nil {
				t.Fatal("a half-restored cluster takes a write")
			}
			return strings.Contains(err.Error(), "being restored")
		})
	}
	eventually(t, "status shows the unfinished restore", func() bool {
		out, err := s.picket("status")
		return err != nil && strings.Contains(out, "0 of 2 chains take writes") && strings.Contains(out, "run `picket restore` again")
	})
}

// TestRestoreOwnsUpToChainsThatItLeftAlone resumes a restore whose first chain has been serving clients meanwhile.
func TestRestoreOwnsUpToChainsThatItLeftAlone(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "backup")
	old, s := start(t, cluster.Config{}), start(t, cluster.Config{})
	player := 0
	for s.ChainOf(key(player, "")) != 0 {
		player++
	}
	save := key(player, "save")
	_, err := old.store.Commit(clustertest.Context(t), client.NewTxn().Set(save, "older"))
	must(t, err)
	m, err := backup.Take(clustertest.Context(t), old.options(), dir)
	must(t, err)

	ctx, interrupt := context.WithCancel(clustertest.Context(t))
	options, restored := s.options(), int64(0)
	options.Progress = func(p backup.Progress) {
		if p.Stage == "restoring" {
			if restored += p.Done; restored == m.Chains[0].Size() {
				interrupt()
			}
		}
	}
	_, err = backup.Restore(ctx, options, dir)
	expectError(t, err, "run it again")
	_, err = s.store.Commit(clustertest.Context(t), client.NewTxn().Set(save, "newer"))
	must(t, err)
	if out, err := s.picket("restore", dir); err != nil || !strings.Contains(out, "An earlier run had finished 1 of the chains") {
		t.Errorf("carrying on: %v\n%s", err, out)
	}
	if got, err := s.store.Get(clustertest.Context(t), save); got != "newer" {
		t.Errorf("carrying on undid a later write: %q, %v", got, err)
	}
}

// TestForgottenIDsStayRefused restores, over TLS, into a cluster whose own horizon is a day earlier (W6).
//
//ci:long
func TestForgottenIDsStayRefused(t *testing.T) {
	ctx, dir := clustertest.Context(t), filepath.Join(t.TempDir(), "backup")
	old := start(t, withRetention(3*time.Second))
	gift := client.NewTxn().IncrBy(key(0, "gifts"), 1)
	_, err := old.store.Commit(ctx, gift)
	must(t, err)
	eventually(t, "the ID is forgotten", func() bool {
		_, err := old.store.Commit(ctx, gift)
		return errors.Is(err, client.ErrIDExpired)
	})
	if out, err := old.picket("backup", dir); err != nil {
		t.Fatalf("backup: %v\n%s", err, out)
	}
	old.KillAll()

	wider := start(t, cluster.Config{Settings: view.Settings{Chains: chains + 1}})
	_, err = backup.Restore(ctx, wider.options(), dir)
	must(t, err)
	if _, err := wider.store.Commit(ctx, gift); !errors.Is(err, client.ErrIDExpired) {
		t.Errorf("among more chains, an ID that the backup had forgotten gives %v", err)
	}
	wider.KillAll()

	fresh := start(t, cluster.Config{TLS: true})
	if out, err := fresh.picket("restore", dir); err != nil {
		t.Fatalf("restore: %v\n%s", err, out)
	}
	if _, err := fresh.store.Commit(ctx, gift); !errors.Is(err, client.ErrIDExpired) {
		t.Errorf("an ID that the backup had forgotten gives %v", err)
	}
	if gifts, err := fresh.store.GetInt(ctx, key(0, "gifts")); gifts != 1 {
		t.Errorf("%d gifts: %v", gifts, err)
	}
	adminIsNoPeer(t, fresh)
}

// adminIsNoPeer checks that the credentials that open the peer port for a backup open it for nothing else.
func adminIsNoPeer(t *testing.T, s *shop) {
	node := s.Nodes()[0]
	conn, err := s.Access().Network.Dial(t.Context(), view.PeerPort.At(node.Addr))
	must(t, err)
	defer conn.Close()
	must(t, transport.Greet(conn, transport.Messages))
	eventually(t, "the node turns the admin away", func() bool { return strings.Contains(node.LogTail(50), "only a server") })
}

// TestVerifyNamesTheOddOneOut changes a value behind every checksum's back, and then follows the advice.
//
//ci:long
func TestVerifyNamesTheOddOneOut(t *testing.T) {
	ctx := clustertest.Context(t)
	s := start(t, cluster.Config{})
	_, err := s.store.Commit(ctx, client.NewTxn().Set(key(0, "sword"), "wooden"))
	must(t, err)
	s.expectEqualReplicas()

	odd := s.Process("n2")
	rejoin := func(meanwhile func()) {
		must(t, odd.Stop())
		_, err := s.Await(ctx, func(s *control.Status) bool { return !s.Whole() })
		must(t, err)
		meanwhile()
		must(t, odd.Start())
		must(t, s.WaitWhole(ctx))
	}
	rejoin(func() { tamper(t, odd, s.ChainOf(key(0, "sword")), "wooden", "golden") })
	s.startTraffic()
	out, err := s.picket("verify")
	if err == nil || strings.Count(out, "n2 differs from") != 1 || !strings.Contains(out, "Stop n2") {
		t.Fatalf("verify: %v\n%s", err, out)
	}
	rejoin(func() { must(t, odd.Wipe()) })
	s.expectEqualReplicas()
}

//ci:long
func TestAScrubHasTheOddOneOutFetchItsChainAnew(t *testing.T) {
	ctx := clustertest.Context(t)
	s := start(t, cluster.Config{Prepare: scrubOften})
	_, err := s.store.Commit(ctx, client.NewTxn().Set(key(0, "sword"), "wooden"))
	must(t, err)
	s.expectEqualReplicas()
	odd := s.Process("n2")
	must(t, odd.Stop())
	tamper(t, odd, s.ChainOf(key(0, "sword")), "wooden", "golden")
	must(t, odd.Start())
	s.startTraffic()
	awaitProblem := func(want bool) {
		_, err := s.Await(ctx, func(s *control.Status) bool {
			return s.Whole() && want == slices.ContainsFunc(s.Problems, func(p control.Problem) bool { return strings.Contains(p.What, "n2 found replicas that differ") })
		})
		must(t, err)
	}
	awaitProblem(true)
	s.expectEqualReplicas()

	must(t, odd.Stop())
	_, err = s.Await(ctx, func(s *control.Status) bool { return !s.Whole() })
	must(t, err)
	must(t, odd.Start())
	awaitProblem(true)
	must(t, os.RemoveAll(filepath.Join(odd.Dir, "aside")))
	awaitProblem(false)
}

// The odd one cannot set its state aside, so it keeps its copy (D7), and an operator has to follow the advice.
//
//ci:long
func TestStatusNamesAnOddOneOutThatAScrubCannotMend(t *testing.T) {
	ctx := clustertest.Context(t)
	s := start(t, cluster.Config{Prepare: scrubOften})
	_, err := s.store.Commit(ctx, client.NewTxn().Set(key(0, "sword"), "wooden"))
	must(t, err)
	s.expectEqualReplicas()

	odd := s.Process("n2")
	rejoin := func(meanwhile func()) {
		must(t, odd.Stop())
		_, err := s.Await(ctx, func(s *control.Status) bool { return !s.Whole() })
		must(t, err)
		meanwhile()
		must(t, odd.Start())
		must(t, s.WaitWhole(ctx))
	}
	rejoin(func() {
		tamper(t, odd, s.ChainOf(key(0, "sword")), "wooden", "golden")
		must(t, os.WriteFile(filepath.Join(odd.Dir, "aside"), nil, 0o600)) // in the folder's way
	})
	s.startTraffic()
	scrubSaysSo := func(s *control.Status) bool {
		return slices.ContainsFunc(s.Problems, func(p control.Problem) bool { return strings.Contains(p.What, "n2 differs from") })
	}
	_, err = s.Await(ctx, scrubSaysSo)
	must(t, err)
	if out, _ := s.picket("status"); !strings.Contains(out, "n2 differs from") || !strings.Contains(out, "Stop n2") {
		t.Fatalf("status:\n%s", out)
	}
	rejoin(func() { must(t, odd.Wipe()) })
	s.expectEqualReplicas()
	_, err = s.Await(ctx, func(s *control.Status) bool { return !scrubSaysSo(s) })
	must(t, err)
}

// Either may be replaced while it is away, and then drops its copy (D7).
//
//ci:long
func TestReplicasThatDifferWithNoMajorityAreSetAside(t *testing.T) {
	ctx := clustertest.Context(t)
	s := start(t, cluster.Config{Prepare: scrubOften, Settings: view.Settings{Replicas: 2, MinReplicas: 1, Chains: 2}})
	_, err := s.store.Commit(ctx, client.NewTxn().Set(key(0, "sword"), "wooden"))
	must(t, err)
	_, err = s.picket("verify") // Both have applied it then.
	must(t, err)
	odd := s.Process("n2")
	must(t, odd.Stop())
	tamper(t, odd, s.ChainOf(key(0, "sword")), "wooden", "golden")
	must(t, odd.Start())
	s.startTraffic()
	for node, value := range map[string]string{"n1": "wooden", "n2": "golden"} {
		_, err := s.Await(ctx, func(s *control.Status) bool {
			return slices.ContainsFunc(s.Problems, func(p control.Problem) bool {
				return strings.Contains(p.What, node+" found replicas that differ in a chain that had no majority")
			})
		})
		must(t, err)
		files, err := filepath.Glob(filepath.Join(s.Process(node).Dir, "aside", "*.txt"))
		if must(t, err); len(files) != 1 {
			t.Fatalf("%s has set aside %v", node, files)
		}
		text, err := os.ReadFile(files[0])
		if must(t, err); !bytes.Contains(text, []byte(value)) {
			t.Errorf("%s has not kept its value, %q", node, value)
		}
	}
}

func scrubOften(p *cluster.Process) {
	if p.Role == cluster.Node {
		p.Argv = append(p.Argv, "--scrub-every=4s")
	}
}

// tamper replaces a stopped node's chain with a copy at the same position, in which one value differs.
func tamper(t *testing.T, node *cluster.Process, id view.ChainID, from, to string) {
	disk, err := store.Open(store.Options{Dir: node.Dir, Logger: slog.New(slog.DiscardHandler), Events: noEvents{}})
	must(t, err)
	chain := disk.Chain(id)
	var sound bytes.Buffer
	must(t, chain.WriteSnapshot(&sound))
	forged := bytes.Replace(sound.Bytes(), []byte(from), []byte(to), 1)
	if bytes.Equal(forged, sound.Bytes()) {
		t.Fatalf("%s holds no %q", node.Name, from)
	}
	sum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	for _, rest, _ := bytes.Cut(forged, []byte("\n")); len(rest) > 0; {
		end := 4 + binary.BigEndian.Uint32(rest)
		sum.Write(rest[:end])
		binary.BigEndian.PutUint32(rest[end:], sum.Sum32())
		rest = rest[end+4:]
	}
	snapshot, err := chain.ReceiveSnapshot(bytes.NewReader(forged), nil)
	must(t, err)
	must(t, errors.Join(chain.Install(snapshot), disk.Close()))
}

type noEvents struct{}

func (noEvents) Synced(view.ChainID, uint64) {}
func (noEvents) Failed(err error)            { panic(err) }

func TestAFindingStandsWhileTheOddOneIsAway(t *testing.T) {
	earlier := backup.Comparison{Groups: [][]string{{"n1", "n2"}, {"n3"}}}
	for agree, want := range map[string]bool{"n1 n2": true, "n1 n2 n3": false, "n1 n2 n4": false} {
		if got := (backup.Comparison{Groups: [][]string{strings.Fields(agree)}}).Lacks(earlier, 3); got != want {
			t.Errorf("if %s agree, it stands: %t", agree, got)
		}
	}
}

func TestNoMajorityMeansNoWipe(t *testing.T) {
	problem := backup.Comparison{Groups: [][]string{{"n1", "n2"}, {"n3", "n4"}, {"n5"}}}.Problem()
	if !strings.Contains(problem, "Wipe nothing") {
		t.Error(problem)
	}
}

func TestNoNodeIsEmptiedThatCouldCopyAnotherChainsOddOne(t *testing.T) {
	odd := backup.Comparison{Groups: [][]string{{"n1", "n2"}, {"n3"}}}
	for _, other := range []struct {
		groups  [][]string
		emptied bool
	}{
		{[][]string{{"n1", "n2", "n3"}}, true},
		{[][]string{{"n2", "n4"}, {"n3"}}, true},
		{[][]string{{"n1", "n3"}, {"n2"}}, false},
		{[][]string{{"n1"}, {"n2"}, {"n3"}}, false},
	} {
		problem := odd.ProblemAmong([]backup.Comparison{odd, {Chain: 1, Groups: other.groups}})
		if !strings.Contains(problem, "n3 differs") || strings.Contains(problem, "Stop n3") != other.emptied {
			t.Errorf("beside %v: %s", other.groups, problem)
		}
	}
}

func TestOddOnesAreEmptiedOneAtATime(t *testing.T) {
	problem := backup.Comparison{Groups: [][]string{{"n1", "n2", "n3"}, {"n4"}, {"n5"}}}.Problem()
	for _, want := range []string{"n4 and n5 differs", "one node at a time", "every chain is whole", "Stop n4, move"} {
		if !strings.Contains(problem, want) {
			t.Errorf("it does not say %q: %s", want, problem)
		}
	}
}
