package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/google/uuid"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// U3
//
//ci:long
func TestACommandOfTheLastReleaseCopiesAtTheNewFormatButRestoresNothing(t *testing.T) {
	t.Parallel()
	const step = "run the restore with the release that the nodes run"
	old, c := clustertest.ReleaseBinary(t, lastRelease), clustertest.StartRelease(t, lastRelease, threeNodes(2))
	older, newer, archive := t.TempDir(), t.TempDir(), t.TempDir()
	wallets := someWallets(t, c)
	run(t, old, "backup", older, "--managers", managers(c))
	c.KillAll()

	fresh := clustertest.Start(t, threeNodes(2))
	expectRefusalOf(t, old, step, "restore", older, "--managers", managers(fresh))
	picket(t, fresh, "restore", older)
	run(t, old, "backup", newer, "--managers", managers(fresh))
	expectRefusalOf(t, old, step, "restore", newer, "--tag", player(1), "--managers", managers(fresh))
	run(t, old, "verify", "--managers", managers(fresh))
	archiveDuring(t, old, fresh, archive, func() {})
	fresh.KillAll()

	behind, tooNew := clustertest.StartRelease(t, lastRelease, threeNodes(2)), fmt.Sprint("data of format ", format.Known.Newest)
	for _, dir := range []string{newer, archive} {
		expectRefusalOf(t, old, tooNew, "restore", dir, "--managers", managers(behind))
		expectRefusal(t, tooNew, "restore", dir, "--managers", managers(behind))
	}
	restartOn(t, behind, clustertest.Binary(t))
	picket(t, behind, "upgrade")
	picket(t, behind, "restore", archive)
	wallets.expectIn(t, behind)
}

// B4
//
//ci:long
func TestALostChainCostsNoOtherChainItsRequestIDs(t *testing.T) {
	t.Parallel()
	c, first, second := clustertest.Start(t, twoChains), t.TempDir(), t.TempDir()
	orderIn := func(chain view.ChainID) string {
		for n := 0; ; n++ {
			if c.ChainOf(player(n)) == chain {
				return fmt.Sprintf("TXN %s %s 3 INCRBY %[1]swallet 500", player(n), uuid.Must(uuid.NewV7()))
			}
		}
	}
	picket(t, c, "backup", first)
	lost, kept := orderIn(0), orderIn(1)
	awaitAnswer(t, plain(t, c), "[500]", lost)
	awaitAnswer(t, plain(t, c), "[500]", kept)
	loseChainZeroAlone(t, c)
	picket(t, c, "restore", first, "--chain=0")
	awaitWell(t, clustertest.Binary(t), c)
	picket(t, c, "backup", second)

	expectAnswers := func(c *cluster.Cluster) {
		conn := plain(t, c)
		awaitAnswer(t, conn, "[500]", kept)
		eventually(t, func(ctx context.Context) error {
			if err := conn.Do(ctx, wordsOf(lost)...).Err(); !strings.HasPrefix(fmt.Sprint(err), "IDEXPIRED") {
				return fmt.Errorf("the lost order's repeat gets %v", err)
			}
			return nil
		})
		awaitAnswer(t, conn, "[500]", orderIn(0))
	}
	reshape(t, c, "settings --chains=1")
	expectAnswers(c)
	c.KillAll()
	fresh := clustertest.Start(t, threeNodes(1))
	picket(t, fresh, "restore", second)
	expectAnswers(fresh)
}

func loseChainZeroAlone(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	var members []string
	eventually(t, func(context.Context) error {
		chains := statusBy(t, clustertest.Binary(t), c).Chains
		members = chains[0].Members
		if slices.ContainsFunc(members, func(name string) bool { return slices.Contains(chains[1].Members, name) }) {
			return errors.New("the chains share a node")
		}
		return nil
	})
	for _, name := range members {
		c.Process(name).Pause()
	}
	for _, name := range members {
		c.Process(name).Kill()
	}
	for _, name := range members {
		must(t, os.RemoveAll(c.Process(name).Dir))
		must(t, c.Process(name).Start())
	}
	eventually(t, func(ctx context.Context) error {
		status, err := c.Status(ctx)
		if err == nil && !status.Chains[0].Lost {
			return errors.New("chain 0 is not lost")
		}
		return err
	})
}
