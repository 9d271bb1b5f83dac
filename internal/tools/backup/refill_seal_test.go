package backup

import (
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

func TestTheFirstSplitChangesALostChainsSealWithItsChunks(t *testing.T) {
	l := &loss{source: &source{Manifest: new(Manifest)}, cluster: new(cluster), now: view.Layout{{Range: view.EvenSlots(0, 2)}}}
	l.cluster.status.Store(new(control.Status))
	before := l.seal()
	l.cluster.settings.FirstChains = 2
	if after := l.seal(); after == before || l.source.cutOfLoss(before) == "" {
		t.Errorf("a restore that began as %q would not start over as %q", before, after)
	}
}

func TestAGatheringStartsOverIfTheChainsSlotsHaveChanged(t *testing.T) {
	l := &loss{source: &source{Manifest: new(Manifest)}, gathered: new(gathering), now: view.Layout{{Range: view.EvenSlots(0, 2)}}, archived: make([]view.Position, 1)}
	before := l.seal()
	l.now[0].Range = view.EvenSlots(0, 4)
	if after := l.seal(); after == before || l.source.cutOfLoss(before) == "" {
		t.Errorf("a restore that began as %q would not start over as %q", before, after)
	}
	if !l.isFromThisArchive(0, kv.Restoration{Backup: before}) {
		t.Errorf("another chain's restore would take %q for another backup's", before)
	}
}

// With fewer slots there are fewer chunks, so a count of those that were sent would pass over others.
func TestARestoreFromAChainsOwnFilesStartsOverIfItsSlotsHaveChanged(t *testing.T) {
	l := &loss{source: &source{Manifest: new(Manifest)}, cluster: new(cluster), now: view.Layout{{Range: view.EvenSlots(0, 2)}}, archived: make([]view.Position, 1)}
	l.cluster.status.Store(new(control.Status))
	l.cluster.settings.FirstChains = 2
	before := l.seal()
	l.now[0].Range = view.EvenSlots(0, 4)
	if after := l.seal(); after == before || l.source.cutOfLoss(before) == "" {
		t.Errorf("a restore that began as %q would not start over as %q", before, after)
	}
	if !l.isFromThisArchive(0, kv.Restoration{Backup: before}) {
		t.Errorf("another chain's restore would take %q for another backup's", before)
	}
}
