package footprint

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// preferHugePages asks for so much of the heap in huge pages. Each request touches the state of another of
// hundreds of chains, and with small pages much of its time goes on finding the pages, above all in a virtual machine.
//
// Go has no setting for this. But it never unmaps its heap, so advice about one large allocation, which is
// never touched, holds for all that later takes its place. A kernel without huge pages refuses, and no harm is done.
func preferHugePages(bytes int64) {
	memory := make([]byte, bytes)
	if unix.Madvise(memory, unix.MADV_HUGEPAGE) != nil {
		return
	}
	heap := &hugeHeap{start: uintptr(unsafe.Pointer(&memory[0])), size: uintptr(bytes)}
	debug.FreeOSMemory()
	heap.touchAhead()
}

// hugeHeap is where that allocation was.
type hugeHeap struct{ start, size, touched uintptr }

// touchAhead follows each collection, and has the kernel supply the pages that the heap will grow into before the next.
// In a virtual machine the first touch of a huge page can take 10 ms, which must not pass under a replica's lock.
func (h *hugeHeap) touchAhead() {
	goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(goal)
	for ; h.touched+hugePageBytes <= min(uintptr(goal[0].Value.Uint64()), h.size); h.touched += hugePageBytes {
		unix.Syscall(unix.SYS_MADVISE, h.start+h.touched, hugePageBytes, unix.MADV_POPULATE_WRITE) // It changes no byte. Old kernels refuse.
	}
	if h.touched+hugePageBytes <= h.size {
		runtime.AddCleanup(new(hugeHeap), (*hugeHeap).touchAhead, h) // The next collection frees that object.
	}
}
