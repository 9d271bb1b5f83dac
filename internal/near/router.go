package near

import (
	"context"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/view"
	"github.com/tallow-arcade/picket/internal/wait"
)

const (
	judgeEvery = 200 * time.Millisecond
	// A node is slow if its quickest reply took slowFactor times the median node's, and slowMargin more, in two
	// judgements running. So when all are slow, none is set aside.
	slowFactor = 4
	slowMargin = 10 * time.Millisecond
	// probeEvery is how often a node that is set aside gets another chance.
	probeEvery = time.Second
)

// Health is what a client knows of one node. It comes from timing real
// reads, since probes from thousands of clients would be a load of their own.
type Health struct {
	Zone string // must not change

	aside    atomic.Bool
	failed   atomic.Bool
	timing   atomic.Int64 // when the read that is being timed began, or 0
	quickest atomic.Int64 // of the reads timed since the last judgement, or 0
	wasSlow  bool         // at the last judgement
}

func (h *Health) health() *Health { return h }

var epoch = time.Now()

func now() int64 { return int64(time.Since(epoch)) + 1 }

// StartTiming reports whether the caller's read is to be timed. If so, StopTiming must follow its end.
func (h *Health) StartTiming() bool { return h.timing.Load() == 0 && h.timing.CompareAndSwap(0, now()) }

// StopTiming follows a reply, or the failure to get one.
func (h *Health) StopTiming(answered bool) {
	took := now() - h.timing.Load() + 1
	if quickest := h.quickest.Load(); answered && (quickest == 0 || took < quickest) {
		h.quickest.Store(took)
	}
	h.timing.Store(0)
}

// Fail says that the node could not be reached.
func (h *Health) Fail() { h.failed.Store(true) }

// delay returns the quickest reply since it was last called, or else how long one has been owed, or 0.
func (h *Health) delay() time.Duration {
	quickest := h.quickest.Swap(0)
	if began := h.timing.Load(); quickest == 0 && began != 0 {
		return time.Duration(now() - began)
	}
	return time.Duration(quickest)
}

// Router follows a cluster's layout and the health of its nodes, for any number of Readers.
type Router[N Node] struct {
	zone   string
	layout atomic.Pointer[layout[N]]
	median atomic.Int64 // of the nodes' delays
}

// NewRouter takes the client's zone, or "" if it has none.
func NewRouter[N Node](zone string) *Router[N] { return &Router[N]{zone: zone} }

// NewReader returns a new choice of nodes.
func (r *Router[N]) NewReader() *Reader[N] { return &Reader[N]{router: r, seed: maphash.MakeSeed()} }

// SetLayout says where the slots are. It keeps the ranges.
func (r *Router[N]) SetLayout(ranges []Range[N]) {
	l := &layout[N]{rangeOf: new([view.SlotCount]uint16)}
	for _, chain := range ranges {
		if len(chain.Members) > 0 {
			l.ranges = append(l.ranges, chain)
			for slot := chain.First; slot <= chain.Last; slot++ {
				l.rangeOf[slot] = uint16(len(l.ranges))
			}
		}
	}
	r.layout.Store(l)
}

// chooseAgain makes the Readers do so. If it loses a race, a new layout has done the same.
func (r *Router[N]) chooseAgain() {
	l := r.layout.Load()
	r.layout.CompareAndSwap(l, new(*l))
}

func (r *Router[N]) nodes() (nodes []N) {
	listed := map[N]bool{}
	if l := r.layout.Load(); l != nil {
		for _, chain := range l.ranges {
			for _, n := range chain.Members {
				if !listed[n] {
					listed[n], nodes = true, append(nodes, n)
				}
			}
		}
	}
	return nodes
}

// Run sets aside the nodes that fail or are slow, until ctx ends. It takes one back once
// a probe is prompt. The probe returns how long the node took to answer, not counting any login.
func (r *Router[N]) Run(ctx context.Context, probe func(context.Context, N) (time.Duration, error)) {
	var probing sync.WaitGroup
	defer probing.Wait()
	for wait.Sleep(ctx, judgeEvery) {
		for _, n := range r.judge() {
			n.health().aside.Store(true)
			r.chooseAgain()
			probing.Go(func() {
				for wait.Sleep(ctx, probeEvery) && slices.Contains(r.nodes(), n) {
					if took, err := probe(ctx, n); err == nil && !r.isSlow(took) {
						break
					}
				}
				n.health().failed.Store(false)
				n.health().aside.Store(false)
				r.chooseAgain()
			})
		}
	}
}

// judge returns the nodes to set aside.
func (r *Router[N]) judge() (bad []N) {
	delays := map[N]time.Duration{}
	var sorted []time.Duration
	for _, n := range r.nodes() {
		switch delay := n.health().delay(); {
		case n.health().aside.Load():
		case n.health().failed.Load():
			bad = append(bad, n)
		case delay > 0:
			delays[n], sorted = delay, append(sorted, delay)
		}
	}
	slices.Sort(sorted)
	if len(sorted) > 1 { // A lone node is held to the last limit. If it is set aside, others take its reads.
		r.median.Store(int64(sorted[(len(sorted)-1)/2]))
	}
	for n, delay := range delays {
		h, slow := n.health(), r.isSlow(delay)
		if slow && h.wasSlow {
			bad = append(bad, n)
		}
		h.wasSlow = slow
	}
	return bad
}

func (r *Router[N]) isSlow(delay time.Duration) bool {
	return delay > slowFactor*time.Duration(r.median.Load())+slowMargin
}
