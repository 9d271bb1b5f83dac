package backup_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

//ci:long
func TestARestoredChainsFeedFollowsNoOlderChangeOfAChainThatItHadMerged(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, unreplicated(4, 4))
	saved, err := s.store.Cursors(ctx, client.Newest)
	must(t, err)
	s.commit(client.NewTxn().Set("{c}coins", "1000"))
	s.reshape(2, func() {})
	s.awaitApart()
	s.commit(client.NewTxn().Set("{c}coins", "100"))
	_, err = backup.Take(ctx, s.options(), dir)
	must(t, err)
	s.lose(0)
	_, err = backup.RestoreChain(ctx, s.options(), dir, 0, nil)
	must(t, err)
	var heard []string
	all, ended := errors.New("all has come"), map[int]bool{}
	err = s.store.Follow(ctx, slices.Repeat([]client.Cursor{client.Oldest}, 4), func(page client.Page) error {
		for _, entry := range page.Entries {
			for _, change := range entry.Changes {
				if change.Command == "SET" && change.Key == "{c}coins" {
					heard = append(heard, change.Args[0])
				}
			}
		}
		if page.Behind == 0 {
			ended[page.Chain] = true
		}
		if len(ended) == 4 {
			return all
		}
		return nil
	})
	if !errors.Is(err, all) || !slices.Equal(heard, []string{"100"}) {
		t.Errorf("the feed gives %v, and ends with: %v", heard, err)
	}

	saved[0] = client.Oldest
	if err := s.store.Follow(ctx, saved, func(client.Page) error { return all }); !errors.Is(err, client.ErrFellOff) {
		t.Errorf("beside a cursor from before the merge: %v", err)
	}
}
