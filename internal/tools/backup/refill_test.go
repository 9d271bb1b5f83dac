package backup_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/tools/backup"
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

//ci:long
func TestARestoredHeirsFeedWaitsForItsSource(t *testing.T) {
	config := withChains(1)
	config.Nodes = 6
	dir, s := t.TempDir(), start(t, config)
	saved, err := s.store.Cursors(clustertest.Context(t), client.Newest)
	must(t, err)
	for range 40 { // The source's feed takes many pages.
		s.commit(client.NewTxn().Set("{b}save", strings.Repeat("x", 200_000)))
	}
	s.commit(client.NewTxn().Set("{a}coins", "1000"))
	s.reshape(2, func() {})
	s.awaitApart()
	s.commit(client.NewTxn().Set("{a}coins", "100"))
	a := s.startArchive(s.options(), dir)
	a.await(0)
	a.stop()
	s.lose(1)
	_, err = backup.RestoreChain(clustertest.Context(t), s.options(), dir, 1, nil)
	must(t, err)
	var heard []string
	both := errors.New("both have come")
	err = s.store.Follow(clustertest.Context(t), saved, func(page client.Page) error {
		for _, entry := range page.Entries {
			for _, change := range entry.Changes {
				if change.Command == "SET" && change.Key == "{a}coins" {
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

//ci:long
func TestARestoredHeirThatForgotItsSourceRefusesReadersFromTheStart(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, unreplicated(3, 1))
	s.reshape(2, func() {})
	s.expectOutput(nil, "chain", "split", "1")
	s.awaitStatus(func(status *control.Status) bool {
		return len(status.Chains) == 3 && status.Reshaped() && status.Whole() && status.Chains[1].Members[0] != status.Chains[0].Members[0] &&
			status.Chains[1].Members[0] != status.Chains[2].Members[0]
	})
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	s.lose(1)
	_, err = backup.RestoreChain(ctx, s.options(), dir, 1, nil)
	must(t, err)
	served := errors.New("served")
	for from, want := range map[client.Cursor]error{client.Oldest: client.ErrBadCursor, client.Newest: served} {
		err := s.store.Follow(ctx, []client.Cursor{client.End, from, client.End}, func(page client.Page) error {
			if page.Chain == 1 {
				return served
			}
			return nil
		})
		if !errors.Is(err, want) {
			t.Errorf("from %s: %v", from, err)
		}
	}
}

// B4. The first run's rows may be of slots that another chain has by the second, so the feed must show neither them nor their removal.
func TestTheFeedOfARestoreThatStartedOverHasNothingOfTheFirstRun(t *testing.T) {
	ctx, monday, friday, s := clustertest.Context(t), t.TempDir(), t.TempDir(), start(t, cluster.Config{Nodes: 6})
	old, added := s.on(lost, 0, "old"), s.on(lost, 0, "added")
	s.commit(client.NewTxn().Set(old, "1"))
	_, err := backup.Take(ctx, s.options(), monday)
	must(t, err)
	s.commit(client.NewTxn().Del(old).Set(added, "5"))
	_, err = backup.Take(ctx, s.options(), friday)
	must(t, err)
	s.loseChain()

	interrupted, interrupt := context.WithCancel(ctx)
	options := s.options()
	options.Network = watchful{options.Network, `"extra":true`, interrupt} // The chain has all its rows by then.
	_, err = backup.RestoreChain(interrupted, options, monday, lost, nil)
	expectError(t, err, "run it again")
	s.expectOutput(nil, "restore", friday, "--chain=0", "--start-over")
	want := map[string]string{added: "5"}
	if fed := s.valuesInFeed(int(lost)); !maps.Equal(fed, want) {
		t.Errorf("the feed sets %v", fed)
	}

	// A backup now says where this log's feed begins, which means nothing in another log.
	later := s.backUp()
	s.KillAll()
	fresh := start(t, cluster.Config{})
	_, err = backup.Restore(ctx, fresh.options(), later)
	must(t, err)
	if fed := fresh.valuesInFeed(int(lost)); !maps.Equal(fed, want) {
		t.Errorf("in a new cluster, the feed sets %v", fed)
	}
}
