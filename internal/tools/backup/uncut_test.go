package backup_test

import (
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

func TestNoUseOfABackupWithNoCutExitsWith0(t *testing.T) {
	s, dir := start(t, cluster.Config{}), t.TempDir()
	s.expectExit(0, "as of the cut", "backup", dir)
	must(t, backup.DropCut(t.Context(), dir))
	s.expectExit(3, "NOT OF ONE INSTANT", "restore", dir, "--check")
	export := s.command()
	export.Args = []string{export.Path, "export", dir}
	if said, err := export.CombinedOutput(); export.ProcessState.ExitCode() != 3 {
		t.Errorf("the export ends with %v:\n%s", err, said)
	}
	s.KillAll()
	start(t, cluster.Config{}).expectExit(3, "restored backup", "restore", dir, "--partial")
}
