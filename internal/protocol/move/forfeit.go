package move

import (
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// settling returns the job that takes SettleAs. If that would give up slots which the chain may have served, the job sets the
// state aside instead, and the next one settles (C9). The chain has restarted, so it takes no write to those slots meanwhile (S6).
func (m *Mover) settling(h view.Holding, slots view.Range) Job {
	settle, keptFor := forgettingForfeited(SettleAs(h, slots, m.Applied()), h.Epoch, slots), m.keptFor
	return func() error {
		var next view.Seq
		step := func(t *view.Tenure, state kv.Reader, turn kv.Turn) (kv.Batch, bool) {
			if t.Forfeits(h.Epoch, slots) && t.Move != keptFor {
				next = turn.Position.Seq
				return nil, false
			}
			return settle(t, state, turn)
		}
		t, err := m.take(step)
		for err == nil && t.Forfeits(h.Epoch, slots) { // The entry has only forgotten some transfers.
			t, err = m.take(step)
		}
		if err != errStepRefused || next == 0 {
			return err
		}
		if err := m.awaitApplied(func(view.Tenure) bool { return m.Applied().Seq+1 >= next }); err != nil {
			return err
		}
		if err := m.KeepState(); err != nil {
			return err
		}
		m.keptFor = t.Move
		return nil
	}
}

// forgettingForfeited has a settlement that forfeits slots also take their transfers out of the outbox. The slots' owner
// has never taken the goods, and takes a repeat as new. Until the settlement the courier holds those transfers back.
// If they are too many for one entry, the step only forgets some, and must be taken again.
func forgettingForfeited(settle Step, epoch view.Epoch, slots view.Range) Step {
	return func(t *view.Tenure, state kv.Reader, turn kv.Turn) (kv.Batch, bool) {
		before := *t
		effects, applies := settle(t, state, turn)
		if !applies || !before.Forfeits(epoch, slots) {
			return effects, applies
		}
		forgotten, more := command.ForgetTransfersFrom(state, before.Move.Slots)
		if more {
			*t = before
			return forgotten, true
		}
		return append(effects, forgotten...), true
	}
}
