package footprint

import (
	"math"
	"syscall"
)

// Files divides the process's limit on open files. A node that cannot open a file for its
// log has to stop, so whatever can grow without bound has a share, and the rest is left over.
type Files struct {
	Clients int
	Tables  int
	// Strangers are connections to the admin port, or to the peer port before they have greeted. Each port has so many.
	Strangers int
}

// OpenFiles returns the shares of this process's limit, which Go has already raised as far as it may.
func OpenFiles() Files {
	limit := syscall.Rlimit{Cur: 1024} // the usual one, should the call fail
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	files := int(min(limit.Cur, math.MaxInt32))
	return Files{Clients: min(files/2, 10_000), Tables: min(files/8, 8192), Strangers: min(files/16, 4096)}
}
