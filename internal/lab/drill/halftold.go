package drill

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// leastHalfTold is how many chains the design must bear being part-way through a change.
const leastHalfTold = 30

// beginHalfTold sets off a change of views, and takes the majority away while the
// chains that have changed have some members on the new view and some on the old.
//
// Left alone, that state lasts a millisecond (V3). So no node gets a map
// until they have issued the views. Then half of the nodes do, and the others lose
// what these say about the changed chains, until a lease after the majority is gone.
func (o *outage) beginHalfTold(cause func(), changed func(control.ChainStatus) bool) (count int) {
	live := o.shuffled(o.nodes().without(o.failed...))
	told, untold := live[:len(live)/2], live[len(live)/2:]

	o.withholdMaps(live)
	cause()
	issued := o.await("the new views", func(s *control.Status) bool { return len(chainsWhere(s, changed)) >= 2*leastHalfTold })
	changing := chainsWhere(issued, changed)

	deafness := fault.Deafness{Nodes: told.names(), Chains: map[view.ChainID]bool{}}
	for id := range changing {
		deafness.Chains[o.trueID(id)] = true
	}
	o.board.Change(untold.names(), func(_ string, faults *fault.Faults) { faults.Deafness = deafness })
	o.setLanes(o.managers(), told, open)
	o.poll("half of the nodes to be told", 10*time.Millisecond, func() error {
		for p, sights := range o.census(told.membersOf(changing)) {
			for id, members := range changing {
				if slices.Contains(members, p.Name) && (sights[id] == nil || sights[id].View < issued.Chains[id].View) {
					return fmt.Errorf("%s has not heard about chain %d", p.Name, id)
				}
			}
		}
		return nil
	})
	o.setLanes(o.managers(), untold, blocked)
	o.begin()
	o.sleep(1) // Clients now work on chains whose members disagree.
	// Views only grow, so whoever is behind now was behind when the majority went.
	behind := o.census(untold.membersOf(changing))
	o.board.Change(untold.names(), func(_ string, faults *fault.Faults) { faults.Deafness = fault.Deafness{} })

	halfTold := chainsWhere(issued, func(c control.ChainStatus) bool {
		return changed(c) && told.anyIn(c.Members) && slices.ContainsFunc(c.Members, func(name string) bool {
			sights := behind[o.cluster.Process(name)]
			return sights != nil && sights[c.ID] != nil && sights[c.ID].View < c.View
		})
	})
	o.note("%d chains were half told: %v had the new views and %v did not, for a whole lease", len(halfTold), told, untold)
	o.figure(o.heading("chains half told"), "%d", len(halfTold))
	o.claim(history.Tested, "at least %d chains had members on both views when the majority went", leastHalfTold).
		Case(len(halfTold) >= leastHalfTold, "only %d, in %s", len(halfTold), o.title)
	if len(o.failed) > 0 {
		o.expectEveryPlace(halfTold)
	}
	return len(halfTold)
}

func (o *outage) expectEveryPlace(halfTold chains) {
	places := map[int]int{}
	for id := range halfTold {
		places[slices.IndexFunc(o.before.Chains[id].Members, func(name string) bool { return o.failed.anyIn([]string{name}) })]++
	}
	o.claim(history.Tested, "those chains were losing heads, middles and tails").
		Case(len(places) == o.settings.Replicas, "the chains by the place that they lost: %v", places)
}

// nodeInEveryPlace draws a node that holds each place in several chains. One
// that has lately rejoined them may not, since it came in at the tail.
func (r *run) nodeInEveryPlace() *cluster.Process {
	const several = 5
	status := r.status()
	for _, p := range r.shuffled(r.nodes()) {
		places := make([]int, r.settings.Replicas)
		for _, c := range status.Chains {
			if place := slices.Index(c.Members, p.Name); place >= 0 {
				places[place]++
			}
		}
		if slices.Min(places) >= several {
			return p
		}
	}
	r.must(errors.New("no node holds every place in the chains"))
	return nil
}
