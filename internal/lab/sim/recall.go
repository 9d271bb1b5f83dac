package sim

import (
	"maps"
	"math"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/notes"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// recall is the truth about what the managers ought to remember, against which M3 and M4 are checked.
type recall struct {
	// owed is each manager's part in the commits and the elections so far.
	owed map[*voter]notes.Note
	// given is the most that each acceptor has ever stored for each manager, whatever became of its disk.
	given map[*voter]map[string]notes.Note
	// sinceStart has each acceptor's disk as it was when a manager started, and after each harm since.
	sinceStart map[*voter]map[string][]heldNotes
	terms      map[uint64]bool // those that have had a leader
	harmed     bool            // some manager's disk has been rolled back or wiped
	// beyondM3 says that all who answered some manager had forgotten too. Only M4 is left then.
	beyondM3 bool
	// beyondM4 says that a leader was about to use a view's number again, with no node to tell it so.
	beyondM4 bool
	rebuilt  bool

	madeFrom map[*plan.State]*plan.State
	issued   map[view.ChainID]view.Number // the highest that was ever committed
	heard    map[*node]knowledge          // by this leader
	forgot   bool                         // some leader has gone on from an earlier state
}

// knowledge is a node's last report, and the state behind the newest map that it knew then.
type knowledge struct {
	report *view.NodeReport
	state  *plan.State
}

func newRecall() recall {
	return recall{owed: map[*voter]notes.Note{}, given: map[*voter]map[string]notes.Note{}, sinceStart: map[*voter]map[string][]heldNotes{},
		terms: map[uint64]bool{}, madeFrom: map[*plan.State]*plan.State{},
		issued: map[view.ChainID]view.Number{}, heard: map[*node]knowledge{}}
}

func (g *group) descends(s, ancestor *plan.State) bool {
	for s != nil && s != ancestor {
		s = g.madeFrom[s]
	}
	return s == ancestor
}

func (g *group) watchHeld(v *voter, acceptor string, note notes.Note) {
	if g.given[v] == nil {
		g.given[v] = map[string]notes.Note{}
	}
	g.given[v][acceptor] = g.given[v][acceptor].Merge(note)
}

func (g *group) watchStart(v *voter) {
	g.sinceStart[v] = map[string][]heldNotes{}
	for _, o := range v.others() {
		g.sinceStart[v][o.name] = []heldNotes{o.disk.held}
	}
	for _, n := range g.nodes {
		g.sinceStart[v][n.info.Name] = []heldNotes{n.disk.notes}
	}
}

func (g *group) watchSpoiled(acceptor string, left heldNotes) {
	for _, disks := range g.sinceStart {
		disks[acceptor] = append(disks[acceptor], left)
	}
}

func (g *group) watchCommit(log *entry, majority ...*voter) {
	for _, v := range majority {
		g.owed[v] = g.owed[v].Merge(notes.Note{Term: log.Term, Log: log.LogPosition})
	}
	g.forgot = g.forgot || !g.descends(log.state, g.manager.state)
	for _, c := range log.state.Chains {
		g.issued[c.View.Chain] = max(g.issued[c.View.Chain], c.View.Number)
	}
}

// checkClaim sees that a restart would find the note that covers a Raft message, whichever other manager
// it asked: that one has the note, or names witnesses of which most have it, or name later ones that do.
func (g *group) checkClaim(v *voter, claim notes.Note) {
	stored := func(name string) bool { return g.given[v][name].Covers(claim) }
	leads := map[uint64]bool{} // by epoch
	var leadsToNote func(notes.Panel) bool
	leadsToNote = func(panel notes.Panel) bool {
		most := func(names []string) bool {
			names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return g.byName[name].writtenOff })
			return 2*len(slices.DeleteFunc(slices.Clone(names), func(name string) bool {
				theirs := g.given[v][name].Panel
				return stored(name) || theirs.Epoch > panel.Epoch && leadsToNote(theirs)
			})) < len(names)
		}
		if _, known := leads[panel.Epoch]; !known {
			leads[panel.Epoch] = most(panel.Witnesses) || most(panel.Previous)
		}
		return leads[panel.Epoch]
	}
	if !slices.ContainsFunc(v.others(), func(o *voter) bool { return stored(o.name) }) {
		g.fail(NoteFirst, "%v claims %+v, which no other manager has", v, claim)
	}
	for _, o := range v.others() {
		if stored(o.name) {
			continue
		}
		g.reach(WitnessesStoodIn)
		// An old disk may bring back an old panel. checkFloor judges what comes of that.
		if panel := g.given[v][o.name].Panel; !g.harmed && panel.Epoch > 0 && !leadsToNote(panel) {
			g.fail(NoteFirst, "%v claims %+v, which neither %v nor most of %+v have", v, claim, o, panel)
		}
	}
}

// checkFloor is M3. It excuses only the limit that docs/use/promises.md states: some acceptor
// has lost the note, and most witnesses have an older one, or none has it. Or no other manager has it, all
// of them have answered (unless there are no witnesses to ask), and no witness that answered knew better.
func (g *group) checkFloor(v *voter) {
	owed, panel := g.owed[v], v.keeper.Note().Panel
	disk := notes.Note{Term: v.disk.term, Log: v.disk.log.LogPosition}
	g.reachIf(!disk.Covers(owed) && v.floor.Covers(owed), FloorSaved)
	g.reachIf(panel.Previous != nil, FloorAmidChange)
	if g.beyondM3 || v.floor.Merge(disk).Covers(owed) {
		return
	}
	// ever reports whether the acceptor's note has been such at some time since the manager started.
	ever := func(acceptor string, such func(heldNote) bool) bool {
		key := v.name
		if g.byName[acceptor] != nil {
			key = g.id + v.name
		}
		return slices.ContainsFunc(g.sinceStart[v][acceptor], func(disk heldNotes) bool { return such(disk[key]) })
	}
	short := func(held heldNote) bool { return !held.Covers(owed) }
	lost := slices.ContainsFunc(slices.Collect(maps.Keys(g.given[v])), func(acceptor string) bool {
		return ever(acceptor, func(held heldNote) bool { return short(held) && !held.Covers(g.given[v][acceptor]) })
	})
	stale, lacking := 0, 0
	for _, name := range panel.Witnesses {
		if ever(name, short) {
			lacking++
		}
		if ever(name, func(held heldNote) bool { return short(held) && held.told }) {
			stale++
		}
	}
	misled := !slices.ContainsFunc(v.others(), func(o *voter) bool { return !ever(o.name, short) })
	if len(panel.Witnesses) > 0 {
		warned := slices.ContainsFunc(panel.Witnesses, func(name string) bool { return v.answers[notes.Acceptor{Name: name}].Covers(owed) })
		misled = misled && v.peersHeard() == len(v.others()) && !warned || stale > len(panel.Witnesses)/2 || lacking == len(panel.Witnesses)
	}
	if !lost || !misled {
		g.fail(FloorHolds, "%v's floor is %+v, but it had a part in %+v", v, *v.floor, owed)
	}
	g.tracef("all who answered %v had forgotten too", v)
	g.beyondM3 = true
}

// peersHeard counts the other managers that have answered this run.
func (v *voter) peersHeard() (n int) {
	for acceptor := range v.answers {
		if acceptor.Manager {
			n++
		}
	}
	return n
}

// checkStart has the two clauses of M3 whose harm is too rare to wait for. No forgetting excuses either.
func (g *group) checkStart(v *voter) {
	// A note may have reached the other managers and no witness.
	if v.peersHeard() == 0 {
		g.fail(FloorAsks, "%v has a floor from its witnesses alone", v)
	}
	// A disk may hold a term without the vote that was cast in it, so even the best of logs must be refused.
	if best := (notes.LogPosition{Term: math.MaxUint64}); v.floor.AllowsVote(v.disk.term, best) {
		g.fail(TermSpent, "%v has term %d on its disk, and its floor is %+v", v, v.disk.term, *v.floor)
	}
}

// checkElection is what Raft promises while its disks are sound, and M3 when they are not.
func (g *group) checkElection(winner, supporter *voter) {
	term := winner.disk.term
	switch {
	case g.beyondM3:
	case g.terms[term]:
		g.fail(OneLeader, "%v is the second leader of term %d", winner, term)
	case !winner.disk.log.contains(g.committed):
		g.fail(LeaderKnows, "%v leads without entry %v", winner, g.committed.LogPosition)
	}
	g.terms[term] = true
	for _, v := range []*voter{winner, supporter} {
		g.owed[v] = g.owed[v].Merge(notes.Note{Term: term})
	}
}

// checkPlan is M4: once a node that knows better has reported, the leader plans the alarm, and then no more.
func (g *group) checkPlan(changes []plan.Change) {
	s := g.manager.state
	if g.rebuilt || !s.Initialized() {
		return
	}
	if s.Forgotten != "" && slices.ContainsFunc(changes, func(c plan.Change) bool { return c.Chain != nil }) {
		g.fail(AlarmStops, "a chain changes after the alarm")
	}
	if s.Forgotten != "" || len(changes) == 1 && changes[0].Forgotten != nil {
		return
	}
	for _, n := range g.nodes {
		k, heard := g.heard[n]
		if heard && (k.state != nil && !g.descends(s, k.state) || slices.ContainsFunc(k.report.Replicas, func(r view.Report) bool {
			newest := s.Chains[r.Chain].View.Number
			return r.View > newest || r.Log != nil && r.Log.View > newest
		})) {
			g.fail(AlarmStops, "%v knows what the leader has forgotten, and there is no alarm", n)
		}
	}
}

func (g *group) checkAlarm() {
	s := g.manager.state
	g.reachIf(s.Forgotten != "", AlarmRaised)
	if s.Forgotten != "" && !g.forgot {
		g.fail(NoFalseAlarm, "%s", s.Forgotten)
	}
}

// checkMap sees that a node acts on no map from another line than the one that it knows.
func (g *group) checkMap(n *node, s *plan.State) {
	if known := n.memory.state; !g.rebuilt && known != nil && !g.descends(s, known) && !g.descends(known, s) {
		g.fail(OneLine, "%v knows version %d, and acts on a version %d that has forked from it", n, known.Version, s.Version)
	}
}

// reusesView reports whether a leader that has forgotten is about to give a view's number to another.
// checkPlan has seen that no node told it better, so this is the limit that docs/use/promises.md states.
// No check could hold afterwards, and so the simulator keeps such a batch from committing.
func (g *group) reusesView(next *plan.State) bool {
	for id, was := range g.manager.state.Chains {
		if is := next.Chains[id].View; is.Number > was.View.Number && is.Number <= g.issued[is.Chain] {
			g.reach(BeyondM4)
			g.beyondM4 = true
			return true
		}
	}
	return false
}
