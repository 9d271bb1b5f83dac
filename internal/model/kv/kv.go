// Package kv is the shape of a chain's state, as commands see it and as the
// store keeps it: ordered keys, each with ordered fields, each with a value.
// A key exists while it has a field. Both orders are bytewise.
package kv

// A key's first byte is its space. The store may treat spaces differently.
const (
	// SpaceChain holds a few small keys about the chain itself.
	SpaceChain byte = 'c'
	// SpaceData holds users' keys. They are read often, and worth caching.
	SpaceData byte = 'd'
	// SpaceExpiry holds one key, whose fields list the keys that have deadlines, in order of time.
	SpaceExpiry byte = 'e'
	// SpaceTombstone marks the hash tags that have been erased.
	SpaceTombstone byte = 'g'
	// SpaceIDList has a key for each hash tag, whose fields are the tag's request IDs in SpaceReceipt.
	SpaceIDList byte = 'i'
	// SpaceReceipt holds request IDs that are remembered for good.
	// Here and in SpaceTimed a key mostly has just the empty field, and most lookups miss.
	SpaceReceipt byte = 'r'
	// SpaceTimed holds request IDs that carry a time, oldest first (W6).
	SpaceTimed byte = 't'
)

// HorizonKey has what every request with an ID reads: the horizon (W6), and the count of erasures.
var HorizonKey = []byte{SpaceChain, 'h'}

// Reader reads one chain's state. It returns no errors: see Reading.Err.
// No method keeps its arguments. A slice that Get returns
// stays valid until the Reader is closed, and one passed to yield until yield
// returns. The caller must not change them, nor use the Reader inside yield.
type Reader interface {
	Get(key, field []byte) (value []byte, ok bool)
	// FirstByte is Get for a caller that needs only the first byte, which is 0 for an empty value. It never reads a large value.
	FirstByte(key, field []byte) (first byte, ok bool)
	// Fields yields the key's fields that are at least from, in order.
	Fields(key, from []byte, yield func(field, value []byte) bool)
	// Keys yields the keys of from's space that are at least from, in order.
	Keys(from []byte, yield func(key []byte) bool)
}

// First makes the results of Get those of FirstByte.
func First(value []byte, ok bool) (byte, bool) {
	if len(value) == 0 {
		return 0, ok
	}
	return value[0], ok
}

// Reading is a Reader of committed state that must be closed. It shows each key as of one
// instant. The keys that were named when it was opened all belong to the same instant.
// So do those that it lists, together with all that it first meets after that.
type Reading interface {
	Reader
	// Err is not nil once the reading has met damage on this node's disk. What it has shown may then be
	// false, so the caller must ask before it acts on any of it. The damage is mended from a peer meanwhile.
	Err() error
	Close()
}

// IsLost reports whether the state is known to have lost a key to damage. Unlike a read of that key, this spoils no Reading.
func IsLost(state Reader, key []byte) bool {
	knows, ok := state.(interface{ Lost(key []byte) bool })
	return ok && knows.Lost(key)
}

// MeetTogether has a Reading show these keys, which it has not met yet, as of one instant.
// That instant has all of every entry of which the Reading has shown a part.
func MeetTogether(state Reader, keys ...[]byte) {
	if reading, ok := state.(interface{ MeetTogether(keys [][]byte) }); ok {
		reading.MeetTogether(keys)
	}
}

// ChargeTo has the state charge a budget for the deleted fields that its listings pass over. Their number differs
// from node to node, so it may decide where a request runs, but must count toward none of its limits.
func ChargeTo(state Reader, budget *Budget) {
	if charges, ok := state.(interface{ ChargeTo(*Budget) }); ok {
		charges.ChargeTo(budget)
	}
}

// IsDamaged reports whether the state is a Reading that has met damage.
func IsDamaged(state Reader) bool {
	reading, ok := state.(Reading)
	return ok && reading.Err() != nil
}
