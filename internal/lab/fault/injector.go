package fault

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Injector does to its own process what a Board tells it to.
type Injector struct {
	orders atomic.Pointer[orders]
}

// orders are the Faults in force.
type orders struct {
	Faults
	replaced chan struct{}
}

// Attach connects the named process to the Board at addr. It returns once it
// has its first orders, so a process that restarts is as broken as it was.
func Attach(addr, name string) (*Injector, error) {
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("%w; --faults is for processes that `picket-lab drill` starts", err)
	}
	in, out := json.NewDecoder(conn), json.NewEncoder(conn)
	injector := new(Injector)
	obey := func() error {
		var next update
		if err := in.Decode(&next); err != nil {
			return err
		}
		injector.set(next.Faults)
		return out.Encode(next.Serial)
	}
	if err = out.Encode(name); err == nil {
		err = obey()
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("taking orders from the drill at %s: %w", addr, err)
	}
	go func() {
		defer conn.Close()
		for obey() == nil {
		}
		injector.set(Faults{}) // The drill is over.
	}()
	return injector, nil
}

func (i *Injector) set(faults Faults) {
	if old := i.orders.Swap(&orders{faults, make(chan struct{})}); old != nil {
		close(old.replaced)
	}
}

// Deaf reports whether a message is to be lost.
func (i *Injector) Deaf(from string, chain view.ChainID) bool {
	deafness := &i.orders.Load().Deafness
	return deafness.Chains[chain] && slices.Contains(deafness.Nodes, from)
}

// ClockSkew returns what is to be added to the time of day.
func (i *Injector) ClockSkew() time.Duration { return i.orders.Load().ClockSkew }

// FS returns the file system as the Disk fault leaves it.
func (i *Injector) FS(inner vfs.FS) vfs.FS {
	return errorfs.Wrap(inner, errorfs.InjectorFunc(func(op errorfs.Op) error {
		orders := i.orders.Load()
		disk := orders.Disk
		switch op.Kind {
		case errorfs.OpFileSync, errorfs.OpFileSyncData:
			time.Sleep(max(disk.SyncDelay, time.Until(orders.SyncsHeldUntil)))
		case errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
			if disk.Full {
				return &fs.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
			}
		}
		return nil
	}))
}
