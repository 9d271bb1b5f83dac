package cache

import "golang.org/x/sys/unix"

// A read goes to a random place, and with small pages much of its time goes on finding the
// page, above all in a virtual machine. A kernel without huge pages refuses, and no harm is done.
func preferHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// touch changes no byte, so it does not matter if the pages are in use by then. Old kernels refuse.
func touch(memory []byte) { _ = unix.Madvise(memory, unix.MADV_POPULATE_WRITE) }
