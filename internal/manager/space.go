package manager

import (
	"context"
	"syscall"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// fullBelow is the room below which a manager calls its disk full.
const fullBelow = 1 << 20

// watchSpace keeps diskFull true, since a manager that cannot write looks to the others like one that is down.
// Nothing waits for it, so a disk that hangs holds up no status.
func (m *manager) watchSpace(ctx context.Context) {
	for running := true; running; running = wait.Sleep(ctx, time.Second) {
		m.diskFull.Store(m.isFull(m.Dir))
	}
}

func isFull(dir string) bool {
	var disk syscall.Statfs_t
	return syscall.Statfs(dir, &disk) == nil && disk.Blocks > 0 && disk.Bavail*uint64(disk.Bsize) < fullBelow
}
