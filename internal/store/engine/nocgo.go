//go:build !cgo

package engine

// CGO_ENABLED=0 gains a static binary, and builds for other platforms. It is no faster (13 CPU seconds to load 2 GB, against 12:
// journal/store.md), and is off for the memory below. Use it where there is no C compiler for the target.

// HeapBytes returns how much of Go's heap Pebble needs, given Options.CacheBytes. Without cgo,
// its blocks and memtables are all there, and each block that it evicts is garbage, so it gets twice their size.
func HeapBytes(cacheBytes int64) int64 { return 2 * (cacheBytes + mostMemTables*memTableBytes) }

func returnFreeMemory() {}
