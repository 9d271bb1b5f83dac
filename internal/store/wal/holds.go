package wal

import (
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

const (
	// holdGrace is how long a learner has, after its snapshot, to fetch what followed.
	holdGrace = 30 * time.Second
	// heldLogFactor is how many times Options.Bytes the log may grow to for learners' sake.
	heldLogFactor = 4
)

// holds keeps the entries after a chain's recent snapshots in the log (C1).
type holds struct {
	mu    sync.Mutex
	after []view.Seq
}

// Hold keeps the entries after seq in the log, within a bound, until a while after release is called.
func (c *Chain) Hold(seq view.Seq) (release func()) {
	h := &c.holds
	h.mu.Lock()
	defer h.mu.Unlock()
	h.after = append(h.after, seq)
	return func() {
		time.AfterFunc(holdGrace, func() {
			h.mu.Lock()
			defer h.mu.Unlock()
			i := slices.Index(h.after, seq)
			h.after = slices.Delete(h.after, i, i+1)
		})
	}
}

// need reports whether the entry at seq is held.
func (h *holds) need(seq view.Seq) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.after) > 0 && slices.Min(h.after) < seq
}

// Surplus is by how much the log has outgrown its usual size for now, free files included.
func (l *Log) Surplus() int64 {
	return max(l.writer.fullBytes.Load()-l.opts.Bytes, 0) + l.writer.free.bytes.Load()
}
