package backup_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// T9. The restored home settles again the sales that were pending at its cut, whose payee has long been paid.
//
//ci:long
func TestARestoredHomePaysNoPayeeTwice(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 6})
	ann, bob, house := s.on(lost, 0, "coins"), s.on(other, 0, "coins"), s.on(other, 1, "coins")
	const minted = 1_000_000
	s.commit(client.NewTxn().Set(ann, fmt.Sprint(minted)))
	var mu sync.Mutex
	var sales []*client.Transfer
	stop := s.trade(ctx, func(i, n int) *client.Transfer {
		mu.Lock()
		defer mu.Unlock()
		sales = append(sales, gift(fmt.Sprint(i, "-", n), ann, bob, 1).Give(ann, house, 1))
		return sales[len(sales)-1]
	})
	defer stop()
	options := s.options()
	eventually(t, "the last cut has a payee that awaits its verdict", func() (found bool) {
		dir = t.TempDir()
		_, err := backup.Take(ctx, options, dir)
		must(t, err)
		states, err := backup.States(ctx, options, dir)
		must(t, err)
		command.ScanOutbox(states[lost], 0, func(number command.Serial, _ view.Slot) bool {
			parcel, _ := command.ParcelIn(states[lost], number)
			_, found = parcel.Awaits(states[lost])
			return !found
		})
		return found
	})
	stop()
	repeatLast := func() {
		for _, sale := range sales[max(0, len(sales)-100):] {
			eventually(t, "a sale is done", func() bool { return s.store.Transfer(ctx, sale) == nil })
		}
		s.expectNumber(bob, int64(len(sales)))
		s.expectNumber(house, int64(len(sales)))
	}
	repeatLast()
	s.loseChain()
	mended, err := backup.RestoreChain(ctx, options, dir, lost, nil)
	must(t, err)
	for _, c := range mended.Crossings {
		if c.Undone != "home" {
			t.Errorf("%+v is listed", c)
		}
	}
	repeatLast()
	s.expectNumber(ann, int64(minted-2*len(sales)+len(mended.Crossings)))
	if _, err := s.store.EraseTag(ctx, ann); err != nil {
		t.Errorf("a part is still pending: %v", err)
	}
	s.expectNumber(house, int64(len(sales)))
}

// B11. The seller is in the lost chain too, so the half that decided runs again.
//
//ci:long
func TestARestoreFinishesASaleWhoseVerdictOnlyAPayeeHas(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), "", start(t, cluster.Config{Nodes: 6})
	ann, bob, house := s.on(lost, 0, "coins"), s.on(lost, 1, "coins"), s.on(other, 0, "coins")
	s.commit(client.NewTxn().Set(ann, "1000000"))
	stop := s.trade(ctx, func(i, n int) *client.Transfer { return gift(fmt.Sprint(i, "-", n), ann, bob, 1).Give(ann, house, 1) })
	defer stop()
	undecided := map[string]bool{}
	var pending []string
	eventually(t, "the last cut has a sale that has yet to reach the seller", func() bool {
		dir = t.TempDir()
		_, err := backup.Take(ctx, s.options(), dir)
		must(t, err)
		states, err := backup.States(ctx, s.options(), dir)
		must(t, err)
		atCut := command.NewExcerpt(nil)
		atCut.Apply(states[lost].Dump())
		for _, parcel := range atCut.Pending() {
			pending = append(pending, parcel.ID())
			if parcel.Away() == view.SlotOf([]byte(bob)) && atCut.Outcome(lost, parcel.Serial()) == nil {
				undecided[parcel.ID()] = true
			}
		}
		return len(undecided) > 0
	})
	stop()
	s.loseChain()
	mended, err := backup.RestoreChain(clustertest.Context(t), s.options(), dir, lost, nil)
	must(t, err)
	later := int64(len(mended.Crossings))
	mended.Crossings = slices.DeleteFunc(mended.Crossings, func(c backup.Crossing) bool { return c.Undone == "home" && !undecided[c.ID] })
	s.expectUndone(mended, nil)
	for _, id := range pending {
		eventually(t, "a sale is done", func() bool {
			return s.store.Transfer(clustertest.Context(t), gift(id, ann, bob, 1).Give(ann, house, 1)) == nil
		})
	}
	sold, err := s.store.GetInt(clustertest.Context(t), house)
	must(t, err)
	s.expectNumber(bob, sold-later)
	s.expectNumber(ann, 1000000-2*(sold-later))
}
