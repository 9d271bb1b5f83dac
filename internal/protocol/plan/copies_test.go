package plan

import (
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

var fiveNodes = []string{"a", "b", "c", "d", "e"}

func startFiveNodes(t *testing.T, restartFromMost bool) *cluster {
	settings := view.DefaultSettings()
	settings.Chains, settings.Format, settings.RestartFromMost = 1, format.Known.Newest, restartFromMost
	c := newCluster(t)
	c.witnesses = fiveNodes
	c.create(settings, 5, 5, 3)
	c.run(3 * time.Second)
	return c
}

func TestI9CopiesAtOtherAddressesWaitForConsent(t *testing.T) {
	for name, test := range map[string]struct{ restored, readdressed, waits bool }{
		"copies beside the originals":       {true, true, true},
		"folders restored in place":         {true, false, false},
		"the same folders, other addresses": {false, true, false},
	} {
		c := startFiveNodes(t, false)
		for _, n := range c.nodes {
			n.restored = test.restored
			if test.readdressed {
				n.info.Addr += "1"
			}
		}
		c.do("restart", fiveNodes)
		c.run(10 * time.Second)
		if waits := len(c.state.Chains[0].Gaps) == 0; waits != test.waits {
			t.Errorf("%s: waiting is %t", name, waits)
		}
		if test.waits {
			c.command(ConfirmMoves(c.state, nil))
			c.run(10 * time.Second)
		}
		if d := Diagnose(c.state, c.seen, c.now)[0]; d.Health != Whole {
			t.Errorf("%s: in the end the chain %s", name, d.Problem)
		}
	}
}

func TestC5AGapSaysThatNoTrueDiskBoundsIt(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		c := startFiveNodes(t, false)
		for _, n := range c.nodes[1:] {
			n.restored = true
		}
		c.do("restart", fiveNodes)
		if wiped {
			c.doTo("wipe", "a")
			c.run(time.Second)
			c.do("lost", []string{"a"})
		}
		c.run(10 * time.Second)
		if gaps := c.state.Chains[0].Gaps; len(gaps) != 1 || gaps[0].FromCopies != wiped {
			t.Errorf("the one true disk is empty: %t; the gaps are %+v", wiped, gaps)
		}
	}
}

func TestC8CountsTheMembersOfARestartThatNeverOpened(t *testing.T) {
	c := startFiveNodes(t, true)
	cutPower := func(back []string) {
		c.do("kill", fiveNodes)
		c.run(2 * time.Second)
		c.do("restart", back)
	}
	cutPower(fiveNodes)
	c.byName["a"].promised = true
	c.run(500 * time.Millisecond)
	if chain := c.state.Chains[0]; len(chain.Gaps) != 1 || chain.open() {
		t.Fatalf("the chain should have restarted, and not opened: %+v", chain)
	}
	c.byName["a"].promised = false
	cutPower(fiveNodes[:4])
	c.run(10 * time.Second)
	if chain := c.state.Chains[0]; !chain.open() || len(chain.View.Members) != 4 {
		t.Errorf("with four disks back, the chain %s", Diagnose(c.state, c.seen, c.now)[0].Problem)
	}
}

// The first four would otherwise keep their leases, with the arbiters standing in for the fifth.
func TestI9BarsTheArbitersIfMostMembersMayRunTwice(t *testing.T) {
	for moves, bars := range map[int]bool{2: false, 3: true, 4: true} {
		c := startFiveNodes(t, false)
		before := c.state.Chains[0].View.Number
		for _, n := range c.nodes[:moves] {
			n.info.Machine += "'"
		}
		c.do("restart", fiveNodes)
		c.run(10 * time.Second)
		if barred := c.state.Chains[0].Bar == before; barred != bars {
			t.Errorf("%d members have moved: barred is %t", moves, barred)
		}
		if d := Diagnose(c.state, c.seen, c.now)[0]; d.Health != Whole {
			t.Errorf("%d members have moved, and the chain %s", moves, d.Problem)
		}
	}
}

func TestI9AnEmptyFolderAtAnotherAddressHasNotStayedPut(t *testing.T) {
	for _, readdressed := range []bool{false, true} {
		c := startFiveNodes(t, false)
		for _, n := range c.nodes[1:] {
			n.restored = true
			n.info.Addr += "1"
		}
		if c.nodes[0].beganEmpty = true; readdressed {
			c.nodes[0].info.Addr += "1"
		}
		c.do("restart", fiveNodes)
		c.doTo("wipe", "a")
		if c.run(time.Second); !readdressed {
			c.do("lost", []string{"a"})
		}
		c.run(10 * time.Second)
		if remedy := Diagnose(c.state, c.seen, c.now)[0].Remedy; strings.Contains(remedy, "node moved") != readdressed {
			t.Errorf("the empty folder has another address: %t; the remedy is %q", readdressed, remedy)
		}
		if waits := len(c.state.Chains[0].Gaps) == 0; waits != readdressed {
			t.Errorf("the empty folder has another address: %t; waiting is %t", readdressed, waits)
		}
	}
}

func TestC5TheTrueDiskOfAFormerMemberBoundsNoGap(t *testing.T) {
	c := startFiveNodes(t, false)
	c.doTo("kill", "a")
	c.run(5 * time.Second)
	for _, n := range c.nodes[1:] {
		n.restored = true
	}
	c.do("restart", fiveNodes)
	c.run(10 * time.Second)
	if gaps := c.state.Chains[0].Gaps; len(gaps) != 1 || !gaps[0].FromCopies {
		t.Errorf("the gaps are %+v", gaps)
	}
}
