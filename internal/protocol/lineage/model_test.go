package lineage

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// This file is a model of a chain of up to three nodes, small enough to visit every state that it can reach.
// It shares no code with the package. Its states are plain values, so that they can be the keys of a map.

const nodes, maxEntries, maxViews = 3, 4, 3

// line is a log: the view of each entry, and then zeros.
type line [maxEntries]uint8

func (l line) len() int { return slices.Index(append(l[:], 0), 0) }

func (l line) upTo(n int) line {
	clear(l[n:])
	return l
}

func (l line) at(n int) view.Position {
	if n == 0 {
		return view.Position{}
	}
	return view.Position{View: view.Number(l[n-1]), Seq: view.Seq(n)}
}

func (l line) tip() view.Position { return l.at(l.len()) }

func (l line) shared(other line) (n int) {
	for n < maxEntries && l[n] != 0 && l[n] == other[n] {
		n++
	}
	return n
}

func (l line) has(other line) bool { return l.shared(other) == other.len() }

// entry is a marker if it is the first of its view, and otherwise a write.
func (l line) entry(n int) kv.Entry {
	e := kv.Entry{Position: l.at(n), PrevView: l.at(n - 1).View}
	if e.PrevView == e.View {
		e.Effects = kv.Batch{1}
	}
	return e
}

type chain struct {
	logs [nodes]line
	// replaced are the logs as they were before a conflict last cut them.
	replaced  [nodes]line
	committed line
	view      uint8
	// order has the members from the head on, each one above its index, and since the view in which each node joined.
	order, since [nodes]uint8
	// asked are the members of any view from the newest that has opened onward.
	asked  [nodes]bool
	opened uint8
	// chosen is the log from which each view restarted (C3), if it did. The last one's head counts as proven.
	chosen     [maxViews + 1]line
	chosenHead uint8
}

func (c *chain) members() (members []int) {
	for _, n := range c.order {
		if n > 0 {
			members = append(members, int(n-1))
		}
	}
	return members
}

func (c *chain) proven(n int) bool {
	return c.since[n] > 0 && (c.since[n] <= c.opened || c.chosenHead == uint8(n+1))
}

// issue returns the chain in a next view. Members that are not yet in this one join at it.
func (c chain) issue(members []int) chain {
	c.view++
	since := c.since
	c.order, c.since = [nodes]uint8{}, [nodes]uint8{}
	for i, n := range members {
		c.order[i], c.since[n], c.asked[n] = uint8(n+1), since[n], true
		if since[n] == 0 {
			c.since[n] = c.view
		}
	}
	return c
}

// next returns the states that are one step on.
func (c chain) next() (states []chain) {
	members := c.members()
	if log, d := c.logs[members[0]], c; log.len() < maxEntries && (log.tip().View < view.Number(c.view) || c.opened == c.view) { // V4, V5
		d.logs[members[0]][log.len()] = c.view
		states = append(states, d)
	}
	for i, n := range members[1:] {
		for _, feeder := range []int{members[0], members[i]} { // in a star, and in a line
			from, d := c.logs[feeder], c
			if shared := from.shared(c.logs[n]); from.tip().View == view.Number(c.view) && shared < from.len() { // V4
				if shared < c.logs[n].len() {
					d.replaced[n] = c.logs[n]
				}
				d.logs[n] = from.upTo(shared + 1)
				states = append(states, d)
			}
		}
	}
	if log, d := c.logs[members[len(members)-1]], c; log.tip().View == view.Number(c.view) && log != c.committed &&
		!slices.ContainsFunc(members, func(n int) bool { return !c.logs[n].has(log) }) { // W3
		d.committed, d.opened = log, c.view
		for n := range nodes {
			d.asked[n] = c.since[n] > 0
		}
		states = append(states, d)
	}
	if c.view == maxViews {
		return states
	}
	for n := range nodes { // V2
		rest := slices.DeleteFunc(slices.Clone(members), func(m int) bool { return m == n })
		if c.since[n] == 0 {
			for copied := c.committed.shared(c.logs[n]); copied <= c.committed.len(); copied++ {
				d := c
				if copied > c.committed.shared(c.logs[n]) {
					d.logs[n] = c.committed.upTo(copied)
				}
				states = append(states, d.issue(append(rest, n)))
			}
		} else if slices.ContainsFunc(rest, c.proven) && c.proven(rest[0]) {
			states = append(states, c.issue(rest))
		}
	}
	return append(states, c.restart())
}

// restart is C3.
func (c chain) restart() chain {
	var offers []int
	for n := range nodes {
		if c.asked[n] && c.logs[n].len() > 0 {
			offers = append(offers, n)
		}
	}
	slices.SortStableFunc(offers, func(a, b int) int { return c.logs[b].tip().Compare(c.logs[a].tip()) })
	c.since, c.chosen[c.view+1], c.chosenHead = [nodes]uint8{}, c.logs[offers[0]], uint8(offers[0]+1)
	return c.issue(offers)
}

// reachable returns every state that follows from a first view of one, two or three members.
func reachable() (all []chain) {
	seen := map[chain]bool{}
	for size := 1; size <= nodes; size++ {
		c := chain{}.issue([]int{0, 1, 2}[:size])
		c.committed, c.opened = line{1}, 1
		for _, n := range c.members() {
			c.logs[n] = c.committed
		}
		all = append(all, c)
	}
	for i := 0; i < len(all); i++ {
		for _, c := range all[i].next() {
			if !seen[c] {
				seen[c], all = true, append(all, c)
			}
		}
	}
	return all
}

var names = [nodes]string{"a", "b", "c"}

// past is what the map says once all the nodes have restarted.
func (c *chain) past() Past {
	a := view.Assignment{View: view.View{Number: view.Number(c.view)}, Recovering: true}
	for _, n := range c.members() {
		a.View.Members = append(a.View.Members, view.Member{Node: names[n], Since: view.Number(c.since[n])})
	}
	for n, asked := range c.asked {
		if asked && c.since[n] == 0 {
			a.Learners = append(a.Learners, view.Learner{Node: names[n]})
		}
	}
	for number, log := range c.chosen {
		if log.len() > 0 {
			a.Gaps = append(a.Gaps, view.Gap{After: log.tip(), Until: view.Number(number)})
		}
	}
	return PastOf(&a)
}

// disk is one node's copy after a crash.
type disk struct {
	log, replaced line
	// checkpoint is how many entries the tables have, and the log no longer. known is how many it knows to have committed.
	checkpoint, known uint8
	lost              [maxEntries]bool
	reach             view.Position
}

func (d disk) lacking() bool { return slices.Contains(d.lost[:], true) }

// Find shows the record that a lost one had replaced, as a real log does.
func (d disk) Find(seq view.Seq) (kv.Entry, bool) {
	switch n := int(seq); {
	case n <= int(d.checkpoint) || n > d.log.len():
	case !d.lost[n-1]:
		return d.log.entry(n), true
	case n <= d.replaced.len() && n > d.replaced.shared(d.log):
		return d.replaced.entry(n), true
	}
	return kv.Entry{}, false
}

// Intact doubts all that comes before a lost record of another view, as a real log does.
func (d disk) Intact() (entries []kv.Entry) {
	for n := int(d.checkpoint) + 1; n <= d.log.len(); n++ {
		if d.lost[n-1] && d.log.at(n).View != d.log.at(n-1).View {
			return nil
		} else if d.lost[n-1] {
			break
		}
		entries = append(entries, d.log.entry(n))
	}
	return entries
}

func (d disk) supplies(want view.Position) (kv.Entry, bool) {
	e, found := d.Find(want.Seq)
	return e, found && e.Position == want
}
