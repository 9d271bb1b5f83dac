package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/backup"
	"github.com/tallow-arcade/picket/internal/monitor"
	"github.com/tallow-arcade/picket/internal/view"
	"github.com/tallow-arcade/picket/internal/wait"
)

// The chains take turns to be scrubbed, and a chain's head has its members compared when its turn begins.
// The turns go by the time of day, so they need no record, and go on through restarts and changes of head.
// Each member reads all its data for that, and mends whatever fails a checksum. Replicas that
// differ although their checksums pass cannot prove which is right, and are left to an operator.
type scrubs struct {
	compared atomic.Uint64

	mu sync.Mutex
	// failed are tried again at every turn, until they pass.
	failed map[view.ChainID]backup.Comparison
}

// scrubInTurn runs until ctx ends.
func (n *node) scrubInTurn(ctx context.Context, chains int) {
	length := max(n.ScrubEvery/time.Duration(chains), time.Millisecond)
	for turn := time.Now().UnixNano()/int64(length) + 1; ; turn++ {
		// A turn that has been missed is made up for, unless a whole round has.
		turn = max(turn, time.Now().Add(-n.ScrubEvery).UnixNano()/int64(length))
		if !wait.Sleep(ctx, min(time.Until(time.Unix(0, turn*int64(length))), length)) {
			return
		}
		for _, c := range n.scrubs.failures() {
			n.scrub(ctx, c.Chain)
		}
		id := view.ChainID(turn % int64(chains))
		if members := n.View(id).Members; len(members) > 0 && members[0].Node == n.Info.Name {
			n.scrub(ctx, id)
		}
	}
}

func (n *node) scrub(ctx context.Context, id view.ChainID) {
	found := backup.Scrub(ctx, backup.Options{Managers: n.session.Managers(), Cluster: n.Map().Settings.Cluster, Network: n.Network}, id)
	if ctx.Err() != nil {
		return
	}
	s := &n.scrubs
	s.mu.Lock()
	defer s.mu.Unlock()
	if found.Err == nil {
		s.compared.Add(1)
	}
	switch earlier, failed := s.failed[id]; {
	case found.Problem() == "" && found.Lacks(earlier, n.Map().Settings.Replicas): // The odd one may come back with the same copy.
	case found.Problem() == "":
		delete(s.failed, id)
	case !failed || found.Err == nil || earlier.Err != nil: // That replicas differ stands until they are seen to agree.
		n.Logger.Warn("a scrub has failed", "problem", found.Problem())
		s.failed[id] = found
	}
}

func (s *scrubs) failures() (all []backup.Comparison) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(s.failed)) {
		all = append(all, s.failed[id])
	}
	return all
}

// differences says which replicas differ, and what to do.
func (s *scrubs) differences() (problems []string) {
	for _, c := range s.failures() {
		if c.Err == nil {
			problems = append(problems, c.Problem())
		}
	}
	return problems
}

func (s *scrubs) measure(m monitor.Metrics) {
	const help = "Chains whose last scrub by this node did not pass."
	differ := len(s.differences())
	m.Counter("scrubs_total", "Chains whose replicas this node has compared.", s.compared.Load())
	m.Gauge("scrubs_failing", help, float64(differ), "reason", "differ")
	m.Gauge("scrubs_failing", help, float64(max(len(s.failures())-differ, 0)), "reason", "unfinished")
}
