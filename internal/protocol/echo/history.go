package echo

import (
	"slices"
	"time"
)

const (
	// A node remembers its last keptRounds of work. Rest erases nothing, so an idle peer's figures still count.
	keptRounds = 128
	// What is usual is taken from the last recentRounds.
	recentRounds = 12
)

// round sums up a node's delays in one roundEvery. The node is judged by its shortest sync, and tells its peers the mean.
type round struct {
	// syncs counts those that were seen to end. Their times are less what their bytes may take.
	syncs                               int
	shortestSync, longestSync, allSyncs time.Duration
	// logged says that one was of entries, and no probe.
	logged bool
	// stood is the longest that a timer was late, while the process did little work.
	stood time.Duration
	// trip is the quickest answer, less distance. It is 0 if none has come, since silence is left to M2.
	trip     time.Duration
	answered bool
	// worst is the longest delay of any kind, with no excuse.
	worst time.Duration
}

func (r *round) noteSync(took, allowance time.Duration) {
	r.worst = max(r.worst, took)
	took = max(took-allowance, 0)
	if r.syncs == 0 || took < r.shortestSync {
		r.shortestSync = took
	}
	r.syncs, r.allSyncs, r.longestSync = r.syncs+1, r.allSyncs+took, max(r.longestSync, took)
}

func (r *round) noteTrip(trip time.Duration) {
	if !r.answered || trip < r.trip {
		r.trip, r.answered = trip, true
	}
}

func (r round) turn() time.Duration  { return r.stood + r.trip }
func (r round) pause() time.Duration { return max(r.stood, r.longestSync) }

// history has the last rounds, oldest first.
type history struct {
	rounds []round
	pace   Pace // only its Sync, Turn and Worst
}

func (h *history) add(r round) {
	if len(h.rounds) == keptRounds {
		h.rounds = slices.Delete(h.rounds, 0, 1)
	}
	h.rounds = append(h.rounds, r)
	h.pace.Turn, h.pace.Worst = quantile(h.turns(), 0.5), 0
	h.pace.Sync = quantile(h.syncs(func(r round) time.Duration { return r.allSyncs / time.Duration(r.syncs) }), 0.5)
	for _, r := range h.rounds {
		h.pace.Worst = max(h.pace.Worst, r.worst)
	}
}

func (h *history) last(count int) []round { return h.rounds[max(len(h.rounds)-count, 0):] }

func (h *history) turns() (turns []time.Duration) {
	for _, r := range h.last(recentRounds) {
		turns = append(turns, r.turn())
	}
	return turns
}

// syncs returns one figure for each of the last recentRounds that had a sync.
func (h *history) syncs(figure func(round) time.Duration) (syncs []time.Duration) {
	for _, r := range slices.Backward(h.rounds) {
		if r.syncs > 0 && len(syncs) < recentRounds {
			syncs = append(syncs, figure(r))
		}
	}
	return syncs
}

// quantile sorts the figures, and returns the one that has this share of them below it, or 0 if there are none.
func quantile(figures []time.Duration, share float64) time.Duration {
	if len(figures) == 0 {
		return 0
	}
	slices.Sort(figures)
	return figures[int(share*float64(len(figures)))]
}
