// Package footprint fits Go's runtime to a node: how much memory it takes, and
// how many threads it keeps awake. GOGC, GOMEMLIMIT and GOMAXPROCS overrule it.
// journal/cpu.md has the measurements.
package footprint

import (
	"os"
	"runtime"
	"runtime/debug"
	"time"
)

// LimitHeap keeps the heap within so many bytes.
func LimitHeap(bytes int64) {
	// Setting GOMEMLIMIT also does without huge pages. A lightly loaded node then took 0.22 GB in place of 0.38,
	// but the peak took 4.5% more CPU (journal/cpu.md). Set it where many small nodes share a machine.
	if os.Getenv("GOMEMLIMIT") == "" {
		// Go fills its heap from the bottom. The top stays in small pages, so that it can be given back one by one.
		preferHugePages(bytes / 2)
		debug.SetMemoryLimit(bytes)
	}
}

const (
	// A node's data is not on the heap, so little there is live. Under load, the
	// collector would run many times a second if it let the heap merely double.
	idleGCPercent, workingGCPercent = 100, 400
	// A process is working from when it uses workingCores for a second, until it has not done so for idleAfter.
	workingCores = 0.1
	idleAfter    = 10 * time.Second
)

// Garbage lets garbage gather only in a process that has work (journal/pair-leases.md). The zero value is ready.
type Garbage struct {
	recent       usage
	workingUntil time.Duration // or 0
}

// Adjust should be called several times a second.
func (g *Garbage) Adjust(now time.Duration) {
	// Turning the collector off gained nothing (journal/cpu.md), so set GOGC only to save memory, below 400.
	if now-g.recent.at < time.Second || os.Getenv("GOGC") != "" {
		return
	}
	switch g.sample(usage{now, cpuTime()}) {
	case workingGCPercent:
		debug.SetGCPercent(workingGCPercent)
		go runtime.GC() // The heap's new pages are touched after a collection, outside any request.
	case idleGCPercent:
		debug.SetGCPercent(idleGCPercent)
		go debug.FreeOSMemory()
	}
}

// sample returns the percentage to change to, or 0.
func (g *Garbage) sample(u usage) (percent int) {
	switch {
	case g.recent.at != 0 && u.coresSince(g.recent) >= workingCores:
		if g.workingUntil == 0 {
			percent = workingGCPercent
		}
		g.workingUntil = u.at + idleAfter
	case g.workingUntil != 0 && u.at >= g.workingUntil:
		g.workingUntil, percent = 0, idleGCPercent
	}
	g.recent = u
	return percent
}
