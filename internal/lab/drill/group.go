package drill

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
)

// group is some of the cluster's processes.
type group []*cluster.Process

func (r *run) nodes() group { return r.cluster.Nodes() }

func (r *run) managers() group { return r.cluster.Managers() }

func (r *run) everyone() group { return r.cluster.Processes() }

// shuffled returns the group in an order that the seed decides.
func (r *run) shuffled(g group) group {
	g = slices.Clone(g)
	r.random.Shuffle(len(g), func(i, j int) { g[i], g[j] = g[j], g[i] })
	return g
}

func (r *run) anyNode() *cluster.Process { return r.shuffled(r.nodes())[0] }

func (r *run) twoSides(g group) (a, b group) {
	g = r.shuffled(g)
	cut := 1 + r.random.IntN(len(g)-1)
	return g[:cut], g[cut:]
}

// membersOf returns the members of a key's chain, head first.
func (r *run) membersOf(key string) (members group) {
	for _, name := range r.status().Chains[r.cluster.ChainOf(key)].Members {
		members = append(members, r.cluster.Process(name))
	}
	return members
}

func (g group) without(others ...*cluster.Process) group {
	return slices.DeleteFunc(slices.Clone(g), func(p *cluster.Process) bool { return slices.Contains(others, p) })
}

// membersOf returns those of the group that are in any of the chains.
func (g group) membersOf(chains chains) group {
	names := slices.Concat(slices.Collect(maps.Values(chains))...)
	return slices.DeleteFunc(slices.Clone(g), func(p *cluster.Process) bool { return !slices.Contains(names, p.Name) })
}

func (g group) names() []string {
	names := make([]string, len(g))
	for i, p := range g {
		names[i] = p.Name
	}
	return names
}

func (g group) String() string {
	const longest = 20
	if len(g) > longest {
		return fmt.Sprint(len(g), " processes")
	}
	return strings.Join(slices.Sorted(slices.Values(g.names())), " ")
}

// anyIn reports whether one of the group is among these names.
func (g group) anyIn(names []string) bool {
	return slices.ContainsFunc(g, func(p *cluster.Process) bool { return slices.Contains(names, p.Name) })
}

// each acts on all the processes at the same moment.
func (g group) each(act func(*cluster.Process)) {
	var wg sync.WaitGroup
	for _, p := range g {
		wg.Go(func() { act(p) })
	}
	wg.Wait()
}
