package timeofday

import (
	"slices"
	"time"
)

// Word is what a node tells a peer that asks. Its times of day are counted from 1970.
type Word struct {
	TimeOfDay time.Duration // by the machine's own clock
	Trusted   time.Duration // or 0, if the node trusts none
	DoubtFor  time.Duration // above 0 while it doubts a jump away from Trusted. With no Trusted, it is an objection
}

// sample is a peer's newest Word, which was spoken some time between asked and heard.
type sample struct {
	peer    string
	machine string // the peer's; set only in a vote
	Word
	asked, heard time.Duration
	drift        time.Duration // how far the steady clock may have strayed since
	oneWay       bool          // see Clock.Overhear
}

// bounds allows for the round trip, and for drift.
func (s *sample) bounds(timeOfDay time.Duration) (low, high offset) {
	return timeOfDay - s.heard - s.drift, timeOfDay - s.asked + s.drift
}

// peers holds one sample for each, however many chains they share with the node.
type peers struct {
	samples []sample
	index   map[string]int
}

func (p *peers) find(peer string) *sample {
	if i, ok := p.index[peer]; ok {
		return &p.samples[i]
	}
	return nil
}

// put reports whether the sample adds a voice.
func (p *peers) put(s sample) (isNew bool) {
	if last := p.find(s.peer); last != nil {
		isNew = last.oneWay && !s.oneWay
		*last = s
		return isNew
	}
	if p.index == nil {
		p.index = map[string]int{}
	}
	p.index[s.peer], p.samples = len(p.samples), append(p.samples, s)
	return true
}

// age drops the samples that are over a lease old, and widens the others.
func (p *peers) age(now, lease time.Duration) {
	for i := range p.samples {
		s := &p.samples[i]
		s.drift = max(now-s.asked, 0) / driftDivisor
	}
	before := len(p.samples)
	p.samples = slices.DeleteFunc(p.samples, func(s sample) bool { return s.heard < now-lease })
	if len(p.samples) < before {
		clear(p.index)
		for i, s := range p.samples {
			p.index[s.peer] = i
		}
	}
}

// trusted returns the median of the times that peers trust, among those that count.
func (p *peers) trusted(own offset, counts func(s sample, trusted offset) bool) (_ offset, ok bool) {
	var times []offset
	for _, s := range p.samples {
		low, high := s.bounds(s.Trusted)
		if t := clamp(own, low, high); s.Trusted != 0 && counts(s, t) {
			times = append(times, t)
		}
	}
	if len(times) == 0 {
		return 0, false
	}
	slices.Sort(times)
	return times[len(times)/2], true
}

func (p *peers) strongestObjection() (strongest objection) {
	for _, s := range p.samples {
		if s.Trusted == 0 {
			strongest = max(strongest, s.DoubtFor)
		}
	}
	return strongest
}

// anyDoubts reports whether a peer holds to about that time, and has a doubt.
func (p *peers) anyDoubts(trusted offset) bool {
	return slices.ContainsFunc(p.samples, func(s sample) bool {
		low, _ := s.bounds(s.Trusted)
		return s.DoubtFor > 0 && !far(low, trusted)
	})
}

// anyLags reports whether a peer holds to about that time, and says that it may lack an outage.
func (p *peers) anyLags(trusted offset) bool {
	return slices.ContainsFunc(p.samples, func(s sample) bool {
		low, _ := s.bounds(s.Trusted)
		return s.DoubtFor == tellLagging && !far(low, trusted)
	})
}

// latest is for a node that trusts no time. It returns the latest clock that may be right,
// and whether all those that may be right agree. Those far from its own are wrong only if they are outvoted.
func (p *peers) latest(own offset, outvoted bool) (latest offset, agreed bool) {
	latest, latestNear, allNear := own, own, true
	for _, s := range p.samples {
		low, _ := s.bounds(s.TimeOfDay)
		latest = max(latest, low)
		if far(low, own) {
			allNear = false
		} else {
			latestNear = max(latestNear, low)
		}
	}
	if allNear || outvoted {
		return latestNear, true
	}
	return latest, false
}
