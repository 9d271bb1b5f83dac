package wal

import (
	"slices"
	"time"
)

// Cut starts a part of the log that has nothing of the log so far, even in the unused ends of recycled
// files. It returns the last segment before that part, for Purge. Until done is called, the log neither shares a
// segment of that part nor takes the store's files, which may have what the purge is to remove. Calls must not overlap.
func (l *Log) Cut() (last uint32, done func()) {
	w := l.writer
	w.cut.Store(true)
	l.DropFree()
	// The spare segment may be a recycled one, and so may the next, if a rotation is under way.
	last = w.currentNumber.Load() + 2
	w.unrecycled.Store(last)
	for w.currentNumber.Load() <= last {
		l.rotateNow()
	}
	return last, func() { w.cut.Store(false) }
}

// Purge removes the segments up to one that Cut has returned, and reports whether they are all gone.
// They stay while a learner is owed them, and until the tables have their effects, so it may take several calls.
func (l *Log) Purge(upTo uint32) (gone bool) {
	w := l.writer
	if oldest := w.oldestFull.Load(); oldest == 0 || oldest > upTo || w.checkpoints.asking.Load() {
		return w.gone.Load() >= upTo
	}
	if !slices.ContainsFunc(l.allChains(), func(c *Chain) bool { return c.isHeld(upTo) }) {
		w.purged.Store(upTo)
		l.rotateNow()
	}
	return false
}

// rotateNow waits for the spare segment, so that no write has to.
func (l *Log) rotateNow() {
	for len(l.writer.spare) == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	l.writer.queue.push(func(jobs []job) []job { return append(jobs, job{rotate: true}) })
	l.Drain()
}
