package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// TestTheMomentAtFullSize runs 400 chains on 2,000 nodes. Four machines die, and
// the manager loses its majority with the new views half told.
func TestTheMomentAtFullSize(t *testing.T) {
	if !*long {
		t.Skip("needs -long")
	}
	w := newWorld(1, 0, Options{})
	w.shape = shape{settings: view.DefaultSettings(), nodes: 2000, machines: 100,
		latency: ms / 2, syncTime: 2 * ms, copyTime: 500 * ms, thinkTime: 300 * ms, keptEntries: 1000}
	w.shape.settings.Format = format.Known.Newest
	w.shape.settings.Created, w.shape.firstSizes = epoch, w.shape.settings.Sizes()
	result := w.play(func() {
		w.boot()
		w.checkResumption()
		t.Logf("every chain served %v after the nodes started", w.now)
		w.run(3 * time.Second)

		before := w.manager.state
		var dead []string
		for _, n := range w.nodes {
			if slices.Contains([]string{"m1", "m2", "m3", "m4"}, n.info.Machine) {
				n.crash()
				dead = append(dead, n.info.Name)
			}
		}
		w.loseMajorityAtNextViews(65)
		w.run(w.shape.latency) // Half of those maps have arrived, and no replica has passed one on.
		if t.Logf("%d nodes died, and %d chains were left half told", len(dead), w.halfTold()); w.halfTold() < 30 {
			t.Error("the moment needs 30")
		}

		frozen := w.manager.state
		for end := w.now + w.leases(10); w.now < end; {
			w.checkWholeChainsServe()
		}
		if w.manager.state != frozen || !w.result.Reached[ShortWriteRefused] {
			t.Error("membership should have stayed frozen, and short chains refused writes")
		}
		w.manager.elect()
		w.checkResumption()
		since := w.now
		w.checkMending()
		t.Logf("writes resumed %v after the majority returned, and every chain was whole %v later", w.result.Resumed, w.now-since)
		checkNobodyElseWasRemoved(t, before, w.manager.state, dead)
	})
	if result.Failure != nil {
		t.Fatal(result.Failure)
	}
	t.Logf("%d events", result.Events)
}

// loseMajorityAtNextViews lets the leader commit a batch of so many views, and send them to half of the nodes.
func (w *world) loseMajorityAtNextViews(count int) {
	m := &w.manager
	m.term++ // From here on it plans only when told to.
	for range 100 {
		m.planDue = true
		w.run(20 * ms)
		changes := plan.Next(m.state, m.seen, m.time())
		notices := slices.DeleteFunc(slices.Clone(changes), func(c plan.Change) bool { return c.Chain == nil || c.Chain.Notice == nil })
		views := slices.DeleteFunc(slices.Clone(changes), func(c plan.Change) bool { return c.Chain == nil || len(c.Chain.History) == 0 })
		if len(notices) >= count { // The views follow these (M11).
			m.commit(changes)
			m.spreadNotices()
		} else if len(views) >= count {
			m.loseMajority()
			m.state, _ = m.state.Apply(changes)
			m.current = m.state.Map()
			for _, n := range w.nodes {
				if w.chance(0.5) {
					m.tell(n)
				}
			}
			return
		}
	}
}

func checkNobodyElseWasRemoved(t *testing.T, before, after *plan.State, dead []string) {
	for id, c := range before.Chains {
		for _, m := range c.View.Members {
			if !slices.Contains(dead, m.Node) && after.Chains[id].View.Index(m.Node, m.Incarnation) < 0 {
				t.Errorf("chain %d lost the healthy member %s", id, m.Node)
			}
		}
	}
}
