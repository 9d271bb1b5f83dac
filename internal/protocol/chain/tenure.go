package chain

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A chain serves only the slots that its own state gives it (S1). Package move makes the entries that change those,
// which are called steps here. This file has what a member does about them.

type tenancy struct {
	tenure     view.Tenure // as applied
	released   view.Move   // see HearReleased
	unacquired targetsWord
	// parked are the writes whose slots are changing hands, oldest first. Other slots' writes pass them.
	parked []heldWrite
	// draining are the slots from which no transfer may begin, so that those under way can end before a freeze.
	draining view.Range
	// slowed are the slots whose writes wait, so that their copy can gain on them.
	slowed    view.Range
	hasTenure bool // in its state; if not, tenure is the first
	tap       func([]kv.Entry)
}

// Slotted is a Read or a Write for one slot.
type Slotted interface{ Slot() view.Slot }

// TransferWrite is a Write that begins a transfer, or one that is needed to end it.
type TransferWrite struct {
	Write
	At     view.Slot
	Begins bool
}

// Slot makes it Slotted.
func (w TransferWrite) Slot() view.Slot { return w.At }

// PatientWrite is a Write of a copy's. No client waits for it, and if it failed the whole copy would start again. So it outlasts a stall.
type PatientWrite struct{ Write }

const copyPatience = 30 * time.Second

// Served returns the slots that may be read. It must come after Admit, or after the Ready of a read that is not Slotted.
func (g *Gate) Served() view.Range {
	packed := g.served.Load()
	return view.Range{First: view.Slot(packed >> 16), Last: view.Slot(packed)}
}

// Tenure returns what the applied state says of the chain's slots.
func (r *Replica) Tenure() view.Tenure { return r.tenure }

func (r *Replica) readTenure(state kv.Reader) {
	r.tenure, r.hasTenure = kv.TenureOf(state)
	r.lastStep = 0
	r.noteSteps(r.log.entries)
	r.publishSlots()
}

func (r *Replica) publishSlots() {
	if !r.hasTenure { // A rebuild may correct the number of chains that the cluster began with (M5).
		r.tenure = view.FirstTenure(r.chain, r.settings.ChainsAtInit())
	}
	served := r.view.Restart.Served(&r.tenure)
	r.gate.served.Store(uint32(served.First)<<16 | uint32(served.Last))
}

func isStep(e kv.Entry) bool { return kv.IsMoveStep(e.Effects) }

func (r *Replica) noteSteps(logged []kv.Entry) {
	for _, e := range logged {
		if isStep(e) {
			r.lastStep = max(r.lastStep, e.Seq)
		}
	}
}

// hasStep reports whether the log has a step that matches, and is not applied yet.
func (r *Replica) hasStep(match func(view.Tenure) bool) bool {
	return r.lastStep > r.log.applied.Seq && slices.ContainsFunc(r.log.entries, func(e kv.Entry) bool {
		if !isStep(e) {
			return false
		}
		t, _ := kv.TenureIn(e.Effects)
		return match(t)
	})
}

// releases reports whether an entry gives slots up. It then makes every key dirty (S4).
func releases(e kv.Entry) bool {
	if !isStep(e) {
		return false
	}
	t, _ := kv.TenureIn(e.Effects)
	return t.Stage == view.Released
}

// carriesRows reports whether an entry only installs or drops rows of slots that the chain does not serve.
func carriesRows(e kv.Entry) bool { return kv.CarriesRows(e.Effects) }

// touchShared is touchKeys for an entry that carriesRows. It leaves out the slots' own keys, since any read of
// those waits for a step. They are hundreds, and would fill the gate and send all of the chain's reads to the tail.
func (g *Gate) touchShared(e kv.Entry) {
	for op := range e.Effects.Ops() {
		if op.Kind == kv.Forget || !hasSlot(op.Key) {
			g.touch(xxhash.Sum64(op.Key), e.Seq)
		}
	}
}

func hasSlot(key []byte) bool {
	return key[0] == kv.SpaceData || key[0] == kv.SpaceReceipt || key[0] == kv.SpaceTimed || key[0] == kv.SpaceIDList
}

// upToStep has each step applied, and its tickets voided, before any later entry can drop rows.
func (r *Replica) upToStep(upTo view.Seq) view.Seq {
	if r.lastStep > r.log.applied.Seq {
		if i := slices.IndexFunc(r.log.entries, isStep); i >= 0 {
			return min(upTo, r.log.entries[i].Seq)
		}
	}
	return upTo
}

// followApplied must come before the gate learns that the entries are applied.
func (r *Replica) followApplied(upTo view.Seq) {
	if r.tapped {
		r.tap(r.log.between(r.log.applied.Seq, upTo))
	}
	if r.lastStep <= r.log.applied.Seq {
		return
	}
	if last := r.log.between(upTo-1, upTo)[0]; isStep(last) {
		r.tenure, r.hasTenure = kv.TenureIn(last.Effects)
		r.host.Changed() // The node must know where the slots have gone before a request is turned away.
		r.publishSlots()
		if r.tenure.Stage == view.Released || r.tenure.Stage == view.Cancelled {
			r.gate.renew()
		}
		r.unpark()
	}
}

// mayRun reports whether the head may run a write now. If not, it has parked it or turned it away (S1, S2).
func (r *Replica) mayRun(w heldWrite) bool {
	slotted, ok := w.Write.(Slotted)
	if !ok {
		return true
	}
	switch slot := slotted.Slot(); {
	case r.changesHands(slot), r.waitsForDrain(w.Write, slot):
		r.parked = append(r.parked, w)
	case !r.gate.Served().Has(slot):
		w.Done(ErrElsewhere)
	default:
		return true
	}
	return false
}

func (r *Replica) changesHands(slot view.Slot) bool {
	if t := &r.tenure; (t.Stage == view.Frozen || t.Stage == view.Ready) && t.Move.Slots.Has(slot) {
		return true
	}
	return r.hasStep(func(t view.Tenure) bool { return t.Stage == view.Frozen && t.Move.Slots.Has(slot) })
}

func (r *Replica) waitsForDrain(w Write, slot view.Slot) bool {
	if !r.tapped || !r.draining.Has(slot) && !r.slowed.Has(slot) {
		return false
	}
	if transfer, ok := w.(TransferWrite); ok {
		return transfer.Begins
	}
	return r.slowed.Has(slot) || slices.ContainsFunc(r.parked, func(earlier heldWrite) bool { return earlier.Write.(Slotted).Slot() == slot }) // P1
}

func (r *Replica) unpark() {
	r.held, r.parked = slices.Insert(r.held, 0, r.parked...), nil
}

// ErrMoving ends a request whose slot has been changing hands for too long.
const ErrMoving TryAgain = "the slot is moving to another chain, and one of the two cannot commit"

func (r *Replica) expireParked() {
	r.parked = slices.DeleteFunc(r.parked, func(w heldWrite) bool {
		if r.now >= w.deadline {
			w.Done(ErrMoving)
		}
		return r.now >= w.deadline
	})
}

// admit ends a read for which the state is current, unless its slot is about to arrive.
func (r *Replica) admit(w *waitingRead) bool {
	slotted, ok := w.Read.(Slotted)
	switch t := &r.tenure; {
	case !ok || r.gate.Served().Has(slotted.Slot()):
	case t.Stage == view.Ready && t.Move.Slots.Has(slotted.Slot()) && r.servesUnacquired():
	case !t.Move.Slots.Has(slotted.Slot()) || t.Stage != view.Ready && !r.hasStep(func(view.Tenure) bool { return true }):
		w.Ready(0, ErrElsewhere)
		return true
	case r.now >= w.deadline:
		w.Ready(0, ErrMoving)
		return true
	default:
		return false
	}
	w.Ready(Ticket(r.gate.generation.Load()), nil)
	return true
}

// servesUnacquired is S5. A source releases only for the last Ready that has committed, and every member's log has that.
// So unless this log has a later step, the state has the rows as they were released.
func (r *Replica) servesUnacquired() bool {
	return r.released == r.tenure.Move && !r.view.Restart.Doubts(&r.tenure) &&
		!r.hasStep(func(t view.Tenure) bool { return t.Stage != view.Acquired })
}

// HearReleased tells a member of either chain that the source has committed its release.
func (r *Replica) HearReleased(now Time, move view.Move) {
	r.observe(now)
	r.released, r.readsMayMove = move, true
	r.flow()
}

// Tap shows a head's entries to a function as they are applied, and then nil, once another tap or head takes over.
// The function must not block. Tap reports whether this is the head.
func (r *Replica) Tap(tap func([]kv.Entry)) bool {
	if r.tapped {
		r.tap(nil)
	}
	r.tap, r.tapped, r.draining, r.slowed = tap, tap != nil && r.isHead(), view.NoSlots, view.NoSlots
	r.unpark()
	return r.tapped
}

// Drain holds back new transfers from some slots, for as long as the tap lasts at most.
func (r *Replica) Drain(now Time, slots view.Range) {
	r.observe(now)
	r.draining = slots
	r.unpark()
	r.flow()
}

// Slow is Drain for every write but those that end a transfer.
func (r *Replica) Slow(now Time, slots view.Range) {
	r.slowed = slots
	r.Drain(now, r.draining)
}
