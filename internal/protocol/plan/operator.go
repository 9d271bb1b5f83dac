package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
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
	case checkSizes(settings.Sizes()) != nil:
		return nil, checkSizes(settings.Sizes())
	case settings.Lease <= 0:
		return nil, fmt.Errorf("the lease must be longer than %v", settings.Lease)
	case len(s.Nodes) < settings.Replicas:
		return nil, fmt.Errorf("%d replicas need as many nodes, but only %d have reported; start more nodes, or ask for fewer replicas",
			settings.Replicas, len(s.Nodes))
	}
	return []Change{{Init: &settings}}, nil
}

func checkSizes(s view.Sizes) error {
	switch {
	case s.Replicas < 1 || s.Replicas > maxReplicas:
		return fmt.Errorf("a chain has 1 to %d replicas, not %d", maxReplicas, s.Replicas)
	case s.MinReplicas < 1 || s.MinReplicas > s.Replicas:
		return fmt.Errorf("min-replicas must be between 1 and the %d replicas, not %d", s.Replicas, s.MinReplicas)
	}
	return nil
}

// MarkLost returns the changes that record the operator's word that nodes are
// powered off or wiped, so that no chain waits for their logs (C3).
func MarkLost(s *State, seen *Observations, names []string, now time.Time) (changes []Change, err error) {
	var emptied []string
	if running := without(names, func(name string) bool { return !seen.Reaches(s, name, now) }); len(running) > 0 {
		changes, emptied = writeOffEmptied(survey(s, seen, now), s, running)
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if slices.Contains(emptied, name) { // Only its disk is lost.
			continue
		}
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
	others := s.hostsBut(name)
	if _, known := s.Nodes[name]; known && drained && others < s.Settings.Replicas {
		return nil, fmt.Errorf("draining %s would leave %d nodes for chains of %d replicas; start another node first",
			name, others, s.Settings.Replicas)
	}
	if left := s.machinesBut(name); drained && left < s.Settings.Replicas && s.machinesBut("") >= s.Settings.Replicas {
		return nil, fmt.Errorf("draining %s would leave %d machines for chains of %d replicas, so that one machine would hold two of each; start a node on another machine first",
			name, left, s.Settings.Replicas)
	}
	return changeNode(s, name, func(n *Node) { n.Drained = drained })
}

// hostsBut counts the nodes that may be given replicas, other than the named one.
func (s *State) hostsBut(name string) (count int) {
	for _, n := range s.Nodes {
		if n.Name != name && !n.Drained && !n.Lost {
			count++
		}
	}
	return count
}

// machinesBut counts the machines of those nodes.
func (s *State) machinesBut(name string) int {
	machines := map[string]bool{}
	for _, n := range s.Nodes {
		if n.Name != name && !n.Drained && !n.Lost {
			machines[cmp.Or(n.Machine, n.Name)] = true
		}
	}
	return len(machines)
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
	from := s.Settings
	switch {
	case !s.Initialized():
		return nil, errUninitialized
	case to.Chains != from.Chains && checkChains(s, to.Chains) != nil:
		return nil, checkChains(s, to.Chains)
	case s.checkHome(to.HomeRegion) != nil:
		return nil, s.checkHome(to.HomeRegion)
	case to.Sizes() == from.Sizes():
	case checkSizes(to.Sizes()) != nil:
		return nil, checkSizes(to.Sizes())
	case to.Replicas > from.Replicas && to.Replicas > s.hostsBut(""):
		return nil, fmt.Errorf("%d replicas need as many nodes, and there are %d; start more nodes first", to.Replicas, s.hostsBut(""))
	default:
		to.FirstSizes = cmp.Or(from.FirstSizes, from.Sizes())
	}
	if to.Chains != from.Chains {
		to.FirstChains = from.ChainsAtInit()
	}
	if to.Lease != from.Lease {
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
