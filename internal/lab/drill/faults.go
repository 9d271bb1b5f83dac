package drill

import (
	"slices"
	"strings"
	"sync"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/view"
)

// group is some of the cluster's processes.
type group []*cluster.Process

func (r *run) nodes() group    { return r.cluster.Nodes() }
func (r *run) managers() group { return r.cluster.Managers() }
func (r *run) everyone() group { return r.cluster.Processes() }

// shuffled returns the group in an order that the seed decides.
func (r *run) shuffled(g group) group {
	g = slices.Clone(g)
	r.random.Shuffle(len(g), func(i, j int) { g[i], g[j] = g[j], g[i] })
	return g
}

func (r *run) anyNode() *cluster.Process { return r.shuffled(r.nodes())[0] }

func (g group) without(others ...*cluster.Process) group {
	return slices.DeleteFunc(slices.Clone(g), func(p *cluster.Process) bool { return slices.Contains(others, p) })
}

func (g group) names() []string {
	names := make([]string, len(g))
	for i, p := range g {
		names[i] = p.Name
	}
	return names
}

func (g group) String() string { return strings.Join(slices.Sorted(slices.Values(g.names())), " ") }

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

func (r *run) kill(victims ...*cluster.Process) {
	for _, p := range victims {
		r.checkAlive(p)
	}
	group(victims).each((*cluster.Process).Kill)
	for _, p := range victims {
		r.store.Forget(p.Addr)
	}
	r.event(harm, "kill %v", group(victims))
}

func (r *run) start(processes ...*cluster.Process) {
	r.event(cure, "start %v", group(processes))
	for _, p := range processes {
		r.must(p.Start())
	}
}

// setLanes changes what happens to all that one group sends to another, on the
// connections that either side dials. Clients are never affected.
func (r *run) setLanes(from, to group, lane fault.Lane) {
	r.board.Change(slices.Concat(from, to.without(from...)).names(), func(name string, faults *fault.Faults) {
		self := r.cluster.Process(name)
		for _, peer := range r.everyone().without(self) {
			for _, addr := range internalAddrs(peer) {
				link := faults.Links[addr]
				if slices.Contains(from, self) && slices.Contains(to, peer) {
					link.Out = lane
				}
				if slices.Contains(from, peer) && slices.Contains(to, self) {
					link.In = lane
				}
				faults.Links[addr] = link
			}
		}
	})
}

// internalAddrs returns the addresses at which other processes dial this one.
func internalAddrs(p *cluster.Process) []string {
	if p.Role == cluster.Manager {
		return []string{view.ControlPort.At(p.Addr), view.RaftPort.At(p.Addr)}
	}
	return []string{view.PeerPort.At(p.Addr)}
}

var (
	blocked = fault.Lane{Cut: true}
	open    = fault.Lane{}
)

// partition stops all that two groups send each other.
func (r *run) partition(a, b group) {
	r.setLanes(a, b, blocked)
	r.setLanes(b, a, blocked)
	r.event(harm, "cut %v off from %v", a, b)
}

// isolate leaves a process to its clients alone.
func (r *run) isolate(p *cluster.Process) { r.partition(group{p}, r.everyone().without(p)) }

// heal mends every link and disk.
func (r *run) heal() {
	broken := false
	r.board.Change(r.everyone().names(), func(_ string, faults *fault.Faults) {
		broken = broken || len(faults.Links) > 0 || faults.Disk != fault.Disk{}
		*faults = fault.Faults{}
	})
	if broken {
		r.event(cure, "heal every link and disk")
	}
}

// mend ends every fault.
func (r *run) mend() {
	r.heal()
	var dead group
	for _, p := range r.everyone() {
		p.Resume()
		r.checkAlive(p)
		if !p.Running() {
			dead = append(dead, p)
		}
	}
	if len(dead) > 0 {
		r.start(dead...)
	}
}
