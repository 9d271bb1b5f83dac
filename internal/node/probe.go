package node

import (
	"context"
	"math/bits"
	"path/filepath"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/durable"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// probeFile is written only to see that the disk answers.
const probeFile = "probe"

// probeDisk runs until ctx ends. A member's log shows when its disk hangs, but a copy logs
// nothing, and one that waits for its own disk looks just like one that waits for its source.
// Nor does a read log anything, or a head while its write is still reading.
func (n *node) probeDisk(ctx context.Context) {
	for wait.Sleep(ctx, wait.Round(time.Second)) {
		n.reads.sample()
		if n.store.OnlyRead() || len(n.copiesIn.semaphore) > 0 {
			n.probedAt.Store(int64(now()))
			_ = durable.ReplaceFile(filepath.Join(n.Dir, probeFile), []byte("\n")) // An error is an answer too, and the store meets its own.
			n.probedAt.Store(0)
		}
	}
}

// diskStall is for how many whole seconds a write or a read has been waiting for the disk.
func (n *node) diskStall() time.Duration { return max(n.writeStall(), n.readStall()) }

func (n *node) readStall() time.Duration { return n.reads.stall().Truncate(time.Second) }

func (n *node) writeStall() time.Duration {
	stall := n.store.SyncAge()
	if began := n.probedAt.Load(); began != 0 {
		stall = max(stall, now()-time.Duration(began))
	}
	return stall.Truncate(time.Second)
}

// room is what the disk has free beyond its reserve. It is at least view.NoRoom, since 0 stands for unknown.
func (n *node) room() int64 {
	if n.store.NearlyFull() {
		return view.NoRoom
	}
	space := n.store.Space()
	return roughly(max(space.Free-space.Reserve, view.NoRoom))
}

// roughly rounds down to three bits, since a report is sent again whenever anything in it changes.
func roughly(x int64) int64 {
	noise := max(bits.Len64(uint64(x))-3, 0)
	return x >> noise << noise
}
