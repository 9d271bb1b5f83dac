package footprint

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// preferHugePages asks for so much of the heap in huge pages. Each request touches the state of another of
// hundreds of chains, and with small pages much of its time goes on finding the pages, above all in a virtual machine.
//
// Go has no setting for this. But it never unmaps its heap, so advice about one large allocation, which is
// never touched, holds for all that later takes its place. A kernel without huge pages refuses, and no harm is done.
func preferHugePages(bytes int64) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
}
