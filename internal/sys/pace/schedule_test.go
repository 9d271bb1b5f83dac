package pace

import (
	"testing"
	"time"
)

const (
	someDay   = 1_800_000_000 * time.Second
	someRound = 3 * time.Millisecond
)

// shareOnBeat runs a schedule for a minute, for clients that send so many requests a millisecond with the beat and without.
func shareOnBeat(s *Schedule, now *time.Duration, sent func(onBeat bool) int) float64 {
	const length = 60_000
	onBeat := 0
	for range length {
		*now += time.Millisecond
		s.Beat(*now)
		s.NoteRequests(sent(s.OnBeat()))
		if s.OnBeat() {
			onBeat++
		}
	}
	return float64(onBeat) / length
}

func TestTheBeatIsKeptOnlyWhileItSlowsNobody(t *testing.T) {
	s, now := NewSchedule(someRound), someDay
	for _, load := range []struct {
		name          string
		with, without int
		least, most   float64
	}{
		{"independent players", 120, 120, 0.95, 1},
		{"a few callers that wait", 100, 120, 0, 0.05},
		{"players again", 118, 120, 0.95, 1},
		{"one caller that waits", 1, 20, 0, 0.05},
		{"little traffic", 4, 4, 0, 0.001},
	} {
		share := shareOnBeat(&s, &now, func(onBeat bool) int {
			if onBeat {
				return load.with
			}
			return load.without
		})
		if share < load.least || share > load.most {
			t.Errorf("%s: the beat was kept for %.3f of the time", load.name, share)
		}
	}
}

// The callers take over at any moment of the three seconds between two trials. The first trial that follows may still
// count the players' requests, so the callers may be on the beat for two seconds, and then for a trial in each second.
func TestCallersWhoWaitSoonLoseThePlayersBeat(t *testing.T) {
	for late := time.Duration(0); late < 3*time.Second; late += 130 * time.Millisecond {
		for _, with := range []int{15, 100, 150} {
			s, now := NewSchedule(someRound), someDay+late
			shareOnBeat(&s, &now, func(bool) int { return 120 })
			share := shareOnBeat(&s, &now, func(onBeat bool) int {
				if onBeat {
					return with
				}
				return with * 6 / 5
			})
			if share > 2.0/60+1.0/windowsInCycle {
				t.Errorf("from %v on, at %d a millisecond, the beat was kept for %.3f of the time", late, with, share)
			}
		}
	}
}

func TestTheBeatOutlastsABurstInItsTrial(t *testing.T) {
	s, now := NewSchedule(someRound), someDay
	shareOnBeat(&s, &now, func(bool) int { return 120 })
	share := shareOnBeat(&s, &now, func(bool) int {
		if now%(6*time.Second) < 10*time.Millisecond {
			return 240
		}
		return 120
	})
	if share < 0.98 {
		t.Errorf("the beat was kept for %.3f of the time", share)
	}
}

func TestTheBeatOutlastsAStall(t *testing.T) {
	s, now := NewSchedule(someRound), someDay
	share := shareOnBeat(&s, &now, func(bool) int {
		if now%time.Second >= 500*time.Millisecond && now%time.Second < 590*time.Millisecond {
			return 0
		}
		return 120
	})
	if share < 0.9 {
		t.Errorf("with a stall in every second, the beat was kept for %.3f of the time", share)
	}
}

// A loop follows a schedule as the event loop does. Each of its turns takes the same time.
type loop struct {
	Schedule
	now, turn, busyUntil time.Duration
	writes               int // in each step of 50 µs
	notedAt              time.Duration
	exchanges, syncs     []time.Duration
}

func busyLoop(start, round, turn time.Duration) *loop {
	l := &loop{Schedule: NewSchedule(round), now: start, turn: turn, writes: 2}
	l.run(3 * time.Second)
	return l
}

// run forgets the steps that came before it.
func (l *loop) run(length time.Duration) {
	const step = 50 * time.Microsecond
	l.exchanges, l.syncs = nil, nil
	for end := l.now + length; l.now < end; {
		beat, sync := l.Beat(l.now)
		if beat {
			l.busyUntil = l.now + l.turn
			l.NoteWrites(l.now, l.writes*int(min(max(l.now-l.notedAt, 0), 10*time.Millisecond)/step))
			l.notedAt = l.now
		}
		if sync {
			l.syncs = append(l.syncs, l.now)
		}
		if l.Exchange(l.now, l.now < l.busyUntil) {
			l.exchanges = append(l.exchanges, l.now)
		}
		if l.now < l.busyUntil {
			l.now += step
		} else {
			l.now += max(l.Rest(l.now), step)
		}
	}
}

func TestAllNodesExchangeAfterTheSameTurnAndSyncAThirdIntoTheRound(t *testing.T) {
	const turn = 500 * time.Microsecond
	const ms = time.Millisecond
	for round, syncAt := range map[time.Duration]time.Duration{someRound: 12 * ms / 10, 5 * ms: 15 * ms / 8, 10 * ms: 15 * ms / 4} {
		for _, start := range []time.Duration{someDay, someDay + 777_777*time.Microsecond} {
			l := busyLoop(start, round, turn)
			l.run(time.Second)
			if want := int(time.Second / round); len(l.exchanges) < want-1 || len(l.exchanges) > want+1 || len(l.syncs) < want-1 || len(l.syncs) > want+1 {
				t.Errorf("%d rounds had %d exchanges and %d syncs", want, len(l.exchanges), len(l.syncs))
			}
			for _, at := range l.exchanges {
				if at%round != turn {
					t.Fatalf("an exchange came %v into a round of %v", at%round, round)
				}
			}
			for _, at := range l.syncs {
				if at%round != syncAt {
					t.Fatalf("a sync began %v into a round of %v", at%round, round)
				}
			}
		}
	}
}

func TestAnEndlessTurnLosesNoRound(t *testing.T) {
	l := busyLoop(someDay, someRound, time.Hour)
	if l.run(time.Second); len(l.exchanges) < 332 || len(l.syncs) < 332 {
		t.Errorf("333 rounds had %d exchanges and %d syncs", len(l.exchanges), len(l.syncs))
	}
}

func TestRoundsEndWithASync(t *testing.T) {
	l := busyLoop(someDay, someRound, 0)
	l.writes = 0
	l.run(time.Second)
	if l.InRounds() || l.syncs[len(l.syncs)-1] < l.exchanges[len(l.exchanges)-1] {
		t.Errorf("with no writes, rounds go on (%t), or the log was left waiting", l.InRounds())
	}
}

func TestAStepOfTheClockLeavesNobodyWaiting(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, -3 * time.Millisecond, -time.Millisecond, time.Hour} {
		for phase := time.Duration(0); phase < someRound; phase += someRound / 8 {
			l := busyLoop(someDay, someRound, someRound/4)
			l.run(phase)
			l.now += step
			if l.run(3 * someRound); len(l.syncs) == 0 {
				t.Errorf("after a step of %v, %v into a round, no sync began", step, phase)
			}
		}
	}
}

func TestALoneWriterNeverWaitsForARound(t *testing.T) {
	s := NewSchedule(someRound)
	for now := someDay; now < someDay+10*time.Second; now += 500 * time.Microsecond {
		if s.NoteWrites(now, 1) {
			t.Fatalf("rounds began after %v", now-someDay)
		}
	}
}

func TestWithoutRoundsWritesNeverWait(t *testing.T) {
	if l := busyLoop(someDay, 0, 0); l.InRounds() || len(l.exchanges)+len(l.syncs) > 0 {
		t.Errorf("there were %d exchanges and %d syncs", len(l.exchanges), len(l.syncs))
	}
}

func TestShortTurnsSkipBeatsButKeepTheRound(t *testing.T) {
	const round, syncAt = 8 * LongestBeat, 3 * LongestBeat
	s, now := NewSchedule(round), someDay
	for _, c := range []struct {
		load  float64
		beats int // in a round
	}{{0.2, 5}, {0.45, 5}, {0.7, 8}, {0.45, 8}, {0.3, 5}} {
		for range 10 * loadOver {
			s.NoteLoad(c.load)
		}
		var beats, exchanges, syncs int
		// Only the last 100 rounds count. They come between two trials.
		for end := now + 3*time.Second - now%time.Second + 700*time.Millisecond; now < end; now += max(s.Rest(now), 1) {
			beat, sync := s.Beat(now)
			s.NoteRequests(100 * int(max(s.Rest(now), 0)/LongestBeat))
			s.NoteWrites(now, 10*int(max(s.Rest(now), 0)/LongestBeat))
			exchange := s.Exchange(now, false)
			if now < end-100*round {
				continue
			}
			if beat {
				beats++
			}
			if exchange && now%round == 0 {
				exchanges++
			}
			if sync && now%round == syncAt {
				syncs++
			}
		}
		if beats != 100*c.beats || exchanges != 100 || syncs != 100 {
			t.Errorf("at a load of %v, 100 rounds had %d beats, and %d exchanges and %d syncs on time", c.load, beats, exchanges, syncs)
		}
	}
}
