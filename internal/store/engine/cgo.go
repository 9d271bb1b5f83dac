//go:build cgo

package engine

/*
#include <stddef.h>
extern int malloc_trim(size_t) __attribute__((weak)); // Only glibc has it, or needs it.
static void trim(void) { if (malloc_trim) malloc_trim(0); }
*/
import "C"

// returnFreeMemory follows the start of a memtable. Pebble evicts blocks to make room for it,
// but malloc maps the memtable afresh and keeps what the blocks took, so the process would have both.
func returnFreeMemory() { C.trim() }

// HeapBytes returns how much of Go's heap Pebble needs, given Options.CacheBytes.
// With cgo, its blocks and memtables come from malloc.
func HeapBytes(cacheBytes int64) int64 { return 0 }
