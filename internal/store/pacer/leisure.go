package pacer

import (
	"context"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Leisure paces copies that repair nothing, such as those of a growing cluster, so that they take only CPU that clients do not miss.
//
// A read that waits for a core does so in its socket, where the node cannot time it. But a sleep that ends waits for a core just
// as long. So Leisure goes by how late its own sleeps end. journal/growing-under-load.md has the measurements.
type Leisure struct {
	Pacer          *Pacer
	BytesPerSecond float64
	// QuietShare is the least part of the rate that it takes while the node has few clients.
	QuietShare float64
	// Requests returns about how many the node has answered so far.
	Requests func() uint64

	mu       sync.Mutex // Callers sleep in turn.
	share    float64    // of BytesPerSecond
	owed     float64    // the bytes that have gone ahead of their time, as of paidAt
	paidAt   time.Time
	sleptAt  time.Time
	requests uint64 // as of lookedAt
	lookedAt time.Time
	looks    int     // in this run of copies
	load     float64 // requests a second
	busy     bool
}

const (
	// A node with fewer than busyRequests a second has few clients.
	busyRequests = 1500
	lookEvery    = 250 * time.Millisecond
	// harmlessRate takes a few percent of a core, so no copy is held below it.
	harmlessRate = 6 << 20
	// A run of copies begins at firstLeisure, and has ended after a pause of leisureLapses.
	firstLeisure  = 1.0 / 16
	leastLeisure  = 1.0 / 32
	leisureLapses = 10 * time.Second
	nap           = 4 * time.Millisecond
	// Timers run up to a millisecond over on an idle machine.
	lateWake = 2 * time.Millisecond
	// These two cancel out when one sleep in 60 ends late.
	afterLateWake, afterTimelyWake = 0.75, 1.005
)

// Wait returns when it is the turn of a piece of so many bytes, or with ctx's error.
func (l *Leisure) Wait(ctx context.Context, bytes int) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for now := time.Now(); ctx.Err() == nil; now = time.Now() {
		pause := l.pay(now)
		if pause <= 0 && now.Sub(l.sleptAt) < 2*nap { // A copy that is behind must still notice what it does to clients.
			break
		}
		pause = min(max(pause, time.Millisecond), nap)
		wait.Sleep(ctx, pause)
		l.sleptAt = time.Now()
		l.noteWake(l.sleptAt.Sub(now) - pause)
	}
	l.owed += float64(bytes)
	return ctx.Err()
}

// pay counts the time that has passed against what is owed, and returns how long the rest will take.
func (l *Leisure) pay(now time.Time) time.Duration {
	if since := now.Sub(l.lookedAt); since > leisureLapses { // The node counts as busy until the next look shows otherwise.
		l.requests, l.lookedAt, l.looks, l.busy, l.share = l.Requests(), now, 0, true, firstLeisure
	} else if since >= lookEvery {
		requests := l.Requests()
		l.looks++
		// The count is of samples. By one look alone, a busy node would often pass for idle, and copy too fast.
		l.load += (float64(requests-l.requests)/since.Seconds() - l.load) / float64(min(l.looks, 8))
		l.requests, l.lookedAt, l.busy = requests, now, l.load >= busyRequests
	}
	rate := l.BytesPerSecond * l.Pacer.Share(now)
	share := l.share
	if !l.busy {
		share = max(share, l.QuietShare)
	}
	rate = max(rate*share, min(rate, harmlessRate))
	l.owed, l.paidAt = max(l.owed-rate*now.Sub(l.paidAt).Seconds(), -rate*nap.Seconds()), now
	return time.Duration(l.owed / rate * float64(time.Second))
}

func (l *Leisure) noteWake(late time.Duration) {
	if late > lateWake {
		l.share = max(l.share*afterLateWake, leastLeisure)
	} else {
		l.share = min(l.share*afterTimelyWake, 1)
	}
}
