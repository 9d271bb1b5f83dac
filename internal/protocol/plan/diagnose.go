package plan

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Health sums up a chain's condition.
type Health string

// The conditions of a chain, from best to worst.
const (
	Whole     Health = "whole"     // open and at full strength
	Restoring Health = "restoring" // open, but holds only part of a backup
	Starting  Health = "starting"  // has not had an ordinary view yet (V6)
	Unheard   Health = "unheard"   // the leader has no word from any member
	Short     Health = "short"     // open, but lacks a member
	Changing  Health = "changing"  // its newest view has not opened, or is about to be replaced
	Down      Health = "down"      // waits for logs (C3), for a disk, or for more nodes
	Halted    Health = "halted"    // has two histories, and waits for an operator to choose (C5)
)

// Diagnosis says how a chain is doing, for `picket status`.
type Diagnosis struct {
	Health Health
	// Writable says that the head has just reported that it takes writes in the newest view, and that no member's disk hangs in writes.
	// If only the managers cannot reach the head of a whole chain, the other members' word will do. No slot may be closed.
	Writable bool
	// Tidying says that its last move has ended, and that it has yet to log that, or to drop the rows that are not its own (S8).
	Tidying bool
	// Problem says in a few words what is wrong, the same words for every chain with that problem.
	Problem string
	// WaitingFor lists the nodes that the chain waits for.
	WaitingFor []string
	// Until is when it will stop waiting for them and be repaired, if it keeps their places (C6).
	Until time.Time
	// Remedy is what an operator can do, if the chain may not mend by itself.
	Remedy string
	// Mending says that a repair is under way or due, and has all the nodes that it needs.
	Mending bool
	Copies  []Copy
	// Keepers lists the nodes that still have an older copy: of a lost chain, or of a whole one whose members do not all answer them (C7).
	Keepers []string
	// Lost says that only a backup, or a disk that was given up, can bring the chain back.
	Lost bool
	Weight
}

// Copy is a learner's progress. Progress is nil unless it is receiving a snapshot.
type Copy struct {
	Node     string
	Source   string
	Progress *view.Progress
}

// Diagnose returns the diagnosis of each chain.
func Diagnose(s *State, seen *Observations, now time.Time) []Diagnosis {
	all := make([]Diagnosis, len(s.Chains))
	p := survey(s, seen, now)
	keepers := p.keepers()
	for id, c := range p.chains {
		d := c.diagnose()
		if d.Health == Whole {
			d.Keepers = keepers[c.View.Chain]
		}
		headIsReady := len(c.members) > 0 && c.members[0].says != nil && c.members[0].says.Writable
		if d.Health == Whole && c.headIsOnlyCutOff(seen) {
			if headIsReady = !slices.ContainsFunc(c.members[1:], func(m member) bool { return c.lacksRowsBy(m.says.Tenure) }); !headIsReady {
				d = lackingRows
			}
		}
		d.Weight = c.weight.Weight
		d.Writable = headIsReady && c.hungInWrites() == 0 && !c.lacksRows() && !c.closesMovingSlots()
		d.Tidying = c.Move == nil && c.tenure() != nil && !c.tidy() && !c.lacksRows()
		for _, l := range c.Learners {
			if l.Source == "" {
				continue
			}
			cp := Copy{Node: l.Node, Source: l.Source}
			if t := c.lastWordOf(c.byName[l.Node]); t != nil {
				cp.Progress, cp.Source = t.Copy, cmp.Or(t.CopyFrom, l.Source)
			}
			d.Copies = append(d.Copies, cp)
		}
		all[id] = d
	}
	return all
}

var lackingRows = Diagnosis{Health: Down, Problem: "has restarted from disks that are older than a move, and lacks the keys of some of its slots",
	Remedy: "bring back its newer disks, or restore a backup into a new cluster"}

// headIsOnlyCutOff reports whether the head has been unheard for so long that its chain-mates would have called it silent,
// and they all report in the open view. The caller must know that none of them complains (M2).
func (c *draft) headIsOnlyCutOff(seen *Observations) bool {
	return len(c.members) > 1 && seen.quietFor(c.members[0].Node, c.now) > awayAfter.of(c.settings.Lease) &&
		!slices.ContainsFunc(c.members[1:], func(m member) bool {
			return !m.node.reached || m.says == nil || m.says.Opened != c.View.Number || len(m.says.Silent) > 0
		})
}

// closesMovingSlots reports whether the chain may have forgotten a step of its move, and so serves only its other slots (S6).
func (c *draft) closesMovingSlots() bool {
	return c.Move != nil && c.Move.From == c.View.Chain && c.restartedIn(*c.Move)
}

// keepers finds the copies from earlier views that have had time to be dropped.
func (p *planner) keepers() map[view.ChainID][]string {
	keepers := map[view.ChainID][]string{}
	for _, n := range p.nodes {
		if !n.reached || !p.passed(n.heard.startedAt, quietFor) {
			continue
		}
		for _, t := range n.heard.replicas {
			if t.Log == nil || t.Log.Seq == 0 || int(t.Chain) >= len(p.chains) {
				continue
			}
			if c := p.chains[t.Chain]; t.Log.View < c.View.Number && !c.hasLearner(n) && c.passed(c.changedAt, quietFor) {
				keepers[t.Chain] = append(keepers[t.Chain], n.Name)
			}
		}
	}
	return keepers
}

func startOrDeclareLost(nodes []string) string {
	if len(nodes) == 1 {
		return "start " + nodes[0] + "; if it is powered off or wiped for good, run `picket node lost " + nodes[0] + "`"
	}
	return "start those nodes; for any that are powered off or wiped for good, run `picket node lost NAME...`"
}

const mendHungDisk = "mend that disk; the chain drops that member by itself only if enough others have disks that answer"

func (c *draft) diagnose() Diagnosis {
	unheard := c.running() & c.those(func(m *member) bool { return !m.node.reached })
	accused, accusers := c.silences()
	switch {
	case c.Gone:
		return Diagnosis{Health: Whole}
	case c.bootstrapping():
		d := Diagnosis{Health: Starting, Problem: "is being created", WaitingFor: c.names(unheard)}
		for _, l := range c.Learners {
			if c.outsiderReport(c.byName[l.Node]) == nil {
				d.WaitingFor = append(d.WaitingFor, l.Node)
			}
		}
		return d
	case c.needsRecovery() && c.mayRunTwice():
		return c.diagnoseMove()
	case c.needsRecovery() && c.running() == 0 && c.twinsNeedBar():
		return c.diagnoseBar()
	case c.needsRecovery():
		return c.diagnoseRecovery()
	case len(c.Rivals) > 0:
		return c.diagnoseRivals()
	case unheard == c.everyone() && len(c.Former) > 0: // It was left to members that had just died, and can fall back on the others.
		return Diagnosis{Health: Unheard, Problem: "no member reports to the leader", WaitingFor: c.names(unheard),
			Remedy: "mend the network to the managers, or " + startOrDeclareLost(c.names(unheard))}
	case unheard == c.everyone():
		return Diagnosis{Health: Unheard, Problem: "no member reports to the leader", WaitingFor: c.names(unheard),
			Remedy: "start those nodes, or mend the network between them and the managers"}
	case c.disputed() && c.bestGroup(accused, accusers) == 0:
		missing := unheard
		for _, g := range accused {
			missing |= g
		}
		return Diagnosis{Health: Down, Problem: "too few members that hold every write are answering",
			WaitingFor: c.names(missing), Remedy: startOrDeclareLost(c.names(missing))}
	case c.disputed() && len(c.awaitedForNotice()) > 0:
		return c.diagnoseNotice()
	case c.disputed() && len(c.slowToStore()) > 0:
		return Diagnosis{Health: Down, Problem: "a member has failed, and too few witnesses have stored its removal", WaitingFor: c.slowToStore(),
			Remedy: "mend those nodes' disks, or the managers' links to their third port; if the member is powered off for good, run `picket node lost NAME`"}
	case c.disputed() && c.barred():
		return c.diagnoseBar()
	case c.disputed():
		return Diagnosis{Health: Changing, Problem: "a member has failed, and is about to be removed"}
	case c.hungInWrites() != 0:
		return Diagnosis{Health: Down, Problem: "a member's disk hangs", WaitingFor: c.names(c.hungInWrites()), Remedy: mendHungDisk}
	case !c.open():
		behind := c.those(func(m *member) bool { return m.says == nil || m.node.blamed }) | c.stranded()
		return Diagnosis{Health: Changing, Problem: "its newest view has not opened yet", WaitingFor: c.names(behind)}
	case c.restoring():
		return Diagnosis{Health: Restoring, Problem: "holds only part of a backup, and refuses clients (with --tag, only those of that player)",
			Remedy: "wait for the restore to finish; if it was interrupted, run `picket restore` again"}
	case c.lacksRows():
		return lackingRows
	case c.closesMovingSlots():
		return Diagnosis{Health: Down, Problem: "has restarted amid a split or merge, and refuses the keys of the moving slots until the move's other chain has opened",
			Remedy: "mend that other chain; its nodes are needed even if it has no slots yet"}
	case len(c.members) < c.settings.Replicas:
		return c.diagnoseShort()
	case !c.resized():
		return Diagnosis{Health: Changing, Problem: "is about to take up the new replicas and min-replicas"}
	case c.hung() != 0:
		return Diagnosis{Health: Changing, Problem: "a member's disk hangs in a read", WaitingFor: c.names(c.hung()), Remedy: mendHungDisk}
	}
	return Diagnosis{Health: Whole}
}

func (c *draft) diagnoseRecovery() Diagnosis {
	offers, missing := c.offers()
	switch {
	case len(missing) > 0:
		return Diagnosis{Health: Down, Problem: "waits for every disk that may hold its newest write",
			WaitingFor: missing, Remedy: startOrDeclareLost(missing)}
	case len(offers) == 0:
		return c.diagnoseLoss()
	case len(c.emptied(offers)) > 0:
		return diagnoseEmptied(c.emptied(offers))
	}
	return Diagnosis{Health: Changing, Problem: "is about to restart from the best log"}
}

// diagnoseLoss is for a chain of which no disk that C3 may use has a log. It claims
// no more than that, since a node that has left the chain, or is down, may have a copy.
func (c *draft) diagnoseLoss() Diagnosis {
	d := Diagnosis{Health: Down, Lost: true, Problem: "its members' disks are all empty, or declared lost",
		Remedy: "bring back one of those disks, or restore the chain from a backup with `picket restore --chain`"}
	if c.Retired {
		d.Remedy = retiredLossRemedy
		return d
	}
	var holders []string
	for _, n := range c.nodes {
		if t := c.lastWordOf(n); !n.Lost && t != nil && t.Log != nil && t.Log.Seq > 0 {
			holders = append(holders, n.Name)
		}
	}
	if len(holders) > 0 {
		d.Keepers = holders
		d.Problem += "; an older copy is on " + strings.Join(holders, ", ")
		d.Remedy += "; keep the older copy, which is not used because it may lack acknowledged writes; " +
			"before a restore, " + c.emptying(holders) + "; to use it all the same, see \"Start a chain from an older copy\" in the runbook"
	}
	return d
}

func (c *draft) diagnoseShort() Diagnosis {
	d := Diagnosis{Health: Short}
	if len(c.members) < c.binding().MinReplicas {
		d.Health = Down
	}
	for _, l := range c.Learners {
		d.WaitingFor = append(d.WaitingFor, l.Node)
	}
	isSpare := func(n *node) bool { return n.usable() && !c.View.Names(n.Name) }
	vacancies := c.settings.Replicas - len(c.members)
	awaited, until := c.awaited()
	switch {
	case slices.ContainsFunc(awaited, func(n *node) bool { return n.region.out && !n.reached }):
		d.Problem, d.WaitingFor, d.Until = "lacks the members of a region that is out, and keeps their places", namesOf(awaited), until
		d.Remedy = "none needed if the region will return; to replace its nodes now, run `picket node drain NAME`, " +
			"or if they are powered off or wiped for good, `picket node lost NAME...`"
	case !atLeast(1, c.nodes, isSpare):
		d.Problem, d.Remedy = "lacks a member, and no node is spare", "restart the missing node, or start a new one"
	case !atLeast(vacancies, c.nodes, isSpare):
		d.Problem, d.Remedy = "lacks several members, and too few nodes are spare", "restart the missing nodes, or start new ones"
	case len(awaited) > 0 && len(without(c.candidates(), c.stuck)) < vacancies:
		d.Problem, d.WaitingFor, d.Until = "lacks a member, and keeps its place to save a copy", namesOf(awaited), until
		d.Remedy = "none needed if it is restarting, and after that time it is replaced; " +
			"to replace it now, run `picket node drain NAME`, or if it is powered off or wiped for good, `picket node lost NAME`"
	case c.expectsReturn():
		d.Problem, d.Mending = "lacks a member, which has stepped aside and follows as a learner", true
	case slices.ContainsFunc(c.candidates(), c.stuck):
		d.Problem = "lacks a member, and its replacement is overdue"
		d.Remedy = "read the replacement's log and check its links to the members, or start a new node"
	case !atLeast(vacancies, c.nodes, func(n *node) bool { return isSpare(n) && !c.keepsOut(n) }):
		d.Problem = "lacks a member, and keeps out a node that is in quarantine"
		d.Remedy = "mend that node, which returns once it is steady; or start a new node"
	case slices.ContainsFunc(c.candidates(), func(l Learner) bool { return l.Returning && c.byName[l.Node].loading() }):
		d.Problem, d.Mending = "lacks a member, which is back and is loading its keys", true
	case len(c.candidates()) > 0:
		d.Problem, d.Mending = "lacks a member, and a replacement is catching up", true
	default:
		d.Problem, d.Mending = "lacks a member, and waits for its turn to be repaired", true
	}
	return d
}
