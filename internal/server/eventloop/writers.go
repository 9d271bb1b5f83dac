package eventloop

// A connection counts as one for writes after writesInARow. One that brings over mostAtOnce gains little from larger
// batches, which would hold up the reads.
const writesInARow, mostAtOnce = 256, 16

// writing tells whether a connection's input may wait for the round, because it only brings writes for this node's heads.
// Most of their entries would wait for the exchange anyway. Read and run together, they share the system calls, and find the
// code and its data in the processor's caches.
type writing struct {
	inRun  int // the task's function counts these
	inARow int // the loop's lock guards the rest
	listed bool
}

// NoteWrite says that one of the client's requests was a small write, and has gone to a head on this node.
func (t *Task) NoteWrite() { t.writing.inRun++ }

// endRun takes the number of requests that a run has counted, which is 0 unless the task is patient.
func (w *writing) endRun(requests int) {
	if requests > min(w.inRun, mostAtOnce) {
		w.inARow = 0
	} else {
		w.inARow = min(w.inARow+requests, writesInARow)
	}
	w.inRun = 0
}

// putOff keeps a task that has input for the round's next turn, if it may wait for that. A wake still runs it at once.
func (l *Loop) putOff(t *Task) bool {
	if !t.waitsForBeat || t.writing.inARow < writesInARow || t.InputEnded() {
		return false
	}
	if !t.writing.listed {
		t.writing.listed = true
		l.writers = append(l.writers, t)
	}
	return true
}

func (l *Loop) releaseWriters() {
	for _, t := range l.writers {
		t.writing.listed = false
		l.schedule(t)
	}
	clear(l.writers)
	l.writers = l.writers[:0]
}

func (l *Loop) holdsWrites() bool { return l.onBeat && l.pace.HoldsWrites() }
