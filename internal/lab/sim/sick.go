package sim

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/peer"
)

// This file has the story of one sick node (M6). It plays the faults of the drills stutter, lossy and cut-link.
// A drill's host may stop a healthy node, which must then be removed. Here nothing does, so no such removal is excused.

// HealthyStay is the story's check.
const HealthyStay Check = "one sick node costs no healthy node a place"

const sickStory = 62

// ailing is what the story adds to the network and to the reports. Its methods do nothing on nil.
type ailing struct {
	*world
	// lossy, if set, loses a share of the packets that it sends and is sent.
	lossy *node
	share float64
	lanes map[[2]*node]*lossyLane
	// busy, if set, says that it is short of CPU, though it is never late.
	busy   *node
	losses map[*node]losses
}

// losses is what a node's meter last said.
type losses struct{ lossy, dropping []string }

// lossyLane is one direction of a TCP connection, which hides each loss behind a stall of all that follows.
type lossyLane struct {
	stalledUntil time.Duration
	packets      peer.Packets // since the last sample
}

// stall returns how long a message that is sent now waits for retransmissions.
func (a *ailing) stall(from, to *node) time.Duration {
	if a == nil {
		return 0
	}
	lane := a.lane(from, to)
	if a.now > lane.stalledUntil { // What piles up during a stall goes with the packet that ends it.
		lane.stalledUntil = a.now
		lane.packets.Sent++
		for timeout := 200 * ms; a.lossy != nil && (from == a.lossy || to == a.lossy) && a.chance(a.share); timeout *= 2 {
			lane.stalledUntil += timeout
			lane.packets.Sent++
			lane.packets.Lost++
		}
	}
	return lane.stalledUntil - a.now
}

func (a *ailing) lane(from, to *node) *lossyLane {
	ends := [2]*node{from, to}
	if a.lanes[ends] == nil {
		a.lanes[ends] = new(lossyLane)
	}
	return a.lanes[ends]
}

// meterLosses has a node sample its links once a lease, as a real one asks its kernel.
func (a *ailing) meterLosses(n *node) {
	var meter peer.LossMeter
	n.every(a.leases(1), func() {
		latest := map[string]peer.Packets{}
		for _, to := range a.nodes {
			lane := a.lane(n, to)
			latest[to.info.Name], lane.packets = lane.packets, peer.Packets{}
		}
		lossy := meter.Record(latest)
		a.losses[n] = losses{lossy, meter.Dropping()}
	})
}

func (a *ailing) addTo(report *view.NodeReport, n *node) {
	if a != nil {
		report.Lossy, report.Dropping, report.Busy = a.losses[n].lossy, a.losses[n].dropping, n == a.busy
	}
}

// ailingAlone is the story. The lease is the drills', since TCP's timeouts do not shrink with it.
func (w *world) ailingAlone() {
	w.shape.settings.Lease, w.shape.latency, w.shape.lopsided = time.Second, oneOf(w, ms/5, ms), false
	w.shape.nodes = oneOf(w, 5, 5, 7)
	w.shape.machines = w.shape.nodes
	a := &ailing{world: w, lanes: map[[2]*node]*lossyLane{}, losses: map[*node]losses{}}
	w.network.ailing = a
	w.boot()
	for _, n := range w.nodes {
		a.meterLosses(n)
	}
	w.checkSettling()

	members := oneOf(w, w.chains...).current.Nodes()
	w.rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	sick, mate := w.byName[members[0]], w.byName[members[1]]
	a.busy = oneOf(w, nil, mate)
	suspects := members[:1]
	switch w.rand.IntN(8) {
	case 0:
		w.tracef("%v stutters", sick)
		w.stutter(sick)
	case 1:
		w.cutBothWays([]*node{sick}, []*node{mate}, time.Hour)
		suspects = members[:2]
	default:
		w.tracef("%v loses packets", sick)
		a.lossy, a.share = sick, 0.15
		if w.chance(0.5) { // Left to chance, one run in 500 begins with four losses in a row.
			a.lane(sick, mate).stalledUntil = w.now + 3*time.Second
		}
	}
	w.checkOnlyOneGoes(suspects)
}

// stutter freezes a node for a lease and a half in every four.
func (w *world) stutter(n *node) {
	n.paused = true
	w.after(w.leases(1.5), n.resume)
	w.after(w.leases(4), func() { w.stutter(n) })
}

var removalFor = regexp.MustCompile(`([^;]+) (?:silent or cut off|slow|losing packets|restarted or lost)`)

// checkOnlyOneGoes requires that one of the suspects is quarantined, and that no view leaves out any other node for a fault.
func (w *world) checkOnlyOneGoes(suspects []string) {
	var removed string
	w.runUntil(w.leases(20), func() bool {
		for _, c := range w.manager.state.Chains {
			for _, e := range c.History {
				for _, reason := range removalFor.FindAllStringSubmatch(e.Reason, -1) {
					name := strings.TrimSpace(reason[1])
					if !slices.Contains(suspects, name) || removed != "" && name != removed {
						w.fail(HealthyStay, "view %d of chain %d has %q, for a fault of %v; the evidence is %q",
							e.View, c.View.Chain, e.Reason, suspects, w.manager.state.Standings[name].Evidence)
					}
					removed = name
				}
			}
		}
		return false
	})
	if w.manager.state.Standings[removed].Strikes == 0 {
		w.fail(HealthyStay, "none of %v was quarantined", suspects)
	}
}
