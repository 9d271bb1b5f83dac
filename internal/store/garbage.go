package store

import "sync/atomic"

const (
	// Blob files are rewritten while more than leastGarbage of them is overwritten values.
	// A small store may have spareGarbage bytes of those, up to mostGarbage of its files.
	leastGarbage = 0.3
	mostGarbage  = 0.7
	spareGarbage = 2 << 30
)

// garbage says what share of the blob files may be overwritten values. In a small, busy store, the files
// that are too young to rewrite have more than leastGarbage by themselves. Pebble
// would then copy all the others once a minute, however little that freed.
type garbage struct {
	blobBytes atomic.Uint64 // overwritten or not
}

func (g *garbage) allowed() float64 {
	return min(max(spareGarbage/float64(g.blobBytes.Load()), leastGarbage), mostGarbage)
}
