package drill

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/lab/wan"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// regionLossAim is the time from a region's loss until every chain has taken a write.
const regionLossAim = 5 * time.Second

var regions = Drill{
	Name:      "regions",
	Summary:   "three regions, 80, 160 and 220 ms apart: cut off the leading manager's, and then kill one and the managers' majority",
	nodes:     6,
	chains:    12,
	geography: wan.Continents(),
	script: func(r *run) {
		before := r.status()
		r.figure("A write takes", "%v", r.timeWrites())
		r.expectNoRemoval("distance costs no node its place", before)

		lost := r.region(r.leader().Region)
		r.note("cutting off %v", lost)
		r.cluster.WAN().CutOff(lost[0].Region)
		since := history.Now()
		r.goOnWithout(lost, since)
		for _, p := range lost.without(r.managers()...) {
			r.expectFenced(p, since)
		}
		r.cluster.WAN().CutOff()
		r.expectReturn(lost)

		lost = r.region(r.anyNode().Region)
		r.kill(lost...)
		r.goOnWithout(lost, history.Now())
		r.expectFreeze(r.shuffled(r.managers().without(lost...))[0], r.nodes().without(lost...))
		r.start(lost...)
		r.expectReturn(lost)
	},
}

func (r *run) region(name string) group {
	return slices.DeleteFunc(r.everyone(), func(p *cluster.Process) bool { return p.Region != name })
}

// timeWrites returns the median of the next few seconds.
func (r *run) timeWrites() time.Duration {
	since := history.Now()
	r.sleep(3)
	r.awaitWrites(since)
	var took []time.Duration
	for op := range r.opsSince(since) {
		if isNewWrite(op) && op.Outcome.Final() {
			took = append(took, op.Return.Sub(op.Call))
		}
	}
	slices.Sort(took)
	return took[len(took)/2].Round(time.Millisecond)
}

// writeEveryChain returns when the last chain took a write through these nodes. The probes will not do: they also wait for the lost region's,
// and they repeat old requests at random, each of which takes a write's time.
func (r *run) writeEveryChain(through group) history.Time {
	var writers errgroup.Group
	for chain := range view.ChainID(r.settings.Chains) {
		l, err := dialLine(through[int(chain)%len(through)])
		r.must(err)
		request := encode("SET", r.keyOn(chain), "again")
		writers.Go(func() error {
			defer l.Close()
			reply, err := l.insist(request)
			if err == nil && reply != "+OK\r\n" {
				err = errors.New(reply)
			}
			return err
		})
	}
	r.must(writers.Wait())
	return history.Now()
}

// goOnWithout measures what the loss of a region costs the other two.
func (r *run) goOnWithout(lost group, since history.Time) {
	resumed := r.writeEveryChain(r.nodes().without(lost...)).Sub(since).Round(10 * time.Millisecond)
	r.awaitRemoval(lost...)
	writesTake := r.timeWrites()
	var readsStop time.Duration
	for op := range r.opsSince(since) {
		elsewhere := !slices.ContainsFunc(lost, func(p *cluster.Process) bool { return p.Addr == op.Node })
		if op.Kind == history.Read && elsewhere && op.After != nil && !op.After.Lease && op.Outcome == history.TryAgain {
			readsStop = max(readsStop, op.Return.Sub(since))
		}
	}
	r.claim(history.Recovers, "the regions that are left refuse no read for want of a lease").Case(readsStop == 0, "one was, after %v", readsStop)
	r.figure("Without "+lost[0].Region, "writes resume after %v, and take %v", resumed, writesTake)
	limit := r.resumeLimit(regionLossAim)
	r.claim(history.Recovers, "writes resume within %v of a region's loss", limit).Case(r.inTime(since, resumed, limit), "it took %v", resumed)
}

// expectFreeze takes the managers' majority while every chain lacks a region's members.
func (r *run) expectFreeze(manager *cluster.Process, survivors group) {
	r.kill(manager)
	since := history.Now()
	r.sleep(5)
	claim := r.claim(history.Frozen, "no replica of a chain that lacks a region takes a write")
	for op := range r.opsSince(since) {
		if isNewWrite(op) {
			claim.Case(!op.Outcome.Final(), "%v", op)
		}
	}
	returned := history.Now()
	r.start(manager)
	resumed := r.expectResumed(returned, r.writeEveryChain(survivors).Sub(returned).Round(10*time.Millisecond))
	r.figure("With the majority back", "writes resume after %v", resumed)
	probed := r.awaitWrites(returned)
	r.claim(history.Frozen, "the probes write to every chain within %v of the majority's return", resumePromise).Case(r.inTime(returned, probed, resumePromise), "it took %v", probed)
}

func (r *run) expectReturn(returning group) {
	began := time.Now()
	r.awaitWhole()
	r.figure("With "+returning[0].Region+" back", "every chain is whole after %v", time.Since(began).Round(100*time.Millisecond))
	r.await("every chain to have a member among "+returning.String(), func(s *control.Status) bool {
		return !slices.ContainsFunc(s.Chains, func(c control.ChainStatus) bool { return !returning.anyIn(c.Members) })
	})
	r.settle()
}
