package node

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/monitor"
	"github.com/tallow-arcade/picket/internal/node/operator"
	"github.com/tallow-arcade/picket/internal/store"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// The chains take turns to be scrubbed, and a chain's head has its members compared when its turn begins.
// The turns go by the time of day, so they need no record, and go on through restarts and changes of head.
// Each member reads all its data for that, and mends whatever fails a checksum. If replicas differ although
// their checksums pass, a minority sets its copy aside and fetches the others'. With no majority each sets its copy aside, for an operator.
type scrubs struct {
	compared atomic.Uint64

	mu sync.Mutex
	// failed are tried again at every turn, until they pass.
	failed map[view.ChainID]operator.Comparison
}

// scrubInTurn runs until ctx ends.
func (n *node) scrubInTurn(ctx context.Context, ids int) {
	n.loadDifferences(ids)
	for ctx.Err() == nil {
		n.scrubAmong(ctx, len(n.Map().Layout()))
	}
}

// scrubAmong runs for as long as so many chains have slots.
func (n *node) scrubAmong(ctx context.Context, chains int) {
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
		layout := n.Map().Layout()
		if len(layout) != chains {
			return
		}
		id := layout[turn%int64(chains)].Chain
		if members := n.View(id).Members; len(members) > 0 && members[0].Node == n.Info.Name {
			n.scrub(ctx, id)
		}
	}
}

func (n *node) scrub(ctx context.Context, id view.ChainID) {
	found := n.compareReplicas(ctx, id)
	if ctx.Err() != nil {
		return
	}
	s := &n.scrubs
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.groups()
	defer func() { n.saveDifferences(before, s.groups()) }()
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

// differencesFile keeps the alert for replicas that differ through a restart.
const differencesFile = "differences.json"

// groups returns the comparisons that found replicas to differ. The caller holds mu.
func (s *scrubs) groups() map[view.ChainID]operator.Comparison {
	differ := maps.Clone(s.failed)
	maps.DeleteFunc(differ, func(_ view.ChainID, c operator.Comparison) bool { return c.Err != nil })
	return differ
}

func (n *node) saveDifferences(before, after map[view.ChainID]operator.Comparison) {
	if reflect.DeepEqual(before, after) {
		return
	}
	if err := disk.WriteJSON(vfs.Default, filepath.Join(n.Dir, differencesFile), after); err != nil {
		n.Logger.Warn("cannot store what the scrub has found, so a restart would forget it", "error", err)
	}
}

func (n *node) loadDifferences(chains int) {
	var stored map[view.ChainID]operator.Comparison
	if text, err := os.ReadFile(filepath.Join(n.Dir, differencesFile)); err != nil || json.Unmarshal(text, &stored) != nil {
		return
	}
	n.scrubs.mu.Lock()
	defer n.scrubs.mu.Unlock()
	for id, c := range stored {
		if int(id) < chains && c.Chain == id && len(c.Groups) > 1 {
			n.scrubs.failed[id] = c
		}
	}
}

func (s *scrubs) failures() (all []operator.Comparison) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(s.failed)) {
		all = append(all, s.failed[id])
	}
	return all
}

func (s *scrubs) undecided() (chains []view.ChainID) {
	for _, c := range s.failures() {
		if c.Undecided() {
			chains = append(chains, c.Chain)
		}
	}
	return chains
}

// differences says which replicas differ, and what to do.
func (n *node) differences() (problems []string) {
	for _, path := range n.store.Aside() {
		if store.IsDisowned(path) {
			problems = append(problems, fmt.Sprintf("a chain of which its own copy was the odd one; it may have given wrong answers, and that copy is now in %s. "+
				"The node fetches the others' copy by itself. Test its machine's memory, and then move that file away", path))
		} else if store.IsDisputed(path) {
			problems = append(problems, fmt.Sprintf("a chain that had no majority; this node's copy may have been the right one, and is kept in %s. "+
				"Compare the members' files, put right any value that the chain now has wrong, and move the files away once `picket verify` passes", path))
		}
	}
	for _, c := range n.scrubs.failures() {
		if c.Err == nil {
			problems = append(problems, c.Problem())
		}
	}
	return problems
}

func (n *node) measureScrubs(m monitor.Metrics) {
	const help = "Chains whose last scrub by this node did not pass."
	s := &n.scrubs
	unfinished := slices.DeleteFunc(s.failures(), func(c operator.Comparison) bool { return c.Err == nil })
	m.Counter("scrubs_total", "Chains whose replicas this node has compared.", s.compared.Load())
	m.Gauge("scrubs_failing", help, float64(len(n.differences())), "reason", "differ")
	m.Gauge("scrubs_failing", help, float64(len(unfinished)), "reason", "unfinished")
}
