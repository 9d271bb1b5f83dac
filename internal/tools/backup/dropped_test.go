package backup

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// Managers on disks from before a split do not know of its chain, until a rebuild brings that back.
func TestAChainThatSeemedGoneGetsANewSnapshot(t *testing.T) {
	f := newFollower(&cluster{}, nil)
	know := func(chains ...view.ChainID) {
		status := &control.Status{Leader: "m1"}
		for _, id := range chains {
			status.Chains = append(status.Chains, control.ChainStatus{ID: id, Writable: true})
		}
		f.status.Store(status)
		f.admit()
	}
	for id := range view.ChainID(2) {
		f.add(id, &followed{ChainFiles: ChainFiles{File: File{Position: view.Position{View: 1, Seq: 9}}}, tenure: tenure{slots: view.EvenSlots(id, 2), any: true}})
	}
	for _, chains := range [][]view.ChainID{{0, 1}, {0}, {0}} {
		if know(chains...); len(f.needSnapshots()) > 0 {
			t.Errorf("with chains %v, it would copy %v", chains, f.needSnapshots())
		}
	}
	if know(0, 1); !slices.Equal(f.needSnapshots(), []view.ChainID{1}) {
		t.Errorf("once chain 1 is back, it would copy %v", f.needSnapshots())
	}
}

func TestACutThatGivesSlotsToADroppedChainIsRefused(t *testing.T) {
	both := view.Layout{{Chain: 0, Range: view.EvenSlots(0, 2)}, {Chain: 1, Range: view.EvenSlots(1, 2)}}
	for _, layout := range []view.Layout{both, {{Chain: 0, Range: view.EvenSlots(0, 1)}}} {
		m := &Manifest{Chains: make([]ChainFiles, 2)}
		if err := m.extend(Cut{Layout: layout, Snapshots: map[view.ChainID]File{1: {Position: view.Position{View: 1, Seq: 9}}}}); err != nil {
			t.Fatal(err)
		}
		err := (&source{Manifest: m}).scan(t.Context(), 1, func(kv.Batch, int64) error { return nil })
		if refused := err != nil && strings.Contains(err.Error(), "lacks the older rows of chain 1"); refused != (len(layout) == 2) || !refused && err != nil {
			t.Errorf("with the layout %v: %v", layout, err)
		}
	}
}
