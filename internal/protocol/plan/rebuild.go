package plan

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// ErrNodesMissing says that Rebuild must hear from more nodes first.
var ErrNodesMissing = errors.New("every node must report, or be named in --lost")

// era is the step by which versions and view numbers jump in a rebuild.
const era = 1_000_000

// rebuiltAt returns a view number above all those from before the last rebuild of a map with this version.
func rebuiltAt(version uint64) view.Number { return view.Number(version / era * era) }

// Rebuild returns the change that takes a cluster over from its nodes, after the
// managers have lost all that they knew (M5).
//
// It does not try to work out the old views, since the newest might have reached
// nobody yet. It outnumbers them all with a view that names no running replica,
// and leaves the rest to C3, which asks every node that holds the chain for its log.
// It refuses if a chain may lose acknowledged writes that way, unless acceptLoss lists it.
func Rebuild(s *State, seen *Observations, summaries []*view.MapSummary, lost []string, acceptLoss view.Chains, now time.Time) ([]Change, error) {
	if len(summaries) == 0 {
		return nil, fmt.Errorf("%w; none that remembers a cluster has yet", ErrNodesMissing)
	}
	newest := slices.MaxFunc(summaries, func(a, b *view.MapSummary) int { return cmp.Compare(a.Version, b.Version) })
	next := &State{Settings: newest.Settings, Nodes: map[string]Node{}}
	maps.Copy(next.Nodes, s.Nodes)
	expected := map[string]bool{}
	for name := range s.Nodes {
		expected[name] = true
	}
	for _, r := range summaries {
		if r.Settings.Cluster != next.Settings.Cluster {
			return nil, fmt.Errorf("the nodes belong to two clusters, %s and %s; stop those of one, and restart the managers",
				next.Settings.Cluster, r.Settings.Cluster)
		}
		// These never fall, even if the nodes' maps have forked.
		next.Settings.FormerLease = max(next.Settings.FormerLease, r.Settings.LongestLease())
		next.Settings.RequiredFormat = max(next.Settings.RequiredFormat, r.Settings.RequiredFormat)
		next.Settings.Format = max(next.Settings.Format, r.Settings.Format)
		next.Settings.FirstChains = cmp.Or(next.Settings.FirstChains, r.Settings.FirstChains)
		for _, name := range r.Nodes {
			expected[name] = true
		}
	}
	// No view's number is above the version that issued it, and managers cannot have
	// got a whole era ahead of every node, since it takes reports to make a change.
	next.Version = (newest.Version+view.MapSummaryLag)/era*era + 2*era

	for _, name := range lost {
		if !expected[name] || seen.Reaches(s, name, now) {
			return nil, fmt.Errorf("%s cannot be lost: it is not one of the cluster's nodes, or it is still reporting", name)
		}
	}
	var missing, wiped []string
	var holders [][]string
	for _, name := range slices.Sorted(maps.Keys(expected)) {
		_, registered := s.Nodes[name]
		switch {
		case slices.Contains(lost, name):
			next.Nodes[name] = Node{NodeInfo: view.NodeInfo{Name: name}, Lost: true}
		case !registered || !seen.Reaches(s, name, now):
			missing = append(missing, name)
		case seen.histories[name].Version == 0 && len(seen.nodes[name].chains()) == 0 && slices.Contains(newest.Nodes, name):
			wiped = append(wiped, name)
		default:
			next.Settings.RequiredFormat = max(next.Settings.RequiredFormat, seen.nodes[name].report.Formats.Oldest)
			for _, id := range seen.nodes[name].chains() {
				for int(id) >= len(holders) {
					holders = append(holders, nil)
				}
				holders[id] = append(holders[id], name)
			}
		}
	}
	if len(missing) > 0 {
		return nil, fmt.Errorf("%w; %d missing: %s", ErrNodesMissing, len(missing), strings.Join(missing[:min(len(missing), 20)], ","))
	}
	absent := slices.Concat(lost, wiped)
	namesakes := removeNamesakes(newest, seen, holders)
	layout, moved, err := recoverLayout(&next.Settings, *newest, seen, holders)
	if err != nil {
		return nil, err
	}
	holders = padded(holders, len(layout.holdings))
	if err := checkConsent(newest, layout, seen, holders, namesakes, absent, acceptLoss); err != nil {
		return nil, err
	}
	line := seen.newestHistory()
	for id, nodes := range holders {
		c := fenced(next, view.ChainID(id), nodes, absent, now)
		c.Holding, c.Gaps = layout.holdings[id], newest.Gaps[c.View.Chain]
		// Of a chain that no map or tenure tells of, only a disk that is absent could show that it has slots.
		if _, any := c.Range(c.View.Chain, &next.Settings); !any && c.Awaits == nil && len(absent) == 0 && !layout.remembered[id].Retired {
			c.Retired, c.Gone = true, !slices.ContainsFunc(nodes, func(name string) bool { return !seen.nodes[name].isEmpty(c.View.Chain) })
		}
		if c.Gone {
			next.Chains = append(next.Chains, &Chain{View: view.View{Chain: c.View.Chain, Number: c.View.Number}, Holding: c.Holding, Gaps: c.Gaps})
			continue
		}
		if slices.ContainsFunc(nodes, func(name string) bool { return seen.histories[name].Forked(line) }) {
			c.Forked = c.View.Number
		}
		if len(absent) > 0 {
			c.Unchecked = c.View.Number
		}
		next.Chains = append(next.Chains, c)
	}
	if moved { // Or the managers would undo the moves that they had forgotten.
		next.Settings.Chains = len(lookAhead(next).layout)
	}
	return []Change{{Rebuild: next}}, nil
}

// recoverLayout works out who has which slots, and reports whether the remembered map had missed a move. If so it corrects the settings too.
func recoverLayout(settings *view.Settings, last view.MapSummary, seen *Observations, holders [][]string) (_ *relayout, moved bool, _ error) {
	last.Settings = *settings
	tenures := newestTenures(seen, holders)
	first, err := firstChains(&last, tenures, holders)
	if err != nil {
		return nil, false, err
	}
	layout := newRelayout(&view.Settings{FirstChains: first}, last.Holdings, tenures)
	layout.undoOvertakenMerges(rebuiltAt(last.Version), seen, holders)
	if layout.catchUp() {
		if err := cmp.Or(layout.checkEras(seen, holders), layout.checkNewerChains(rebuiltAt(last.Version), seen, holders), layout.checkHeirs(holders)); err != nil {
			return nil, false, err
		}
	} else if len(layout.overtaken) == 0 {
		return layout, false, nil
	}
	settings.FirstChains = first
	return layout, true, nil
}

// checkConsent returns an error that names the chains which may lose writes, unless the operator has accepted them all.
//
// With the views gone, nothing says that a node which is absent had not carried a chain on alone.
// Only a head that takes writes at this moment shows that its chain has every write.
func checkConsent(last *view.MapSummary, layout *relayout, seen *Observations, holders [][]string, namesakes map[view.ChainID][]string, absent []string, accepted view.Chains) error {
	newest := seen.newestHistory()
	var atRisk view.Chains
	reasons := map[string]bool{}
	for i, nodes := range holders {
		id, forked, writable := view.ChainID(i), 0, false
		for _, name := range nodes {
			t := seen.nodes[name].replica(id)
			writable = writable || t != nil && t.Writable
			if seen.histories[name].Forked(newest) {
				forked++
			}
		}
		switch h, others := layout.holdings[id], namesakes[id]; {
		case len(others) > 0:
			reasons[fmt.Sprintf("two chains have had the ID %d, and only one is kept, so first copy the folders of %s, "+
				"which have the keys of the other", id, strings.Join(others, ", "))] = true
		case len(nodes) > 0 && layout.dispossesses(id):
			reasons["another chain has taken over some of their slots, and what they hold of those is dropped"] = true
		case h.Retired, h.Awaits != nil && h.Move == nil && len(absent) == 0: // It has no writes to lose.
			continue
		case forked > 0 && forked < len(nodes):
			reasons["the nodes have followed two lines of managers, and of two histories only the one with the higher view is kept"] = true
		case writable:
			continue
		case len(absent) > 0:
			reasons["the newest writes may be only on the disks of "+strings.Join(absent, ", ")+", which are lost or empty"] = true
		case slices.Contains(last.Recovering, id):
			reasons["the last managers were still waiting for a disk with the newest writes"] = true
		case newestCopies(seen, nodes, id) < last.Settings.Replicas:
			reasons["some copies are missing, and those that are left may be old ones"] = true
		default:
			continue
		}
		atRisk = append(atRisk, id)
	}
	if !slices.ContainsFunc(atRisk, func(id view.ChainID) bool { return !slices.Contains(accepted, id) }) {
		return nil
	}
	return fmt.Errorf("%d of %d chains may lose acknowledged writes (%v): %s; nothing was changed; "+
		"if you can, bring back those disks, or the managers' own folders; to go on without them, add --accept-loss=%[3]v",
		len(atRisk), len(holders), atRisk, strings.Join(slices.Sorted(maps.Keys(reasons)), "; "))
}

func (o *Observations) newestHistory() (newest view.History) {
	for _, name := range slices.Sorted(maps.Keys(o.histories)) {
		if h := o.histories[name]; h.Version > newest.Version {
			newest = h
		}
	}
	return newest
}

// newestCopies counts the logs that reach into the latest view that any does. Former members' copies do not make up for a member's.
func newestCopies(seen *Observations, holders []string, id view.ChainID) (count int) {
	newest := view.Number(1)
	for _, name := range holders {
		switch reached := seen.nodes[name].logEnd(id).View; {
		case reached > newest:
			newest, count = reached, 1
		case reached == newest:
			count++
		}
	}
	return count
}

// chains lists the chains that a node holds data of or runs a replica of.
func (h *heard) chains() []view.ChainID {
	ids := slices.Clone(h.report.Stored)
	for _, t := range h.replicas {
		ids = append(ids, t.Chain)
	}
	return ids
}

// fenced returns a chain in recovery. Its members have incarnation 0, which no replica has.
func fenced(s *State, id view.ChainID, holders, absent []string, now time.Time) *Chain {
	number := view.Number(s.Version)
	c := &Chain{View: view.View{Chain: id, Number: number}, Recovering: true, FormerHeads: []string{view.AnyNode}}
	if s.Settings.FirstSizes != (view.Sizes{}) {
		c.View.Sizes = s.Settings.Sizes()
	}
	for i := range holders {
		name := holders[(i+int(id))%len(holders)] // Of equal logs the first wins, so spread the heads.
		if i < s.Settings.Replicas {
			c.View.Members = append(c.View.Members, view.Member{Node: name, Since: number})
		} else {
			c.Former = append(c.Former, Former{Node: name, Until: number})
		}
	}
	// If no data is found, a disk that turns up after all can still bring it.
	for _, name := range absent {
		c.Former = append(c.Former, Former{Node: name, Until: number})
	}
	c.History = []Event{{View: number, At: now, Members: c.View.Nodes(), Reason: "fenced, to rebuild the views from the nodes"}}
	return c
}
