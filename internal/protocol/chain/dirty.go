package chain

import (
	"github.com/cespare/xxhash/v2"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// The Gate's table is small, so it takes some clean keys for dirty. In one region that costs a read a moment. Between regions,
// keys stay dirty for long enough to crowd the table, and each mistake would cost a trip to the tail. With a member silent, it
// would last for as long as the manager has no majority. In those two cases, a read that the Gate has stopped gets a second look (R1).

// dirtyKeys has, by the hash of a key, the newest entry that touches it, of those that are not applied and no later than upTo.
// It is made when a read needs it, so writes do not pay for it.
type dirtyKeys struct {
	keys    map[uint64]view.Seq
	groups  map[kv.Group]view.Seq
	anyKey  view.Seq // the newest of them all
	release view.Seq // which touches every key of its slots
	skipped view.Seq // the newest that is taken to touch every key, as the Gate does, which is allowed while no mate is silent
	upTo    view.Seq
	madeAt  view.Seq // the first upTo
}

// forget drops the set once all the entries that it began with are applied, or a chain that is never idle would grow it without end.
func (d *dirtyKeys) forget(applied view.Seq) {
	if d.keys != nil && d.madeAt <= applied {
		*d = dirtyKeys{}
	}
}

// updateDirty adds the entries that have been passed since the last look.
func (r *Replica) updateDirty() {
	passed := r.gate.newest(nil)
	r.dirty.forget(r.log.applied.Seq)
	if r.dirty.keys == nil || r.anySilent && r.dirty.skipped != 0 {
		r.dirty = dirtyKeys{keys: map[uint64]view.Seq{}, groups: map[kv.Group]view.Seq{}, upTo: r.log.applied.Seq, madeAt: passed}
	}
	for ; r.dirty.upTo < passed; r.dirty.upTo++ {
		e := r.log.between(r.dirty.upTo, passed)[0]
		if !r.anySilent && (isHuge(e) || releases(e)) {
			r.dirty.skipped = e.Seq
			continue
		}
		if releases(e) {
			r.dirty.release = e.Seq
		}
		for op := range e.Effects.Ops() {
			r.dirty.keys[xxhash.Sum64(op.Key)], r.dirty.groups[kv.GroupOf(op.Key)], r.dirty.anyKey = e.Seq, e.Seq, e.Seq
		}
	}
}

// newestExactly is Gate.newest without its false matches.
func (r *Replica) newestExactly(w *waitingRead) view.Seq {
	r.updateDirty()
	newest := r.dirty.skipped
	if r.dirty.release > r.log.applied.Seq && r.mayHaveLeft(w) {
		return max(newest, r.dirty.anyKey)
	}
	if group, ok := groupOf(w.Read); ok {
		return max(newest, r.dirty.groups[group])
	}
	keys := w.Keys()
	if keys == nil {
		return max(newest, r.dirty.anyKey)
	}
	for _, key := range keys {
		newest = max(newest, r.dirty.keys[xxhash.Sum64(key)])
	}
	return newest
}
