package backup_test

import (
	"errors"
	"fmt"
	"maps"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/backup"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/view"
)

//ci:long
func TestARestoredChainsFeedHasJustItsOwnKeys(t *testing.T) {
	wallets := []string{"{b}coins", "{a}coins"} // by chain
	for id, wallet := range wallets {
		t.Run(fmt.Sprint("chain ", id), func(t *testing.T) {
			config := withChains(1)
			config.Nodes = 6
			dir, s := t.TempDir(), start(t, config)
			for _, wallet := range wallets {
				s.commit(client.NewTxn().Set(wallet, "1000"))
			}
			a := s.startArchive(s.options(), dir)
			a.await(0)
			s.reshape(2, func() {})
			s.awaitApart()
			s.commit(client.NewTxn().Set(wallet, "100"))
			a.await(1)
			a.stop()
			s.lose(view.ChainID(id))
			_, err := backup.RestoreChain(clustertest.Context(t), s.options(), dir, view.ChainID(id), nil)
			must(t, err)
			if fed := s.valuesInFeed(id); !maps.Equal(fed, map[string]string{wallet: "100"}) {
				t.Errorf("its feed leaves %v", fed)
			}
			if keys := keysIn(s.awaitSettled()); int(keys) != len(wallets) {
				t.Errorf("there are %d keys", keys)
			}
		})
	}
}

// valuesInFeed returns what one chain's feed leaves each string as.
func (s *shop) valuesInFeed(chain int) map[string]string {
	values, caughtUp := map[string]string{}, errors.New("caught up")
	cursors := []client.Cursor{client.Newest, client.Newest}
	cursors[chain] = client.Oldest
	err := s.store.Follow(clustertest.Context(s.t), cursors, func(page client.Page) error {
		if page.Chain != chain {
			return nil
		}
		for _, entry := range page.Entries {
			for _, change := range entry.Changes {
				if change.Command == "SET" {
					values[change.Key] = change.Args[0]
				}
			}
		}
		if page.Behind == 0 {
			return caughtUp
		}
		return nil
	})
	if !errors.Is(err, caughtUp) {
		s.t.Fatal(err)
	}
	return values
}
