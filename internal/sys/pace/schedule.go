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

var (
	// LongestBeat is how long a client's input may wait to be read. A read has 5 ms in all.
	LongestBeat = Knob("XBEAT", 1250*time.Microsecond)
	// headStart is how long the log gets to take its entries, before the next turn adds some that no peer has.
	headStart = Knob("XLEAD", 100*time.Microsecond)
	// loneAfter so long with never two entries in a sync, the writes are taken to be one caller's.
	loneAfter = 250 * time.Millisecond
	xgrace    = Knob("XGRACE", 50)
)

// Schedule says when a busy node reads its clients, talks to its peers, and syncs its log.
//
// Time is cut into rounds, and a round into two or more beats. Each beat begins a turn, in which the node serves its clients:
//
//	beat             beat             beat             beat             beat
//	| turn  exchange | turn           | turn           | turn           | turn  exchange
//	                 sync ..................
//
// In the exchange the replicas hear of the last sync, and make its keys dirty. Their marks and the round's new entries
// leave in one packet for each peer, and the tails' commits come back. By then all members have those entries, and the
// next sync begins. Beats are counted on the time of day, so all nodes' exchanges fall together, and a key is as a rule
// clean again before any node reads its clients. Clocks that disagree cost only speed.
//
// A quiet node does everything at once. So does one whose clients would be slowed: see cadence and Governor.
//
// Every time here is a time of day. A Schedule is not safe for concurrent use.
type Schedule struct {
	round, beat time.Duration
	reads       cadence
	writes      Governor
	sharedAt    time.Duration // when a sync last had several entries

	inRounds  bool
	stage     stage
	next      time.Duration // the next beat
	thisRound time.Duration // when the round of the last beat began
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

// Beat reports whether a beat has come.
func (s *Schedule) Beat(now time.Duration) bool {
	s.follow(now)
	if s.stage != synced || now < s.next {
		return false
	}
	s.next = now - now%s.beat + s.beat // A late beat does not put off the next.
	if s.inRounds && now-now%s.round != s.thisRound {
		s.stage, s.thisRound = inTurn, now-now%s.round
	}
	return true
}

func (s *Schedule) follow(now time.Duration) {
	s.reads.advance(now)
	if s.next > now+s.beat+headStart { // The clock has stepped back.
		s.next = now
	}
}

// Exchange reports whether it is time for that. It is asked after each piece of work, and told whether the turn has more.
func (s *Schedule) Exchange(now time.Duration, more bool) bool {
	if s.stage != inTurn || more && now < s.next {
		return false
	}
	s.stage = exchanged
	return true
}

// Sync reports whether it is time for the log to begin one. While the exchange is not over, that and the next beat are
// put off for up to half a beat: reads would only find keys dirty, and ask for what is on its way.
func (s *Schedule) Sync(now time.Duration, over func() bool) bool {
	if s.stage != exchanged || now < s.next-headStart || now < s.next+s.beat*xgrace/100 && !over() {
		return false
	}
	s.stage, s.next = synced, max(s.next, now+headStart)
	s.inRounds = s.writes.Observe(now, 0)
	return true
}

// Rest returns how long it is until the next step, if the node is on the beat or in rounds.
func (s *Schedule) Rest(now time.Duration) time.Duration {
	next := s.next
	if s.stage == exchanged && now < next-headStart {
		next -= headStart
	} else if s.stage == exchanged {
		next += s.beat * xgrace / 100
	}
	return min(next-now, s.beat)
}
