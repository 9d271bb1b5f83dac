package plan

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/view"
)

// Health sums up a chain's condition.
type Health string

// The conditions of a chain, from best to worst.
const (
	Whole    Health = "whole"    // open and at full strength
	Starting Health = "starting" // has not had an ordinary view yet (V6)
	Unheard  Health = "unheard"  // the leader has no word from any member
	Short    Health = "short"    // open, but lacks a member
	Changing Health = "changing" // its newest view has not opened, or is about to be replaced
	Down     Health = "down"     // waits for logs (C3), or for more nodes
)

// Diagnosis says how a chain is doing, for `picket status`.
type Diagnosis struct {
	Health Health `json:"health"`
	// Writable says that the head has just reported that it takes writes in the newest view.
	Writable bool `json:"writable"`
	// Problem says in a few words what is wrong, the same words for every chain with that problem.
	Problem string `json:"problem,omitempty"`
	// WaitingFor lists the nodes that the chain waits for.
	WaitingFor []string `json:"waiting_for,omitempty"`
	// Remedy is what an operator can do, if the chain may not mend by itself.
	Remedy string `json:"remedy,omitempty"`
	Copies []Copy `json:"copies,omitempty"`
}

// Copy is a learner's progress. Progress is nil unless it is receiving a snapshot.
type Copy struct {
	Node     string         `json:"node"`
	Source   string         `json:"source"`
	Progress *view.Progress `json:"progress,omitempty"`
}

// Diagnose returns the diagnosis of each chain.
func Diagnose(s *State, seen *Observations, now time.Time) []Diagnosis {
	all := make([]Diagnosis, len(s.Chains))
	for id, c := range survey(s, seen, now).chains {
		d := c.diagnose()
		d.Writable = len(c.members) > 0 && c.members[0].says != nil && c.members[0].says.Writable
		for _, l := range c.Learners {
			if l.Source == "" {
				continue
			}
			cp := Copy{Node: l.Node, Source: l.Source}
			if t := c.lastWordOf(c.byName[l.Node]); t != nil {
				cp.Progress = t.Copy
			}
			d.Copies = append(d.Copies, cp)
		}
		all[id] = d
	}
	return all
}

func startOrDeclareLost(nodes []string) string {
	if len(nodes) == 1 {
		return "start " + nodes[0] + "; if it is powered off or wiped for good, run `picket node lost " + nodes[0] + "`"
	}
	return "start those nodes; for one that is powered off or wiped for good, run `picket node lost NAME`"
}

func (c *draft) diagnose() Diagnosis {
	unheard := c.running() & c.those(func(m *member) bool { return !m.node.reached })
	accused, accusers := c.silences()
	switch {
	case c.unborn():
		d := Diagnosis{Health: Starting, Problem: "is being created", WaitingFor: c.names(unheard)}
		for _, l := range c.Learners {
			if c.outsiderReport(c.byName[l.Node]) == nil {
				d.WaitingFor = append(d.WaitingFor, l.Node)
			}
		}
		return d
	case c.needsRecovery():
		return c.diagnoseRecovery()
	case unheard == c.everyone():
		return Diagnosis{Health: Unheard, Problem: "no member reports to the leader", WaitingFor: c.names(unheard)}
	case c.disputed() && c.bestGroup(accused, accusers) == 0:
		missing := unheard
		for _, g := range accused {
			missing |= g
		}
		return Diagnosis{Health: Down, Problem: "too few members that hold every write are answering",
			WaitingFor: c.names(missing), Remedy: startOrDeclareLost(c.names(missing))}
	case c.disputed():
		return Diagnosis{Health: Changing, Problem: "a member has failed, and is about to be removed"}
	case !c.open():
		behind := c.those(func(m *member) bool { return m.says == nil }) | c.blamed(0) | c.stranded()
		return Diagnosis{Health: Changing, Problem: "its newest view has not opened yet", WaitingFor: c.names(behind)}
	case len(c.members) < c.settings.Replicas:
		return c.diagnoseShort()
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
		return Diagnosis{Health: Down, Problem: "no node holds its data",
			Remedy: "bring back one of its disks, or restore the cluster from a backup"}
	}
	return Diagnosis{Health: Changing, Problem: "is about to restart from the best log"}
}

func (c *draft) diagnoseShort() Diagnosis {
	d := Diagnosis{Health: Short, Problem: "lacks a member, and a replacement is catching up"}
	if len(c.members) < c.settings.MinReplicas {
		d.Health = Down
	}
	for _, l := range c.Learners {
		d.WaitingFor = append(d.WaitingFor, l.Node)
	}
	if len(c.Learners) > 0 {
		return d
	}
	d.Problem = "lacks a member, and waits for its turn to be repaired"
	if !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.usable() && !c.View.Names(n.Name) }) {
		d.Problem, d.Remedy = "lacks a member, and no node is spare", "restart the missing node, or start a new one"
	}
	return d
}
