package backup_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

func (s *shop) awaitVerdict(saying string, well bool) {
	s.t.Helper()
	eventually(s.t, "status says "+saying, func() bool {
		out, err := s.picket("status")
		return strings.Contains(out, saying) && (err == nil) == well
	})
}

//ci:long
func TestStatusShowsTheLastBackupEvenAfterARestart(t *testing.T) {
	s := start(t, cluster.Config{Nodes: 1, Settings: view.Settings{Replicas: 1}})
	s.awaitVerdict("NO BACKUP", true)
	node := s.Nodes()[0]
	eventually(t, "the node has heard of a backup", func() bool { // A backup waits only a second for that.
		_, err := backup.Take(clustertest.Context(t), s.options(), t.TempDir())
		must(t, err)
		_, err = os.Stat(filepath.Join(node.Dir, "last-backup"))
		return err == nil
	})
	s.awaitVerdict("The last backup", true)
	node.Kill()
	s.awaitVerdict("NO BACKUP", false)
	must(t, node.Start())
	s.awaitVerdict("The last backup", true)
}

//ci:long
func TestStatusShowsABlindSpotUntilIDsAreTrusted(t *testing.T) {
	dir, s := t.TempDir(), start(t, cluster.Config{Nodes: 1, Settings: view.Settings{Replicas: 1}})
	_, err := backup.Take(clustertest.Context(t), s.options(), dir)
	must(t, err)
	s.KillAll()
	must(t, backup.LeaveOut(t.Context(), dir, 1))

	fresh := start(t, cluster.Config{Nodes: 1, Settings: view.Settings{Replicas: 1}})
	if out, _ := fresh.picket("restore", dir, "--partial", "--empty=1"); !strings.Contains(out, "restored PARTIAL") {
		t.Fatal(out)
	}
	fresh.awaitVerdict("picket chain trust-ids", false)
	fresh.expectOutput(nil, "chain", "trust-ids")
	fresh.awaitVerdict("All is well", true)
}
