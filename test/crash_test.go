package test

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// The watcher has only the node's credentials, and its mates take proof from nobody else (L13).
func TestOnlyACrashIsProvenAndThatUnderTLS(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{Nodes: 5, TLS: true, Settings: view.Settings{Chains: 5}})
	awaitWhole(t, c)
	ledger := newLedger(t, c)
	ledger.payEveryone()
	crashed, dead, mate := c.Nodes()[0], c.Nodes()[1], c.Nodes()[2]
	hasProofOf := func(p *cluster.Process) bool {
		log, err := os.ReadFile(mate.LogPath())
		must(t, err)
		return slices.ContainsFunc(strings.Split(string(log), "\n"), func(line string) bool {
			return strings.Contains(line, "process has exited") && strings.Contains(line, "peer="+p.Name)
		})
	}

	crashed.Crash()
	eventually(t, func(context.Context) error {
		if !hasProofOf(crashed) {
			return errors.New("no proof has come")
		}
		return nil
	})
	ledger.payEveryone()

	dead.Kill()
	ledger.payEveryone()
	if hasProofOf(dead) {
		t.Error("a dead machine has sent proof")
	}
}
