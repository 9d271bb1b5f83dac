package chain

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/kv"
)

// A backup is restored through the log, in many entries. From when a replica logs
// the first until it has applied the last, it is sealed: it serves no client.

// RestoreWrite is a step of a restore, and the only Write that a sealed chain takes.
type RestoreWrite interface {
	Write
	Restores()
}

func (r *Replica) sealedTo(w Write) bool {
	if !r.sealed {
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
	return ErrRestoring
}

func hasRestoreStep(entries []kv.Entry) bool {
	return slices.ContainsFunc(entries, func(e kv.Entry) bool { return kv.IsRestoreStep(e.Effects) })
}

// seal voids the tickets too, since a read that holds one may run at any later time.
func (r *Replica) seal() {
	r.sealed, r.readsMayMove = true, true
	r.gate.generation.Store(0)
}

// reviewSeal works the seal out afresh, from the log and the state.
func (r *Replica) reviewSeal() {
	state := r.host.State()
	underWay := kv.RestorationOf(state).UnderWay()
	r.readTenure(state)
	r.sealUnknown = !finishReading(state)
	if underWay || r.sealUnknown || hasRestoreStep(r.log.entries) {
		r.seal()
	} else {
		r.sealed = false
		r.openGate()
	}
}
