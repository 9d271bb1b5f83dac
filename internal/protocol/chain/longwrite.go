package chain

import (
	"github.com/tallow-arcade/picket/internal/model/kv"
)

// EventBudget is how much work writes may do within one event: a few milliseconds' worth.
const EventBudget kv.Budget = 1024

// LongWrite is a write that is too much work to run inside the Replica. One SADD can name
// 300,000 members, and a head that spent seconds on it would answer no ask for a promise,
// and be removed. So the Host runs it aside, while the Replica goes on with other events.
//
// The head logs nothing else meanwhile. The state that the write sees is thus still the
// newest when its effects are logged (W1).
type LongWrite struct {
	heldWrite
	turn kv.Turn
	// overlay is on loan from the head, which must not change it until the write has run.
	// The entries that are applied meanwhile wait in applied, to be removed from it then.
	overlay *kv.Overlay
	applied []kv.Entry

	effects kv.Batch
	ran     bool
	spoiled bool // it met damage (D1)
}

// Run executes the write against the applied state. It may be called while the Replica handles events.
func (w *LongWrite) Run(state kv.Reading) {
	w.effects = w.Execute(w.overlay.Over(state), w.turn)
	w.spoiled = state.Err() != nil
}

func (r *Replica) startLong(w heldWrite, turn kv.Turn) {
	turn.Budget = nil
	r.long = &LongWrite{heldWrite: w, turn: turn, overlay: r.overlay}
	r.host.RunAside(r.long)
}

// Ran says that LongWrite.Run has returned.
func (r *Replica) Ran(now Time, w *LongWrite) {
	r.observe(now)
	if w != r.long {
		w.Done(ErrElsewhere) // This member has ceased to be the head since, if only for a time.
		return
	}
	w.ran = true
	r.removeFromOverlay(w.applied)
	if w.spoiled {
		r.abandonLong(ErrDamaged)
	}
	r.advance()
}

// finishLong logs the long write if the rules allow, and reports whether it is out of the way.
func (r *Replica) finishLong() bool {
	if w := r.long; w != nil && w.ran && !r.awaitsMajority(w.heldWrite) {
		r.long = nil
		r.logEffects(w.heldWrite, w.effects, w.turn.Time)
		r.arrears = arrears{owed: true, since: w.turn.Steady}
	}
	return r.long == nil
}

// abandonLong forgets the long write. One that is still running hears of that in Ran.
func (r *Replica) abandonLong(err error) {
	if r.long != nil && r.long.ran {
		r.long.Done(err)
	}
	r.long = nil
}

// maxOpsInside is how many of an entry's ops the Replica goes through within an event.
const maxOpsInside = 8192

// isHuge reports whether an entry has more. The overlay leaves such an entry out, and the head runs
// no write until it is applied. The Gate and the watches take it to touch every key.
func isHuge(e kv.Entry) bool {
	if len(e.Effects) <= maxOpsInside {
		return false
	}
	ops := 0
	for range e.Effects.Ops() {
		if ops++; ops > maxOpsInside {
			break
		}
	}
	return ops > maxOpsInside
}

func (r *Replica) awaitsHuge() bool { return r.log.applied.Seq < r.lastHuge }

// noteLogged follows each entry in the head's log.
func (r *Replica) noteLogged(e kv.Entry) {
	if isHuge(e) {
		r.lastHuge = e.Seq
		r.watches = new(kv.Watches)
	} else {
		r.watches.Note(e)
	}
}

// updateOverlay comes before anything runs against the newest state (W1), and
// no sooner: most entries are applied before their chain's next write comes.
func (r *Replica) updateOverlay() {
	last := r.log.last().Seq
	for _, e := range r.log.between(max(r.overlaid, r.log.applied.Seq), last) {
		if !isHuge(e) {
			r.overlay.Add(e.Seq, e.Effects)
		}
	}
	r.overlaid = last
}

func (r *Replica) removeFromOverlay(applied []kv.Entry) {
	if r.long != nil && !r.long.ran {
		r.long.applied = append(r.long.applied, applied...)
		return
	}
	if len(applied) > 0 && applied[0].Seq <= r.overlaid {
		r.overlay.Remove(applied[len(applied)-1].Seq)
	}
}
