package footprint

import (
	"fmt"
	"math"
	"sync/atomic"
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

// usualClients bounds the default, since each connection also takes memory.
const usualClients = 50_000

// allowedClients is what AllowClients was given, or 0.
var allowedClients atomic.Int64

// AllowClients sets the clients' share for the whole process, before it opens its store. 0 stands for the default.
func AllowClients(clients int) error {
	if files := fileLimit(); clients > files/4*3 {
		return fmt.Errorf("cannot allow %d clients: they may have three quarters of the limit on open files, which is %d; raise that limit", clients, files)
	}
	allowedClients.Store(int64(clients))
	return nil
}

// OpenFiles returns the shares of this process's limit, which Go has already raised as far as it may.
func OpenFiles() Files { return shareFiles(fileLimit(), int(allowedClients.Load())) }

func shareFiles(files, clients int) Files {
	if clients == 0 {
		clients = min(files/2, usualClients)
	}
	files = min(files, 2*(files-clients)) // If the clients have over half, the other shares shrink to fit.
	return Files{Clients: clients, Strangers: min(files/16, 4096),
		Tables: min(files/32*3, 8192), Directory: min(files/64*3, 4096), Blobs: files / 16}
}

func fileLimit() int {
	limit := syscall.Rlimit{Cur: 1024} // the usual one, should the call fail
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, math.MaxInt32))
}
