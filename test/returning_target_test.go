package test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// unseenMove is one that its chains have finished while the manager is down. Its target has since acknowledged a write.
type unseenMove struct {
	control.MoveStatus
	t              *testing.T
	c              *cluster.Cluster
	source, target *cluster.Process
	store          *client.Client
	dir            string
	key, value     string
	// ready, if set, must hold before the manager dies.
	ready func() bool
}

// finishUnseen leaves a backup from before the move in dir, or else an archive that has the write.
func finishUnseen(t *testing.T, from, to int, archived bool) *unseenMove {
	m := beforeUnseenMove(t, from, to)
	if archived {
		archiveDuring(t, clustertest.Binary(t), m.c, m.dir, func() { m.finish(to) })
	} else {
		picket(t, m.c, "backup", m.dir)
		m.finish(to)
	}
	return m
}

func beforeUnseenMove(t *testing.T, from, to int) *unseenMove {
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: max(from, to), Settings: view.Settings{Chains: from, Replicas: 1}, Prepare: func(p *cluster.Process) {
		if p.Role == cluster.Node {
			p.Argv = append(p.Argv, "--copy-rate=128KiB")
		}
	}})
	store := dial(t, c)
	m := &unseenMove{t: t, c: c, store: store, dir: t.TempDir(), value: rand.Text()}
	for p := range 64 { // With these, the move takes many seconds.
		save := make([]byte, 24<<10)
		rand.Read(save)
		_, err := store.Commit(clustertest.Context(t), client.NewTxn().Set(fmt.Sprint("save:", p), string(save)))
		must(t, err)
	}
	return m
}

func (m *unseenMove) finish(chains int) {
	t, c, store := m.t, m.c, m.store
	picket(t, c, "settings", fmt.Sprint("--chains=", chains))
	status := await(t, c, "the copy has begun", func(s *control.Status) bool { return len(s.Moves) == 1 && s.Moves[0].Ordered && s.Moves[0].Done > 0 })
	m.MoveStatus = status.Moves[0]
	m.until("the manager to be needed no more", func() bool { return m.ready == nil || m.ready() })
	c.Managers()[0].Kill()
	m.source, m.target = c.Process(status.Chain(m.From).Members[0]), c.Process(status.Chain(m.To).Members[0])
	if m.source == m.target {
		t.Fatal("both chains are on one node")
	}
	m.until("the hand-over", func() bool { return strings.Contains(m.target.LogTail(1000), "took slots over") })
	for i := 0; m.key == "" || !m.moves(m.key); i++ {
		m.key = fmt.Sprintf("{p:%d}sword", i)
	}
	_, err := store.Commit(clustertest.Context(t), client.NewTxn().Set(m.key, m.value))
	must(t, err)
}

func (m *unseenMove) moves(key string) bool {
	return view.Range{First: m.Slots[0], Last: m.Slots[1]}.Has(view.SlotOf([]byte(key)))
}

func (m *unseenMove) until(what string, done func() bool) {
	m.t.Helper()
	ctx, cancel := context.WithTimeout(m.t.Context(), 2*time.Minute)
	defer cancel()
	for ; !done(); time.Sleep(50 * time.Millisecond) {
		if ctx.Err() != nil {
			m.t.Fatalf("waited in vain for %s", what)
		}
	}
}

func (m *unseenMove) loseBoth() {
	must(m.t, errors.Join(m.source.Wipe(), m.target.Wipe(), m.source.Start(), m.target.Start(), m.c.Managers()[0].Start()))
	await(m.t, m.c, "both chains are lost", func(s *control.Status) bool { return s.Chain(m.From).Lost && s.Chain(m.To).Lost })
}

func (m *unseenMove) restore(id view.ChainID, flags ...string) string {
	args := append([]string{"restore", m.dir, fmt.Sprint("--chain=", id), "--partial", "--managers", managers(m.c)}, flags...)
	out, _ := exec.CommandContext(clustertest.Context(m.t), clustertest.Binary(m.t), args...).CombinedOutput()
	return string(out)
}

// C9
//
//ci:long
func TestATargetThatReturnsAfterItsMoveWasCalledOffSetsItsWritesAside(t *testing.T) {
	const damaged = "split with a damaged log"
	for name, chains := range map[string][2]int{"split": {1, 2}, "merge": {2, 1}, damaged: {1, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := finishUnseen(t, chains[0], chains[1], false)
			spoiled := rand.Text()
			for _, value := range []string{spoiled, "a later write"} {
				_, err := m.store.Commit(clustertest.Context(t), client.NewTxn().Set(m.key+":other", value))
				must(t, err)
			}
			mount, err := m.target.SaveDisk()
			must(t, err)
			m.loseBoth()
			if out := m.restore(m.From); !strings.Contains(out, fmt.Sprintf("restored chain %d ", m.From)) {
				t.Fatal(out)
			}
			await(t, m.c, "the move is called off", func(s *control.Status) bool {
				return !slices.ContainsFunc(s.Moves, func(now control.MoveStatus) bool { return now.Ordered && now.To == m.To })
			})
			must(t, mount())
			if name == damaged {
				spoil(t, m.target, ".log", spoiled)
			}
			must(t, m.target.Start())
			m.until("a file with the write", func() bool {
				paths, _ := filepath.Glob(filepath.Join(m.target.Dir, "aside", "*.txt"))
				return slices.ContainsFunc(paths, func(path string) bool {
					kept, _ := os.ReadFile(path)
					return bytes.Contains(kept, []byte(m.value))
				})
			})
			await(t, m.c, "status reports it, and the move is made again", func(s *control.Status) bool {
				return s.Reshaped() && slices.ContainsFunc(s.Nodes, func(n control.NodeStatus) bool { return len(n.Aside) > 0 })
			})
		})
	}
}

//ci:long
func TestALostMergeIsNotCalledOffIfTheArchiveHasItsEnd(t *testing.T) {
	t.Parallel()
	m := finishUnseen(t, 2, 1, true)
	m.loseBoth()
	if out := m.restore(m.From); !strings.Contains(out, "restore that chain with --partial instead") {
		t.Fatal(out)
	}
	if out := m.restore(m.To); !strings.Contains(out, fmt.Sprintf("restored chain %d ", m.To)) {
		t.Fatal(out)
	}
	await(t, m.c, "the merge is done", func(s *control.Status) bool { return len(s.Moves) == 0 && s.Chain(m.To).Writable })
	expectOnEveryReplica(t, m.c, m.key, m.value)
}

//ci:long
func TestTheRestoreOfAMergesTargetCoversTheSlotsThatItAcquired(t *testing.T) {
	t.Parallel()
	m := finishUnseen(t, 3, 2, true)
	var giver, payee string
	for i := 0; giver == "" || payee == ""; i++ {
		key := fmt.Sprintf("{q:%d}coins", i)
		if m.moves(key) {
			giver = key
		} else if view.EvenChain(view.SlotOf([]byte(key)), 3) != m.To {
			payee = key
		}
	}
	ctx := clustertest.Context(t)
	_, err := m.store.Commit(ctx, client.NewTxn().IncrBy(giver, 10))
	must(t, err)
	must(t, m.store.Transfer(ctx, client.NewTransferWithID(giver, "late-gift").Give(giver, payee, 3)))
	m.loseBoth()
	out := m.restore(m.To, "--erase", m.key)
	if !strings.Contains(out, fmt.Sprintf("restored chain %d ", m.To)) || !strings.Contains(out, "late-gift") {
		t.Errorf("the gift from the acquired slots is not listed:\n%s", out)
	}
	await(t, m.c, "the merge is done", func(s *control.Status) bool { return len(s.Moves) == 0 && s.Chain(m.To).Writable })
	if value, err := m.store.Get(clustertest.Context(t), m.key); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("the erased player's key reads %q, %v", value, err)
	}
}

// B8
//
//ci:long
func TestTheRestoreOfALostSplitNamesTheWritesThatItLeavesOut(t *testing.T) {
	t.Parallel()
	m := beforeUnseenMove(t, 1, 2)
	ctx, leaver := clustertest.Context(t), ""
	for i := 0; leaver == "" || view.EvenChain(view.SlotOf([]byte(leaver)), 2) != 1; i++ {
		leaver = fmt.Sprintf("{q:%d}name", i)
	}
	_, err := m.store.Commit(ctx, client.NewTxn().Set(leaver, "Ada"))
	must(t, err)
	archiver := exec.CommandContext(t.Context(), clustertest.Binary(t), "archive", m.dir, "--every=500ms", "--recent-every=200ms", "--hold=1s", "--managers", managers(m.c))
	must(t, archiver.Start())
	defer archiver.Wait()
	defer archiver.Process.Kill()
	cuts := func() int {
		files, _ := os.ReadDir(filepath.Join(m.dir, "cuts"))
		return len(files)
	}
	m.until("the first cut", func() bool { return cuts() > 0 })
	m.ready = func() bool { // Only the manager can tell the archive of the new chain.
		files, _ := os.ReadDir(filepath.Join(m.dir, "changes", fmt.Sprintf("%05d", m.To)))
		return len(files) > 0
	}
	m.finish(2)
	before := cuts()
	m.until("a cut after the hand-over", func() bool { return cuts() >= before+3 })
	m.source.Kill() // So there is no further cut.
	target, last := redis.NewClient(&redis.Options{Addr: m.target.Addr}), rand.Text()
	defer target.Close()
	for _, txn := range [][]any{
		{"TXN", leaver, "rename", 3, "SET", leaver, "Lovelace"}, {"SET", leaver, "Byron"}, {"TXN", leaver, "leave", 2, "TAGERASE", leaver},
		{"TXN", m.key, "late-purchase", 3, "SET", m.key, last},
	} {
		eventually(t, func(ctx context.Context) error { return target.Do(ctx, txn...).Err() })
	}
	m.until("the archive to have the purchase", func() bool { // A file that is being written has no such name.
		rounds, _ := filepath.Glob(filepath.Join(m.dir, "recent", strings.Repeat("[0-9]", 12)))
		return slices.ContainsFunc(rounds, func(round string) bool { return len(filesWith(round, last)) > 0 })
	})
	m.loseBoth()
	out := m.restore(m.From)
	if !strings.Contains(out, fmt.Sprintf("restored chain %d ", m.From)) || !strings.Contains(out, `"late-purchase": it changed ["`+m.key) {
		t.Errorf("the purchase is not listed:\n%s", out)
	}
	if strings.Contains(out, leaver) {
		t.Errorf("the erased player's writes are to be sent again:\n%s", out)
	}
	eventually(t, func(ctx context.Context) error {
		if value, err := m.store.Get(ctx, leaver); !errors.Is(err, client.ErrNotFound) {
			return fmt.Errorf("the erased player's key reads %q, %v", value, err)
		}
		return nil
	})
}
