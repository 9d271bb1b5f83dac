package drill

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/model/view"
)

var (
	blocked = fault.Lane{Cut: true}
	open    = fault.Lane{}
	// withheld is for staging: the receiver goes on sending, however long that takes. Once blocked, it notices all of the silence.
	withheld = fault.Lane{Cut: true, Unnoticed: true}
)

// setLanes changes what happens to all that one group sends to another, on the
// connections that either side dials. Clients are never affected.
func (r *run) setLanes(from, to group, lane fault.Lane) {
	r.board.Change(slices.Concat(from, to.without(from...)).names(), func(name string, faults *fault.Faults) {
		self := r.cluster.Process(name)
		sends, receives := slices.Contains(from, self), slices.Contains(to, self)
		change := func(peers group, direction func(*fault.Link)) {
			for _, peer := range peers.without(self) {
				for _, addr := range internalAddrs(peer) {
					link := faults.Links[addr]
					direction(&link)
					faults.Links[addr] = link
				}
			}
		}
		if sends {
			change(to, func(link *fault.Link) { link.Out = lane })
		}
		if receives {
			change(from, func(link *fault.Link) { link.In = lane })
		}
	})
}

// withholdMaps keeps from these nodes all that the managers send on the nodes' own connections.
// The managers still reach them as witnesses, without whom no member is removed (M11).
func (r *run) withholdMaps(nodes group) {
	r.board.Change(nodes.names(), func(_ string, faults *fault.Faults) {
		for _, manager := range r.managers() {
			for _, addr := range internalAddrs(manager) {
				link := faults.Links[addr]
				link.In = withheld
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

// partition stops all that two groups send each other.
func (r *run) partition(a, b group) {
	r.setLanes(a, b, blocked)
	r.setLanes(b, a, blocked)
	r.event(harm, "cut %v off from %v", a, b)
}

// isolate leaves a process to its clients alone.
func (r *run) isolate(p *cluster.Process) { r.partition(group{p}, r.everyone().without(p)) }

func (r *run) cutOneWay(from, to group) {
	r.setLanes(from, to, blocked)
	r.event(harm, "cut what %v sends to %v", from, to)
}

func (r *run) slowLinks(p *cluster.Process, delay time.Duration) {
	r.setLanes(group{p}, r.everyone(), fault.Lane{Delay: delay})
	r.event(harm, "delay all that %s sends by %v", p.Name, delay)
}

// losePackets has a process lose a share of what it sends, and of what it is sent.
func (r *run) losePackets(p *cluster.Process, share float64) {
	r.setLanes(group{p}, r.everyone(), fault.Lane{Loss: share})
	r.setLanes(r.everyone(), group{p}, fault.Lane{Loss: share})
	r.event(harm, "lose %.0f%% of the packets to and from %s", 100*share, p.Name)
}
