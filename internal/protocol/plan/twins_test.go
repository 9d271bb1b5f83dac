package plan

import (
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestI9AChainWhoseMembersHaveAllChangedMachineWaitsForConsent(t *testing.T) {
	all := []string{"a", "b", "c", "d", "e"}
	move := func(c *cluster, names ...string) {
		for _, name := range names {
			c.byName[name].info.Machine += "'"
		}
	}
	restart := func(c *cluster, names ...string) {
		for _, name := range names {
			c.doTo("restart", name)
		}
		c.run(10 * time.Second)
	}
	stopInOrder := func(c *cluster, names ...string) {
		for _, name := range names {
			n := c.byName[name]
			for _, r := range n.replicas {
				n.ended = append(n.ended, r.incarnation)
			}
		}
	}
	for name, test := range map[string]struct {
		story func(*cluster)
		waits bool
	}{
		"all at once":      {func(c *cluster) { move(c, all...) }, true},
		"one has stayed":   {func(c *cluster) { move(c, all[1:]...) }, false},
		"none has changed": {func(*cluster) {}, false},
		"after a planned stop": {func(c *cluster) {
			stopInOrder(c, all...)
			move(c, all...)
		}, false},
		"three have ended, so the rest can hold no lease": {func(c *cluster) {
			stopInOrder(c, all[:3]...)
			move(c, all...)
		}, false},
		"two have ended, for whom the arbiters can stand in": {func(c *cluster) {
			stopInOrder(c, all[:2]...)
			move(c, all...)
		}, true},
		"on copies from an earlier stop": {func(c *cluster) {
			stopInOrder(c, all...)
			restart(c, all...)
			move(c, all...)
		}, true},
		"one by one, before a power cut": {func(c *cluster) {
			for _, name := range all {
				move(c, name)
				restart(c, name)
			}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			settings := view.DefaultSettings()
			settings.Chains = 2
			c := newCluster(t)
			c.create(settings, 5, 5, 3)
			c.run(3 * time.Second)
			test.story(c)
			restart(c, all...)
			expect := func(when string, want Health) {
				t.Helper()
				if d := Diagnose(c.state, c.seen, c.now)[0]; d.Health != want {
					t.Fatalf("%s the chain is %s, not %s: %s", when, d.Health, want, d.Problem)
				}
			}
			if test.waits {
				expect("at first", Down)
				c.seen = NewObservations(c.now)
				c.run(10 * time.Second)
				expect("under a new leader", Down)
				c.command(ConfirmMoves(c.state, nil))
				c.run(10 * time.Second)
			}
			expect("in the end", Whole)
		})
	}
}

// The nodes that stay away have not shown that the first processes have stopped.
func TestI9HoldsForARestartFromMostDisks(t *testing.T) {
	back := []string{"a", "b", "c"}
	for moves, waits := range map[int]bool{0: false, 2: false, 3: true} {
		settings := view.DefaultSettings()
		settings.Chains, settings.Format, settings.RestartFromMost = 1, format.Known.Newest, true
		c := newCluster(t)
		c.create(settings, 5, 5, 3)
		c.run(3 * time.Second)
		restarted := func() bool {
			c.run(10 * time.Second)
			return len(c.state.Chains[0].Gaps) > 0
		}
		c.do("kill", []string{"a", "b", "c", "d", "e"})
		c.run(2 * time.Second)
		for _, name := range back[:moves] {
			c.byName[name].info.Machine += "'"
		}
		if c.do("restart", back); restarted() == waits {
			t.Fatalf("three disks are back, %d of them on other machines: restarted is %t", moves, waits)
		}
		if !waits {
			continue
		}
		if d := Diagnose(c.state, c.seen, c.now)[0]; !strings.Contains(d.Remedy, "picket node moved") {
			t.Errorf("the remedy is %q", d.Remedy)
		}
		if c.command(ConfirmMoves(c.state, nil)); !restarted() {
			t.Error("the operator's word has not restarted the chain")
		}
	}
}
