package echo

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

const (
	// A node at work counts its use of the cores every sampleEvery, and goes by the last keptSamples.
	sampleEvery = 4 * roundEvery
	keptSamples = 3
	// A short wait for little work does not show how a node would fare with more. So it upholds a verdict only for starvedLasts.
	starvedLasts = 5 * time.Minute
)

// cores is how a node has fared with the processor. Each figure is a time in every second.
type cores struct {
	used, queued []time.Duration // oldest first
	last         struct {
		at           Time
		used, queued time.Duration
	}
}

// WantsQueued reports whether NoteQueued is due. The count costs too much to take at every Look.
func (w *Watch) WantsQueued(now Time) bool {
	return w.roundEnds != 0 && now-w.cores.last.at >= sampleEvery-roundEvery/2
}

// NoteQueued takes the time that the process's threads have spent ready to run and without a core, in all.
func (w *Watch) NoteQueued(now Time, queued time.Duration) {
	c, used := &w.cores, w.host.CPU()
	if seconds := (now - c.last.at).Seconds(); c.last.at != 0 && seconds > 0 {
		add := func(figures []time.Duration, more time.Duration) []time.Duration {
			return append(figures[max(len(figures)+1-keptSamples, 0):], time.Duration(float64(more)/seconds))
		}
		c.used, c.queued = add(c.used, used-c.last.used), add(c.queued, queued-c.last.queued)
	}
	c.last.at, c.last.used, c.last.queued = now, used, queued
}

// pace returns the usual use, and the longest wait. So a crowd that comes to all nodes shows in the peers' waits first.
func (c *cores) pace() (used, queued time.Duration) {
	if len(c.used) == 0 {
		return 0, 0
	}
	return quantile(slices.Clone(c.used), 0.5), slices.Max(c.queued)
}

// waitsForCores reports whether the node waits for a core so many times as long as its peers do, though it gets no more done.
// One that uses more than they do waits behind its own work, and to take it out would only pass that work to the next.
func (w *Watch) waitsForCores(peers Pace, times time.Duration) bool {
	if len(w.cores.queued) < keptSamples {
		return false
	}
	used, _ := w.cores.pace()
	waits := slices.Min(w.cores.queued) > w.limits.queued+times*peers.Queued
	return waits && used <= peers.Used+peers.Used/4
}

// starvation is the lateness of a node that waits for cores far longer than its peers do.
func (w *Watch) starvation(now Time, peers Pace) view.Lateness {
	starved := w.waitsForCores(peers, slowerBy)
	if now < w.lasting.starvedUntil {
		// It has less to do while it is aside, and that must not pass for a cure. So its wait is now taken in proportion to its work.
		used, longest := w.cores.pace()
		matters := longest > min(w.limits.queued/4, max(2*used, w.limits.queued/32))
		starved = matters && longest.Seconds()*peers.Used.Seconds() > 2*peers.Queued.Seconds()*used.Seconds()
	}
	if !starved {
		return view.Lateness{}
	}
	return view.Lateness{Cause: view.Starved, Takes: slices.Min(w.cores.queued), Peers: peers.Queued}
}
