package throttle

import (
	"time"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Writer is one client's part of a window. It is not safe for concurrent use.
type Writer struct {
	window *Window
	parts  [classes]part
}

// part is a client's part of one line.
type part struct {
	writing   int         // the bytes of the writes under way
	claim     *wait.Claim // covers them all, once they are more than a share
	wantsTurn bool        // since the last Retry
}

// NewWriter returns a writer that calls wake when its turn has come.
func (w *Window) NewWriter(wake func()) Writer {
	writer := Writer{window: w}
	for i := range writer.parts {
		writer.parts[i].claim = w.lines[i].NewClaim(wake)
	}
	return writer
}

func (w *Writer) isIdle() bool { return w.parts[small].writing+w.parts[large].writing == 0 }

// IsLight reports whether a write would be small, and its client's only one.
func (w *Writer) IsLight(cost Cost) bool { return w.isIdle() && cost.class() == small }

// Begin counts a write as under way, if it may be. Otherwise the client has joined the window's queue,
// and should try again when it is woken, or at retryAt if that is not 0.
//
// A write that is first in its client's reply queue cannot count on the others to end, since those may be waiting to be first.
func (w *Writer) Begin(cost Cost, first bool, now time.Duration) (ok bool, retryAt time.Duration) {
	own, line := &w.parts[cost.class()], &w.window.lines[cost.class()]
	if !w.IsLight(cost) && !own.cover(line, own.writing+cost.Bytes, w.window.share(), now) {
		stuckAt := time.Duration(line.movedAt.Load()) + windowStuck
		switch {
		case !w.isIdle() && !first:
		case now < stuckAt:
			retryAt = stuckAt
		case w.isIdle() && cost.Unsent > lightWrite && w.window.unsent.Load() >= int64(mostUnsent*w.window.usual):
			retryAt = now + windowStuck
		default:
			ok = true
		}
		if !ok {
			own.wantsTurn = true
			return false, retryAt
		}
	}
	if w.isIdle() {
		w.window.writers.Add(1)
	}
	if cost.Unsent > 0 {
		w.window.unsent.Add(int64(cost.Unsent))
	}
	own.writing += cost.Bytes
	return true, 0
}

// cover reports whether the client's share, or a turn that it has had or now gets, comes to so many bytes.
func (p *part) cover(line *line, bytes, share int, now time.Duration) bool {
	held := p.claim.Held()
	if bytes <= max(share, held) {
		return true
	}
	turn := p.claim.Take(max(bytes-held, share))
	if turn {
		line.movedAt.Store(int64(now))
	}
	return turn
}

// End must follow each write that has begun.
func (w *Writer) End(write Write, now time.Duration) {
	w.window.note(write)
	w.window.adapt(write.Timing, now)
	own := &w.parts[write.class()]
	own.writing -= write.Bytes
	if w.isIdle() {
		w.window.writers.Add(-1)
	}
	if write.Unsent > 0 {
		w.window.unsent.Add(-int64(write.Unsent))
	}
	own.claim.Keep(own.writing)
}

// Retry must come before the client tries its waiting writes again.
func (w *Writer) Retry() { w.parts[small].wantsTurn, w.parts[large].wantsTurn = false, false }

// Withdraw leaves each queue in which no write has asked for a turn since the last Retry.
func (w *Writer) Withdraw() {
	for i := range w.parts {
		if !w.parts[i].wantsTurn {
			w.parts[i].claim.Withdraw()
		}
	}
}
