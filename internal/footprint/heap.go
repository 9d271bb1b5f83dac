// Package footprint fits Go's runtime to a node: how much memory it takes, and
// how many threads it keeps awake. GOGC, GOMEMLIMIT and GOMAXPROCS overrule it.
// journal/cpu.md has the measurements.
package footprint

import (
	"os"
	"runtime/debug"
)

// LimitHeap keeps the heap within so many bytes. A node's data is not on the heap, so little
// there is live, and the collector would run many times a second if it let the heap merely double.
func LimitHeap(bytes int64) {
	// Setting GOMEMLIMIT also does without huge pages. A lightly loaded node then took 0.22 GB in place of 0.38,
	// but the peak took 4.5% more CPU (journal/cpu.md). Set it where many small nodes share a machine.
	if os.Getenv("GOMEMLIMIT") == "" {
		// Go fills its heap from the bottom. The top stays in small pages, so that it can be given back one by one.
		preferHugePages(bytes / 2)
		debug.SetMemoryLimit(bytes)
	}
	// Turning the collector off gained nothing (journal/cpu.md), so set GOGC only to save memory, below 400.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
}
