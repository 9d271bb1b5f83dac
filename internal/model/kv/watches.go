package kv

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// WatchesKept is how many other keys must be watched on a chain before its head may forget one.
const WatchesKept = 8192

// Watches is how a head tells whether a key has changed since a WATCH (W9). Keys have no versions, which
// every write would pay for. The head follows only the keys that somebody has watched, in memory alone.
//
// Invariant: if a key is listed with a version, no later entry of this head's log touches it.
// That holds whatever is left out, so keys can be forgotten at any time, and a new head starts with none.
// Nobody has to say when a WATCH has ended. Keys that share a hash count as one, which is safe too.
//
// The zero Watches is empty. It is not safe for concurrent use.
type Watches struct {
	recent, older map[uint64]Version // a key is in at most one
}

// Version stands for a position in the log. Later ones are higher.
type Version uint64

// VersionOf returns a position's. A chain that is restored counts its entries afresh, but not its views.
// So all that it then does is later than a WATCH from before.
func (w *Watches) VersionOf(p view.Position) Version {
	return Version(p.View)<<36 + Version(p.Seq) // A Seq that outgrows its bits keeps the order.
}

// Add starts to follow a key, if need be. last is the newest entry that Note has seen or need not see.
func (w *Watches) Add(key []byte, last Version) {
	hash := xxhash.Sum64(key)
	if list := w.listOf(hash); list != nil {
		last = list[hash]
		delete(list, hash)
	}
	if w.recent == nil || len(w.recent) >= WatchesKept {
		w.recent, w.older = map[uint64]Version{}, w.recent
	}
	w.recent[hash] = last
}

// Note must see every new entry. For one with no effects it does not look at the Watches, which may be on loan.
func (w *Watches) Note(e Entry) {
	if len(e.Effects) == 0 || w.recent == nil {
		return
	}
	for op := range e.Effects.Ops() {
		if op.Kind == Delete && bytes.Equal(op.Key, ClosedKey) { // Slots may be back from a chain whose writes are in no entry here.
			*w = Watches{}
			return
		}
		hash := xxhash.Sum64(op.Key)
		if list := w.listOf(hash); list != nil {
			list[hash] = w.VersionOf(e.Position)
		}
	}
}

// Unchanged reports whether it is certain that no entry after since touches the key.
func (w *Watches) Unchanged(key []byte, since Version) bool {
	hash := xxhash.Sum64(key)
	changed, listed := w.listOf(hash)[hash]
	return listed && changed <= since
}

func (w *Watches) listOf(hash uint64) map[uint64]Version {
	if _, found := w.recent[hash]; found {
		return w.recent
	} else if _, found := w.older[hash]; found {
		return w.older
	}
	return nil
}
