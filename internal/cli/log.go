package cli

import (
	"io"
	"log/slog"
	"os"
	"sync"
	"time"
)

const (
	// maxLogBacklog is how many bytes of lines are kept for a reader that has stalled. Later ones are dropped, and counted.
	maxLogBacklog = 1 << 20
	// lineWait is how long a backlog may hold up those who log. Until then they wait, so that a kill loses no line.
	lineWait = 20 * time.Millisecond
	// exitWait is how long a process that ends waits for its last lines.
	exitWait = 2 * time.Second
)

// logFile is an output whose reader cannot stop the process: code logs while it holds locks that failovers need.
type logFile struct {
	out io.Writer
	// turn is held for each Write, and for good by a dying process.
	turn sync.Mutex

	mu      sync.Mutex
	backlog []byte
	dropped int
	drained chan struct{} // closed once the backlog is written; nil if there is none
	since   time.Time     // when there last was none
}

var processLog = logFile{out: os.Stderr}

func (f *logFile) Write(line []byte) (int, error) {
	f.turn.Lock()
	drained, since := f.add(line)
	f.turn.Unlock()
	awaitDrained(drained, lineWait-time.Since(since))
	return len(line), nil
}

func (f *logFile) add(line []byte) (drained <-chan struct{}, since time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.backlog) < maxLogBacklog {
		f.backlog = append(f.backlog, line...)
	} else if len(line) > 0 {
		f.dropped++
	}
	if f.drained == nil {
		f.drained, f.since = make(chan struct{}), time.Now()
		go f.drain()
	}
	return f.drained, f.since
}

func (f *logFile) drain() {
	for lines, dropped := f.take(); len(lines) > 0; lines, dropped = f.take() {
		f.out.Write(lines)
		if dropped > 0 {
			slog.New(slog.NewTextHandler(f.out, nil)).Warn("dropped lines of this log, since its reader fell behind", "lines", dropped)
		}
	}
}

func (f *logFile) take() (lines []byte, dropped int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	lines, dropped = f.backlog, f.dropped
	f.backlog, f.dropped = nil, 0
	if len(lines) == 0 {
		close(f.drained)
		f.drained = nil
	}
	return lines, dropped
}

func awaitDrained(drained <-chan struct{}, limit time.Duration) {
	select {
	case <-drained:
	case <-time.After(limit):
	}
}

// flush comes before the process ends.
func (f *logFile) flush() {
	drained, _ := f.add(nil)
	awaitDrained(drained, exitWait)
}

// lastWords stops every other logger for good, so that the log ends with why the process did.
func (f *logFile) lastWords() *slog.Logger {
	f.turn.Lock()
	return slog.New(slog.NewTextHandler(dyingLog{f}, nil))
}

type dyingLog struct{ file *logFile }

func (d dyingLog) Write(line []byte) (int, error) {
	d.file.add(line)
	d.file.flush()
	return len(line), nil
}
