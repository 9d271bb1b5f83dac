package eventloop

import (
	"math"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/pace"
)

const never = time.Duration(math.MaxInt64)

// timing is the loop's part in the node's schedule. The loop's lock guards it.
type timing struct {
	pace                pace.Schedule
	dayAtEpoch          time.Duration // the time of day at which the loop's clock was 0
	onBeat              bool          // the patient connections are read only on the beat
	exchange, beginSync *Task
	writers             []*Task // whose input waits for the round
}

// KeepRounds has the loop run a busy node's rounds: see pace.Schedule. It must come before any task starts.
// Both functions run as tasks. The second is told whether another round follows.
func (l *Loop) KeepRounds(round time.Duration, exchange func(), beginSync func(inRounds bool)) {
	newTask := func(run func()) *Task {
		t := l.NewTask()
		t.run, t.urgent, t.ofRound = run, true, true
		return t
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pace = pace.NewSchedule(round)
	l.exchange = newTask(exchange)
	l.beginSync = newTask(func() {
		l.mu.Lock()
		inRounds := l.pace.InRounds()
		l.mu.Unlock()
		beginSync(inRounds)
	})
}

// NoteWrites counts entries that the log has synced. If it returns true, KeepRounds' beginSync will run again.
func (l *Loop) NoteWrites(entries int) (inRounds bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	before := l.pace.InRounds()
	l.setTimeOfDay()
	now := l.dayAtEpoch + time.Since(l.epoch)
	l.pace.NoteSync(now)
	inRounds = l.pace.NoteWrites(now, entries)
	if inRounds && !before {
		l.interrupt() // The leader may be waiting with no time limit.
	}
	return inRounds
}

// NoteHop is pace.Schedule.NoteHop.
func (l *Loop) NoteHop(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pace.NoteHop(took)
}

// setTimeOfDay follows any step of the system's clock.
func (l *Loop) setTimeOfDay() {
	now := time.Now()
	if day := time.Duration(now.UnixNano()) - now.Sub(l.epoch); (day - l.dayAtEpoch).Abs() > timeSlice {
		l.dayAtEpoch = day
	}
}

// untilDue is how long the loop may rest.
func (l *Loop) untilDue() time.Duration {
	if !l.onBeat && !l.pace.InRounds() {
		return never
	}
	return l.pace.Rest(l.dayAtEpoch + l.now)
}

// keepTime comes before each poll. The leader keeps its core between beats, so clients wait for them only while there are cores to spare.
func (l *Loop) keepTime() (beat, sync bool) {
	beat, sync = l.pace.Beat(l.dayAtEpoch + l.now)
	if on := l.pace.OnBeat() && l.poller != nil && l.crew.cores-l.crew.size >= spareCores; on != l.onBeat {
		l.onBeat = on
		l.poller.heedPatient(!on)
		l.interrupt() // The leader may be waiting with no time limit.
	}
	return beat, sync
}

// maybeExchange starts the round's exchange, once the turn's clients have been served.
func (l *Loop) maybeExchange() {
	more := l.onBeat && (l.ready.patient > 0 || slices.ContainsFunc(l.running, func(t *Task) bool { return t.waitsForBeat }))
	if l.pace.Exchange(l.dayAtEpoch+l.now, more) {
		l.schedule(l.exchange)
	}
}
