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
	rounds              Rounds
}

// Rounds are the steps of a busy node's round: see pace.Schedule.
type Rounds interface {
	// Exchange and BeginSync run as tasks. The second is told whether another round follows.
	Exchange()
	BeginSync(inRounds bool)
	// Settled reports whether the keys of the last exchange are clean again. It runs under the loop's lock, and must not wait.
	Settled() bool
}

// KeepRounds has the loop run rounds while the node is busy with writes. It must come before any task starts.
func (l *Loop) KeepRounds(round time.Duration, rounds Rounds) {
	newTask := func(run func()) *Task {
		t := l.NewTask()
		t.run, t.urgent, t.ofRound = run, true, true
		return t
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pace, l.rounds = pace.NewSchedule(round), rounds
	l.exchange = newTask(rounds.Exchange)
	l.beginSync = newTask(func() {
		l.mu.Lock()
		inRounds := l.pace.InRounds()
		l.mu.Unlock()
		rounds.BeginSync(inRounds)
	})
}

// NoteWrites counts entries that the log has synced. If it returns true, an Exchange and a BeginSync are still to come.
func (l *Loop) NoteWrites(entries int) (inRounds bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	before := l.pace.InRounds()
	l.setTimeOfDay()
	inRounds = l.pace.NoteWrites(l.dayAtEpoch+time.Since(l.epoch), entries)
	if inRounds && !before {
		l.interrupt() // The leader may be waiting with no time limit.
	}
	return inRounds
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
func (l *Loop) keepTime() (beat bool) {
	beat = l.pace.Beat(l.dayAtEpoch + l.now)
	if on := l.pace.OnBeat() && l.poller != nil && (pace.NoCoalescer && l.crew.size == 1 || l.crew.cores-l.crew.size >= spareCores); on != l.onBeat {
		l.onBeat = on
		l.poller.heedPatient(!on)
		l.interrupt() // The leader may be waiting with no time limit.
	}
	return beat
}

// maybeSync follows each poll. The sync begins after the links' tasks, whose entries it is to have.
func (l *Loop) maybeSync() {
	if l.pace.Sync(l.dayAtEpoch+l.now, func() bool { return l.ready.empty() && l.rounds.Settled() }) {
		l.schedule(l.beginSync)
		l.interrupt() // If this is a helper, the leader may mean to rest for longer.
	}
}

// maybeExchange starts the round's exchange, once the turn's clients have been served.
func (l *Loop) maybeExchange() {
	more := l.onBeat && (l.ready.patient > 0 || slices.ContainsFunc(l.running, func(t *Task) bool { return t.waitsForBeat }))
	if l.pace.Exchange(l.dayAtEpoch+l.now, more) {
		l.schedule(l.exchange)
	}
}
