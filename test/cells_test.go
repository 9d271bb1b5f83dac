package test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

//ci:long
func TestAClusterThatOutgrowsOneCellBecomesTwoAndTellsItsClients(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 8, Settings: view.Settings{Replicas: 3, Chains: 8}})
	ctx, store := clustertest.Context(t), dial(t, c)
	var wallets []string
	for player := range 40 {
		wallets = append(wallets, fmt.Sprintf("{p:%d}:wallet", player))
		_, err := store.Commit(ctx, client.NewTxn().IncrBy(wallets[player], int64(100+player)))
		must(t, err)
	}
	cells, err := store.Cells(ctx)
	if all := cells.All(); err != nil || len(all) != 1 || all[0].Share != 1 || len(all[0].Nodes) != 8 {
		t.Fatalf("eight nodes are in the cells %v: %v", all, err)
	}

	for range 8 {
		_, err := c.AddNode()
		must(t, err)
	}
	node := direct(c, c.Nodes()[0])
	defer node.Close()
	eventually(t, func(ctx context.Context) error {
		cells, err := store.Cells(ctx)
		all := cells.All()
		if err != nil || len(all) != 2 || min(all[0].Share, all[1].Share) < 0.3 {
			return fmt.Errorf("the cells are %v: %v", all, err)
		}
		for _, wallet := range wallets {
			cell := all[slices.IndexFunc(all, func(cell client.Cell) bool { return cell.ID == cells.Of(wallet) })]
			if id, err := node.Do(ctx, "PICKET", "CELL", wallet).Int(); err != nil || id != cell.ID {
				return fmt.Errorf("%s is in cell %d, but PICKET CELL says %d: %v", wallet, cell.ID, id, err)
			}
			members, err := c.Members(ctx, wallet)
			if err != nil || slices.ContainsFunc(members, func(m *cluster.Process) bool { return !slices.Contains(cell.Nodes, m.Name) }) {
				return fmt.Errorf("%s has a replica outside %v: %v", wallet, cell.Nodes, err)
			}
		}
		return nil
	})
	for player, wallet := range wallets {
		if coins, err := store.GetInt(clustertest.Context(t), wallet); err != nil || coins != int64(100+player) {
			t.Errorf("%s has %d: %v", wallet, coins, err)
		}
	}
}
