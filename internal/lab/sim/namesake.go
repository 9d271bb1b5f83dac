package sim

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

const (
	namesakeStory                    = 181 // its stream of random draws
	firstNamesakeSeed, namesakeEvery = 37, 256
)

// meetingANamesake is the story of a disk that returns with an earlier chain, whose ID a split has taken since a rebuild (M12).
// To make over 64 chains and miss them would take too long, so a copy of chain 0 from before the rebuild plays that chain.
func (w *world) meetingANamesake() {
	m := w.bootForMoves()
	defer m.tasks.stop()
	await := func(done func() bool) bool { return w.runUntil(w.leases(mendWithin), done) }
	if !await(m.isSettled) {
		return
	}
	w.run(w.leases(1))
	missed := copyOf(w.byName[w.manager.state.Chains[0].View.Members[0].Node].disk.chains)[0]
	m.rebuildFrom(w.manager.state, true)
	m.rebuilt = true
	m.keepWorking()
	split := func() ([]plan.Change, error) {
		settings := w.manager.state.Settings
		settings.Chains++
		return plan.Configure(w.manager.state, settings)
	}
	if !await(m.isSettled) || !w.manager.command(split) || !await(m.isSettled) {
		return
	}
	made := w.chains[len(w.chains)-1]
	record := func() *plan.Chain { return w.manager.state.Chains[made.id] }

	w.relapsed = true // The oracle knows only one chain by this ID.
	w.addNode(len(w.nodes))
	back := w.nodes[len(w.nodes)-1]
	back.crash()
	w.tracef("%v starts with an earlier chain %d", back, made.id)
	back.disk.chains[made.id] = newStored(missed.entries, missed.trimmed, missed.applied)
	if w.chance(0.3) {
		back.disk.spoil(2)
	}
	back.start()
	if w.chance(0.7) { // No member can then show it that its log is another.
		w.cutBothWays([]*node{back}, w.nodes[:len(w.nodes)-1], w.leases(2))
	}
	if w.chance(0.5) { // The chain then looks for a new member.
		w.manager.command(func() ([]plan.Change, error) { return plan.Drain(w.manager.state, record().View.Members[0].Node, true) })
	}
	first := made.history[0]
	isRid := func() bool {
		log := back.disk.chains[made.id].log()
		return len(log) == 0 || log[0].Position == first.Position && log[0].Time == first.Time
	}
	if !await(isRid) || len(record().Rivals) > 0 || w.manager.state.Forgotten != "" {
		w.fail(ChainsEnd, "%v keeps an earlier chain %d, or halts the present one: %+v", back, made.id, w.diagnose())
	}
	if i := slices.IndexFunc(missed.entries, func(e kv.Entry) bool { return len(e.Effects) > 0 && !made.aside[e.Position] }); i >= 0 {
		w.fail(LastCopyKept, "%v destroys %v of an earlier chain %d", back, missed.entries[i].Position, made.id)
	}
}
