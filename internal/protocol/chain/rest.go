package chain

import (
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A replica for which a Tick would do nothing rests, and gets none until something wakes it (L12). No rule of safety depends on a Tick.

// Agenda has the replicas of one node that want a Tick. It is safe for concurrent use.
type Agenda struct {
	mu        sync.Mutex
	awake     []view.ChainID        // may have repeats
	resting   map[view.ChainID]Time // until when; a write wakes its replica, and leaves this to the next Tick
	nextAlarm Time                  // no later than any of those
	restedIn  surroundings
}

// surroundings is what a resting replica takes to stay as it is, though no event would tell it of a change.
type surroundings struct {
	slowDisk  bool
	dayOffset Time // the earliest that the time of day can be, less the lease clock
}

func millis(t kv.Timestamp) Time { return Time(t) * time.Millisecond }

// Wake puts a chain among those that the next Pairs.Tick returns.
func (a *Agenda) Wake(id view.ChainID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.awake = append(a.awake, id)
}

// rest undoes no Wake, since the replica may not have seen the reason for it yet.
func (a *Agenda) rest(id view.ChainID, until Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.resting == nil {
		a.resting = map[view.ChainID]Time{}
	}
	a.resting[id], a.nextAlarm = until, min(a.nextAlarm, until)
}

// take empties the agenda. Each replica's Tick puts it back, awake or resting.
func (a *Agenda) take(now Time, s surroundings) []view.ChainID {
	a.mu.Lock()
	defer a.mu.Unlock()
	upTo := now
	if s.slowDisk != a.restedIn.slowDisk {
		a.restedIn, upTo = s, never
	} else if (s.dayOffset - a.restedIn.dayOffset).Abs() > quietTickEvery {
		a.restedIn, upTo = s, never-1 // Every alarm may now be wrong.
	}
	if upTo >= a.nextAlarm {
		a.nextAlarm = never
		for id, until := range a.resting {
			if upTo >= until {
				a.awake = append(a.awake, id)
				delete(a.resting, id)
			} else {
				a.nextAlarm = min(a.nextAlarm, until)
			}
		}
	}
	slices.Sort(a.awake)
	due := slices.Clone(slices.Compact(a.awake))
	a.awake = a.awake[:0]
	return due
}

func (r *Replica) wake() {
	r.resting = false
	r.pairs.Wake(r.chain)
}

// restIfQuiet ends a Tick.
func (r *Replica) restIfQuiet() {
	if r.isQuiet() {
		if until := r.freeOfDutiesUntil(); until > r.now {
			r.resting = true
			r.pairs.rest(r.chain, until)
			return
		}
	}
	r.wake()
}

// isQuiet reports whether the replica has nothing to send again, no deadline to watch, and no mate to judge.
func (r *Replica) isQuiet() bool {
	if !r.isMember() {
		return !r.learning && !r.isBusy() && r.log.last().Seq == 0 && len(r.view.Members) > 0
	}
	requests := len(r.held) + len(r.owed) + len(r.undone) + len(r.parked) + len(r.waiting)
	switch {
	case requests > 0 || r.long != nil || len(r.log.entries) > 0 || r.standsStill():
	case !r.steady || r.sealed || len(r.witnessedUntil) > 0 || r.gate.WarmMate() != "":
	case r.majorityInFlight || r.isHead() && r.needsMajority():
	default:
		return !slices.ContainsFunc(r.mates, func(m mate) bool { return !r.leavesToPair(&m) || m.lateness > 0 || m.unanswered(r.beats) > 0 })
	}
	return false
}

// freeOfDutiesUntil asks the duties about a few times to come. They are round ones, so that a node's heads wake together.
func (r *Replica) freeOfDutiesUntil() Time {
	if len(r.duties) == 0 {
		return never
	}
	for _, span := range [...]Time{64 * time.Second, 8 * time.Second, time.Second} {
		turn := r.turn()
		turn.Steady = (r.now/span + 1) * span
		turn.Time += kv.Timestamp((turn.Steady - r.now).Milliseconds())
		if !r.isBehind(turn) {
			return turn.Steady
		}
	}
	return r.now
}
