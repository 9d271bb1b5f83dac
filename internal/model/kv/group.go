package kv

// Group is the start of a key. The keys of one hash tag are all in one, and few others are in it.
type Group [5]byte

// GroupOf returns the key's.
func GroupOf(key []byte) (g Group) {
	copy(g[:], key)
	return g
}
