// Package footprint fits Go's runtime to a node: how much memory it takes, and
// how many threads it keeps awake. GOMEMLIMIT and GOMAXPROCS overrule it.
// journal/cpu.md has the measurements.
package footprint

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// LimitHeap keeps the heap within so many bytes and the process within total, and asks for huge pages.
// A read goes to a random place in a large cache, so with small pages it spends
// much of its time finding the page, above all in a virtual machine.
func LimitHeap(bytes, total int64) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	// Go has no setting for this. But it never unmaps its heap, so advice about one
	// large allocation, which is never touched, holds for all that later takes its place.
	// A kernel without huge pages refuses, and no harm is done.
	region := make([]byte, min(bytes, maxAdvised()))
	_ = unix.Madvise(region, unix.MADV_HUGEPAGE)
	start, size := uintptr(unsafe.Pointer(unsafe.SliceData(region))), uintptr(len(region))
	debug.FreeOSMemory()
	debug.SetMemoryLimit(bytes)
	go faultAhead(start, size)
	go keepWithin(bytes, total)
}

const (
	// The heap's memory is touched up to maxLead before it is needed, once the heap has outgrown smallHeap.
	maxLead   = 192 << 20
	smallHeap = 32 << 20
	hugePage  = 2 << 20
)

// faultAhead stays ahead of a growing heap, which Go fills from the bottom. The first
// touch of a huge page can take 10 ms in a virtual machine, and would otherwise fall
// to a request, often one that holds a replica's lock.
func faultAhead(start, size uintptr) {
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	for touched := uintptr(0); touched+maxLead < size; {
		metrics.Read(heap)
		used := uintptr(heap[0].Value.Uint64())
		if used < smallHeap {
			time.Sleep(time.Second)
			continue
		}
		for ; touched < min(used+min(used, maxLead), size-maxLead); touched += hugePage {
			// This changes no byte, so it does not matter what the page holds by now.
			if _, _, err := unix.Syscall(unix.SYS_MADVISE, start+touched, hugePage, unix.MADV_POPULATE_WRITE); err != 0 {
				return // a kernel before 5.14
			}
		}
		time.Sleep(samplePeriod)
	}
}

// maxAdvised keeps the allocation small enough that the kernel grants it.
func maxAdvised() int64 {
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) != nil {
		return 0
	}
	return int64(machine.Totalram) * int64(machine.Unit) / 2
}
