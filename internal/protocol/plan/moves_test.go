package plan

import (
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// S7. The target has restarted, perhaps from disks that lack its Acquire and the writes since.
func TestReleasedSlotsNeverGoBackToTheirSource(t *testing.T) {
	for gave, owner := range map[view.Stage]view.ChainID{view.Frozen: 1, view.Cancelled: 1, view.Released: 0} {
		c := growable(t, 2)
		c.askFor(1)
		c.run(10 * step)
		p, move := survey(c.state, c.seen, c.now), c.state.Moves()[0]
		source, target, freeze := p.chains[move.From], p.chains[move.To], view.Position{View: 2, Seq: 9}
		target.View.Restart.Epoch = move.Epoch
		source.members[0].says.Tenure = &view.Tenure{Move: move, Stage: gave, Freeze: freeze}
		target.members[0].says.Tenure = &view.Tenure{Move: move, Stage: view.Cancelled}
		endMove(source, target, move)
		if ended := target.Move == nil; ended == (gave == view.Frozen) || !p.chains[owner].slots().Has(move.Slots.First) {
			t.Errorf("with a source that is %s, that has %+v, and the target %+v", gave, source.Holding, target.Holding)
		}
		if keepsRows := source.Owed.Freeze == freeze; keepsRows != (gave == view.Released) {
			t.Errorf("a source that is %s keeps its rows for the target: %t", gave, keepsRows)
		}
	}
}
