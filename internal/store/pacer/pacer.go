// Package pacer runs a node's background I/O evenly, and holds it back while it slows the log.
//
// Clients wait for one kind of I/O only: the log's syncs. Left alone, a compaction, a sweep or a copy
// takes all that the disk can do, and those syncs queue behind it. So every such job is a Stream, and
// two things decide its speed:
//
//   - The job names the rate that it needs. Upkeep names just enough to keep up, and more as it falls behind.
//   - The Pacer grants all jobs the same share of what they name: all of it while the log's syncs take
//     their usual time, and less the slower they get.
//
// The share has a floor, and a job that is behind asks for more, so none starves. journal/pacer.md has the measurements.
package pacer

import (
	"context"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	// Syncs are slow once they take twice their usual time, unless that is still too short for a client to notice.
	quickSync = 4 * time.Millisecond
	// The recent time of a sync is an average over recentHorizon. The usual time follows it down at once, and up over usualHorizon.
	recentHorizon = 250 * time.Millisecond
	usualHorizon  = 10 * time.Minute
	minShare      = 1.0 / 8
	// catchUp is how far a stream may fall behind its pace, and then go on without a pause.
	// Sleeps run over on a busy machine, and the rate would otherwise fall short.
	catchUp = 20 * time.Millisecond
)

// Pacer watches one disk. The zero Pacer is ready, and safe for concurrent use.
type Pacer struct {
	mu            sync.Mutex
	recent, usual float64 // in seconds
	lastSync      time.Time
}

// NoteSync tells the Pacer how long a sync of the log took.
func (p *Pacer) NoteSync(now time.Time, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.recent += (took.Seconds() - p.recent) * (1 - p.fade(now, recentHorizon))
	p.usual += (p.recent - p.usual) * (1 - p.fade(now, usualHorizon))
	p.usual, p.lastSync = min(p.usual, p.recent), now
}

// fade returns the weight that is left to what was known at the last sync.
func (p *Pacer) fade(now time.Time, horizon time.Duration) float64 {
	return math.Exp(-max(now.Sub(p.lastSync), 0).Seconds() / horizon.Seconds())
}

// Share returns how much of its rate each stream gets now. A log that is idle holds nothing back.
func (p *Pacer) Share(now time.Time) float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	slowness := p.recent * p.fade(now, recentHorizon) / max(2*p.usual, quickSync.Seconds())
	return max(1/max(slowness*slowness, 1), minShare)
}

// Rate returns the bytes a second that a job needs now. It may be Unlimited.
type Rate func() float64

// Unlimited is the rate of work that someone waits for.
const Unlimited = math.MaxFloat64

// Fixed returns a Rate that never changes.
func Fixed(bytesPerSecond float64) Rate { return func() float64 { return bytesPerSecond } }

// Stream spaces out the I/O of one job. Goroutines that share a Stream share its rate.
type Stream struct {
	pacer *Pacer
	rate  Rate

	mu   sync.Mutex
	next time.Time // when the next piece is due
}

// Stream starts a job.
func (p *Pacer) Stream(rate Rate) *Stream { return &Stream{pacer: p, rate: rate} }

// Wait returns when it is the turn of a piece of so many bytes, or with ctx's error.
// Pieces should be small, since each goes to the disk at full speed.
func (s *Stream) Wait(ctx context.Context, bytes int) error {
	if pause := s.reserve(time.Now(), bytes); pause > 0 {
		wait.Sleep(ctx, pause)
	}
	return ctx.Err()
}

func (s *Stream) reserve(now time.Time, bytes int) (pause time.Duration) {
	seconds := float64(bytes) / (s.rate() * s.pacer.Share(now))
	s.mu.Lock()
	defer s.mu.Unlock()
	pause = max(s.next.Sub(now), -catchUp)
	s.next = now.Add(pause + time.Duration(seconds*float64(time.Second)))
	return pause
}

// Writer returns a writer that passes its bytes on at the stream's pace.
func (s *Stream) Writer(ctx context.Context, w io.Writer) io.Writer { return writer{ctx, s, w} }

type writer struct {
	ctx    context.Context
	stream *Stream
	to     io.Writer
}

func (w writer) Write(b []byte) (written int, err error) {
	const pieceBytes = 64 << 10
	for piece := range slices.Chunk(b, pieceBytes) {
		if err := w.stream.Wait(w.ctx, len(piece)); err != nil {
			return written, err
		}
		n, err := w.to.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}
