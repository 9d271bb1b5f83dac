package command

import (
	"github.com/cespare/xxhash/v2"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// lastTag is the hash tag of a request's latest key. A request's keys nearly always share one, which is then hashed once.
type lastTag struct {
	name    []byte // nil if the key has none
	hash    uint64
	slot    view.Slot
	changes int32 // how often it has been worked out
}

// moveTo takes the request's next key, and keeps a part of it.
func (t *lastTag) moveTo(key []byte) {
	switch name := view.TagOf(key); {
	case name == nil:
		*t = lastTag{slot: view.SlotOf(key), changes: t.changes + 1}
	case string(name) != string(t.name):
		*t = lastTag{name, xxhash.Sum64(name), view.SlotOfTag(name), t.changes + 1}
	}
}

// isOnly reports whether all of the request's keys have this tag.
func (t *lastTag) isOnly() bool { return t.changes == 1 && t.name != nil }

// appendKey appends the kv key of the latest key.
func (t *lastTag) appendKey(out, name []byte) []byte {
	first, last := CursorAt(t.slot), CursorAt(t.slot+1)-1
	if t.name != nil {
		first, last = placesOfTagHash(t.slot, t.hash)
	}
	return append(appendKeyPlace(out, first|xxhash.Sum64(name)>>(64-keyHashBits)&(last-first)), name...)
}
