package chain

import "iter"

// slowerBy is the part of a slower answer's excess that counts. A longer route thus shows within a
// minute, and a queue or a lost packet hardly at all, since the next quick answer undoes it.
const slowerBy = 64

// mostUnderWay is all that distance excuses. A learner so joins only if its answers come well before they would be of no use (M10).
const mostUnderWay = beatsPerLease / 2

// distance is how far away a mate is (M9).
type distance struct {
	// measured follows the quickest of its recent answers.
	measured Time
	// measuredIn is the beat of the last of those, which may have come too late to count as an answer.
	measuredIn uint64
	// trip is the managers' figure for its region. A mate is held to that and not to its own past, or a sick one would set its own standard.
	trip Time
	// underWay is how many asks that trip leaves unanswered.
	underWay uint64
}

func (d *distance) measure(grant *Message, now Time) {
	took := now - grant.Asked
	d.measuredIn = max(d.measuredIn, grant.ID)
	if d.measured == 0 || took < d.measured {
		d.measured = took
	} else {
		d.measured += min(took-d.measured, d.measured) / slowerBy
	}
}

func (r *Replica) reviewDistances() {
	timing := r.settings.Timing()
	for i := range r.mates {
		m := &r.mates[i]
		m.trip, m.underWay = 0, 0
		if timing.Distant() {
			m.trip = r.roundTrip(m.Node)
			m.underWay = timing.BeatsUnderWay(m.trip)
		}
		m.underWay = min(m.underWay, mostUnderWay)
	}
}

// RoundTrips yields how long each mate that answers takes to do so.
func (r *Replica) RoundTrips() iter.Seq2[string, Time] {
	return func(yield func(string, Time) bool) {
		for i := range r.mates {
			m := &r.mates[i]
			if renewed, stands := r.pairs.renewed(m.standing); stands && renewed.measured > 0 {
				m.measured, m.measuredIn = renewed.measured, renewed.measuredIn
			}
			current := (r.isMember() || r.learning) && r.beats <= max(m.answered, m.measuredIn)+2*beatsPerLease+r.settings.Timing().BeatsUnderWay(m.measured)
			if current && m.measured > 0 && !yield(m.Node, m.measured) {
				return
			}
		}
	}
}
