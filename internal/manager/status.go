package manager

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// relayTimeout is how long a follower waits for its leader's status before it gives its own.
const relayTimeout = 350 * time.Millisecond

// relayPerChain adds the time that a large status takes to make and to read.
const relayPerChain = 40 * time.Microsecond

func (m *manager) status(ctx context.Context, request control.StatusRequest) (*control.Status, error) {
	if err := m.ready(); err != nil {
		return nil, err
	}
	status := new(control.Status)
	_, leader := m.raft.Load().LeaderWithID()
	follows := leader != "" && string(leader) != m.Name
	if s := m.machine.state().Plan; follows && request.AsksLeader && len(s.Chains) > largeStatus {
		status = &control.Status{Abridged: true, Settings: s.Settings, Managers: m.managerStatuses()}
	} else if !follows || request.Relayed || m.askLeader(ctx, string(leader), request, status) != nil ||
		status.Settings.Cluster != m.cluster() { // Another cluster's manager may have the leader's address by now.
		m.noteReplicator.recheck(ctx)
		if status = m.ownStatus(m.majority.confirm(ctx) == nil); status.Leader == "" {
			m.showNodesViews(ctx, status)
		}
	}
	if request.Around != nil && status.Tallies == nil { // The leader has seen to that, unless it is of an earlier release.
		narrow(status, *request.Around)
	}
	status.Marks = m.hub.Marks()
	status.From, status.Time = m.Name, time.Now()
	for i := range status.Managers {
		if manager := &status.Managers[i]; manager.Name == m.Name {
			manager.Up, manager.CPUSeconds, manager.DiskFull = true, control.CPUSeconds(), m.diskFull.Load()
		}
	}
	return status, nil
}

func (m *manager) askLeader(ctx context.Context, leader string, request control.StatusRequest, status *control.Status) error {
	ctx, cancel := context.WithTimeout(ctx, m.timing().Confirmation(relayTimeout)+time.Duration(len(m.machine.state().Plan.Chains))*relayPerChain)
	defer cancel()
	return m.client.Call(ctx, m.roster.addr(leader), control.StatusPath, control.StatusRequest{Relayed: true, Around: request.Around}, status)
}

// showNodesViews fetches the views that this manager has missed from nodes that report them. They are only shown: it learns views from a leader alone.
func (m *manager) showNodesViews(ctx context.Context, status *control.Status) {
	var known []view.Number
	for _, chain := range m.machine.state().Plan.Chains {
		known = append(known, chain.View.Number)
	}
	newest, holders := slices.Clone(known), map[view.ChainID]string{}
	for _, heard := range m.hub.Heard() {
		for _, report := range heard.Report.Replicas {
			if heard.Connected && int(report.Chain) < len(newest) && report.View > newest[report.Chain] {
				newest[report.Chain], holders[report.Chain] = report.View, heard.Report.Node.Name
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, m.timing().Dial(relayTimeout))
	defer cancel()
	mesh := peer.NewMesh(ctx, peer.Options{Network: m.Network, Cluster: status.Settings.Cluster, Lookup: m.locate})
	nodes := slices.Compact(slices.Sorted(maps.Values(holders)))
	numbers := peer.NewViewNumbers(len(known), func(id view.ChainID) view.Number { return known[id] })
	answers := make(chan []*view.View)
	for _, node := range nodes {
		go func() { answers <- mesh.NewerViews(ctx, node, numbers) }()
	}
	for range nodes {
		for _, v := range <-answers {
			if chain := status.Chain(v.Chain); chain != nil && v.Number > chain.View {
				chain.View, chain.Members = v.Number, v.Nodes()
				chain.Learners = slices.DeleteFunc(chain.Learners, v.Names)
			}
		}
	}
}

func (m *manager) managerStatuses() (managers []control.ManagerStatus) {
	formats := m.formatsOfManagers()
	for _, name := range m.roster.names {
		up := name == m.Name || m.noteReplicator.answering(name)
		managers = append(managers, control.ManagerStatus{Name: name, Addr: m.roster.addr(name), Up: up, Formats: formats[name]})
	}
	return managers
}

func (m *manager) ownStatus(leading bool) *control.Status {
	status := &control.Status{Managers: m.managerStatuses()}
	var f findings
	if problem, waits := m.noteReplicator.awaited(); waits {
		f.awaited = &problem
	}
	f.astray = m.noteReplicator.astray()
	f.witnessesUp, f.witnesses = m.noteReplicator.witnessesUp()
	m.observer.look(func(current *state, v sight) {
		s := current.Plan
		if leading = leading && v.leading; leading {
			status.Leader = m.Name
		}
		if s.Initialized() {
			status.Version, status.Settings, status.RoundTrips = s.Version, s.Settings, s.RoundTrips
			status.Cells = s.Cells.OrWhole(slices.Sorted(maps.Keys(s.Nodes)))
		}
		f.diagnoses = plan.Diagnose(s, v.seen, v.now)
		markOutdated(s, v, f.diagnoses)
		status.Even = leading && plan.Even(s, v.seen, v.now)
		f.alarm = s.Forgotten // Only a committed alarm is sure to outlast this leader.
		status.Nodes = nodeStatuses(s, v)
		status.Chains = chainStatuses(s, v, f.diagnoses, leading)
		describeMoves(status, s, v)
		listBySlots(status, s)
		var traffic []*control.Traffic
		for name, heard := range v.heard {
			f.nodesHoldData = f.nodesHoldData || heard.Report.Cluster != ""
			if heard.Traffic != nil && v.seen.Reaches(s, name, v.now) {
				traffic = append(traffic, heard.Traffic)
			}
		}
		status.Traffic = control.SumTraffic(traffic)
	})
	status.Alarm = f.alarm != "" || slices.ContainsFunc(f.diagnoses, func(d plan.Diagnosis) bool { return d.Health == plan.Halted })
	status.Problems, status.Notices = problems(status, f), slices.Concat(notices(status), keptCopies(f.diagnoses), upgradeNotices(status))
	return status
}

// markOutdated owns up to the chains on which the nodes are ahead of this manager.
// For one that does not lead, that is no alarm: it missed its leader's last word.
// One that leads has forgotten views (M4), and would look for the data on the wrong nodes.
func markOutdated(s *plan.State, v sight, diagnoses []plan.Diagnosis) {
	for _, heard := range v.heard {
		for _, report := range heard.Report.Replicas {
			if int(report.Chain) < len(s.Chains) && report.View > s.Chains[report.Chain].View.Number {
				diagnoses[report.Chain] = plan.Diagnosis{Health: plan.Unheard, Problem: "has a newer view than this manager knows"}
			}
		}
	}
}

func nodeStatuses(s *plan.State, v sight) []control.NodeStatus {
	replicas, heads := map[string]int{}, map[string]int{}
	for _, c := range s.Chains {
		for i, member := range c.View.Members {
			if replicas[member.Node]++; i == 0 {
				heads[member.Node]++
			}
		}
	}
	nodes, quarantines := []control.NodeStatus{}, plan.Quarantines(s, v.seen, v.now)
	for _, name := range slices.SortedFunc(maps.Keys(s.Nodes), compareNames) {
		n := s.Nodes[name]
		node := control.NodeStatus{NodeInfo: n.NodeInfo, Up: v.seen.Reaches(s, name, v.now), Draining: n.Drained,
			Lost: n.Lost, Replicas: replicas[name], Heads: heads[name], CPUSeconds: v.heard[name].CPUSeconds}
		if node.Up {
			node.Formats = v.heard[name].Report.Formats
		}
		if q := quarantines[name]; q != nil {
			node.Quarantine = &control.Quarantine{Reason: q.Reason, Aside: q.Aside, Strikes: q.Strikes, SteadySeconds: q.Steady.Seconds(), TermSeconds: q.Term.Seconds()}
		}
		if traffic := v.heard[name].Traffic; node.Up && traffic != nil {
			node.Requests, node.Memory, node.Disk = traffic.Reads+traffic.Writes, traffic.Memory, traffic.Disk
			node.NearlyFull, node.Damaged, node.Differences = traffic.NearlyFull, traffic.Damaged, traffic.Differences
			node.ClockDoubted, node.ClockJump, node.LoneClock = traffic.ClockDoubted, traffic.ClockJump, traffic.LoneClock
			node.Aside = traffic.Aside
		}
		nodes = append(nodes, node)
	}
	return nodes
}

// compareNames puts n9 before n10.
func compareNames(a, b string) int {
	if len(a) != len(b) {
		return len(a) - len(b)
	}
	return strings.Compare(a, b)
}

func chainStatuses(s *plan.State, v sight, diagnoses []plan.Diagnosis, leading bool) []control.ChainStatus {
	chains := make([]control.ChainStatus, len(diagnoses))
	for id, d := range diagnoses {
		c := s.Chains[id]
		// A short chain's head cannot know that its question would go unanswered (W5).
		permitted := leading || s.Settings.ShortChainWrites || len(c.View.Members) >= s.Settings.SizesOf(&c.View).Replicas
		chain := control.ChainStatus{ID: c.View.Chain, View: c.View.Number, Members: c.View.Nodes(), Learners: []string{},
			Writable: d.Writable && permitted, Health: string(d.Health), Problem: d.Problem, Lost: d.Lost, WaitingFor: d.WaitingFor, Keepers: d.Keepers,
			Open: c.View.Number > 0 && c.Opened == c.View.Number, Recovering: c.Recovering, FormerHeads: c.FormerHeads}
		chain.Keys, chain.Bytes, chain.ReadsPerSecond, chain.WritesPerSecond = d.Keys, d.Bytes, d.Reads, d.Writes
		if !d.Until.IsZero() {
			chain.Awaited, chain.AwaitedUntil = d.WaitingFor, d.Until
		}
		if slots, ok := s.SlotsOf(chain.ID); ok {
			chain.Slots = [2]view.Slot{slots.First, slots.Last}
		}
		for _, learner := range c.Learners {
			chain.Learners = append(chain.Learners, learner.Node)
		}
		for _, copying := range d.Copies {
			if copying.Progress != nil {
				chain.Copies = append(chain.Copies, control.Copy{Node: copying.Node, Source: copying.Source, Progress: *copying.Progress})
			}
		}
		chains[id] = chain
	}
	for name, heard := range v.heard {
		if !v.seen.Reaches(s, name, v.now) {
			continue
		}
		for _, report := range heard.Report.Replicas {
			if int(report.Chain) < len(chains) && report.View == chains[report.Chain].View {
				chain := &chains[report.Chain]
				chain.Open = chain.Open || chain.View > 0 && report.Opened == chain.View
				if len(report.Silent) > 0 && slices.Contains(chain.Members, name) {
					chain.Silent = slices.Compact(slices.Sorted(slices.Values(append(chain.Silent, report.Silent...))))
				}
			}
		}
	}
	return chains
}

// ready says why this manager's word cannot be trusted yet, if it cannot (M3).
func (m *manager) ready() error {
	switch {
	case m.raft.Load() == nil:
		return cmp.Or(m.waiting(), error(control.Errorf(control.Waiting, "Manager %s is starting.", m.Name)))
	case !m.noteReplicator.atFloor():
		return control.Errorf(control.Waiting, "Manager %s has an old or empty disk, and waits for a manager that has what it lacks. "+
			"Start the others. If they all say this, their views are lost: see `picket manager rebuild --help`.", m.Name)
	}
	return nil
}

// waiting says why this manager can take no part in a decision, if it lacks a quorum for its note (M3).
func (m *manager) waiting() error {
	if problem, waits := m.noteReplicator.awaited(); waits {
		return control.Errorf(control.Waiting, "%s %s", problem.What, problem.Fix)
	}
	return nil
}
