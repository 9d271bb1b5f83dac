package pace

import "time"

const (
	// LongestBeat is how long a client's input may wait to be read on a node with long turns. One of 1.25 ms or more saves
	// a few percent of the CPU at the peak, and takes the reads' p99 past 5 ms (journal/schedule.md).
	LongestBeat = 625 * time.Microsecond
	// A node whose turns take under shortTurns of a core has that time to spare, and skips every other beat until they take over longTurns.
	shortTurns, longTurns = 0.4, 0.5
	// loadOver is about how many of NoteLoad's figures the load remembers.
	loadOver = 8
	// The writes are taken to be one caller's after loneAfter with never two entries in a sync.
	loneAfter = 250 * time.Millisecond
)

// Schedule says when a busy node reads its clients, talks to its peers, and syncs its log.
//
// Time is cut into rounds, and a round into two or more beats. Each beat begins a turn, in which the node serves its clients:
//
//	| turn  exchange | turn | turn | turn | turn | turn | turn  exchange
//	                        | sync ..........
//
// In the exchange the replicas hear of the last sync, and make its keys dirty. Their marks and the round's new entries
// leave in one packet for each peer, and the tails' commits come back. A third into the round all members have those
// entries, and the next sync begins. Beats are counted on the time of day, so all nodes' exchanges fall together, and a
// key is dirty for one round trip to its tail. Clocks that disagree cost only speed.
//
// A quiet node does everything at once. So does one whose clients would be slowed: see cadence and Governor.
//
// Every time here is a time of day. A Schedule is not safe for concurrent use.
type Schedule struct {
	round, beat time.Duration
	reads       cadence
	writes      Governor
	sharedAt    time.Duration // when a sync last had several entries
	load        float64       // in cores
	skips       bool          // every other beat

	// One sync in twenty may end after the exchange, which costs each peer a packet and its keys some time dirty.
	hop, syncTakes estimate
	syncBegan      time.Duration // 0 once it has ended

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
	s.hop, s.syncTakes = estimate{0, 2}, estimate{s.round, 20}
	return s
}

// NoteRequests counts requests of the clients that may wait for a beat.
func (s *Schedule) NoteRequests(count int) { s.reads.requests += count }

// NoteLoad says how many cores the turns have lately kept busy.
func (s *Schedule) NoteLoad(cores float64) {
	s.load += (cores - s.load) / loadOver
	s.skips = s.load < shortTurns || s.skips && s.load <= longTurns
}

// NoteWrites counts entries that have been synced. If it returns true, a sync's beat is still to come.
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

// NoteSync says that a sync has ended.
func (s *Schedule) NoteSync(now time.Duration) {
	if s.syncBegan != 0 {
		s.syncTakes.note(now-s.syncBegan, s.round)
		s.syncBegan = 0
	}
}

// NoteHop says how long after this node's exchange the next marks came. If that was long, the peers' came before it.
func (s *Schedule) NoteHop(took time.Duration) {
	if took > s.round/2 {
		took = 0
	}
	s.hop.note(took, s.round)
}

// OnBeat reports whether the clients that may wait are to be read only on the beat.
func (s *Schedule) OnBeat() bool { return s.reads.on }

// InRounds reports whether entries and syncs wait for their round.
func (s *Schedule) InRounds() bool { return s.inRounds }

// HoldsWrites reports whether clients' writes are best left unread until the turn before the next exchange.
func (s *Schedule) HoldsWrites() bool { return s.inRounds && s.stage != inTurn }

// Beat reports whether a beat has come, and whether the log's sync begins with it.
func (s *Schedule) Beat(now time.Duration) (beat, sync bool) {
	s.follow(now)
	if s.stage == inTurn || now < s.next {
		return false, false
	}
	sync = s.inRounds && s.advanceRound(now)
	s.next = now - now%s.beat + s.beat // A late beat does not put off the next.
	if s.maySkip(s.next) {
		s.next += s.beat
	}
	return true, sync
}

// advanceRound reports whether the log's sync begins with this beat.
func (s *Schedule) advanceRound(now time.Duration) (sync bool) {
	round := now - now%s.round
	if s.stage == exchanged && (round != s.thisRound || now-round >= s.syncAt()) {
		s.stage, s.syncBegan, sync = synced, now, true
		s.inRounds = s.writes.Observe(now, 0)
	}
	if s.inRounds && round != s.thisRound {
		s.stage, s.thisRound = inTurn, round
	}
	return sync
}

// maySkip never leaves out a beat of the round's exchange or sync, so nodes that skip keep in step with those that do not.
func (s *Schedule) maySkip(beat time.Duration) bool {
	ofRound := s.inRounds && (beat%s.round == 0 || beat%s.round == s.syncAt())
	return s.skips && s.reads.on && beat/s.beat%2 == 1 && !ofRound
}

// syncAt is how far into a round its sync begins. An entry that misses the sync at any member waits a whole round.
// So it begins a round trip later, as far as it then still ends before the exchange.
func (s *Schedule) syncAt() time.Duration {
	earliest := (s.round/3 + s.beat - 1) / s.beat * s.beat
	later := min(earliest+2*s.hop.value, s.round-max(s.syncTakes.value, 2*s.beat))
	return max(earliest, later/s.beat*s.beat)
}

func (s *Schedule) follow(now time.Duration) {
	s.reads.advance(now)
	if s.next > now+2*s.beat { // The clock has stepped back.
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

// Rest returns how long it is until the next step, if the node is on the beat or in rounds.
func (s *Schedule) Rest(now time.Duration) time.Duration {
	next := s.next
	switch {
	case s.reads.on || s.stage == inTurn || !s.inRounds:
	case s.stage == exchanged: // No client waits for the beats before the sync's.
		next = max(next, s.thisRound+s.syncAt())
	default:
		next = max(next, s.thisRound+s.round)
	}
	return min(next-now, max(s.round, 2*s.beat))
}
