package near

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	judgeEvery = 200 * time.Millisecond
	// A node is slow if its quickest reply took slowFactor times the median node's, and slowMargin more, in two
	// judgements running. So when all are slow, none is set aside.
	slowFactor = 4
	slowMargin = 10 * time.Millisecond
)

// The states of a node. One that is not prompt is probed until it is, or has left the layout.
const (
	prompt int32 = iota
	slow         // Readers choose others
	down         // a connection to it has failed, and it has not answered since
)

var probeEvery = [...]time.Duration{slow: time.Second, down: 100 * time.Millisecond}

// Health is what a client knows of one node. It comes from real requests,
// since probes from thousands of clients would be a load of their own.
type Health struct {
	Member // must not change

	state    atomic.Int32
	timing   atomic.Int64 // when the read that is being timed began, or 0
	quickest atomic.Int64 // of the reads timed since the last judgement, or 0
	wasSlow  bool         // at the last judgement
}

func (h *Health) health() *Health { return h }

// Down reports whether the node has not answered since a connection to it failed.
func (h *Health) Down() bool { return h.state.Load() == down }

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

// delay returns the quickest reply since it was last called, or else how long one has been owed, or 0.
func (h *Health) delay() time.Duration {
	quickest := h.quickest.Swap(0)
	if began := h.timing.Load(); quickest == 0 && began != 0 {
		return time.Duration(now() - began)
	}
	return time.Duration(quickest)
}

// Fail says that a connection to the node has broken, or could not be made. It reports whether that is news.
func (r *Router[N]) Fail(n N) bool {
	r.Refresh()
	was := n.health().state.Swap(down)
	if was != down {
		r.chooseAgain()
	}
	if was == prompt {
		go r.awaitRecovery(n)
	}
	return was != down
}

// awaitRecovery is started by whoever finds the node prompt and leaves it otherwise, so only one runs.
func (r *Router[N]) awaitRecovery(n N) {
	for {
		state := prompt
		switch took, err := r.options.Probe(r.ctx, n); {
		case !slices.Contains(r.Nodes(), n):
		case err != nil:
			state = down
		case r.isSlow(took):
			state = slow
		}
		if n.health().state.Swap(state) != state {
			r.chooseAgain()
		}
		if state == prompt || !wait.Sleep(r.ctx, probeEvery[state]) {
			return
		}
	}
}

// chooseAgain makes the Readers do so. If it loses a race, a new layout has done the same.
func (r *Router[N]) chooseAgain() {
	l := r.layout.Load()
	r.layout.CompareAndSwap(l, new(*l))
}

// watchDelays sets aside the nodes that are slow.
func (r *Router[N]) watchDelays() {
	for wait.Sleep(r.ctx, judgeEvery) {
		for _, n := range r.slowNodes() {
			if n.health().state.CompareAndSwap(prompt, slow) {
				r.chooseAgain()
				time.AfterFunc(probeEvery[slow], func() { r.awaitRecovery(n) })
			}
		}
	}
}

func (r *Router[N]) slowNodes() (bad []N) {
	delays := map[N]time.Duration{}
	var sorted []time.Duration
	for _, n := range r.Nodes() {
		if delay := n.health().delay(); delay > 0 && n.health().state.Load() == prompt {
			delays[n], sorted = delay, append(sorted, delay)
		}
	}
	slices.Sort(sorted)
	if len(sorted) > 1 { // A lone node is held to the last limit. If it is set aside, others take its reads.
		r.median.Store(int64(sorted[(len(sorted)-1)/2]))
	}
	for n, delay := range delays {
		h, late := n.health(), r.isSlow(delay)
		if late && h.wasSlow {
			bad = append(bad, n)
		}
		h.wasSlow = late
	}
	return bad
}

func (r *Router[N]) isSlow(delay time.Duration) bool {
	return delay > slowFactor*time.Duration(r.median.Load())+slowMargin
}
