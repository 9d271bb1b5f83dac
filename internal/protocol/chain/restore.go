package chain

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// A backup is restored through the log, in many entries. From when a replica logs
// the first until it has applied the last, it is sealed: it serves no client.
// If just one hash tag is restored, it refuses only the reads that could see that tag, and writes check for themselves (B3).

// ErrRestoringTag refuses a read of that tag, or of the whole chain.
const ErrRestoringTag TryAgain = "a hash tag that this request could see is being restored from a backup"

// RestoreWrite is a step of a restore, and the only Write that a sealed chain takes.
type RestoreWrite interface {
	Write
	Restores()
}

func (r *Replica) sealedTo(w Write) bool {
	if !r.sealedWhole() {
		return false
	}
	_, restores := w.(RestoreWrite)
	return !restores
}

// aboutToUnseal reports whether the log has the restore's last step. The head may have answered that already (W4),
// so clients wait until it is applied here: a refusal would say that a finished restore goes on.
func (r *Replica) aboutToUnseal() bool {
	if !r.sealed || r.sealUnknown {
		return false
	}
	for _, e := range slices.Backward(r.log.entries) {
		if at, isStep := kv.RestorationIn(e.Effects); isStep {
			return !at.UnderWay()
		}
	}
	return false
}

// whySealed is what a sealed replica tells clients.
func (r *Replica) whySealed() TryAgain {
	if r.sealUnknown {
		return ErrDamaged
	}
	if !r.sealedWhole() {
		return ErrRestoringTag
	}
	return ErrRestoring
}

// sealedWhole reports whether the seal is for more than one hash tag.
func (r *Replica) sealedWhole() bool { return r.sealed && r.gate.sealedTag.Load() == nil }

// sealedToRead reports whether a read could see a part of what is being restored.
func (r *Replica) sealedToRead(read Read) bool {
	if !r.sealed || r.sealedWhole() {
		return r.sealed
	}
	if group, ok := groupOf(read); ok {
		return r.gate.sealedTag.Load().MayBeIn(group)
	}
	return r.gate.isSealedTo(read.Keys())
}

// restorationsIn returns where each step of a restore among the entries leaves the chain.
func restorationsIn(entries []kv.Entry) (steps []kv.Restoration) {
	for _, e := range entries {
		if at, isStep := kv.RestorationIn(e.Effects); isStep {
			steps = append(steps, at)
		}
	}
	return steps
}

// commonTag returns nil unless all the steps restore the same one hash tag.
func commonTag(steps []kv.Restoration) (common *kv.TagHash) {
	for _, at := range steps {
		tag, ok := at.Tag()
		if !ok || common != nil && *common != tag {
			return nil
		}
		common = &tag
	}
	return common
}

func (r *Replica) isSealedFor(tag *kv.TagHash) bool {
	sealed := r.gate.sealedTag.Load()
	return tag != nil && sealed != nil && *tag == *sealed
}

// widenSeal comes before entries are logged.
func (r *Replica) widenSeal(entries []kv.Entry) {
	steps := restorationsIn(entries)
	switch tag := commonTag(steps); {
	case len(steps) == 0:
	case r.sealed && !r.isSealedFor(tag):
		r.seal(nil)
	default:
		r.seal(tag)
	}
}

// seal closes one hash tag, or with nil the whole chain. It voids the tickets too, since a read that holds one may run at any later time.
func (r *Replica) seal(tag *kv.TagHash) {
	r.sealed, r.readsMayMove = true, true
	if !r.isSealedFor(tag) {
		r.gate.generation.Store(0)
		r.gate.sealedTag.Store(tag)
		r.openGate()
	}
}

// reviewSeal works the seal out afresh, from the log and the state.
func (r *Replica) reviewSeal() {
	state, steps := r.host.State(), restorationsIn(r.log.entries)
	if at := kv.RestorationOf(state); at.UnderWay() {
		steps = append(steps, at)
	}
	r.readTenure(state)
	r.sealUnknown = !finishReading(state)
	switch {
	case r.sealUnknown:
		r.seal(nil)
	case len(steps) > 0:
		r.seal(commonTag(steps))
	default:
		r.sealed = false
		r.gate.sealedTag.Store(nil)
		r.openGate()
	}
}
