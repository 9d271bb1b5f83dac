// Package exit proves that a process has ended, so that its chains need not wait out its leases (L13).
//
// A process cannot say so itself after SIGKILL, so it starts a second one, its watcher, from the same program.
// The watcher holds no lock, port or output of the first, and ends with it. journal/proof-of-exit.md has the design.
package exit

import (
	"os"
	"time"
)

// watcherName is the watcher's first argument. It differs from the program's, so that what is aimed at a node by name misses it.
const watcherName = "exit-watcher"

// Outlasts is the longest that a watcher runs on after the process that it watches.
const Outlasts = 2 * time.Second

// IsWatcher reports whether this process was started as a watcher. It should then call Await, and nothing else of its program.
func IsWatcher() bool { return len(os.Args) > 0 && os.Args[0] == watcherName }
