package test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/net/control"
)

const walletsToMove = 40

func fillWallets(t *testing.T, c *cluster.Cluster) {
	node := redis.NewClient(&redis.Options{Addr: c.NodeAddrs()[0]})
	defer node.Close()
	for i := range walletsToMove {
		eventually(t, func(ctx context.Context) error { return node.Set(ctx, player(i), i, 0).Err() })
	}
}

func expectWallets(t *testing.T, c *cluster.Cluster) {
	node := redis.NewClient(&redis.Options{Addr: c.NodeAddrs()[0]})
	defer node.Close()
	for i := range walletsToMove {
		var got []any
		eventually(t, func(ctx context.Context) (err error) { got, err = node.MGet(ctx, player(i)).Result(); return err })
		if got[0] != fmt.Sprint(i) {
			t.Fatalf("wallet %d has %v", i, got[0])
		}
	}
}

//ci:long
func TestARebuildFindsMovesThatNoNodeRemembers(t *testing.T) {
	t.Parallel()
	for _, chains := range []int{1, 3} {
		t.Run(fmt.Sprint("to ", chains), func(t *testing.T) {
			c := clustertest.Start(t, threeNodes(2))
			awaitWhole(t, c)
			before, err := os.ReadFile(filepath.Join(c.Nodes()[0].Dir, "recollection.json"))
			must(t, err)
			layout := reshape(t, c, fmt.Sprint("settings --chains=", chains))
			fillWallets(t, c)
			c.KillAll()
			must(t, c.Managers()[0].Wipe())
			for _, p := range c.Nodes() {
				must(t, os.WriteFile(filepath.Join(p.Dir, "recollection.json"), before, 0o600))
			}
			must(t, c.StartAll())
			picket(t, c, "manager", "rebuild", "--accept-loss=0,1,2") // It may ask if a view was changing. Nothing may be lost all the same.
			if got := await(t, c, "all is well", (*control.Status).Whole).Layout(); fmt.Sprint(got) != fmt.Sprint(layout) {
				t.Fatalf("the layout went from %v to %v", layout, got)
			}
			expectWallets(t, c)
		})
	}
}
