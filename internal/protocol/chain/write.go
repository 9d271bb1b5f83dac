package chain

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Writes wait at the head while so many bytes of its entries are not yet applied.
const maxUnappliedBytes = 4 << 20

// MaxEffects is the most that the head logs in one entry (W1). Commands keep far below it. But should one fail to,
// an entry that no peer takes would stop its chain for good.
const MaxEffects = 20 << 20

type writes struct {
	held []heldWrite // not yet executed, oldest first
	long *LongWrite  // comes before those, and holds them up
	owed []owedReply // executed and waiting for the commit, in the order of their entries
	// undone are executed writes whose entries this view has cut. If it opens,
	// they certainly never happened, and can be sent to the new head.
	undone []owedReply
	// overlay has, at the head, the effects of the entries up to overlaid that are not yet applied, but for huge ones.
	overlay  *kv.Overlay
	overlaid view.Seq // see updateOverlay
	lastHuge view.Seq // see isHuge
	// watches follows, at the head, the keys that clients have watched (W9). A long write has it on loan too.
	watches *kv.Watches
	// logHeld is set while a backup takes its cut (B1).
	logHeld bool
	// budget is what is left of EventBudget.
	budget  kv.Budget
	arrears arrears
}

type heldWrite struct {
	Write
	deadline Time
	question uint64 // the first majority question sent after the write arrived (W5)
}

// owedReply is a write that has run, and whose client has not been answered yet.
type owedReply struct {
	heldWrite
	restsOn view.Seq // the newest entry that the reply depends on, which must commit first
	logged  bool     // restsOn is the write's own entry
	ranIn   view.Number
}

// Write takes a client's request, if this is the head.
func (r *Replica) Write(now Time, w Write) {
	r.observe(now)
	if !r.isHead() {
		w.Done(ErrElsewhere)
		return
	}
	deadline := min(r.deadline(), r.majorityDeadline())
	if _, is := w.(PatientWrite); is {
		deadline = r.now + copyPatience
	}
	r.held = append(r.held, heldWrite{w, deadline, r.lastMajorityQuestion + 1})
	if r.needsMajority() {
		r.askAhead()
	}
	r.flow()
	if r.now >= deadline {
		r.expireWrites()
	}
}

// runWrites executes the held writes that the rules allow, in order.
func (r *Replica) runWrites() {
	if r.logHeld || !r.isHead() || r.blockage() != "" || !r.finishLong() {
		return
	}
	r.doDuties()
	if r.dutiesCatchUp() {
		return
	}
	r.budget = EventBudget
	ran, forwarded := 0, r.log.bytes
	for _, w := range r.held {
		if r.backlogged() || r.aboutToUnseal() || r.awaitsHuge() || r.long != nil || r.awaitsMajority(w) {
			break
		}
		if r.log.bytes-forwarded > MaxMessageBytes { // The links know only of what they have been given.
			r.forward()
			forwarded = r.log.bytes
		}
		if r.awaitsLink() {
			break
		}
		r.execute(w)
		ran++
	}
	r.held = slices.Delete(r.held, 0, ran)
}

// backlogged reports whether the head should log no more until the disks have caught up.
func (r *Replica) backlogged() bool { return r.log.bytes > maxUnappliedBytes || r.host.Overloaded() }

// execute runs a write against the newest state, committed or not, and logs its effects (W1).
func (r *Replica) execute(w heldWrite) {
	if r.sealedTo(w.Write) {
		w.Done(r.whySealed())
		return
	}
	if !r.mayRun(w) {
		return
	}
	r.updateOverlay()
	state, turn := r.host.Underlay(), r.clientsTurn()
	effects := w.Execute(r.overlay.Over(state), turn)
	if !finishReading(state) {
		w.Done(ErrDamaged)
		return
	}
	if r.budget.Spent() {
		r.startLong(w, turn)
	} else {
		r.logEffects(w, effects, turn.Time)
	}
}

// finishReading closes the state, and reports whether what it showed is true (D1).
func finishReading(state kv.Reading) bool {
	defer state.Close()
	return state.Err() == nil
}

func (r *Replica) logEffects(w heldWrite, effects kv.Batch, at kv.Timestamp) {
	if len(effects) > MaxEffects {
		w.Done(ErrTooLarge)
		return
	}
	if len(effects) > 0 {
		r.append(effects, at)
	}
	r.owed = append(r.owed, owedReply{w, r.log.last().Seq, len(effects) > 0, r.view.Number})
}

// append makes the next entry. Only the head does.
func (r *Replica) append(effects kv.Batch, at kv.Timestamp) {
	last := r.log.last()
	entry := kv.Entry{Position: view.Position{View: r.view.Number, Seq: last.Seq + 1}, PrevView: last.View, Time: at, Effects: effects}
	r.noteLogged(entry)
	r.persist(entry)
	for _, d := range r.duties {
		d.Logged(entry)
	}
}

// releaseReplies answers the writes whose entries have committed (W4). A write that changed nothing
// is in effect a read, and so needs the lease too (R1), or else that a write which ran after it in its view has committed.
// In a chain that is short of a member, the manager must also have confirmed its majority (W5), even if the chain was whole when the write was logged.
func (r *Replica) releaseReplies() {
	if len(r.undone) > 0 && r.isOpen() {
		for _, w := range r.undone {
			w.Done(ErrElsewhere)
		}
		r.undone = nil
	}
	if len(r.owed) == 0 || r.owed[0].restsOn > r.log.committed {
		return
	}
	var newest owedReply // of those whose own entries have committed
	for i := 0; i < len(r.owed) && r.owed[i].restsOn <= r.log.committed; i++ {
		if r.owed[i].logged {
			newest = r.owed[i]
		}
	}
	r.owed = slices.DeleteFunc(r.owed, func(w owedReply) bool {
		followed := w.restsOn < newest.restsOn && w.ranIn == newest.ranIn
		due := w.restsOn <= r.log.committed && (w.logged || followed || r.hasLease()) && !r.awaitsMajority(w.heldWrite)
		if due {
			w.Done(nil)
		}
		return due
	})
}

// expireWrites gives up on the writes whose time has run out, unless their queue is moving.
func (r *Replica) expireWrites() {
	r.expireParked()
	if r.moving() {
		return
	}
	if w := r.long; w != nil && w.ran && r.now >= w.deadline {
		r.abandonLong(r.trouble())
	}
	r.held = slices.DeleteFunc(r.held, func(w heldWrite) bool {
		if r.now >= w.deadline {
			w.Done(r.trouble())
		}
		return r.now >= w.deadline
	})
	r.owed, r.undone = r.failReplies(r.owed, r.now), r.failReplies(r.undone, r.now)
}

// undoRepliesAfter sets aside the replies that rest on entries after seq (R5).
func (r *Replica) undoRepliesAfter(seq view.Seq) {
	if i := slices.IndexFunc(r.owed, func(w owedReply) bool { return w.restsOn > seq }); i >= 0 {
		r.undone = append(r.undone, r.owed[i:]...)
		r.owed = slices.Delete(r.owed, i, len(r.owed))
	}
}

// failReplies gives up on the replies that are due by then, and returns the rest.
func (r *Replica) failReplies(replies []owedReply, then Time) []owedReply {
	return slices.DeleteFunc(replies, func(w owedReply) bool {
		switch {
		case w.deadline > then:
			return false
		case w.logged:
			w.Done(ErrInDoubt) // W4: never UNAVAILABLE
		default:
			w.Done(r.trouble())
		}
		return true
	})
}

// changeHead follows this member's becoming the head, or ceasing to be.
// A former head that stays in the chain still owes its replies: if it sees an
// entry commit before that entry is cut, the write happened as it said.
func (r *Replica) changeHead() {
	r.abandonLong(ErrElsewhere)
	r.Tap(nil)
	for _, w := range r.held {
		w.Done(ErrElsewhere)
	}
	r.held = nil
	r.lastHuge, r.overlaid = 0, 0
	r.overlay = new(kv.Overlay) // A long write may still be reading the old one.
	r.watches = new(kv.Watches)
	r.takeUpDuties()
	r.majorityInFlight, r.unconfirmedSince = false, never
	if r.isHead() {
		for _, e := range r.log.entries {
			r.noteLogged(e)
		}
	}
}
