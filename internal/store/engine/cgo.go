//go:build cgo

package engine

/*
#include <stdlib.h>
#ifdef __GLIBC__ // Only glibc has malloc_trim, or needs it.
#include <malloc.h>
static void trim(void) { malloc_trim(0); }

// By default each thread has its own arena, which keeps what is freed there. Pebble's blocks are read on any
// thread, so the arenas came to twice the size of its cache. This has to run before Go starts its threads.
// Setting MALLOC_ARENA_MAX brings them back. Loading was no faster with them, and took 5.8 GB in place of 4.7
// (journal/cold-start.md). Set it only if a profile shows threads waiting for malloc's lock.
__attribute__((constructor)) static void useOneArena(void) {
	if (!getenv("MALLOC_ARENA_MAX")) mallopt(M_ARENA_MAX, 1);
}
#else
static void trim(void) {}
#endif
*/
import "C"

// returnFreeMemory follows the start of a memtable. Pebble evicts blocks to make room for it,
// but malloc maps the memtable afresh and keeps what the blocks took, so the process would have both.
func returnFreeMemory() { C.trim() }

// HeapBytes returns how much of Go's heap Pebble needs, given Options.CacheBytes.
// With cgo, its blocks and memtables come from malloc.
func HeapBytes(cacheBytes int64) int64 { return 0 }
