package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestExitsCountAsProofOnlyWhileEnoughMembersAreLeft(t *testing.T) {
	for exits, wantGone := range map[int]int{1: 1, 2: 2, 3: 0, 4: 0} {
		c := startFiveNodes(t, false)
		c.run(3 * time.Second)
		v := c.state.Chains[0].View
		last := v.Members[len(v.Members)-1]
		report := *c.seen.nodes[last.Node].report
		report.Replicas = slices.Clone(report.Replicas)
		for _, m := range v.Members[:exits] {
			report.Replicas[0].Exited = append(report.Replicas[0].Exited, m.Incarnation)
		}
		report.Replicas[0].Exited = append(report.Replicas[0].Exited, view.Incarnation(1<<52)) // of no member
		c.seen.Hear(&report, c.now)
		d := survey(c.state, c.seen, c.now).chains[0]
		if gone := d.everyone() &^ d.running(); gone.size() != wantGone || d.needsRecovery() {
			t.Errorf("after %d exits, %q have gone, and a recovery is needed: %t", exits, d.list(gone), d.needsRecovery())
		}
	}
}

// The restarted nodes may have been left out with no notice, by a view that the managers have forgotten (M11).
func TestARestartedNodeDoesNotSpeakForItsLastProcess(t *testing.T) {
	c := startFiveNodes(t, false)
	c.run(3 * time.Second)
	c.do("kill", fiveNodes[3:])
	for _, name := range fiveNodes[:3] {
		c.byName[name].mapless = true
	}
	c.seen = NewObservations(c.now)
	c.report()
	awaited := survey(c.state, c.seen, c.now).chains[0].heldBackBy
	if slices.Sort(awaited); !slices.Equal(awaited, fiveNodes[3:]) {
		t.Errorf("it waits for %v", awaited)
	}
}
