// Package wait has the two ways in which a background loop rests: until it is
// woken, and for a time.
package wait

import (
	"context"
	"time"
)

// Signal wakes one goroutine. Wake-ups that it has not yet seen merge into one.
type Signal chan struct{}

// NewSignal returns a Signal that has no wake-up pending.
func NewSignal() Signal { return make(Signal, 1) }

// Wake never blocks.
func (s Signal) Wake() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Wait returns at a wake-up or after d, and reports whether ctx still runs.
func (s Signal) Wait(ctx context.Context, d time.Duration) bool {
	select {
	case <-s:
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Sleep returns after d, and reports whether ctx still runs.
func Sleep(ctx context.Context, d time.Duration) bool { return Signal(nil).Wait(ctx, d) }
