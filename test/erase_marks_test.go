package test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

//ci:long
func TestNoFileOrReplyHasAnErasedPlayersMark(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 3, Settings: view.Settings{Chains: 1, Replicas: 3},
		Prepare: func(p *cluster.Process) {
			if p.Role == cluster.Node {
				p.Argv = append(p.Argv, "--feed-retention=2s")
			}
		}})
	mark := rand.Text()
	// ask may send a request again, so each can be repeated. A refusal is a reply.
	ask := func(addr, request string) (reply string) {
		conn := redis.NewClient(&redis.Options{Addr: addr})
		defer conn.Close()
		var words []any
		for word := range strings.FieldsSeq(request) {
			words = append(words, strings.NewReplacer("MARK", mark, "~", " ", "|", "\n").Replace(word))
		}
		eventually(t, func(ctx context.Context) error {
			value, err := conn.Do(ctx, words...).Result()
			if reply = fmt.Sprint(value, err); err == nil || err == redis.Nil || redis.HasErrorPrefix(err, "REFUSED") || redis.HasErrorPrefix(err, "IDERASED") {
				return nil
			}
			return fmt.Errorf("%.80s: %w", request, err)
		})
		return reply
	}
	first := c.NodeAddrs()[0]
	for _, request := range []string{
		"MSET {a}:name MARK {a}:coins 10 {a}:MARK 1", "SET {a}:save " + strings.Repeat("MARK", 5000) + " EX 3600",
		"HSET {a}:items MARK MARK", "HEXPIRE {a}:items 3600 FIELDS 1 MARK", "SADD {a}:friends MARK", "ZADD {a}:scores 1 MARK", "XADD {a}:ledger * MARK MARK",
		"COPY {a}:items {a}:copy", "EVAL return~redis.call('SET',KEYS[1],ARGV[1]) 1 {a}:scripted MARK",
		"FUNCTION LOAD REPLACE #!lua~name=l|redis.register_function('put',function(k,a)~return~redis.call('SET',k[1],a[1])~end)", "FCALL put 1 {a}:called MARK",
		"TRANSFER {a} paid 4 GIVE {a}:coins {b}:coins 1 5 XADD {a}:ledger * to MARK",
	} {
		ask(first, request)
	}
	showing := []string{
		"TXN {a} applied 4 SET {a}:name MARK GET", "OUTCOME {a} applied",
		"TXN {a} refused 5 REQUIRE EQ x GET {a}:name 2 INCR {a}:coins", "OUTCOME {a} refused",
		"TRANSFER {a} unpaid 5 REQUIRE EQ x GET {a}:name 4 GIVE {a}:coins {b}:coins 1", "OUTCOME {a} unpaid",
		"TAGEXPORT {a}", "TAGSCAN {a} 0 COUNT 100", "GET {a}:save", "HGETALL {a}:copy", "SMEMBERS {a}:friends", "ZRANGE {a}:scores 0 -1", "XRANGE {a}:ledger - +",
	}
	for _, request := range showing {
		if reply := ask(first, request); !strings.Contains(reply, mark) {
			t.Errorf("before the erasure, %s gives %s", request, reply)
		}
	}
	reshape := func(chains int) {
		picket(t, c, "settings", fmt.Sprint("--chains=", chains))
		await(t, c, "the slots have moved", func(s *control.Status) bool { return s.Settings.Chains == chains && s.Reshaped() && s.Whole() })
	}
	reshape(2)
	if len(filesWith(c.Config().Dir, mark)) == 0 {
		t.Fatal("the test cannot see into the files")
	}

	_, err := dial(t, c).EraseTag(clustertest.Context(t), "{a}")
	must(t, err)
	for _, addr := range c.NodeAddrs() {
		for _, request := range append(showing, "OUTCOME {a} paid", "KEYS *", "SLOWLOG GET 128", "CLIENT LIST", "INFO") {
			if reply := ask(addr, request); strings.Contains(reply, mark) {
				t.Errorf("%s gives %.200s", request, reply)
			}
		}
	}
	eventually(t, func(ctx context.Context) error { // It is refused until the split's source has dropped its rows.
		if out, err := exec.CommandContext(ctx, clustertest.Binary(t), "purge", "--managers", managers(c)).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	})
	backup := filepath.Join(c.Config().Dir, "backup")
	picket(t, c, "backup", backup)
	if lines := run(t, clustertest.Binary(t), "export", backup); strings.Contains(lines, mark) || !strings.Contains(lines, "{b}:coins") {
		t.Errorf("the export is %.500s", lines)
	}
	archive := filepath.Join(c.Config().Dir, "archive")
	archiver := exec.CommandContext(t.Context(), clustertest.Binary(t), "archive", archive, "--every=300ms", "--managers", managers(c))
	must(t, archiver.Start())
	eventually(t, func(context.Context) error {
		if cuts, _ := filepath.Glob(filepath.Join(archive, "cuts", "*.json")); len(cuts) == 0 {
			return errors.New("the archive has no cut")
		}
		return nil
	})
	must(t, archiver.Process.Kill())
	archiver.Wait()
	exported := filepath.Join(c.Config().Dir, "export.jsonl")
	lines, err := exec.CommandContext(t.Context(), clustertest.Binary(t), "export", archive).Output()
	must(t, errors.Join(err, os.WriteFile(exported, lines, 0o600)))
	small := cluster.Config{Managers: 1, Nodes: 1, Settings: view.Settings{Chains: 1, Replicas: 1}}
	restored, imported := clustertest.Start(t, small), clustertest.Start(t, small)
	picket(t, restored, "restore", archive)
	run(t, clustertest.Binary(t), "import", "--from", exported, "--addr", imported.NodeAddrs()[0], "--dir", filepath.Join(imported.Config().Dir, "import"))
	for _, copied := range []*cluster.Cluster{restored, imported} {
		coins := ask(copied.NodeAddrs()[0], "GET {b}:coins")
		if paths := filesWith(copied.Config().Dir, mark); len(paths) > 0 || !strings.HasPrefix(coins, "1") {
			t.Errorf("a cluster that was filled from the archive has %s coins, and the mark in %v", coins, paths)
		}
	}
	for _, node := range c.Nodes() { // A manifest may have a key's name until then.
		must(t, node.Stop())
		must(t, node.Start())
		await(t, c, "every chain is whole", (*control.Status).Whole)
	}
	eventually(t, func(context.Context) error {
		if paths := filesWith(c.Config().Dir, mark); len(paths) > 0 {
			return fmt.Errorf("the mark is still in %v", paths)
		}
		return nil
	})
}
