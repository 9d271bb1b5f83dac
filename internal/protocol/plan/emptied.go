package plan

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// This file is C3's rule that an empty folder is no answer. Its disk may only be unmounted, and the other logs may all be old.

// emptied returns the nodes that have had a log of the chain and now report none, unless the operator has given theirs up.
// With no offer at all the chain is lost, and C8 makes do with most logs.
func (c *draft) emptied(offers []offer) []string {
	if len(offers) == 0 || c.Retired || c.settings.RestartFromMost && len(offers) >= c.mostMembers() {
		return nil
	}
	hadLog := c.names(c.those(func(m *member) bool { return view.FirstView(c.Stays, m.Member) <= c.Opened }))
	for _, f := range c.Former {
		if 0 < f.Since && f.Since <= c.Opened {
			hadLog = append(hadLog, f.Node)
		}
	}
	return without(hadLog, func(name string) bool {
		n := c.byName[name]
		t := c.outsiderReport(n)
		return n.Lost || slices.Contains(c.WrittenOff, name) || t == nil || t.Log == nil || t.Log.Seq > 0
	})
}

// writeOffLost keeps the operator's word on a node, which may report from an empty folder before the others are back.
func (c *draft) writeOffLost() {
	for _, name := range c.asked() {
		if c.byName[name].Lost && !c.Retired && !slices.Contains(c.WrittenOff, name) {
			c.WrittenOff, c.changed = append(slices.Clip(c.WrittenOff), name), true
		}
	}
}

// writeOffForRestore takes a restore for the operator's word on every empty folder. Only a restore begins a log outside any view.
func (c *draft) writeOffForRestore(offers []offer) {
	if emptied := c.emptied(offers); len(emptied) > 0 && offers[0].log.View == 0 {
		c.WrittenOff, c.changed = slices.Concat(c.WrittenOff, emptied), true
	}
}

// writeOffEmptied returns the changes by which chains stop waiting for the disks of running nodes,
// and those of the nodes that some chain has waited for.
func writeOffEmptied(p *planner, s *State, names []string) (changes []Change, awaited []string) {
	for _, c := range p.chains {
		if !c.Recovering {
			continue
		}
		offers, _ := c.offers()
		given := without(c.emptied(offers), func(name string) bool { return !slices.Contains(names, name) })
		if len(given) > 0 {
			record := *s.Chains[c.View.Chain]
			record.Revision, record.History, record.WrittenOff = record.Revision+1, nil, slices.Concat(record.WrittenOff, given)
			changes, awaited = append(changes, Change{Chain: &record}), append(awaited, given...)
		}
	}
	return changes, awaited
}

func diagnoseEmptied(nodes []string) Diagnosis {
	return Diagnosis{Health: Down, Problem: "waits for disks that may hold its newest write, whose nodes have started on empty folders", WaitingFor: nodes,
		Remedy: "start those nodes on their own disks; for any whose disk is wiped for good, run `picket node lost NAME...`, and leave the node running"}
}
