package backup_test

import (
	"errors"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// expectExit runs an admin command, and returns all that it said.
func (s *shop) expectExit(code int, saying string, args ...string) string {
	s.t.Helper()
	out, err := s.picket(args...)
	got := 0
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		got = exit.ExitCode()
	}
	if got != code || !strings.Contains(out, saying) {
		s.t.Fatalf("%v: %v, want exit code %d and %q:\n%s", args, err, code, saying, out)
	}
	return out
}

// TestPartialBackup saves the chain that is left after the other is lost, and is told so at every step.
//
//ci:long
func TestPartialBackup(t *testing.T) {
	ctx, dir := clustertest.Context(t), filepath.Join(t.TempDir(), "backup")
	old := start(t, cluster.Config{Nodes: 6})
	written := old.fill()
	spent := client.NewTxn().IncrBy(old.on(0, 0, "coins"), 1)
	old.commit(spent)
	old.expectExit(0, "2 chains", "backup", t.TempDir(), "--partial") // Nothing is lost yet, so it is whole.

	status, err := old.Await(ctx, (*control.Status).Whole)
	must(t, err)
	const lost = view.ChainID(0)
	doomed := status.Chains[lost].Members
	for _, name := range doomed {
		old.Process(name).Pause() // None may live to report the others.
	}
	for _, name := range doomed {
		old.Process(name).Kill()
	}
	_, err = old.Await(ctx, func(s *control.Status) bool {
		return s.Chains[lost].Health == "unheard" && s.Chains[1].Writable &&
			!slices.ContainsFunc(s.Chains[1].Members, func(name string) bool { return slices.Contains(doomed, name) })
	})
	must(t, err)

	const warning = "lacks chain 0 (slots 0-8191)"
	old.expectExit(3, warning, "backup", dir, "--partial")
	old.expectExit(3, warning, "restore", dir, "--check")
	old.KillAll()

	wider := start(t, withChains(3))
	wider.expectExit(3, "Chains [0 1] stay SEALED", "restore", dir, "--partial")
	wider.expectExit(3, warning, "restore", dir, "--partial", "--empty=0")
	kept := maps.Clone(written)
	maps.DeleteFunc(kept, func(name, _ string) bool { return old.ChainOf(name) == lost })
	wider.expectSaves(kept)
	if _, err := wider.store.Commit(ctx, spent); !errors.Is(err, client.ErrIDExpired) {
		t.Errorf("among more chains, a UUIDv7 that the missing one had spent gives %v", err)
	}
	wider.expectIDLost(gift("perhaps a repeat", bobs, anns, 1))
	wider.KillAll()

	fresh := start(t, cluster.Config{})
	fresh.expectExit(1, "nothing was changed", "restore", dir)
	fresh.expectExit(1, "only for the chains that the backup lacks", "restore", dir, "--partial", "--empty=1")
	for range 2 {
		fresh.expectExit(3, warning, "restore", dir, "--partial")
		for _, node := range fresh.Nodes() {
			if reply, err := direct(t, node, "EXISTS", old.on(0, 0, "coins")); err == nil {
				t.Fatalf("%s answers %v for the missing chain", node.Name, reply)
			}
		}
	}
	fresh.expectExit(3, "with --empty 0", "restore", dir, "--partial")
	fresh.commit(client.NewTxn().IncrBy(fresh.on(1, 0, "coins"), 1))
	fresh.expectExit(3, warning, "restore", dir, "--partial", "--empty=0")
	if _, err := fresh.store.Commit(ctx, spent); !errors.Is(err, client.ErrIDExpired) {
		t.Errorf("a UUIDv7 that the missing chain had spent gives %v", err)
	}
	fresh.expectIDLost(gift("perhaps a repeat", bobs, anns, 1))
	for name, want := range written {
		got, err := fresh.store.Get(ctx, name)
		if fresh.ChainOf(name) == lost && !errors.Is(err, client.ErrNotFound) || fresh.ChainOf(name) != lost && got != want {
			t.Errorf("%s of chain %d came back with %d bytes: %v", name, fresh.ChainOf(name), len(got), err)
		}
	}
}
