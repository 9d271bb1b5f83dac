package pace

import (
	"os"
	"time"
)

func Knob(name string, d time.Duration) time.Duration {
	if v, err := time.ParseDuration(os.Getenv(name)); err == nil {
		return v
	}
	return d
}

var lead = Knob("XLEAD", 0)

var (
	// LongestBeat is the longest that a client's input waits to be read. A read has 5 ms in all.
	LongestBeat = Knob("XBEAT", 1700*time.Microsecond)
	// grace is how long a beat waits for work that is under way.
	grace = Knob("XGRACE", 500*time.Microsecond)
	// loneAfter so long with never two entries in a sync, the writes are taken to be one caller's.
	loneAfter = 250 * time.Millisecond
)

// Schedule says when a busy node reads its clients, talks to its peers, and syncs its log.
//
// Time is cut into rounds, and a round into two or more beats. Each beat begins a turn, in which the node serves its clients:
//
//	beat             beat             beat
//	| turn  exchange | turn           | turn  exchange
//	                 | sync ........  |
//
// In the exchange the replicas hear of the last sync, and make its keys dirty. Their marks and the round's new entries
// leave in one packet for each peer, and the tails' commits come back. The next sync begins on the next beat, when all
// members have those entries. Beats are counted on the time of day, so all nodes' exchanges fall together, and a key
// is as a rule clean again before any node reads its clients. Clocks that disagree cost only speed.
//
// A quiet node does everything at once. So does one whose clients would be slowed: see cadence and Governor.
//
// Every time here is a time of day. A Schedule is not safe for concurrent use.
type Schedule struct {
	round, beat time.Duration
	reads       cadence
	writes      Governor
	sharedAt    time.Duration // when a sync last had several entries

	inRounds bool
	stage    stage
	began    time.Duration // the last beat
	turnEnds time.Duration // at the latest
}

// stage is how far the present round has come.
type stage uint8

const (
	synced stage = iota
	inTurn
	exchanged
)

// NewSchedule returns the schedule of a quiet node. With a round of 0, writes never wait.
func NewSchedule(round time.Duration) Schedule {
	s := Schedule{round: round, beat: LongestBeat}
	if round > 0 {
		beats := max((round+LongestBeat-1)/LongestBeat, 2)
		s.beat = max(round/beats, time.Microsecond)
		s.round = beats * s.beat
	}
	return s
}

// NoteRequests counts requests of the clients that may wait for a beat.
func (s *Schedule) NoteRequests(count int) { s.reads.requests += count }

// NoteWrites counts entries that have been synced. If it returns true, an exchange and a sync are still to come.
func (s *Schedule) NoteWrites(now time.Duration, count int) (inRounds bool) {
	if count > 1 {
		s.sharedAt = now
	}
	if !s.inRounds && now-s.sharedAt > loneAfter { // No trial is needed to know that rounds would slow it.
		count = 0
	}
	if s.round > 0 && s.writes.Observe(now, count) {
		s.inRounds = true
	}
	return s.inRounds
}

// OnBeat reports whether the clients that may wait are to be read only on the beat.
func (s *Schedule) OnBeat() bool { return s.reads.on }

// InRounds reports whether entries and syncs wait for their round.
func (s *Schedule) InRounds() bool { return s.inRounds }

// Beat reports whether a beat has come, and whether the log's sync begins with it. While the node is
// busy with its peers it puts that off a little, since what they send makes keys clean.
func (s *Schedule) Beat(now time.Duration, busy bool) (beat, sync bool) {
	s.reads.advance(now)
	if busy {
		now -= grace
	}
	last := s.began
	if lead > 0 && s.stage == exchanged && now/s.beat == last/s.beat && (now+lead)/s.beat != last/s.beat {
		s.stage, s.inRounds = synced, s.writes.Observe(now, 0)
		return false, true
	}
	if s.stage == inTurn || now/s.beat == last/s.beat || now < last && last-now <= s.beat {
		return false, false
	}
	s.began = now
	if s.stage == exchanged {
		s.stage, sync = synced, true
		s.inRounds = s.writes.Observe(now, 0)
	}
	if s.inRounds && now/s.round != last/s.round {
		s.stage, s.turnEnds = inTurn, now+s.beat
	}
	return true, sync
}

// Exchange reports whether it is time for that. It is asked after each piece of work, and told whether the turn has more.
func (s *Schedule) Exchange(now time.Duration, more bool) bool {
	if s.stage != inTurn || more && now >= s.began && now < s.turnEnds {
		return false
	}
	s.stage = exchanged
	return true
}

// Rest returns how long it is until Beat or Exchange must be asked again, if the node is on the beat or in rounds.
func (s *Schedule) Rest(now time.Duration) time.Duration {
	next := s.began - s.began%s.beat + s.beat
	if s.stage == inTurn {
		next = s.turnEnds
	} else if s.stage == exchanged {
		next -= lead
	}
	return min(next-now, s.beat)
}
