package move

import (
	"cmp"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// dropLeftovers removes the rows of every closed range (S8), and returns the tenure that follows.
func (m *Mover) dropLeftovers(t view.Tenure) (view.Tenure, error) {
	if err := m.awaitApplied(func(applied view.Tenure) bool { return applied == t }); err != nil {
		return t, err
	}
	state := m.State()
	closed := command.ClosedRanges(state)
	err := state.Err()
	state.Close()
	for i := 0; i < len(closed) && err == nil; i++ {
		err = m.dropRange(t, closed[i])
	}
	if err != nil {
		return t, err
	}
	return m.take(Tidy(t))
}

func (m *Mover) dropRange(t view.Tenure, slots view.Range) error {
	for from, more := command.Bookmark(nil), true; more; more = from != nil {
		found, keys, err := m.listLeftovers(t, slots, &from)
		drops := convoy{mover: m, err: err}
		for _, some := range found {
			drops.addPaced(Drop(t, keys, some), some.Removals)
			keys -= some.Keys
		}
		if err := drops.finish(); err != nil {
			return err
		}
	}
	_, err := m.take(Dropped(t, slots))
	return err
}

// listLeftovers returns a range's next rows, and its count of keys at that instant.
// Listing keys waits for the disk, so it is not left to the steps, which hold up the chain's clients while they run.
func (m *Mover) listLeftovers(t view.Tenure, slots view.Range, from *command.Bookmark) (found []command.Leftovers, keys int64, err error) {
	state := m.State()
	defer state.Close()
	for range walksPerReading {
		var some command.Leftovers
		m.InTurn(func() { some, *from = command.LeftoversOf(state, slots, *from) })
		if len(some.Removals) > 0 {
			found = append(found, some)
		}
		if *from == nil {
			break
		}
	}
	keys = command.ClosedKeys(state, slots)
	if listed, _ := kv.TenureOf(state); listed != t { // The state may have been replaced.
		err = errNotApplied
	}
	return found, keys, cmp.Or(state.Err(), err)
}
