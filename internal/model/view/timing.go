package view

import "time"

// Distance is how far apart a cluster's regions are, as it has measured. It is zero in one region.
type Distance struct {
	// Trip is the longest round trip between two regions.
	Trip time.Duration `json:"trip"`
	// Lap is how long a message takes through every region and back, as a write does.
	Lap time.Duration `json:"lap"`
}

// Timing derives every wait that depends on distance. Each is what one region needs, plus the trips that the work
// takes. A wrong Distance can only make a process give up early or late: no safety rests on it (M9).
type Timing struct {
	Lease time.Duration
	Distance
}

// Timing returns the cluster's waits.
func (s *Settings) Timing() Timing { return Timing{s.Lease, s.Distance} }

// Timing returns the cluster's waits, or those of one region for a nil map.
func (m *Map) Timing() Timing {
	if m == nil {
		return Timing{}
	}
	return m.Settings.Timing()
}

// Unmeasured is the Timing of a process that may be far from the others, and cannot know yet. Few places are further apart.
var Unmeasured = Timing{Distance: Distance{Trip: 280 * time.Millisecond, Lap: 420 * time.Millisecond}}

// Distant reports whether the cluster spans regions.
func (t Timing) Distant() bool { return t.Trip > 0 }

// BeatsPerLease is how often a member asks for promises (L1).
const BeatsPerLease = 8

// BeatsUnderWay returns how many more asks are unanswered over a healthy link with this round trip than over one with none.
func (t Timing) BeatsUnderWay(trip time.Duration) uint64 {
	beat := t.Lease / BeatsPerLease
	return uint64((trip + beat*3/4) / beat)
}

// LeastLease is the shortest lease that outlasts a lost packet. A promise is a round trip old when it
// comes, and TCP takes up to two more to send one again. It is rounded up to a value that one would type.
func (t Timing) LeastLease() time.Duration {
	const step = 250 * time.Millisecond
	return (t.Trip*7/2 + step - 1).Truncate(step)
}

// Resend is what a lost packet adds to a message between regions.
func (t Timing) Resend() time.Duration {
	if !t.Distant() {
		return 0
	}
	return t.Trip + 200*time.Millisecond
}

// Write is what distance adds to a write from any region: the trip to its head, and a lap.
func (t Timing) Write() time.Duration { return t.Trip + t.Lap }

// Exchange returns the wait for an answer over an open connection, given what one region needs.
func (t Timing) Exchange(local time.Duration) time.Duration { return local + t.Trip + t.Resend() }

// Dial returns the wait for TCP, TLS and a first answer, given what one region needs.
func (t Timing) Dial(local time.Duration) time.Duration { return t.Exchange(local) + 2*t.Trip }

// Patience is how long a request may wait for a chain in trouble (W7). It outlasts a node's failover, in which the managers
// commit twice, at up to three trips each (M3). A write that started later would likely end INDOUBT, where it can still be refused.
func (t Timing) Patience() time.Duration { return 1300*time.Millisecond + 6*t.Trip + t.Lap }

// AnswerWithin is when a request that is held up gets its error. In one region it leaves a little of the promised 1.5 s for the way back.
func (t Timing) AnswerWithin() time.Duration { return t.Patience() + 150*time.Millisecond + t.Write() }

// Preliminary is how long a question may take that comes before a request's own work.
func (t Timing) Preliminary() time.Duration { return t.AnswerWithin() / 4 }

// Transfer returns the wait for a transfer's three writes, given what one region needs. The courier also reads the outbox,
// which asks the tail, and any of those may lose a packet.
func (t Timing) Transfer(local time.Duration) time.Duration {
	return local + 4*t.Write() + 2*t.Resend()
}

// Commit is the most that distance adds to a decision of the managers: the entry, a follower's note (M3), and a call that the note waits behind.
func (t Timing) Commit() time.Duration { return 3 * t.Trip }

// Election is what distance adds to a round of votes: a commit's trips, and a new connection.
func (t Timing) Election() time.Duration { return t.Commit() + 2*t.Trip }

// Cut returns how long a head may hold its log for a backup's cut (B1), given what one region needs. The
// nearest head waits for a trip to the farthest, and each for a trip of its own.
func (t Timing) Cut(local time.Duration) time.Duration { return local + t.Trip*3/2 }

// Confirmation returns the wait for the leader to confirm its majority (W5), given what one region needs. It may have to finish a round first.
func (t Timing) Confirmation(local time.Duration) time.Duration { return t.Exchange(local) + 3*t.Trip }
