package plan

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// copying counts the chains of so many members that have a learner, and all those of that size.
func (c *cluster) copying(members int) (begun, all int) {
	for _, chain := range c.state.Chains {
		if len(chain.View.Members) == members {
			all++
			begun += min(len(chain.Learners), 1)
		}
	}
	return begun, all
}

// vacated returns when the first and the last chain of so many members lost their full strength.
func (c *cluster) vacated(members int) (first, last time.Time) {
	for _, chain := range c.state.Chains {
		if at := chain.Vacated; len(chain.View.Members) == members {
			if first.IsZero() || at.Before(first) {
				first = at
			}
			if at.After(last) {
				last = at
			}
		}
	}
	return first, last
}

func (c *cluster) runUntil(t time.Time) { c.run(t.Sub(c.now)) }

// slowCopies makes a cluster in which no copy ends, so that none frees its window.
func slowCopies(t *testing.T, chains, nodes int) (c *cluster, lease time.Duration) {
	c = settled(t, chains, nodes, 0)
	c.copyTime = time.Hour
	return c, c.state.Settings.Lease
}

// A chain that loses two members needs the word of all three others, so it is the last to get its view.
// Three nodes notice late, or M6 would have enough evidence to empty every place at once.
func TestTheShortestChainsGetTheWindowsAlthoughTheirPlacesWereEmptiedLater(t *testing.T) {
	c, lease := slowCopies(t, 32, 9)
	for _, late := range []string{"c", "d", "e"} {
		c.do("lag", []string{late, "100ms"})
	}
	c.do("kill", []string{"a", "b"})
	c.run(lease)
	early, _ := c.vacated(4)
	_, late := c.vacated(3)
	if !late.After(early) {
		t.Fatal("no chain that lacks two members was emptied after one that lacks one")
	}

	c.runUntil(late.Add(grace.of(lease) + step))
	if begun, all := c.copying(3); begun < all {
		t.Errorf("only %d of the %d chains that lack two members are being copied", begun, all)
	}
}

func TestAChainYieldsToAShorterOneOnlyForAWhile(t *testing.T) {
	c, lease := slowCopies(t, 48, 20) // so many nodes that there are windows for all
	c.do("kill", []string{"a"})
	c.run(3 * lease)
	c.do("kill", []string{"b", "c"}) // Their places are kept until long after a's.
	c.run(lease)
	emptied, _ := c.vacated(4)

	c.runUntil(emptied.Add((grace + yieldFor).of(lease) - step))
	if begun, _ := c.copying(4); begun > 0 {
		t.Errorf("%d chains that lack one member did not yield", begun)
	}
	c.run(2 * step)
	if begun, _ := c.copying(4); begun == 0 {
		t.Error("the chains that lack one member still yield")
	}
}

// The round after a commit comes before the nodes can have answered it.
func TestASlowCommitIsNotHeldAgainstALearner(t *testing.T) {
	c := settled(t, 1, 6, 0)
	lease := c.state.Settings.Lease
	c.do("drain", c.state.Chains[0].View.Nodes()[:1])
	var decision []Change
	for !slices.ContainsFunc(decision, func(change Change) bool { return change.Chain != nil && len(change.Chain.Learners) > 0 }) {
		if c.now.Sub(c.began) > time.Hour {
			t.Fatal("no copy was started")
		}
		c.apply(decision)
		c.now = c.now.Add(step)
		c.report()
		c.spreadBars()
		decision = Next(c.state, c.seen, c.now)
	}
	began := c.now
	for c.now.Sub(began) <= stuckAfter.of(lease) {
		c.now = c.now.Add(step)
		c.report()
	}
	c.apply(decision)
	c.seen.Committed(c.state, began, c.now)
	learner := c.state.Chains[0].Learners[0].Node
	overdue := func() bool { return !c.state.Standings[learner].Overdue.IsZero() }
	if c.apply(Next(c.state, c.seen, c.now)); overdue() {
		t.Fatalf("the chain gave up on %s, which had only just been told", learner)
	}

	// One that then gets nowhere is given up as ever, however many quick commits there are.
	c.byName[learner].trails = 1000
	for range int(stuckAfter) + 2 {
		c.run(lease)
		c.seen.Committed(c.state, c.now.Add(-lease), c.now)
	}
	if !overdue() {
		t.Errorf("the chain still waits for %s", learner)
	}
}

func TestAChainThatWaitsForNodesNamesTheCommandThatEndsIt(t *testing.T) {
	for name, faults := range map[string][]string{
		"for a disk (C3)":     {"kill e", "elect", "restart a b c d"},
		"for its last member": {"kill e", "restart a b c d"},
		"for witnesses (V7)":  {"kill a b c d f"},
	} {
		c := settled(t, 1, 5, 0)
		c.do("add", strings.Fields("f g h i"))
		c.witnesses = strings.Fields("a b c d e f g h i")
		c.run(2 * time.Second)
		for _, fault := range faults {
			c.do(strings.Fields(fault)[0], strings.Fields(fault)[1:])
		}
		c.run(5 * time.Second)
		d := Diagnose(c.state, c.seen, c.now)[0]
		if d.Writable || !strings.Contains(d.Remedy, "`picket node lost ") {
			t.Fatalf("waiting %s: %+v", name, d)
		}
		c.command(MarkLost(c.state, c.seen, d.WaitingFor, c.now))
		if c.run(3 * time.Second); !Diagnose(c.state, c.seen, c.now)[0].Writable {
			t.Errorf("waiting %s: the command did not end it", name)
		}
	}
}

func TestV7ALostWitnessIsBoundForTheLongestLease(t *testing.T) {
	c := settled(t, 1, 5, 0)
	c.do("add", strings.Fields("f g h i"))
	c.witnesses = strings.Fields("a b c d e f g h i")
	lease := c.state.Settings.Lease
	for _, next := range []time.Duration{5 * lease, lease} {
		settings := c.state.Settings
		settings.Lease = next
		c.command(Configure(c.state, settings))
	}
	c.run(2 * lease)
	c.do("kill", strings.Fields("a b c d f"))
	c.run(6 * lease)
	c.do("lost", []string{"f"})
	for _, after := range []time.Duration{5 * lease, lease} {
		if c.run(after); c.state.Chains[0].barred() != (after > lease) {
			t.Errorf("after another %v, the chain is at %v", after, c.state.Chains[0].View)
		}
	}
}

func TestAChainThatWaitsForAHungDiskIsNotWritable(t *testing.T) {
	c := settled(t, 1, 5, 0)
	c.do("hang", []string{"a", "b", "c", "d", "e"})
	c.run(8 * time.Second)
	if d := Diagnose(c.state, c.seen, c.now)[0]; d.Writable || len(d.WaitingFor) != 5 {
		t.Errorf("the diagnosis is %+v", d)
	}
}

func TestAReadThatHangsLeavesAChainWritable(t *testing.T) {
	c := settled(t, 1, 5, 0)
	for _, n := range c.nodes {
		n.hungAt, n.hungInReads = c.now, true
	}
	c.run(8 * time.Second)
	if d := Diagnose(c.state, c.seen, c.now)[0]; !d.Writable || d.Health != Changing || len(d.WaitingFor) != 5 {
		t.Errorf("the diagnosis is %+v", d)
	}
}

func TestACopyIsShownWithItsTrueSource(t *testing.T) {
	c := settled(t, 1, 5, 0)
	c.copyTime = time.Minute
	c.do("wipe", []string{"c"})
	for _, n := range c.nodes {
		n.copiesFrom = "a"
	}
	c.run(10 * time.Second)
	if copies := Diagnose(c.state, c.seen, c.now)[0].Copies; len(copies) != 1 || copies[0].Source != "a" {
		t.Errorf("the copies are %+v", copies)
	}
}
