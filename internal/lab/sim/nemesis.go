package sim

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// nemesis injects the faults.
type nemesis struct {
	over   bool    // the faults have ended
	mix    []fault // this seed's own choice of faults, the likelier ones repeated
	active []*func()
	// trap is the chance that a new view brings a fault on at once.
	trap float64
	// harm is the chance that a manager restarts on an old or empty disk.
	harm float64
}

// injectFaults torments the cluster for a number of leases.
func (w *world) injectFaults(faults []fault) {
	for len(w.nemesis.mix) == 0 {
		for _, f := range faults {
			w.nemesis.mix = append(w.nemesis.mix, slices.Repeat([]fault{f}, oneOf(w, 0, 0, 1, 1, 3))...)
		}
	}
	if w.chance(0.9) {
		w.run(w.leases(1.3))
	}
	w.nemesis.trap = oneOf(w, 0, 0.2, 0.6)
	gap := w.leases(oneOf(w, 0.3, 0.8, 2))
	for end := w.now + w.about(w.leases(7)); w.now < end; w.run(min(w.upTo(2*gap), end-w.now)) {
		if n := oneOf(w, w.nodes...); n.disk.backup == nil || w.chance(0.3) {
			n.disk.backup, n.disk.backupMemory, n.disk.backupNotes = copyOf(n.disk.chains), n.disk.memory, n.disk.notes
		}
		if w.group != nil {
			w.group.backUpManagers()
		}
		// `picket status` must cope with any state.
		w.reachIf(slices.ContainsFunc(w.diagnose(), func(d plan.Diagnosis) bool { return !d.Until.IsZero() }), PlaceKept)
		oneOf(w, w.nemesis.mix...)(w, w.victims(w.nodes))
	}
	w.nemesis.trap = 0
}

// victims picks one or a few of the suspects, with all that share their machines.
func (w *world) victims(suspects []*node) (victims []*node) {
	machines := map[string]bool{}
	for range oneOf(w, 1, 1, 1, 1, 2, 3, 7) {
		machines[oneOf(w, suspects...).info.Machine] = true
	}
	for _, n := range w.nodes {
		if machines[n.info.Machine] {
			victims = append(victims, n)
		}
	}
	return victims
}

// springTrap strikes a chain in the middle of a change, which chance alone would rarely do.
func (w *world) springTrap(issued []*view.View) {
	switch {
	case !w.chance(w.nemesis.trap):
	case w.group == nil && w.chance(0.5):
		w.takeMajority(nil)
		w.after(3*w.shape.latency/2, func() { w.reachIf(w.halfTold() > 0, HalfToldNoMajority) })
	default:
		var members []*node
		for _, m := range oneOf(w, issued...).Members {
			members = append(members, w.byName[m.Node])
		}
		w.after(w.upTo(oneOf(w, w.shape.latency, 10*w.shape.latency, w.leases(0.5))), func() {
			if w.nemesis.trap > 0 && len(members) > 0 { // A chain's last view has none.
				oneOf(w, w.nemesis.mix...)(w, w.victims(members))
			}
		})
	}
}

// springMoveTrap strikes a head that is being moved to the end of its chain. It hears of that late and
// its disk is slow, so that entries which it logs meanwhile are cut while their sync is still under way.
func (w *world) springMoveTrap(head *node) {
	if w.group != nil || w.nemesis.trap == 0 {
		return
	}
	w.tracef("%v hears nothing for a moment, and its disk is slow", head)
	senders := append(slices.Clone(w.nodes), nil)
	w.keepCut(senders, []*node{head}, []*cut{{set(senders), set([]*node{head})}}, w.upTo(w.leases(0.3)))
	head.disk.slow = true
	w.until(w.leases(0.3), func() { head.disk.slow = false })
}

// halfTold counts the chains whose newest view only some of its running members know.
func (w *world) halfTold() (count int) {
	for id, o := range w.chains {
		newest := &w.manager.state.Chains[id].View
		knows := func(known bool) bool {
			return slices.ContainsFunc(o.replicas, func(r *replica) bool {
				return newest.Index(r.info.Name, r.incarnation) >= 0 && (r.logic.View().Number == newest.Number) == known
			})
		}
		if knows(true) && knows(false) {
			count++
		}
	}
	return count
}

// until ends a fault after a while, or when the calm begins.
func (w *world) until(d time.Duration, end func()) {
	w.nemesis.active = append(w.nemesis.active, &end)
	w.after(d, func() {
		if i := slices.Index(w.nemesis.active, &end); i >= 0 {
			w.nemesis.active = slices.Delete(w.nemesis.active, i, i+1)
			end()
		}
	})
}

// aWhile is sometimes too short to be noticed, and sometimes long enough for a repair.
func (w *world) aWhile() time.Duration { return w.upTo(w.leases(oneOf(w, 0.3, 1.5, 3, 6))) }

func (w *world) endFaults() {
	w.tracef("the faults end")
	w.nemesis.over = true
	for len(w.nemesis.active) > 0 {
		end := *w.nemesis.active[0]
		w.nemesis.active = w.nemesis.active[1:]
		end()
	}
}
