//go:build !cgo

package engine

// HeapBytes returns how much of Go's heap Pebble needs, given Options.CacheBytes. Without cgo,
// its blocks and memtables are all there, and each block that it evicts is garbage, so it gets twice their size.
func HeapBytes(cacheBytes int64) int64 { return 2 * (cacheBytes + mostMemTables*memTableBytes) }

func returnFreeMemory() {}
