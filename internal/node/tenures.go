package node

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store"
)

// storedTenure is the last in a log that ends at tip.
type storedTenure struct {
	view.Tenure
	tip view.Position
}

// storedTenures returns the last tenure in each log that has one. No replica may have started yet.
func storedTenures(s *store.Store) map[view.ChainID]storedTenure {
	tenures := map[view.ChainID]storedTenure{}
	for _, id := range s.Chains() {
		if t, found := lastTenure(s.Chain(id)); found {
			tenures[id] = storedTenure{t, s.Chain(id).Tip()}
		}
	}
	return tenures
}

func lastTenure(disk *store.Chain) (view.Tenure, bool) {
	if !disk.Lacking() {
		_, unapplied := disk.Recover()
		for _, e := range slices.Backward(unapplied) {
			if kv.IsMoveStep(e.Effects) {
				return kv.TenureIn(e.Effects)
			}
		}
	}
	state := disk.Read()
	defer state.Close()
	t, found := kv.TenureOf(state)
	return t, state.Err() == nil && found
}

// reportTenure tells of the tenure that was on the disk, unless the replica has applied as much. applied may be nil.
func (n *node) reportTenure(report *view.NodeReport, id view.ChainID, applied *view.Tenure) {
	stored, found := n.tenures[id]
	if !found || applied != nil && (*applied == stored.Tenure || applied.Epoch() > stored.Epoch()) {
		return
	}
	if m := n.Map(); m != nil && int(id) < len(m.Chains) && stored.tip.Predates(m.Chains[id].Outline().Era) { // a namesake's (M12)
		return
	}
	if report.Tenures == nil {
		report.Tenures = map[view.ChainID]view.Tenure{}
	}
	report.Tenures[id] = stored.Tenure
}
