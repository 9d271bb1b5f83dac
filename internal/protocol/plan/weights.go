package plan

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

const (
	// writeCost is about how many reads take as much of one replica's CPU as a write does. It takes as much again of the head's.
	writeCost = 10
	// A chain's load is the median of so many samples, so far apart. Nothing moves for a rush of under a minute.
	loadSamples = 25
	sampleEvery = 5 * time.Second
	weighEvery  = time.Second
)

// Weight is a chain's size and recent load.
type Weight struct {
	Keys, Bytes   int64
	Reads, Writes int64 // a second

	headReads int64     // the part of Reads that went to the head's node
	cut       view.Slot // by the word of the node with the most requests
	cutBy     int64     // how many those were
}

// history is what a leader has seen of a chain's weight.
type history struct {
	Weight
	requests, work, heading samples
	slots                   view.Range
	reshapedAt              time.Time // when this leader last saw those change
}

// samples gives the median of the latest values.
type samples struct {
	count  int
	latest [loadSamples]float32
	median float64
}

func (s *samples) add(value int64) {
	copy(s.latest[1:], s.latest[:])
	s.latest[0] = float32(value)
	sorted := s.latest
	s.count = min(s.count+1, loadSamples)
	slices.Sort(sorted[:s.count])
	s.median = float64(sorted[s.count/2])
}

func (s *samples) enough() bool { return s.count > loadSamples/2 }

// lasting is the median, once that rests on enough samples to act on.
// Before that it only keeps a new leader from undoing what the last one did.
func (s *samples) lasting() float64 {
	if !s.enough() {
		return 0
	}
	return s.median
}

// weights is what the leader knows of the chains' sizes and loads.
type weights struct {
	usages               map[string]*view.Usage
	weighed              []history // by chain
	weighedAt, sampledAt time.Time
}

// HearUsage records a node's measures, which must not be changed afterwards.
func (o *Observations) HearUsage(node string, usage *view.Usage) { o.usages[node] = usage }

// weigh adds up what the nodes say of each chain. One whose head is not heard keeps its size.
func (p *planner) weigh(w *weights, ids int) {
	w.weighed = append(w.weighed, make([]history, max(ids-len(w.weighed), 0))...)
	for _, c := range p.chains {
		c.weight = &w.weighed[c.View.Chain]
		if slots, _ := c.Range(c.View.Chain, &p.settings); slots != c.weight.slots {
			if c.weight.requests.count > 0 {
				c.weight.reshapedAt = p.now
			}
			c.weight.slots, c.weight.requests = slots, samples{}
		}
	}
	if p.now.Sub(w.weighedAt).Abs() < weighEvery {
		return
	}
	w.weighedAt = p.now
	heads := make([]*node, ids)
	for _, c := range p.chains {
		if c.weight.Weight = (Weight{Keys: c.weight.Keys, Bytes: c.weight.Bytes}); len(c.members) > 0 {
			heads[c.View.Chain] = c.members[0].node
		}
	}
	for _, n := range p.nodes {
		if usage := w.usages[n.Name]; usage != nil && n.reached {
			for _, part := range usage.Chains {
				if int(part.Chain) < ids {
					w.weighed[part.Chain].add(part, heads[part.Chain] == n)
				}
			}
		}
	}
	if p.now.Sub(w.sampledAt).Abs() >= sampleEvery && p.exceeds(p.leading, findLeader) {
		w.sampledAt = p.now
		for _, c := range p.chains {
			c.weight.sample(len(c.members))
		}
	}
}

func (w *Weight) add(part view.ChainUsage, fromHead bool) {
	w.Reads, w.Writes = w.Reads+part.Reads, w.Writes+part.Writes
	if part.Reads+part.Writes > w.cutBy {
		w.cut, w.cutBy = part.Cut, part.Reads+part.Writes
	}
	if fromHead {
		w.headReads = part.Reads
	}
	if fromHead && part.Bytes > 0 {
		w.Keys, w.Bytes = part.Keys, part.Bytes
	}
}

// sample splits the load into what each member bears, and what the head bears
// besides. Neither depends on which nodes they are, so no move changes its own grounds.
func (h *history) sample(members int) {
	reads := (h.Reads - h.headReads) / int64(max(members-1, 1))
	h.requests.add(h.Reads + h.Writes)
	h.work.add(reads + writeCost*h.Writes)
	h.heading.add(max(h.headReads-reads, 0) + writeCost*h.Writes)
}
