package plan

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// planner holds one call's reading of the state and the observations.
type planner struct {
	settings view.Settings
	now      time.Time
	leading  time.Duration
	deciding time.Duration // since the election, or the last very slow commit
	nodes    []*node       // sorted by name
	byName   map[string]*node
	// chains is indexed by ID, unless narrow says that it has only those of the cells that are awake.
	chains  []*draft
	narrow  bool
	desk    []*draft
	regions map[string]*domain
	zones   []*domain
	cells   []*cell

	// large says that some node has enough data to be waited for (C6). Moving data is then worth avoiding.
	large bool
	// absentCopyTime is how long it would take to copy the replicas of all the absent nodes.
	absentCopyTime time.Duration

	norms         [gauges]norm
	newChainBytes float64 // what a chain that is still empty is taken to weigh

	arbitration *arbitration
	arbiters    view.Arbiters // for new views
}

// node is a registered node as the leader sees it now.
type node struct {
	Node
	Standing
	heard                 *heard // nil if this leader has not heard from it
	hash                  uint64
	machine, zone, region *domain
	cell                  *cell // nil if it has none yet, or none any more

	// The degrees of being in touch. A node that is neither reached nor away may be either.
	present, reporting, reached, away, longAway bool
	leaving                                     bool
	hung                                        bool // it runs, but its disk does not answer
	stepsAside                                  bool // it is late, and is to leave its chains as soon as they have their notices (A2)
	hasLost                                     bool // packets, at some time
	soleMember                                  bool // of some chain
	// connected is more patient than reached, since a busy node's reports are late too.
	connected bool
	// copyTime is about how long it would take to copy all of its replicas.
	copyTime time.Duration

	dossier
	load
}

// domain is a set of nodes that fail together.
type domain struct {
	nodes           int
	replicas, heads int
	out             bool // of a region: see noteOutages
	index           int  // among the domains of its kind
	// Of a zone: its usable nodes, and those of them that may still have a window for a copy.
	usable, free []*node
}

func (d *domain) has(n *node) bool { return n.machine == d || n.zone == d || n.region == d }

// desk has the drafts' memory. Each survey uses it again, and so ends the one before.
type desk []*draft

func (d *desk) drafts(chains int) []*draft {
	more := make([]draft, max(chains-len(*d), 0))
	for i := range more {
		*d = append(*d, &more[i])
	}
	return (*d)[:chains]
}

func survey(s *State, seen *Observations, now time.Time) *planner {
	p := surveyNodes(s, seen, now)
	p.chains = make([]*draft, 0, len(s.Chains))
	for _, c := range s.Chains {
		p.read(c)
	}
	p.readCells(s.Cells)
	p.weigh(&seen.weights, len(s.Chains))
	p.setCapacities(&seen.weights)
	p.setNorms()
	p.assess(seen)
	return p
}

func surveyNodes(s *State, seen *Observations, now time.Time) *planner {
	p := &planner{settings: s.Settings, now: now, leading: now.Sub(seen.began), byName: make(map[string]*node, len(s.Nodes))}
	p.deciding = now.Sub(later(seen.began, seen.heldUpUntil))
	machines, zones := map[string]*domain{}, map[string]*domain{}
	p.regions = map[string]*domain{}
	nodes := make([]node, len(s.Nodes))
	for i, name := range slices.Sorted(maps.Keys(s.Nodes)) {
		n := &nodes[i]
		n.Node, n.heard, n.hash = s.Nodes[name], seen.nodes[name], xxhash.Sum64String(name)
		n.Standing = s.Standings[name]
		n.machine, n.zone, n.region = enter(machines, cmp.Or(n.Machine, name)), enter(zones, n.fullZone()), enter(p.regions, n.Region)
		quiet := seen.quietFor(name, now)
		n.leaving = n.heard != nil && n.heard.report.Leaving
		n.hasLost = n.heard != nil && n.heard.hasLost
		n.reached = seen.Reaches(s, name, now)
		timing := s.Settings.Timing()
		n.present = n.reached && !p.exceeds(quiet-timing.Resend(), presentFor)
		n.reporting = n.reached && !p.exceeds(quiet-timing.Resend(), presentFor+hearing)
		n.Lost = n.Lost && !n.reached
		n.away = n.Lost || p.exceeds(quiet, awayAfter)
		n.longAway = quiet >= p.cellWait()
		n.connected = !n.away && (n.heard != nil && !n.heard.disconnected || n.heard == nil && !p.exceeds(p.leading, findLeader))
		p.nodes, p.byName[name] = append(p.nodes, n), n
	}
	p.arbitration = &seen.arbitration
	p.arbiters = p.chooseArbiters()
	p.desk, p.zones = seen.desk.drafts(len(s.Chains)), make([]*domain, len(zones))
	return p
}

// chain returns nil for a chain that does not exist, or is asleep.
func (p *planner) chain(id view.ChainID) *draft {
	if int(id) >= len(p.desk) || p.desk[id].planner != p {
		return nil
	}
	return p.desk[id]
}

// assess works out what the chains, once read, show of the nodes.
func (p *planner) assess(seen *Observations) {
	p.noteOutages(seen)
	p.weighAbsences()
	p.noteHungDisks()
	p.gatherComplaints()
	for _, n := range p.nodes {
		p.zones[n.zone.index] = n.zone
		if n.usable() {
			n.zone.usable, n.zone.free = append(n.zone.usable, n), append(n.zone.free, n)
		}
	}
}

// fullZone tells apart the zones of different regions that have the same name.
func (n Node) fullZone() string { return n.Region + "\x00" + n.Zone }

func enter(domains map[string]*domain, name string) *domain {
	d := domains[name]
	if d == nil {
		d = &domain{index: len(domains)}
		domains[name] = d
	}
	d.nodes++
	return d
}

// usable reports whether the node may be given a replica.
func (n *node) usable() bool { return n.reached && !n.leaving && !n.Drained && !n.hung }

func (n *node) full() bool { return n.reached && n.heard.report.Room == view.NoRoom }

// filling reports whether the node's disk is too full to wait for calm.
func (n *node) filling() bool { return n.fillingWith(0) }

func (n *node) fillingWith(bytes float64) bool {
	return n.capacity[diskGauge] > 0 && n.level(diskGauge, bytes) > 0.7
}

func (n *node) loading() bool { return n.reached && n.heard.report.Loading }

func (p *planner) exceeds(d time.Duration, limit leases) bool { return d >= limit.of(p.settings.Lease) }

// passed reports whether so long has gone by since t.
func (p *planner) passed(t time.Time, limit leases) bool {
	return p.exceeds(p.now.Sub(p.local(t)), limit)
}

// local puts a stored time on this leader's clock. An earlier leader may have stored
// one that lies in this one's future; it then counts from the change of leader.
func (p *planner) local(t time.Time) time.Time {
	if t.After(p.now) {
		return p.now.Add(-p.leading)
	}
	return t
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// safeSize is the fewest members that the planner leaves a chain when it has the choice.
func (p *planner) safeSize() int { return max(p.settings.MinReplicas, p.settings.Sizes().Quorum()) }
