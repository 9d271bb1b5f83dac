// Package footprint fits Go's runtime to a node: how much memory it takes, and
// how many threads it keeps awake. GOMEMLIMIT and GOMAXPROCS overrule it.
// journal/cpu.md has the measurements.
package footprint

import (
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// LimitHeap keeps the heap within so many bytes, and asks for it in huge pages.
// A read goes to a random place in a large cache, so with small pages it spends
// much of its time finding the page, above all in a virtual machine.
func LimitHeap(bytes int64) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	// Go has no setting for this. But it never unmaps its heap, so advice about one
	// large allocation, which is never touched, holds for all that later takes its place.
	// A kernel without huge pages refuses, and no harm is done.
	_ = unix.Madvise(make([]byte, min(bytes, maxAdvised())), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
	debug.SetMemoryLimit(bytes)
}

// maxAdvised keeps the allocation small enough that the kernel grants it.
func maxAdvised() int64 {
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) != nil {
		return 0
	}
	return int64(machine.Totalram) * int64(machine.Unit) / 2
}
