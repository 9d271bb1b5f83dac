package footprint

import (
	"math"
	"syscall"
)

// Files divides the process's limit on open files. A node that cannot open a file for its
// log has to stop, so whatever can grow without bound has a share, and the rest is left over.
type Files struct {
	Clients int
	// The store has a quarter. These three take thirteen sixteenths of that, and the rest is for the files that it is writing.
	Tables, Directory, Blobs int
	// Strangers are connections to the admin port, or to the peer port before they have greeted. Each port has so many.
	Strangers int
}

// OpenFiles returns the shares of this process's limit, which Go has already raised as far as it may.
func OpenFiles() Files {
	limit := syscall.Rlimit{Cur: 1024} // the usual one, should the call fail
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	files := int(min(limit.Cur, math.MaxInt32))
	return Files{Clients: min(files/2, 10_000), Strangers: min(files/16, 4096),
		Tables: min(files/32*3, 8192), Directory: min(files/64*3, 4096), Blobs: files / 16}
}
