package drill

import (
	"fmt"
	"iter"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// opsSince yields the probes' ops that were sent after a time, and have ended.
func (r *run) opsSince(from history.Time) iter.Seq[*history.Op] {
	return func(yield func(*history.Op) bool) {
		// They are in the order of their returns, but for the recorders' own delays.
		for op := range r.probe.OpsAfter(from.Add(-time.Second)) {
			if op.Call >= from && !yield(op) {
				return
			}
		}
	}
}

// isNewWrite tells the ops that must be logged from those that an earlier entry can answer.
func isNewWrite(op *history.Op) bool { return op.Kind == history.Write && !op.Again }

// expectService holds these chains to serving every request since a time.
func (r *run) expectService(claim *history.Finding, chains chains, since history.Time) {
	for op := range r.opsSince(since) {
		if r.owedBy(chains, op) {
			claim.Case(op.Outcome.Final(), "%v", op)
		}
	}
	for chain := range chains {
		failure := r.timeline.lastFailure(chain)
		claim.Case(failure.at < since, "the store workload on chain %d at %v: %s", chain, failure.at, failure.text)
	}
}

// expectFenced holds a node that has been cut off from its chain-mates since a time to serving nobody.
func (r *run) expectFenced(p *cluster.Process, since history.Time) {
	writes := r.claim(history.Fenced, "a head that is cut off, and believes in its old view, takes no write")
	reads := r.claim(history.Fenced, "a replica that is cut off answers no read once its lease is over")
	for op := range r.opsSince(since) {
		switch {
		case op.Node != p.Addr || op.Outcome == history.Moved:
		case isNewWrite(op):
			writes.Case(!op.Outcome.Final(), "%v", op)
		case op.Call.Sub(since) > r.settings.Lease:
			reads.Case(!op.Outcome.Final(), "%v", op)
		}
	}
}

// awaitWrites returns how long after a time the last chain acknowledged a new write.
func (r *run) awaitWrites(since history.Time) (slowest time.Duration) {
	r.poll("every chain to take a write", 200*time.Millisecond, func() error {
		first := map[view.ChainID]time.Duration{}
		for op := range r.opsSince(since) {
			if _, seen := first[op.Chain]; !seen && isNewWrite(op) && op.Outcome.Final() {
				first[op.Chain] = op.Return.Sub(since)
				slowest = max(slowest, first[op.Chain])
			}
		}
		if missing := r.settings.Chains - len(first); missing > 0 {
			return fmt.Errorf("%d chains have not", missing)
		}
		return nil
	})
	slowest = slowest.Round(10 * time.Millisecond)
	r.note("every chain has taken a write, the last after %v", slowest)
	return slowest
}

// The time from a manager majority's return until every chain has taken a write.
const (
	resumePromise = 10 * time.Second
	resumeAim     = 3 * time.Second
)

// restoreMajority starts managers, and holds the chains to resuming in time.
func (r *run) restoreMajority(managers ...*cluster.Process) time.Duration {
	returned := history.Now()
	r.start(managers...)
	return r.expectResumed(returned, r.awaitWrites(returned))
}

// resumeLimit returns the aim if the run insists on it, and otherwise the promise.
func (r *run) resumeLimit(aim time.Duration) time.Duration {
	if r.options.Aims {
		return aim
	}
	return resumePromise
}

func (r *run) expectResumed(returned history.Time, took time.Duration) time.Duration {
	limit := r.resumeLimit(resumeAim)
	r.claim(history.Frozen, "every chain takes a write within %v of the majority's return", limit).Case(r.inTime(returned, took, limit), "it took %v", took)
	return took
}

// expectNoRemoval takes the status of a settled cluster, whose views change only for a fault.
func (r *run) expectNoRemoval(claim string, before *control.Status) {
	for _, c := range r.status().Chains {
		was := before.Chains[c.ID]
		r.claim(history.Recovers, "%s", claim).Case(c.View == was.View, "chain %d went from view %d %v to view %d %v", c.ID, was.View, was.Members, c.View, c.Members)
	}
}
