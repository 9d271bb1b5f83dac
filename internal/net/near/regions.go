package near

import (
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// unreached is the delay of a region that has not answered yet.
const unreached = time.Hour

// regions has how long each region's nodes take to answer this client, so that it finds its own without being told.
type regions struct{ delays sync.Map }

func (r *regions) delay(region string) time.Duration {
	if delay, known := r.delays.Load(region); known {
		return delay.(time.Duration)
	}
	return unreached
}

// nearest returns those of the nodes that are in the nearest of their regions.
func nearest[N Node](r *regions, nodes []N) []N {
	if !slices.ContainsFunc(nodes, func(n N) bool { return n.health().Region != nodes[0].health().Region }) {
		return nodes
	}
	region := slices.MinFunc(nodes, func(a, b N) int { return int(r.delay(a.health().Region) - r.delay(b.health().Region)) }).health().Region
	return preferably(nodes, func(n N) bool { return view.SameRegion(n.health().Region, region) })
}

// measureRegions probes a node of each region, if there are several. It returns once one has answered, or had time to.
func (r *Router[N]) measureRegions() {
	byRegion := map[string][]N{}
	for _, n := range r.Nodes() {
		byRegion[n.health().Region] = append(byRegion[n.health().Region], n)
	}
	if len(byRegion) < 2 {
		return
	}
	answered := wait.NewSignal()
	for region, nodes := range byRegion {
		go func() {
			took, err := r.options.Probe(r.ctx, Any(nodes, ""))
			if err != nil {
				return
			}
			// One slow answer must not send the reads over an ocean.
			r.regions.delays.Store(region, min(took, 2*r.regions.delay(region)))
			r.chooseAgain()
			answered.Wake()
		}()
	}
	answered.Wait(r.ctx, refreshPatience)
}

func (r *Router[N]) watchRegions() {
	for wait.Sleep(r.ctx, r.options.RefreshEvery) {
		r.measureRegions()
	}
}
