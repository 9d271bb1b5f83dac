package plan

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/view"
)

// ErrInitialized says that the cluster has its chains already.
var ErrInitialized = errors.New("the cluster is already initialized")

var errUninitialized = errors.New("there is no cluster yet; run `picket init`")

// Init returns the changes that create a cluster. [Next] then places its chains
// on the nodes that have reported.
func Init(s *State, settings view.Settings) ([]Change, error) {
	switch {
	case s.Initialized():
		return nil, ErrInitialized
	case settings.Chains < 1 || settings.Chains > view.SlotCount:
		return nil, fmt.Errorf("a cluster has 1 to %d chains, not %d", view.SlotCount, settings.Chains)
	case settings.Replicas < 1 || settings.Replicas > maxReplicas:
		return nil, fmt.Errorf("a chain has 1 to %d replicas, not %d", maxReplicas, settings.Replicas)
	case settings.MinReplicas < 1 || settings.MinReplicas > settings.Replicas:
		return nil, fmt.Errorf("min-replicas must be between 1 and the %d replicas, not %d", settings.Replicas, settings.MinReplicas)
	case settings.Lease <= 0:
		return nil, fmt.Errorf("the lease must be longer than %v", settings.Lease)
	case len(s.Nodes) < settings.Replicas:
		return nil, fmt.Errorf("%d replicas need as many nodes, but only %d have reported; start more nodes, or ask for fewer replicas",
			settings.Replicas, len(s.Nodes))
	}
	return []Change{{Init: &settings}}, nil
}

// MarkLost returns the changes that record the operator's word that nodes are
// powered off or wiped, so that no chain waits for their logs (C3).
func MarkLost(s *State, seen *Observations, names []string, now time.Time) (changes []Change, err error) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if seen.Reaches(s, name, now) {
			return nil, fmt.Errorf("node %s is still reporting, so it is not lost; power it off first, or drain it", name)
		}
		if !s.Nodes[name].Lost {
			seen.declaredLost[name] = now
		}
		change, err := changeNode(s, name, func(n *Node) { n.Lost = true })
		if err != nil {
			return nil, err
		}
		changes = append(changes, change...)
	}
	return changes, nil
}

// Drain returns the changes that start to empty a node, or that let it take replicas again.
func Drain(s *State, name string, drained bool) ([]Change, error) {
	others := 0
	for _, n := range s.Nodes {
		if n.Name != name && !n.Drained && !n.Lost {
			others++
		}
	}
	if _, known := s.Nodes[name]; known && drained && others < s.Settings.Replicas {
		return nil, fmt.Errorf("draining %s would leave %d nodes for chains of %d replicas; start another node first",
			name, others, s.Settings.Replicas)
	}
	return changeNode(s, name, func(n *Node) { n.Drained = drained })
}

func changeNode(s *State, name string, edit func(*Node)) ([]Change, error) {
	from, ok := s.Nodes[name]
	if !ok {
		return nil, fmt.Errorf("there is no node named %q; `picket status` lists them", name)
	}
	to := from
	edit(&to)
	return []Change{{Node: &NodeChange{From: from, To: to}}}, nil
}

// Configure returns the changes that give a cluster these settings.
func Configure(s *State, to view.Settings) ([]Change, error) {
	switch from := s.Settings; {
	case !s.Initialized():
		return nil, errUninitialized
	case to.Chains != from.Chains || to.Replicas != from.Replicas || to.MinReplicas != from.MinReplicas:
		return nil, errors.New("chains, replicas and min-replicas cannot be changed")
	case to.Lease != from.Lease:
		to.FormerLease = from.LongestLease()
	}
	return changeSettings(s, to), nil
}

func changeSettings(s *State, to view.Settings) []Change {
	if to == s.Settings {
		return nil
	}
	return []Change{{Settings: &SettingsChange{From: s.Settings, To: to}}}
}
