package chain

import (
	"math"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// A chain that cannot commit cannot expire keys either. Once that has lasted longer than a failover,
// the deadlines that pass are stranded, and reads that would show their keys are refused (E3).

const allStranded = math.MaxInt64

// Stranded returns the last deadline that an outage may have kept the head from enforcing, or 0.
func (g *Gate) Stranded() kv.Timestamp { return kv.Timestamp(g.stranded.Load()) }

// BlockedFor is how long this member had known that the chain cannot commit, when it last looked.
func (r *Replica) BlockedFor() Time { return r.blockedFor }

// noteStranded keeps an outage's deadlines stranded for a while after it, since the head has yet to delete their keys.
func (r *Replica) noteStranded() {
	r.blockedFor = max(0, r.now-r.blockedSince)
	switch stranded := r.gate.Stranded(); {
	case r.blockedFor >= r.patience:
		r.gate.stranded.Store(allStranded)
	case stranded == allStranded:
		ended, _ := r.clock.Read().At(r.now)
		r.gate.stranded.Store(int64(ended))
		r.strandedUntil = r.now + r.patience
	case stranded != 0 && r.now >= r.strandedUntil:
		r.gate.stranded.Store(0)
	}
}
