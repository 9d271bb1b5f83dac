package test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestOldBackupsAreExportedAndTheLinesImported(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Settings: view.Settings{Chains: 1, Replicas: 1}})
	output := func(args ...string) string {
		out, err := exec.CommandContext(clustertest.Context(t), clustertest.Binary(t), args...).Output()
		must(t, err)
		return string(out)
	}
	sorted := func(text string) (lines []string) {
		for line := range strings.Lines(text) {
			lines = append(lines, strings.TrimSpace(line)) // The first and the last end with marks.
		}
		slices.Sort(lines)
		return lines
	}
	for _, old := range []struct{ dir, tag, line string }{
		{"testdata/backup-b028ebb", "{p:0}", `["SET","{p:0}:wallet","200"]`},
		{"testdata/backup-format-2", "{p}", `["PEXPIREAT","{p}:bonus","1799160579409"]`},
	} {
		lines := output("export", old.dir, "--match", old.tag+"*")
		load := importing(t, c, "-", t.TempDir())
		load.Stdin = strings.NewReader(lines)
		expectImport(t, load, 0, "Request IDs do not come along")
		hasRunOutSince := func(line string) bool { return strings.Contains(line, "{p}:bonus") }
		want := slices.DeleteFunc(sorted(lines), hasRunOutSince)
		again := output("tag", "export", "--addr", c.NodeAddrs()[0], old.tag)
		if !strings.Contains(lines, old.line) || !slices.Equal(sorted(again), want) {
			t.Errorf("the backup has\n%.2000s\nand the cluster\n%.2000s", lines, again)
		}
	}
}
