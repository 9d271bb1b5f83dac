package drill

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

const (
	outageLeases = 10
	// After so many leases of an outage, every view has spread and every promise to a failed node is over.
	spreadLeases = 2
	// readsResume is the longest that silent members may stop reads of clean keys, while a manager and most witnesses answer.
	readsResume = 2 * time.Second
)

// outage is a time without a manager majority. Its claims are the table at the
// end of docs/design/protocol.md.
type outage struct {
	*run
	title  string
	failed group // nodes that are dead or cut off
	dead   group // managers

	before  *control.Status
	planned history.Time
	since   history.Time
	// managerHeard is since when nothing has kept the last manager's messages from the nodes.
	managerHeard history.Time
}

// planOutage is called on a settled cluster, before anything fails. The seed
// decides whether the leader will be the manager that is left.
func (r *run) planOutage(title string, failing ...*cluster.Process) *outage {
	r.note("next: %s", title)
	return &outage{run: r, title: title, failed: failing, dead: r.shuffled(r.managers())[1:], before: r.status(), planned: history.Now()}
}

func (o *outage) heading(figure string) string { return "In " + o.title + ", " + figure }

func (o *outage) begin() {
	o.kill(o.dead...)
	o.since = history.Now()
}

// endure sits the outage out, and holds each kind of chain to what is promised of it.
func (o *outage) endure() {
	// Only now may the last manager speak again, so the nodes have told each other (V3).
	o.waitOut(o.leases(spreadLeases / 2))
	live := o.nodes().without(o.failed...)
	o.setLanes(o.managers(), live, open)
	o.managerHeard = cmp.Or(o.managerHeard, history.Now())
	o.waitOut(o.leases(spreadLeases / 2))
	spread, early := history.Now(), o.census(live)
	o.sleep(outageLeases - spreadLeases)
	late := o.census(live)
	o.expectNoNewView(early, late)
	frozen := o.frozenViews(late)
	if !o.narrowed { // The shelf is read for every chain at every node.
		o.expectShelfServed(live, frozen, o.leftInDoubtByTail(live, frozen))
	}

	isFull := func(c control.ChainStatus) bool {
		return len(c.Members) >= o.settings.Replicas && !o.failed.anyIn(c.Members)
	}
	isNew := func(c control.ChainStatus) bool { return c.View > o.before.Chains[c.ID].View }
	whole := chainsWhere(frozen, func(c control.ChainStatus) bool { return isFull(c) && !isNew(c) })
	finished := chainsWhere(frozen, func(c control.ChainStatus) bool { return isFull(c) && isNew(c) })
	short := chainsWhere(frozen, func(c control.ChainStatus) bool { return !isFull(c) && !o.failed.anyIn(c.Members) })
	silent := chainsWhere(frozen, func(c control.ChainStatus) bool { return o.failed.anyIn(c.Members) })
	o.note("%d chains stayed whole, %d finished a change by themselves, %d are short of a member, and %d have a silent one",
		len(whole), len(finished), len(short), len(silent))

	o.expectService(o.claim(history.Frozen, "whole chains serve reads and writes throughout, with no error"), whole, o.planned)
	o.expectNoHold(whole)
	if len(finished) > 0 {
		o.expectService(o.claim(history.Frozen, "a half-told view that has all its members opens without the manager"), finished, spread)
	}
	o.expectOfIncomplete("short of a member", short, spread, o.settings.ShortChainWrites)
	o.expectOfIncomplete("with a silent member", silent, spread, false)
	o.expectReadsGoOn(silent)
	o.countServed(spread)
}

// expectNoHold sees that whole chains do not wait for the others. It goes by the
// probes, since the store workload's replies queue behind those of other chains.
func (o *outage) expectNoHold(whole chains) {
	if !o.options.Aims {
		return
	}
	claim := o.claim(history.Frozen, "whole chains answer within a lease on a connection of their own")
	for op := range o.opsSince(o.planned) {
		if o.owedBy(whole, op) {
			claim.Case(o.inTime(op.Call, op.Return.Sub(op.Call), min(o.settings.Lease, time.Second)), "%v", op)
		}
	}
}

// frozenViews returns each chain as its members have it.
func (o *outage) frozenViews(late census) *control.Status {
	status := &control.Status{Chains: make([]control.ChainStatus, o.settings.Chains)}
	for i := range status.Chains {
		id := view.ChainID(i)
		c := control.ChainStatus{ID: id, View: late.newest(id)}
		if was := o.before.Chains[id]; c.View == was.View {
			c.Members = was.Members
		} else {
			c.Members = late.members(id, c.View)
		}
		status.Chains[id] = c
	}
	return status
}

// expectOfIncomplete holds chains that lack a member to serving reads, and to serving or refusing writes.
func (o *outage) expectOfIncomplete(kind string, chains chains, spread history.Time, writes bool) {
	promise := func(served bool, what string) string {
		if served {
			return fmt.Sprintf("chains %s serve %s", kind, what)
		}
		return fmt.Sprintf("chains %s refuse %s with UNAVAILABLE", kind, what)
	}
	tailless := map[view.ChainID]bool{} // whether each served its reads
	for op := range o.opsSince(o.since) {
		if chains[op.Chain] == nil {
			continue
		}
		if isNewWrite(op) && !writes {
			o.claim(history.Frozen, "no replica of a chain that lacks a member takes a write").Case(!op.Outcome.Final(), "%v", op)
		}
		if op.Call < spread || !o.owedBy(chains, op) || o.wentToFailed(op) {
			continue
		}
		switch members := chains[op.Chain]; {
		case op.Kind == history.Read && o.failed.anyIn(members[len(members)-1:]):
			// Only the tail could say whether a write that was under way has committed (R2).
			o.claim(history.Frozen, "chains with a silent tail serve reads, or refuse those of a dirty key with UNAVAILABLE").
				Case(op.Outcome.Final() || op.Outcome == history.TryAgain && (op.After == nil || op.After.Lease), "%v", op)
			tailless[op.Chain] = tailless[op.Chain] || op.Outcome.Final()
		case op.Kind == history.Read:
			o.claim(history.Frozen, "%s", promise(true, "reads")).Case(op.Outcome.Final(), "%v", op)
		case isNewWrite(op):
			o.claim(history.Frozen, "%s", promise(writes, "writes")).Case(writes && op.Outcome.Final() || !writes && op.Outcome == history.TryAgain, "%v", op)
		}
	}
	if len(tailless) > 0 {
		o.expectOnlyDirtyKeysRefused(tailless)
	}
}

func (o *outage) wentToFailed(op *history.Op) bool {
	return slices.ContainsFunc(o.failed, func(p *cluster.Process) bool { return p.Addr == op.Node })
}

// expectReadsGoOn measures for how long the chains with a silent member stopped their reads: until
// the last was refused, or for as long as one was held. A silent tail's dirty keys do not count.
func (o *outage) expectReadsGoOn(silent chains) {
	if len(silent) == 0 {
		return
	}
	var longest time.Duration
	for op := range o.opsSince(o.managerHeard) {
		if op.Kind != history.Read || !o.owedBy(silent, op) || o.wentToFailed(op) {
			continue
		}
		stopped := op.Return.Sub(o.managerHeard)
		if members := silent[op.Chain]; op.Outcome.Final() {
			stopped = op.Return.Sub(op.Call)
		} else if o.failed.anyIn(members[len(members)-1:]) && (op.After == nil || op.After.Lease) {
			continue
		}
		longest = max(longest, stopped)
		o.claim(history.Frozen, "silent members stop reads of clean keys for at most %v", readsResume).Case(o.inTime(op.Return.Add(-stopped), stopped, readsResume), "%v", op)
	}
	o.figure(o.heading(fmt.Sprintf("the longest stop of reads on %d chains with silent members", len(silent))), "%v", longest.Round(time.Millisecond))
}

func (o *outage) countServed(since history.Time) {
	reading, writing := map[view.ChainID]bool{}, map[view.ChainID]bool{}
	for op := range o.opsSince(since) {
		if op.Kind == history.Read && op.Outcome.Final() {
			reading[op.Chain] = true
		} else if isNewWrite(op) && op.Outcome.Final() {
			writing[op.Chain] = true
		}
	}
	o.figure(o.heading("chains in service"), "%d for reads and %d for writes", len(reading), len(writing))
}

func (o *outage) end(returning ...*cluster.Process) {
	o.figure(o.heading(fmt.Sprintf("writes resume, with %d managers", len(o.managers())-len(o.dead)+len(returning))), "%v", o.restoreMajority(returning...))
}

// endBare has two managers of three finish the whole repair.
func (o *outage) endBare() {
	o.end(o.dead[0])
	o.awaitWhole()
	o.start(o.dead[1:]...)
}
