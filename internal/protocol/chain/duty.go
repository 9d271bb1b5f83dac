package chain

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Duty is work that a head does by itself, in entries that no client asked for (E2).
//
// A member gets new Duties each time that it becomes the head, so a Duty must find its work in the
// state, and may keep in memory only what saves it from looking. Its methods are called from
// inside the Replica, so they must not block or call back.
type Duty interface {
	// Due reports whether there may be work. It is asked at every tick, write and applied entry, so it must be quick.
	Due(kv.Turn) bool
	// Execute returns the next entry's effects, if any, from the newest state, committed or not.
	// It does no more than the turn's budget allows, and is not called again until that entry is applied.
	Execute(state kv.Reader, turn kv.Turn) kv.Batch
	// Logged shows it each entry that this head makes, its own included.
	Logged(kv.Entry)
}

// duty is a Duty of the present head.
type duty struct {
	Duty
	last view.Seq // its newest entry
}

// takeUpDuties follows this member's becoming the head, or ceasing to be.
func (r *Replica) takeUpDuties() {
	r.duties = nil
	if r.isHead() {
		for _, d := range r.newDuties() {
			r.duties = append(r.duties, duty{Duty: d})
		}
	}
}

// doDuties gives each duty one entry at a time, so that clients' writes never queue behind much of its work.
func (r *Replica) doDuties() {
	if !r.dutiesDue && len(r.held) == 0 || r.sealedWhole() { // A sealed chain holds half a backup.
		return
	}
	r.dutiesDue = false
	for i := range r.duties {
		d, turn := &r.duties[i], r.turn()
		if r.awaitsHuge() || d.last > r.log.applied.Seq || !d.Due(turn) || r.host.Overloaded() {
			continue
		}
		r.updateOverlay()
		r.budget = EventBudget
		state := r.host.State()
		effects := d.Execute(r.overlay.Over(state), turn)
		if !finishReading(state) {
			d.Duty = r.newDuties()[i] // What it remembers may be false too.
		} else if len(effects) > 0 && len(effects) <= MaxEffects {
			r.append(effects, turn.Time)
			d.last = r.log.last().Seq
		}
	}
}

// arrears is the time that a long write has taken from the duties, which log nothing until its entry is applied.
type arrears struct {
	owed  bool
	since Time // when the write began
	until Time // when the duties have had their time back; 0 until they can work again
}

// dutiesCatchUp reports whether writes must wait for the duties, after a long write. With one entry between any two
// of those, expiry would fall ever further behind. The wait is no longer than the write was, and too short to fail a request.
func (r *Replica) dutiesCatchUp() bool {
	a := &r.arrears
	if !a.owed || r.awaitsHuge() {
		return false
	}
	if took := r.now - a.since; a.until == 0 && took > TickEvery { // Only a tick may end the wait.
		a.until = r.now + min(took, r.patience/4)
	}
	a.owed = r.now < a.until && r.isBehind(r.turn())
	return a.owed
}

// turn describes the entry that the head would make now.
func (r *Replica) turn() kv.Turn {
	next := view.Position{View: r.view.Number, Seq: r.log.last().Seq + 1}
	at, doubt := r.clock.Read().At(r.now)
	return kv.Turn{Position: next, Time: at, Doubt: doubt, Steady: r.now, Budget: &r.budget, Format: r.settings.Format,
		Restart: r.view.Restart, Chain: r.chain, Chains: r.settings.ChainsAtInit()}
}

// clientsTurn also says whether a duty has work left, and whether a disk is nearly full.
func (r *Replica) clientsTurn() kv.Turn {
	turn := r.turn()
	turn.Overdue, turn.Watches = r.isBehind(turn), r.watches
	turn.Restoring = r.sealed
	turn.Micros = r.micros.next(turn.Time)
	turn.FullMember, turn.Exhausted = r.fullMember()
	return turn
}

func (r *Replica) isBehind(turn kv.Turn) bool {
	return !r.sealedWhole() && slices.ContainsFunc(r.duties, func(d duty) bool { return d.Due(turn) })
}
