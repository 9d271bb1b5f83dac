package sim

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// oracle knows the truth about one chain, which no process does.
type oracle struct {
	*world
	id       view.ChainID
	replicas []*replica // those that run
	accounts []*account
	rentals  []*rental
	book     *book

	current *view.View // the newest view that has opened
	writing *view.View // the newest view whose head has taken a write
	history []kv.Entry // all that has committed
	state   *kv.Memory // as of the end of history
	horizon time.Time
	ran     time.Duration           // all the running time in history
	synced  map[*node]view.Position // the best log that each has ever had on disk
	lostIn  map[*node]view.Number   // the view that was current when each last came back without all of history
	pledges map[*node]*pledge
	aside   map[view.Position]bool // the entries that any node has set aside

	follower       *follower // nil in most stories
	awaitsOperator bool      // see checkFailoverAmidChanges
	feedSpent      bool      // see ending.spendFeed
	// fewClocks says that replicas has been below three, so that a wrong clock could not be outvoted (E1).
	fewClocks bool

	issuedAt        time.Duration
	lastWriteServed time.Duration // when the newest write that was acknowledged had arrived
	lastReadServed  time.Duration
}

func newOracle(w *world, id int) *oracle {
	return &oracle{world: w, id: view.ChainID(id), current: &view.View{}, writing: &view.View{},
		state: kv.NewMemory(), synced: map[*node]view.Position{}, lostIn: map[*node]view.Number{}, pledges: map[*node]*pledge{},
		aside: map[view.Position]bool{}}
}

func (o *oracle) committed(p view.Position) bool { return positionAt(o.history, p.Seq) == p }

func (o *oracle) last() view.Position { return positionAt(o.history, view.Seq(len(o.history))) }

func (o *oracle) noteSynced(n *node, p view.Position) {
	if p.Compare(o.synced[n]) > 0 {
		o.synced[n] = p
	}
}

// inspect follows every event of a replica.
func (r *replica) inspect() {
	if r.relapsed { // The history stays as it was acknowledged.
		r.logic.CheckInvariants()
		return
	}
	if committed := view.Seq(r.logic.Status(r.time()).Committed); !r.logic.View().Provisional {
		if p := positionAt(r.log, committed); p != r.checked {
			r.checked = p
			r.oracle.checkCommit(r, p)
		}
	}
	if v := r.logic.View(); r.hasNews && v.Number > r.oracle.current.Number && r.logic.Report(r.time()).Opened == v.Number {
		r.oracle.checkOpening(v)
	}
	r.hasNews = false
	r.logic.CheckInvariants()
}

// checkCommit sees that a replica's commit point lies on the history, or extends it as the tail.
func (o *oracle) checkCommit(r *replica, p view.Position) {
	v, known := r.logic.View(), o.last()
	isTail := r.place() == len(v.Members)-1
	switch {
	case r.stale && !isTail:
		o.fail(NewestView, "%v commits %v on the word of an older view", r, p)
	case o.committed(p):
		return
	case p.Seq <= known.Seq || positionAt(r.log, known.Seq) != known:
		o.fail(NothingLost, "%v commits %v in view %d, and lacks %v", r, p, v.Number, known)
	case !isTail:
		o.fail(TailCommits, "%v commits %v before its tail", r, p)
	}
	for _, m := range v.Members {
		if o.synced[o.byName[m.Node]].Compare(p) < 0 {
			o.fail(OnEveryDisk, "%v commits %v, which %s has not synced", r, p, m.Node)
		}
	}
	for _, e := range r.log[known.Seq:p.Seq] {
		o.checkNoneWouldMiss(e)
		o.history = append(o.history, e)
		o.state.Apply(e.Effects)
		o.checkRentals(e)
		o.checkRunningTime(e)
		if o.moves != nil {
			o.moves.noteCommit(o, e)
		}
	}
	o.checkHorizon()
}

// checkNoneWouldMiss follows an entry's commit. It tries a read of the entry's keys at every
// replica, so that a gate which is wrong for a moment is caught even if no client comes just then.
func (o *oracle) checkNoneWouldMiss(e kv.Entry) {
	for op := range e.Effects.Ops() {
		for _, r := range o.replicas {
			gate := r.logic.Gate()
			if kv.CarriesRows(e.Effects) && command.IsOutside(op.Key, gate.Served()) { // A reader checks that too (S1).
				continue
			}
			if ticket, ok := gate.Admit([][]byte{op.Key}, r.time()); ok && gate.Confirm(r.time(), ticket) {
				o.fail(GateCurrent, "%v commits, and %v would still read %q from the state before it", e.Position, r, op.Key)
			}
		}
	}
}

// checkHorizon is W6.
func (o *oracle) checkHorizon() {
	horizon := command.Horizon(o.state)
	limit := epoch.Add(time.Duration(2*(1+chain.MaxDrift)*float64(o.now)) - o.shape.settings.RequestRetention)
	if horizon.Before(o.horizon) || horizon.After(limit) {
		o.fail(Horizon, "chain %d's went from %v to %v", o.id, o.horizon, horizon)
	}
	o.horizon = horizon
}

// checkOpening is L3: by the time a view opens, those it leaves out have stopped serving.
func (o *oracle) checkOpening(v *view.View) {
	o.tracef("chain %d: view %d opens", o.id, v.Number)
	o.current = v
	for _, r := range o.replicas {
		if !o.leavesOut(r) {
			if o.now < r.inherited {
				o.fail(LeaseFences, "view %d opens with %v, whose predecessor's promises hold for another %v", v.Number, r, r.inherited-o.now)
			}
			continue
		}
		o.reachIf(r.place() >= 0, DeposedUnaware)
		if r.mayRead() {
			o.fail(LeaseFences, "%v holds a lease on view %d as view %d opens", r, r.logic.View().Number, v.Number)
		}
	}
}

func (w *world) sizesOf(v *view.View) view.Sizes {
	if v.Sizes == (view.Sizes{}) {
		return w.shape.firstSizes
	}
	return v.Sizes
}

func (o *oracle) leavesOut(r *replica) bool { return o.current.Index(r.info.Name, r.incarnation) < 0 }

// checkAppend is V3, V4 and L4.
func (o *oracle) checkAppend(r *replica, entries []kv.Entry) {
	v, place := r.logic.View(), r.place()
	if int(entries[0].Seq) <= len(r.log) {
		o.checkCut(r, entries[0])
	}
	if r.stale && place != 0 {
		o.fail(NewestView, "%v logs %v from an older view than its own, %d", r, entries[0].Position, v.Number)
	}
	if place < 0 || !slices.ContainsFunc(entries, func(e kv.Entry) bool { return len(e.Effects) > 0 }) {
		return
	}
	if v.Number < o.writing.Number && v.Members[0] != o.writing.Members[0] {
		o.fail(OneHead, "%v logs %v in view %d, after the head of view %d took a write", r, entries[0].Position, v.Number, o.writing.Number)
	}
	if place == 0 && v.Number > o.writing.Number {
		o.writing = v
	}
}

// checkCut is V4 for a replica that logs an entry in the place of another. Among lines alone a proven member never
// does, and releases from before format 11 rely on that.
func (o *oracle) checkCut(r *replica, replacement kv.Entry) {
	o.reach(LogCut)
	o.reachIf(r.logic.Proven(), ProvenLogCut)
	lost := r.log[replacement.Seq-1].Position
	if lost == replacement.Position || r.logic.Proven() && (o.committed(lost) || o.hasOnlyLines()) {
		o.fail(ProvenKeeps, "%v cuts its log at %v, for %v", r, lost, replacement.Position)
	}
}

// checkWrite sees that a head may log a client's write that arrived at the given time.
func (o *oracle) checkWrite(r *replica, arrived time.Duration) {
	if v := r.logic.View(); len(v.Members) < o.sizesOf(v).MinReplicas {
		o.fail(EnoughDisks, "%v logs a write in %v", r, v)
	}
	o.checkMajority(r, arrived, "logs")
}

// checkMajority sees that a short chain serves no write that arrived after the majority went (W5).
func (o *oracle) checkMajority(r *replica, arrived time.Duration, does string) {
	v, settings := r.logic.View(), o.shape.settings
	if len(v.Members) < o.sizesOf(v).Replicas && !o.manager.leading && o.manager.lastLed < arrived {
		if !settings.ShortChainWrites {
			o.fail(ShortRefuses, "%v %s a write in %v", r, does, v)
		}
		o.reach(ShortWriteTaken)
	}
}

// survivesWithout reports whether the promises still hold if the node's disk goes:
// another member of the current view must hold all that has committed.
func (o *oracle) survivesWithout(n *node) bool {
	if o.shape.settings.RestartFromMost && !o.mostSurviveWithout(n) {
		return false
	}
	return o.current.Number == 0 || slices.ContainsFunc(o.current.Members, func(m view.Member) bool { return o.keepsHistoryBut(n, m) })
}

func (o *oracle) holdsHistory(n *node) bool {
	log := n.disk.chains[o.id].log()
	return len(log) > 0 && positionAt(log, o.last().Seq) == o.last()
}

func (o *oracle) noteRestart(n *node) {
	if !o.holdsHistory(n) {
		o.lostIn[n] = o.current.Number
	}
}

func (o *oracle) noteIssued(was, is *plan.Chain) {
	o.tracef("chain %d: %v (%s)", o.id, is.View, is.History[len(is.History)-1].Reason)
	o.issuedAt, o.fewClocks = o.now, o.fewClocks || o.sizesOf(&is.View).Replicas < 3
	if (is.Gone || len(is.View.Members) == 0) && !is.Retired {
		o.fail(ChainsEnd, "%v ends a chain that has not retired", is.View)
	}
	if is.Gone != (len(is.View.Members) == 0) {
		o.fail(ChainsEnd, "%v must have no members exactly if its chain has gone", is.View)
	}
	if is.Gone && !was.Gone && is.Slots != nil && !o.feedSpent {
		o.fail(ChainsEnd, "%v ends a chain whose feed has not run out", is.View)
	}
	if was.View.Number == 0 || was.View.Provisional || is.Gone {
		o.reachIf(was.View.Provisional && is.View.Provisional, BootstrapRetried)
		return
	}
	if !is.View.Arbiters.Equal(was.View.Arbiters) && o.current.Number < was.View.Number {
		o.fail(ArbitersKept, "%v names others than view %d", is.View, was.View.Number)
	}
	members := is.View.Members
	last := members[len(members)-1]
	recovered := members[0].Since == is.View.Number
	o.reachIf(was.View.Number > o.current.Number, UnopenedReplaced)
	o.reachIf(was.Bar == was.View.Number && slices.Equal(members, was.View.Members), TakeoverCalledOff)
	o.reachIf(len(members) == 1, OneMemberLeft)
	o.reachIf(o.sizesOf(&is.View).Replicas > o.sizesOf(&was.View).Replicas, ChainGrew)
	o.reachIf(was.OutgoingSizes != view.Sizes{} && is.OutgoingSizes == was.OutgoingSizes && len(members) < len(was.View.Members), FailoverAmidResize)
	o.reachIf(recovered, Recovered)
	o.reachIf(recovered && len(was.Former) > 0, RecoveredAcrossViews)
	o.reachIf(recovered && slices.ContainsFunc(was.View.Members, func(m view.Member) bool { return o.manager.state.Nodes[m.Node].Lost }), RecoveredWithoutLost)
	o.reachIf(recovered && slices.ContainsFunc(was.View.Members, func(m view.Member) bool {
		return slices.ContainsFunc(o.replicas, func(r *replica) bool { return r.incarnation == m.Incarnation })
	}), RecoveredFromMost)
	if !recovered && last.Since == is.View.Number {
		place := was.View.Index(last.Node, last.Incarnation)
		o.reachIf(place < 0, Joined)
		o.reachIf(place == 0, HeadMoved)
	}
}
