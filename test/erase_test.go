package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

var backupFiles, _ = zstd.NewReader(nil)

func filesWith(dir, text string) (paths []string) {
	filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		if plain, err := backupFiles.DecodeAll(data, nil); err == nil {
			data = plain
		}
		if bytes.Contains(data, []byte(text)) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

//ci:long
func TestAnErasedPlayerLeavesBackupsAndDisks(t *testing.T) {
	t.Parallel()
	const secret = "Ada Lovelace of Ockham"
	c := clustertest.Start(t, cluster.Config{Managers: 1, Settings: view.Settings{Chains: 2, Replicas: 3, RequestRetention: 10 * time.Second},
		Prepare: func(p *cluster.Process) {
			if p.Role == cluster.Node {
				p.Argv = append(p.Argv, "--feed-retention=2s")
			}
		}})
	ctx, store := clustertest.Context(t), dial(t, c)
	stock := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.NodeAddrs(), ReadOnly: true})
	defer stock.Close()
	tag := func(action string) string {
		return run(t, clustertest.Binary(t), "tag", action, "{p:1}", "--addr", c.NodeAddrs()[0])
	}

	t.Run("an export is of one instant", func(t *testing.T) {
		writing, stop := context.WithCancel(ctx)
		var writers sync.WaitGroup
		defer writers.Wait()
		defer stop()
		for range 4 {
			writers.Go(func() {
				for writing.Err() == nil {
					store.Commit(writing, client.NewTxn().IncrBy("{p:2}:a", 1).IncrBy("{p:2}:b", 1).IncrBy("{p:2}:c", 1))
				}
			})
		}
		for range 200 {
			changes, err := store.ExportTag(ctx, "{p:2}")
			if must(t, err); len(changes) > 0 && (len(changes) != 3 || !slices.Equal(changes[0].Args, changes[2].Args)) {
				t.Fatalf("it has part of a TXN: %v", changes)
			}
		}
	})

	t.Run("a large export comes whole", func(t *testing.T) {
		const saves, size = 12, 1 << 20
		for i := range saves {
			must(t, stock.HSet(ctx, "{p:3}:saves", i, strings.Repeat("x", size)).Err())
		}
		changes, err := store.ExportTag(ctx, "{p:3}")
		if must(t, err); len(changes) != saves || len(changes[saves-1].Args[1]) != size {
			t.Errorf("it has %d commands", len(changes))
		}
		// Behind a write it first goes to the head, and sees that write.
		pipeline := stock.Pipeline()
		pipeline.Set(ctx, "{p:3}:name", "x", 0)
		export := pipeline.Do(ctx, "TAGEXPORT", "{p:3}")
		_, err = pipeline.Exec(ctx)
		if got, _ := export.Slice(); err != nil || len(got) != saves+1 {
			t.Errorf("behind a write it has %d commands: %v", len(got), err)
		}
	})

	must(t, stock.Set(ctx, "{p:1}:name", secret, 0).Err())
	must(t, stock.Set(ctx, "{p:1}:save", strings.Repeat(secret, 5000), time.Hour).Err())
	must(t, stock.HSet(ctx, "{p:1}:friends", secret, 1).Err())
	must(t, stock.XAdd(ctx, &redis.XAddArgs{Stream: "{p:1}:ledger", ID: "1-1", Values: []string{"to", secret}}).Err())
	if got := strings.Fields(tag("list")); len(got) != 4 {
		t.Errorf("the list is %q", got)
	}
	if got := tag("export"); !strings.Contains(got, fmt.Sprintf(`["XADD","{p:1}:ledger","1-1","to",%q]`+"\n", secret)) || !strings.Contains(got, "PEXPIREAT") {
		t.Errorf("the export is %.500s", got)
	}
	if got, err := stock.Do(ctx, "TAGEXPORT", "{p:1}").Slice(); len(got) != 5 {
		t.Errorf("a stock client's export has %d commands: %v", len(got), err)
	}
	txns := []*client.Txn{client.NewTxnWithID("for-good"), client.NewTxn()}
	for _, txn := range txns {
		_, err := store.Commit(ctx, txn.Do("SET", "{p:1}:name", secret, "GET"))
		must(t, err)
	}

	earlier := t.TempDir()
	if picket(t, c, "backup", earlier); len(filesWith(earlier, secret)) == 0 {
		t.Fatal("the test cannot see into a backup")
	}
	if keys, err := store.EraseTag(ctx, "{p:1}"); keys != 4 || err != nil {
		t.Fatalf("it erased %d keys: %v", keys, err)
	}
	for _, txn := range txns {
		if _, err := store.Commit(ctx, txn); !errors.Is(err, client.ErrIDErased) {
			t.Errorf("a repeat of %s got %v", txn.ID(), err)
		}
	}
	backup := filepath.Join(t.TempDir(), "backup")
	if picket(t, c, "backup", backup); len(filesWith(backup, secret)) > 0 {
		t.Error("a backup has the erased data")
	}
	if got := tag("export") + tag("erase"); !strings.HasPrefix(got, "erased 0 keys") {
		t.Errorf("what is left: %s", got)
	}

	eventually(t, func(ctx context.Context) error {
		if _, err := store.Commit(ctx, txns[1]); !errors.Is(err, client.ErrIDExpired) {
			return fmt.Errorf("the timed ID is not forgotten yet: %v", err)
		}
		return nil
	})
	if len(filesWith(c.Config().Dir, secret)) == 0 {
		t.Fatal("the data has left the disks by itself")
	}
	t.Log(picket(t, c, "purge"))
	eventually(t, func(context.Context) error {
		if paths := filesWith(c.Config().Dir, secret); len(paths) > 0 {
			return fmt.Errorf("the erased data is still in %v", paths)
		}
		return nil
	})
	picket(t, c, "verify")
}

// A purge that is under way may have dealt with the new replica's node already.
//
//ci:long
func TestANewReplicaIsNotSentAnErasedPlayer(t *testing.T) {
	t.Parallel()
	const secret = "Ada Lovelace of Ockham"
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 3, Settings: view.Settings{Chains: 1, Replicas: 3}})
	ctx, store := clustertest.Context(t), dial(t, c)
	_, err := store.Commit(ctx, client.NewTxnWithID("name").Do("SET", "{p:1}:name", secret))
	must(t, err)
	_, err = store.EraseTag(ctx, "{p:1}")
	must(t, err)
	picket(t, c, "verify") // Every member has then applied the erasure.

	added, err := c.AddNode()
	must(t, err)
	await(t, c, "the new node is up", func(s *control.Status) bool { return len(s.Nodes) == 4 && s.Nodes[3].Up })
	picket(t, c, "node", "drain", c.Nodes()[0].Name)
	inLog := func(node *cluster.Process) []string { return filesWith(filepath.Join(node.Dir, "data", "log"), secret) }
	if len(inLog(c.Nodes()[1])) == 0 {
		t.Fatal("the test cannot see into a log")
	}
	if paths := inLog(added); len(paths) > 0 {
		t.Errorf("the erased data is in %v", paths)
	}
}

//ci:long
func TestAReplicaThatMissedAPurgeIsNotSentAnErasedPlayer(t *testing.T) {
	t.Parallel()
	const secret = "Ada Lovelace of Ockham"
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 3, Settings: view.Settings{Chains: 1, Replicas: 3}})
	ctx, store, away := clustertest.Context(t), dial(t, c), c.Nodes()[2]
	_, err := store.Commit(ctx, client.NewTxn().Set("other", "1"))
	must(t, err)
	must(t, away.Stop())
	awaitRemoval(t, c, away)
	_, err = store.Commit(ctx, client.NewTxnWithID("name").Set("{p:1}:name", secret))
	must(t, err)
	_, err = store.EraseTag(ctx, "{p:1}")
	must(t, err)
	expectRefusal(t, "purged 2 nodes", "purge", "--managers", managers(c))

	must(t, away.Start())
	await(t, c, "the node is a member again", func(s *control.Status) bool { return slices.Contains(s.Chains[0].Members, away.Name) })
	if paths := filesWith(filepath.Join(away.Dir, "data", "log"), secret); len(paths) > 0 {
		t.Errorf("the erased data is in %v", paths)
	}
}

//ci:long
func TestABackupAmidASplitLacksAnErasedPlayer(t *testing.T) {
	t.Parallel()
	const secret, first, later = "Ada Lovelace of Ockham", "{d}", "{a}" // Both move, in that order.
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 4, Settings: view.Settings{Chains: 1, Replicas: 2},
		Prepare: func(p *cluster.Process) {
			if p.Role == cluster.Node {
				p.Argv = append(p.Argv, "--copy-rate=2MiB")
			}
		}})
	ctx, store := clustertest.Context(t), dial(t, c)
	_, err := store.Commit(ctx, client.NewTxn().Set(first, secret))
	must(t, err)
	for i := range 60 {
		_, err := store.Commit(ctx, client.NewTxn().Set(fmt.Sprint(later, i), strings.Repeat("x", 500_000)))
		must(t, err)
	}
	picket(t, c, "settings", "--chains=2")
	await(t, c, "the player has been copied", func(s *control.Status) bool {
		return len(s.Chains) == 2 || len(s.Moves) > 0 && s.Moves[0].Done > 1<<20
	})
	_, err = store.EraseTag(ctx, first)
	must(t, err)
	backup := t.TempDir()
	picket(t, c, "backup", backup)
	if paths := filesWith(backup, secret); len(paths) > 0 {
		t.Errorf("the erased data is in %v", paths)
	}

	fresh := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 2, Settings: view.Settings{Chains: 1, Replicas: 2}})
	picket(t, fresh, "restore", backup)
	if keys, err := dial(t, fresh).EraseTag(clustertest.Context(t), later); keys != 60 || err != nil {
		t.Errorf("the restored cluster has %d of the other player's keys: %v", keys, err)
	}
}

//ci:long
func TestACopyBringsAlongWhatAPurgeCovered(t *testing.T) {
	t.Parallel()
	const secret = "Ada Lovelace of Ockham"
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 3, Settings: view.Settings{Chains: 1, Replicas: 3}})
	ctx, store, first, second := clustertest.Context(t), dial(t, c), c.Nodes()[2], c.Nodes()[1]
	_, err := store.Commit(ctx, client.NewTxn().Set("other", "1"))
	must(t, err)
	must(t, first.Stop())
	awaitRemoval(t, c, first)
	_, err = store.Commit(ctx, client.NewTxnWithID("name").Set("{p:1}:name", secret).Set("{p:1}:save", strings.Repeat(secret, 100)))
	must(t, err)
	_, err = store.EraseTag(ctx, "{p:1}")
	must(t, err)
	must(t, second.Stop())
	awaitRemoval(t, c, second)
	_, err = store.Commit(ctx, client.NewTxn().Set("other", "2"))
	must(t, err)
	expectRefusal(t, "purged 1 node", "purge", "--managers", managers(c))

	for _, away := range []*cluster.Process{second, first} {
		must(t, away.Start())
		await(t, c, "the node is a member again", func(s *control.Status) bool { return slices.Contains(s.Chains[0].Members, away.Name) })
	}
	must(t, first.Stop())
	inFeed := func(path string) bool { return strings.HasPrefix(path, filepath.Join(first.Dir, "data", "feed")) }
	if paths := slices.DeleteFunc(filesWith(first.Dir, secret), inFeed); len(paths) > 0 {
		t.Errorf("the erased data is in %v", paths)
	}
}

// stayingPurchase is in a slot that a split leaves with its source.
const stayingPurchase = "TXN {b} order 2 INCR {b}"

//ci:long
func TestABackupJustAfterASplitHasItsRequestIDsButNoErasedPlayer(t *testing.T) {
	t.Parallel()
	const secret, erased, other = "Ada Lovelace of Ockham", "{a}", "{d}" // Both move, and the erased player's rows are dropped last.
	config := cluster.Config{Managers: 1, Nodes: 2, Settings: view.Settings{Chains: 1, Replicas: 1},
		Prepare: func(p *cluster.Process) {
			if p.Role == cluster.Node {
				p.Argv = append(p.Argv, "--copy-rate=2MiB")
			}
		}}
	c := clustertest.Start(t, config)
	store, conn := dial(t, c), plain(t, c)
	for i := range 40 {
		pairs := []any{}
		for j := range 1000 {
			pairs = append(pairs, fmt.Sprintf("%s:%d:%0200d", other, i, j), "x")
		}
		eventually(t, func(ctx context.Context) error { return conn.MSet(ctx, pairs...).Err() })
	}
	_, err := store.Commit(clustertest.Context(t), client.NewTxn().Set(erased, secret))
	must(t, err)
	awaitAnswer(t, conn, "[1]", stayingPurchase)
	picket(t, c, "settings", "--chains=2")
	await(t, c, "the new chain has its slots", func(s *control.Status) bool { return len(s.Chains) == 2 })
	_, err = store.EraseTag(clustertest.Context(t), erased)
	must(t, err)
	backup := t.TempDir()
	picket(t, c, "backup", backup)
	if paths := filesWith(backup, secret); len(paths) > 0 {
		t.Errorf("the erased data is in %v", paths)
	}

	fresh := clustertest.Start(t, config)
	picket(t, fresh, "restore", backup)
	awaitAnswer(t, plain(t, fresh), "[1]", stayingPurchase)
}

//ci:long
func TestABackupOfASplitThatNoManagerEndsLacksAnErasedPlayer(t *testing.T) {
	t.Parallel()
	const secret, erased, other = "Ada Lovelace of Ockham", "{d}", "{a}" // Both move.
	c := clustertest.Start(t, cluster.Config{Managers: 3, Nodes: 4, Settings: view.Settings{Chains: 1, Replicas: 2},
		Prepare: func(p *cluster.Process) {
			if p.Role == cluster.Node {
				p.Argv = append(p.Argv, "--copy-rate=1MiB")
			}
		}})
	store := dial(t, c)
	for i := range 12 {
		_, err := store.Commit(clustertest.Context(t), client.NewTxn().Set(fmt.Sprint(other, i), strings.Repeat("x", 500_000)))
		must(t, err)
	}
	_, err := store.Commit(clustertest.Context(t), client.NewTxn().Set(erased, secret))
	must(t, err)
	awaitAnswer(t, plain(t, c), "[1]", stayingPurchase)
	picket(t, c, "settings", "--chains=2")
	await(t, c, "the copy has begun", func(s *control.Status) bool { return len(s.Chains) == 2 || len(s.Moves) > 0 && s.Moves[0].Done > 0 })
	for _, manager := range c.Managers()[1:] {
		must(t, manager.Stop())
	}
	conn := redis.NewClient(&redis.Options{Addr: c.NodeAddrs()[0]})
	defer conn.Close()
	eventually(t, func(ctx context.Context) error {
		if page, err := conn.Do(ctx, "PICKET", "FEED", 1, "NEWEST", "MOVES").Slice(); err != nil || page[0] == "FIRST" {
			return fmt.Errorf("the new chain does not serve: %v", err)
		}
		return nil
	})
	_, err = store.EraseTag(clustertest.Context(t), erased)
	must(t, err)
	backup := t.TempDir()
	expectRefusal(t, "a split or merge has stalled", "backup", backup, "--partial", "--managers", managers(c))
	if files, _ := os.ReadDir(backup); len(files) > 0 {
		t.Errorf("the refused backup has written %v", files)
	}
	for _, manager := range c.Managers()[1:] {
		must(t, manager.Start())
	}
	picket(t, c, "backup", backup)
	if paths := filesWith(backup, secret); len(paths) > 0 {
		t.Errorf("the erased data is in %v", paths)
	}

	fresh := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 2, Settings: view.Settings{Chains: 1, Replicas: 2}})
	picket(t, fresh, "restore", backup)
	awaitAnswer(t, plain(t, fresh), "[1]", stayingPurchase)
	if keys, err := dial(t, fresh).EraseTag(clustertest.Context(t), other); keys != 12 || err != nil {
		t.Errorf("the restored cluster has %d of the other player's keys: %v", keys, err)
	}
}
