package backup_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

//ci:long
func TestARestoredChainsFeedWaitsForAChainThatItHadMerged(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, unreplicated(4, 4))
	for range 40 { // The feed of chain 1 takes many pages.
		s.commit(client.NewTxn().Set("{c}save", strings.Repeat("x", 200_000)))
	}
	s.commit(client.NewTxn().Set("{c}coins", "1000"))
	s.reshape(2, func() {})
	s.awaitApart()
	s.commit(client.NewTxn().Set("{c}coins", "100"))
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	s.lose(0)
	_, err = backup.RestoreChain(ctx, s.options(), dir, 0, nil)
	must(t, err)
	var heard []string
	both := errors.New("both have come")
	err = s.store.Follow(ctx, slices.Repeat([]client.Cursor{client.Oldest}, 4), func(page client.Page) error {
		for _, entry := range page.Entries {
			for _, change := range entry.Changes {
				if change.Command == "SET" && change.Key == "{c}coins" {
					heard = append(heard, change.Args[0])
				}
			}
		}
		if len(heard) >= 2 {
			return both
		}
		return nil
	})
	if !errors.Is(err, both) || !slices.Equal(heard, []string{"1000", "100"}) {
		t.Errorf("the feed gives %v, and ends with: %v", heard, err)
	}
}
