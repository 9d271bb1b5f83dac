package sim

import (
	"bytes"
	"regexp"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

const (
	resumeWithin = 10 * time.Second // promise 4
	// mendWithin, in leases, outlasts the longest time for which a quarantine may keep a chain short.
	mendWithin = 60
)

// calm ends every fault, and requires that everything mends.
func (w *world) calm() {
	outage := !w.manager.leading && w.chance(0.5)
	w.endFaults()
	ended := w.now
	if outage {
		w.manager.loseMajority()
		w.checkWholeChainsServe()
		w.checkViewsSpread()
		w.manager.elect()
	}
	w.checkResumption()
	w.checkMending()
	w.checkMarket()
	w.checkFeeds()
	if w.chance(0.15) {
		w.checkSettling()
		w.checkFailover()
	} else if w.chance(0.15) {
		w.run(max(ended+w.leases(2)-w.now, 0)) // A member may yet be removed for a cut that has just healed.
		w.checkFailoverAmidChanges()
	} else if s := w.shape.settings; w.chance(0.15) && s.Replicas-s.MinReplicas >= 2 { // Two nodes may die for good.
		w.checkSettling()
		w.checkReadsGoOn()
	}
}

func (o *oracle) servedSince(t time.Duration) bool {
	return o.lastWriteServed > t && o.lastReadServed > t
}

// checkWholeChainsServe is the first two rows of the protocol's table of outages.
func (w *world) checkWholeChainsServe() {
	w.run(w.leases(0.5)) // for half-told views to spread
	since := w.now
	var idle *oracle
	served := w.runUntil(resumeWithin, func() bool {
		for _, o := range w.chains {
			if !o.needsNoManager() {
				continue
			}
			if w.reach(WholeServedAlone); !o.servedSince(since) {
				idle = o
				return false
			}
		}
		return true
	})
	if !served {
		w.fail(WholeServes, "chain %d does not", idle.id)
	}
}

// checkViewsSpread is V3: with no leader, a view that any node holds reaches every replica.
func (w *world) checkViewsSpread() {
	for _, o := range w.chains {
		behind := func(r *replica) bool { return r.logic.View().Number < o.newestKnown().Number }
		if !w.runUntil(resumeWithin, func() bool { return !slices.ContainsFunc(o.replicas, behind) }) {
			w.fail(ViewsSpread, "%v lacks view %d", o.replicas[slices.IndexFunc(o.replicas, behind)], o.newestKnown().Number)
		}
	}
}

func (o *oracle) newestKnown() *view.View {
	newest := &view.View{}
	for _, n := range o.nodes {
		if v := n.newestView(o.id); v.Number > newest.Number {
			newest = v
		}
	}
	return newest
}

// needsNoManager reports whether the newest view that any running
// node knows is full, and they all run and can all be brought level.
func (o *oracle) needsNoManager() bool {
	newest, able := o.newestKnown(), 0
	for _, r := range o.replicas {
		if newest.Index(r.info.Name, r.incarnation) >= 0 && r.logic.Report(r.time()).Stranded == "" {
			able++
		}
	}
	return !newest.Provisional && able == len(newest.Members) && able >= o.sizesOf(newest).Replicas
}

func (w *world) checkResumption() {
	since := w.now
	w.checkNoneStays(func(o *oracle) bool { return !o.servedSince(since) })
	w.result.Resumed = max(w.result.Resumed, w.now-since)
}

// checkNoneStays gives each chain the promised time to stop being idle.
func (w *world) checkNoneStays(idle func(*oracle) bool) {
	resumed := func() bool {
		w.declareWitnessesLost()
		return !slices.ContainsFunc(w.chains, idle)
	}
	if !w.runUntil(resumeWithin, resumed) {
		id := slices.IndexFunc(w.chains, idle)
		w.fail(Resumes, "chain %d is %+v", id, w.diagnose()[id])
	}
}

func (w *world) diagnose() []plan.Diagnosis {
	return plan.Diagnose(w.manager.state, w.manager.seen, w.manager.time())
}

// checkMending waits for each chain to be whole, and compares its members' states.
func (w *world) checkMending() {
	for _, o := range w.chains {
		if !w.runUntil(w.leases(mendWithin), o.isWhole) {
			w.fail(Recovers, "chain %d is %+v", o.id, w.diagnose()[o.id])
		}
		o.checkRentalsEnd()
		for _, r := range o.replicas {
			s := r.stored()
			if int(s.applied) == len(o.history) && !bytes.Equal(s.open().Dump(), o.state.Dump()) {
				w.fail(OneHistory, "%v has another state after %d entries", r, s.applied)
			}
		}
	}
}

func (o *oracle) isWhole() bool {
	proven := 0
	for _, r := range o.replicas {
		if r.logic.Proven() && !o.leavesOut(r) {
			proven++
		}
	}
	if o.manager.current == nil {
		return false
	}
	a := o.manager.current.Chain(o.id)
	return a.Whole && a.View.Number == o.current.Number && proven == o.shape.settings.Replicas && o.sizesOf(o.current) == o.shape.settings.Sizes()
}

// checkSettling sees that the planner's balancing comes to an end.
func (w *world) checkSettling() {
	since := w.now // Evidence from the faults may lead to a view for some leases yet.
	restless := func(o *oracle) bool {
		return w.now-max(o.issuedAt, since) < w.leases(4) || !o.isWhole() || len(w.manager.state.Chains[o.id].Learners) > 0
	}
	if !w.runUntil(w.leases(mendWithin), func() bool { return !slices.ContainsFunc(w.chains, restless) }) {
		w.fail(Recovers, "chain %d keeps changing", slices.IndexFunc(w.chains, restless))
	}
}

// checkFailover kills as many nodes as the chains can spare, for good and with no operator to help.
// The cluster must be at rest: a removal that happens to take out the only survivor needs an operator.
func (w *world) checkFailover() {
	w.killSpares()
	w.checkResumption()
}

// checkFailoverAmidChanges does not wait for rest. It excuses only a chain in which
// the planner chose just then to drop a live member, and so kept too few live ones for V2.
func (w *world) checkFailoverAmidChanges() {
	if slices.ContainsFunc(w.chains, func(o *oracle) bool { return !o.isWhole() }) {
		return
	}
	before, since := w.manager.state, w.now
	w.killSpares()
	w.checkNoneStays(func(o *oracle) bool {
		was, is := before.Chains[o.id], w.manager.state.Chains[o.id]
		chosen := slices.ContainsFunc(is.History, func(e plan.Event) bool {
			return e.View == was.View.Number+1 && byChoice.MatchString(e.Reason)
		})
		keptAlive := 0
		for _, m := range is.View.Members {
			if m.Since <= was.View.Number && w.byName[m.Node].up {
				keptAlive++
			}
		}
		o.awaitsOperator = chosen && keptAlive < w.shape.settings.MinReplicas
		return !o.servedSince(since) && !o.awaitsOperator
	})
}

// byChoice matches the planner's reasons for taking out a member that still answers, and leaving the chain short.
var byChoice = regexp.MustCompile(`stopping|slow`)

func (w *world) killSpares() {
	if spare := w.shape.settings.Replicas - w.shape.settings.MinReplicas; spare > 0 {
		members := oneOf(w, w.chains...).current.Members
		for _, i := range w.rand.Perm(len(members))[:1+w.rand.IntN(spare)] {
			w.tracef("%s dies for good", members[i].Node)
			w.byName[members[i].Node].crash()
		}
	}
}
