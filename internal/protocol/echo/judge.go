package echo

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

const (
	// A node is slow only if it takes slowerBy times as long as its peers usually do.
	// One delay counts as a stall or a pause only if it is overNoise times their worst.
	slowerBy  = 4
	overNoise = 2
	// It judges nothing until it has worked for firstRounds, in which the peers have shown how noisy they are.
	firstRounds = 48
	// It keeps pausing if it has had leastPauses in its last pauseRounds.
	leastPauses = 3
	pauseRounds = 80
	// Peers are crowded if they wait for a core for longer than this in a second.
	crowdedAbove = 500 * time.Millisecond
	// A peer's figures count for this long.
	paceLasts = time.Second
	// With fewer than leastPeers, a node has no yardstick.
	leastPeers = 2
	// A late node is cured once its delay is this part of the limit, or once it has not been found late for doubtFor.
	wellWithin = 0.75
	doubtFor   = 20 * time.Second
)

// limits are the least delays that are worth a change of view.
// A sync that later ones have overtaken is allowed straggler more, which is as long as a silence (M2).
type limits struct{ stall, straggler, pause, sync, turn, queued time.Duration }

// limitsFor follows a long lease, by which the operator says that the machines are unsteady.
// Between regions a change of view takes two commits and a write, and a few milliseconds are lost in a write's lap.
func limitsFor(t view.Timing) limits {
	unit, change := max(t.Lease, time.Second)/1000, 2*t.Commit()+t.Write()
	return limits{stall: 20*unit + change, straggler: 500 * unit,
		pause: 100*unit + t.Trip, sync: 8*unit + t.Trip/2, turn: 15*unit + t.Trip/2, queued: 500 * unit}
}

// beside returns the limits for a node whose peers have this pace. While they too wait for cores, as on one crowded machine,
// any burst of a node's own work shows as a slow sync or a pause. So the least delays grow with that wait.
func (l limits) beside(peers Pace) limits {
	crowding := max(float64(peers.Queued)/float64(crowdedAbove), 1)
	for _, limit := range []*time.Duration{&l.stall, &l.pause, &l.sync, &l.turn} {
		*limit = time.Duration(float64(*limit) * crowding)
	}
	return l
}

// yardstick returns what the slower peers take, but for the slowest quarter, which may be sick too.
// It is not known unless most peers have just been heard, and at least two.
func (w *Watch) yardstick(now Time) (pace Pace, known bool) {
	heard := make([]Pace, 0, len(w.peers))
	for _, p := range w.peers {
		if p.heardAt != 0 && now-p.heardAt < paceLasts+p.Distance {
			heard = append(heard, p.pace)
		}
	}
	if len(heard) < leastPeers || 2*len(heard) <= len(w.peers) || len(w.past.rounds) < firstRounds {
		return Pace{}, false
	}
	figures := make([]time.Duration, len(heard))
	slower := func(figure func(*Pace) time.Duration) time.Duration {
		for i := range heard {
			figures[i] = figure(&heard[i])
		}
		return quantile(figures, 0.7)
	}
	return Pace{
		Sync:   slower(func(p *Pace) time.Duration { return p.Sync }),
		Turn:   slower(func(p *Pace) time.Duration { return p.Turn }),
		Worst:  slower(func(p *Pace) time.Duration { return p.Worst }),
		Used:   slower(func(p *Pace) time.Duration { return p.Used }),
		Queued: slower(func(p *Pace) time.Duration { return p.Queued }),
		Stolen: slower(func(p *Pace) time.Duration { return p.Stolen }),
	}, true
}

// verdict is a lateness that has lasted. Its figures stay as they first were, so that it makes one report.
type verdict struct {
	view.Lateness
	// peers is the yardstick by which the node was first found late, and upheld is when it was last found so.
	peers  Pace
	upheld Time
	// starvedUntil follows its last long wait for cores. Slow answers or pauses may be only the first sign of that.
	starvedUntil Time
}

// judge renews the verdict. Peers that are new, silent or busy with copies do not show that the node has become quick (A7).
// So it is cured once it is well within the limit that it first broke, or once nothing has upheld the verdict for doubtFor.
func (w *Watch) judge(now Time) {
	v := &w.lasting
	peers, known := w.yardstick(now)
	for _, cause := range lastingCauses {
		if late := w.lateBeside(now, peers, cause, 1); known && late.Cause != "" {
			if v.Cause == "" {
				v.peers = peers
			}
			if late.Cause != v.Cause {
				v.Lateness = late
			}
			if w.waitsForCores(peers, slowerBy/2) {
				v.starvedUntil = now + starvedLasts
			}
			v.upheld = now
			return
		}
	}
	cured := known && w.lateBeside(now, v.peers, v.Cause, wellWithin).Cause == ""
	if cured || now-v.upheld > doubtFor || len(w.peers) < leastPeers {
		*v = verdict{}
	}
}

var lastingCauses = []view.Cause{view.SlowDisk, view.SlowAnswers, view.Pauses, view.Starved, view.Robbed}

// lateBeside returns the node's lateness of one kind, if any. Its usual delays are held to this part of their limits.
func (w *Watch) lateBeside(now Time, peers Pace, cause view.Cause, part float64) view.Lateness {
	// To be late, nearly all rounds must be. To be quick again, most must be.
	share := 0.1
	if w.lasting.Cause != "" {
		share = 0.6
	}
	least := w.limits.beside(peers)
	exceeds := func(delay, limit time.Duration) bool { return float64(delay) > part*float64(limit) }
	switch cause {
	case view.SlowDisk:
		syncs := w.past.syncs(func(r round) time.Duration { return r.shortestSync })
		if sync := quantile(syncs, share); len(syncs) == recentRounds && exceeds(sync, least.sync+slowerBy*peers.Sync) {
			return view.Lateness{Cause: cause, Takes: sync, Peers: peers.Sync}
		}
	case view.SlowAnswers:
		if turn := quantile(w.past.turns(), share); exceeds(turn, least.turn+slowerBy*peers.Turn) {
			return view.Lateness{Cause: cause, Takes: turn, Peers: peers.Turn}
		}
	case view.Pauses:
		if pauses := w.pauses(max(least.pause, overNoise*peers.Worst)); len(pauses) >= leastPauses {
			return view.Lateness{Cause: cause, Takes: slices.Max(pauses), Peers: peers.Worst}
		}
	case view.Starved:
		return w.starvation(now, peers)
	case view.Robbed:
		return w.robbery(now, peers)
	}
	return view.Lateness{}
}

// pauses returns the recent ones that were over the limit. One pause may show in two rounds in a row, as a timer and as a sync.
func (w *Watch) pauses(limit time.Duration) (pauses []time.Duration) {
	counted := false
	for _, r := range w.past.last(pauseRounds) {
		counted = r.pause() > limit && !counted
		if counted {
			pauses = append(pauses, r.pause())
		}
	}
	return pauses
}

// watchStall follows the sync that is under way, and returns when to look at it again.
func (w *Watch) watchStall(now Time) (next Time) {
	waited := max(w.disk.Waiting-w.stoodInSync, 0)
	if w.stall.Cause != "" && w.disk.Waiting >= w.stall.Takes { // It is the same sync.
		return now + max(stalledLook, w.disk.Waiting/64)
	}
	w.stall = view.Lateness{}
	peers, known := w.yardstick(now)
	if holdsUp := w.disk.Backlog > 0 || now < w.trialUntil; !known || !holdsUp || w.disk.Waiting == 0 {
		return now + w.limits.stall
	}
	limit := max(w.limits.beside(peers).stall, overNoise*peers.Worst) + allowance(w.disk.Backlog) + w.stolenAllowance(now, peers)
	if left := w.untilOverdue(now, waited, limit); left > 0 {
		return now + min(left, w.limits.stall)
	}
	if took, quick := w.peersSyncedWithin(now, waited/2); quick {
		w.stall = view.Lateness{Cause: view.StalledDisk, Takes: waited, Peers: took}
		w.ask(now, true) // so that the peers know for whom they wait
		return now + stalledLook
	}
	if gap := waited / 4; now-w.stallAsked >= gap {
		w.stallAsked = now
		w.ask(now, true)
	}
	return w.stallAsked + waited/3
}

// untilOverdue returns how much longer the sync may wait. Halfway to the limit it tries the disk with a second one.
// If that gets through, the disk has not stalled: one thread or one request has, as they do for moments on any shared host.
func (w *Watch) untilOverdue(now Time, waited, limit time.Duration) time.Duration {
	switch {
	case w.isOvertaken(now, w.disk):
		return limit + w.limits.straggler - waited
	case waited < limit/2:
		return limit/2 - waited
	case w.probedAt <= now-w.disk.Waiting:
		w.probedAt = now
		w.host.Probe()
	}
	return max(limit-waited, w.probedAt+limit/2-now)
}

// isOvertaken reports whether the last sync that ended began well after the one that is under way.
func (w *Watch) isOvertaken(now Time, disk Disk) bool {
	return disk.Waiting > 0 && disk.Ended-disk.Took > now-disk.Waiting+w.limits.stall/4
}

// peersSyncedWithin reports whether most peers have begun and ended a sync in the last span, and how long that took at most.
// Then whatever holds up this node's disk does not hold up theirs.
func (w *Watch) peersSyncedWithin(now Time, span time.Duration) (took time.Duration, most bool) {
	quick := 0
	for _, p := range w.peers {
		if began := p.heardAt - p.pace.Ago; p.heardAt != 0 && now-began <= span && p.pace.Waiting < span/2 {
			quick, took = quick+1, max(took, p.pace.Took)
		}
	}
	return took, 2*quick > len(w.peers)
}
