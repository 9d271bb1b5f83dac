package command

import (
	"encoding/binary"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Every write that makes or removes a key changes the chain's count of keys. A statistic must not stop those writes,
// so while damage has taken the count, they count under another key. The sum is right again if a good copy turns up.

// Size returns the number of users' keys in one chain.
func Size(state kv.Reader) int64 { return countIn(state, sizeKey) + countIn(state, sizeChangeKey) }

// UnexpiredSize is Size for DBSIZE, which must count no key that is overdue (E3).
func UnexpiredSize(state kv.Reader, clock kv.Clock, served view.Range) (int64, error) {
	kv.MeetTogether(state, scheduleKey, sizeKey, sizeChangeKey)
	return Size(state), AnyOverdueIn(state, clock, served)
}

func countIn(state kv.Reader, key []byte) int64 {
	stored, _ := state.Get(key, nil)
	count, _ := binary.Varint(stored)
	return count
}

// storeSize adds the keys that a write has made to the count.
func (x *execution) storeSize() {
	key := sizeKey
	if kv.IsLost(x.state, sizeKey) {
		key = sizeChangeKey
	}
	x.value = binary.AppendVarint(x.value[:0], countIn(x.state, key)+x.keysAdded)
	x.draft.add(kv.Op{Kind: kv.Put, Key: key, Value: x.value})
}

// addToSize returns the effect that changes the count, for an entry that makes and removes no key of the chain's own.
func addToSize(state kv.Reader, keys int64) kv.Batch {
	x := beginWrite(state, kv.Turn{})
	x.keysAdded = keys
	return x.finishWrite()
}
