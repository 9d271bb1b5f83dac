package timeofday

import (
	"cmp"
	"slices"
	"time"
)

// vote is where the clocks of the node's own machine and its peers' lie, each between a low and a high.
type vote struct {
	others      []sample // the newest of each other machine that has answered
	lows, highs []offset // each sorted
	nodes       int      // that have answered, and this one
	among       int      // the machines that ought to have, and this one
}

// vote gives each machine one voice, since its nodes share a clock. Overheard clocks will do only to bound lifetimes.
func (c *Clock) vote(withOverheard bool) vote {
	c.voters.update()
	v := vote{lows: []offset{c.own}, highs: []offset{c.own}, nodes: 1}
	own := c.voters.machineOf(c.voters.self)
	for _, s := range c.peers.samples {
		if s.oneWay && !withOverheard {
			continue
		}
		v.nodes++
		s.machine = c.voters.machineOf(s.peer)
		if s.machine != own {
			v.others = append(v.others, s)
		}
	}
	slices.SortStableFunc(v.others, func(a, b sample) int {
		return cmp.Or(cmp.Compare(a.machine, b.machine), cmp.Compare(b.asked, a.asked))
	})
	v.others = slices.CompactFunc(v.others, func(a, b sample) bool { return a.machine == b.machine })
	for _, s := range v.others {
		low, high := s.bounds(s.TimeOfDay)
		v.lows, v.highs = append(v.lows, low), append(v.highs, high)
	}
	slices.Sort(v.lows)
	slices.Sort(v.highs)
	v.among = c.voters.count(v.others, c.replicas)
	return v
}

func (v vote) clocks() int { return len(v.lows) }

func (v vote) majority() int { return v.among/2 + 1 }

// heard leaves out the silent machines. Such a vote may raise a doubt, but must never move the trusted time.
func (v vote) heard() vote {
	v.among = v.clocks()
	return v
}

// median returns the time nearest to t that the median can be, whatever the silent machines show.
// So it differs from t only if a majority is on one side of t.
func (v vote) median(t offset) offset {
	if v.clocks() < v.majority() {
		return t
	}
	return clamp(t, v.lows[v.clocks()-v.majority()], v.highs[v.majority()-1])
}

// agreesWithin reports whether the clocks that have answered pin the median down to so much.
func (v vote) agreesWithin(d time.Duration) bool {
	return v.clocks() >= v.majority() && v.lows[v.majority()-1]-v.highs[v.clocks()-v.majority()] <= d
}

// carries reports whether enough nodes have answered, and a majority shows about that time. A machine does not count
// for it if its node is sure of another time, since that node's own peers have outvoted the clock.
func (v vote) carries(t offset, quorum int) bool {
	inFavour := v.near(t)
	for _, s := range v.others {
		shown, _ := s.bounds(s.TimeOfDay)
		if !far(shown, t) && s.Trusted != 0 && s.DoubtFor == 0 && far(s.Trusted, s.TimeOfDay) {
			inFavour--
		}
	}
	return v.nodes >= quorum && inFavour >= v.majority()
}

// backs reports whether a majority shows or trusts the time, to within so much.
func (v vote) backs(t, own offset, within time.Duration) bool {
	inFavour := 0
	if (own - t).Abs() <= within {
		inFavour++
	}
	for _, s := range v.others {
		agrees := func(timeOfDay time.Duration) bool {
			low, high := s.bounds(timeOfDay)
			return low-within <= t && t <= high+within
		}
		if agrees(s.TimeOfDay) || s.Trusted != 0 && agrees(s.Trusted) {
			inFavour++
		}
	}
	return inFavour >= v.majority()
}

// sureOf counts the other machines whose nodes trust the time, to within so much, and have no doubt.
func (v vote) sureOf(t offset, within time.Duration) (machines int) {
	for _, s := range v.others {
		if low, high := s.bounds(s.Trusted); s.Trusted != 0 && s.DoubtFor == 0 && low-within <= t && t <= high+within {
			machines++
		}
	}
	return machines
}

// near counts the clocks that show about that time.
func (v vote) near(t offset) (clocks int) {
	for _, low := range v.lows {
		if !far(low, t) {
			clocks++
		}
	}
	return clocks
}
