package plan

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

const step = 50 * time.Millisecond

// cluster runs the planner against idealized nodes. The real replicas meet the
// planner in internal/lab/sim.
type cluster struct {
	t              testing.TB
	state          *State
	seen           *Observations
	now, began     time.Time
	nodes          []*fakeNode
	byName         map[string]*fakeNode
	cuts           map[[2]string]time.Time // since when the first has not heard the second
	incarnations   view.Incarnation
	step, copyTime time.Duration
	weight         time.Duration // what the nodes say a copy would take
	witnesses      []string
	usage          func(view.ChainID) view.ChainUsage // of a whole chain, if it is not 100 idle bytes
	sealed         map[view.ChainID]bool
	story          []string
	views          int
}

type fakeNode struct {
	undecided []view.ChainID

	info                view.NodeInfo
	formats             format.Range
	diedAt              time.Time
	dead, mute, leaving bool
	slow, behind, busy  bool
	late                view.Lateness
	promised            bool // to members that a view leaves out, so that none opens with it (L3)
	lossy, dropping     []string
	findsSlow           []string // whatever the others find
	process, stalls     uint64
	loading, warm       bool
	scanning, restored  bool
	beganEmpty          bool
	ended               []view.Incarnation
	mapless             bool     // it reports, but has had no map since it started, and so has no replicas yet
	trails, gains       view.Seq // how far behind it is as a learner, and by how much less at each step
	gained, gainsBytes  int64    // the same in bytes
	frozen, woke        bool
	hungAt              time.Time // when its disk stopped answering
	copiesFrom          string    // in place of the manager's choice
	hungInReads         bool
	room                int64
	disk                int64         // its capacity, if room is to follow from that
	lag                 time.Duration // how much later than the others it notices a silence
	replicas            map[view.ChainID]*fakeReplica
}

type fakeReplica struct {
	incarnation view.Incarnation
	member      bool
	opened      view.Number
	log         view.Position
	learning    time.Duration
}

func newCluster(t testing.TB) *cluster {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	return &cluster{t: t, state: &State{}, seen: NewObservations(now), now: now, began: now,
		byName: map[string]*fakeNode{}, cuts: map[[2]string]time.Time{}, step: step, copyTime: 2 * step}
}

func (c *cluster) add(info view.NodeInfo) {
	n := &fakeNode{info: info, replicas: map[view.ChainID]*fakeReplica{}}
	c.nodes, c.byName[info.Name] = append(c.nodes, n), n
}

func (c *cluster) draw(r *fakeReplica) {
	c.incarnations++
	*r = fakeReplica{incarnation: c.incarnations, log: r.log}
}

// apply sends the changes through JSON, as Raft does.
func (c *cluster) apply(changes []Change) {
	var decoded []Change
	encoded, err := json.Marshal(changes)
	if err == nil {
		err = json.Unmarshal(encoded, &decoded)
	}
	before := c.state
	if err == nil {
		c.state, err = before.Apply(decoded)
	}
	if err != nil {
		c.t.Fatal(err)
	}
	for id, was := range before.Chains {
		c.tell(was, c.state.Chains[id])
	}
}

func (c *cluster) tell(was, is *Chain) {
	say := func(format string, args ...any) {
		c.story = append(c.story, fmt.Sprintf("%5.2fs ", c.now.Sub(c.began).Seconds())+fmt.Sprintf(format, args...))
	}
	if is.View.Number != was.View.Number {
		c.views++
		kind := map[bool]string{true: "provisional "}[is.View.Provisional]
		say("%s%v (%s)", kind, is.View, is.History[len(is.History)-1].Reason)
	}
	if is.Bar != was.Bar {
		say("view %d is barred", is.Bar)
	}
	if is.Recovering && !was.Recovering {
		say("members are asked for their logs")
	}
	for _, l := range is.Learners {
		if l.Source != "" && !slices.ContainsFunc(was.Learners, func(w Learner) bool { return w.Learner == l.Learner }) {
			say("%s learns from %s", l.Node, l.Source)
		}
	}
}

func (c *cluster) run(d time.Duration) {
	for end := c.now.Add(d); c.now.Before(end); {
		c.now = c.now.Add(c.step)
		c.report()
		c.spreadBars()
		if changes := Next(c.state, c.seen, c.now); len(changes) > 0 {
			c.apply(changes)
		}
	}
}

// spreadBars has every witness that the leader hears release its bars, and store its notices, at once.
func (c *cluster) spreadBars() {
	c.seen.Appoint(c.witnesses)
	answers := func(name string) bool { return !c.byName[name].dead && !c.byName[name].mute }
	for name, views := range c.seen.PendingBars(c.state) {
		if answers(name) {
			c.seen.HearReleased(name, views)
		}
	}
	for name := range c.seen.PendingNotices(c.state) {
		if answers(name) {
			c.seen.HearStored(name, c.state)
		}
	}
}

func (c *cluster) report() {
	m := c.state.Map()
	for _, entry := range m.Chains {
		a := entry.Assignment()
		named := a.View.Nodes()
		for _, l := range a.Learners {
			named = append(named, l.Node)
		}
		for _, name := range named {
			if n := c.byName[name]; !n.dead && n.replicas[a.View.Chain] == nil {
				n.replicas[a.View.Chain] = &fakeReplica{}
				c.draw(n.replicas[a.View.Chain])
			}
		}
	}
	for _, n := range c.nodes {
		if n.dead || n.frozen {
			continue
		}
		report := &view.NodeReport{Node: n.info, Process: n.process, Stalls: n.stalls, Leaving: n.leaving, Busy: n.busy, Scanning: n.scanning, Lossy: n.lossy,
			Ended: n.ended, Restored: n.restored, BeganEmpty: n.beganEmpty, Loading: n.loading, CopyTime: c.weight, Undecided: n.undecided}
		report.Dropping, report.Formats, report.Late = n.dropping, n.formats, n.late
		if report.Room = c.roomOf(n); !n.hungAt.IsZero() {
			report.DiskStall, report.StallsInReads = c.now.Sub(n.hungAt).Truncate(time.Second), n.hungInReads
		}
		n.trails -= min(n.gains, n.trails)
		n.gained += n.gainsBytes
		for _, id := range slices.Sorted(maps.Keys(n.replicas)) {
			r := n.replicas[id]
			a := m.Chain(id)
			if a.View.Index(n.info.Name, r.incarnation) >= 0 && !a.Recovering {
				report.Replicas = append(report.Replicas, c.asMember(n, r, a))
			} else if a.Whole && !learns(n, a) && !a.View.Names(n.info.Name) && !view.InGap(a.Gaps, r.log) {
				delete(n.replicas, id) // C4
			} else {
				report.Replicas = append(report.Replicas, c.asOutsider(n, r, a))
			}
		}
		if n.mapless {
			report.Replicas, report.Stored = nil, slices.Sorted(maps.Keys(n.replicas))
		}
		if n.woke { // As on a real node, the first word on waking may not tell of the stall.
			n.woke = false
			n.stalls++
		}
		if !n.mute {
			c.seen.Hear(report, c.now)
			c.seen.HearUsage(n.info.Name, c.usageOf(n))
		}
	}
}

func learns(n *fakeNode, a *view.Assignment) bool {
	return slices.ContainsFunc(a.Learners, func(l view.Learner) bool { return l.Node == n.info.Name })
}

// silentSince says since when n has had no answer from the member.
func (c *cluster) silentSince(n *fakeNode, chain view.ChainID, m view.Member) (time.Time, bool) {
	if other := c.byName[m.Node]; other.dead || other.frozen || other.replicas[chain].incarnation != m.Incarnation {
		return other.diedAt, true
	}
	since, cut := c.cuts[[2]string{n.info.Name, m.Node}]
	return since, cut
}

func (c *cluster) asMember(n *fakeNode, r *fakeReplica, a *view.Assignment) view.Report {
	r.member = true
	report := view.Report{Chain: a.View.Chain, Incarnation: r.incarnation, View: a.View.Number, Restoring: c.sealed[a.View.Chain]}
	if a.Epoch != 0 && a.Move == nil { // It settles at once.
		report.Tenure = &view.Tenure{Settled: a.Epoch, Slots: view.NoSlots}
		if slots, any := c.state.SlotsOf(a.View.Chain); any {
			report.Tenure.Slots = slots
		}
	}
	open := true
	for i, m := range a.View.Members {
		open = open && (!c.byName[m.Node].promised || r.opened == a.View.Number)
		if c.byName[m.Node].behind && i > 0 && m.Since == a.View.Number {
			open = false
			if a.View.Members[i-1].Node == n.info.Name {
				report.Stranded = m.Node
			}
		}
		if since, silent := c.silentSince(n, a.View.Chain, m); silent {
			open = false
			if c.now.Sub(since) >= c.state.Settings.Lease/2+n.lag {
				report.Silent = append(report.Silent, m.Node)
			}
		} else if c.byName[m.Node].slow || slices.Contains(n.findsSlow, m.Node) {
			report.Slow = append(report.Slow, m.Node)
		}
	}
	if open && r.opened != a.View.Number {
		r.opened, r.log = a.View.Number, view.Position{View: a.View.Number, Seq: 100}
	}
	report.Opened, report.Writable = r.opened, open && !report.Restoring && !a.View.Provisional && a.View.Members[0].Node == n.info.Name
	return report
}

func (c *cluster) asOutsider(n *fakeNode, r *fakeReplica, a *view.Assignment) view.Report {
	if r.member || a.View.Index(n.info.Name, r.incarnation) >= 0 {
		c.draw(r)
	}
	log := r.log
	report := view.Report{Chain: a.View.Chain, Incarnation: r.incarnation, View: a.View.Number, Log: &log}
	if !learns(n, a) || a.Recovering {
		return report
	}
	if r.learning += c.step; r.log.Seq == 0 && r.learning < c.copyTime {
		report.Copy, report.CopyFrom = &view.Progress{Done: int64(r.learning), Total: int64(c.copyTime)}, n.copiesFrom
		return report
	}
	report.Level, report.Behind = (!n.loading || n.warm) && n.trails == 0, n.trails
	if n.trails > 0 {
		report.Gained = n.gained
	}
	for _, m := range a.View.Members {
		if since, silent := c.silentSince(n, a.View.Chain, m); silent {
			if report.Level = false; c.now.Sub(since) >= c.state.Settings.Lease/2 {
				report.Silent = append(report.Silent, m.Node)
			}
		}
	}
	if n.slow {
		report.Slow = []string{n.info.Name}
	}
	return report
}
