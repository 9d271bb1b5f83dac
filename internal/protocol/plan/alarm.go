package plan

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// keptTimelines bounds the map's history. A node that has been away for more
// changes of leader than this can no longer show that the managers have forked.
const keptTimelines = 32

// Sign credits a batch of changes to the leader that drew this timeline ID (M4).
func Sign(s *State, changes []Change, timeline uint32) []Change {
	current := len(s.Timelines) > 0 && s.Timelines[len(s.Timelines)-1].ID == timeline
	rebuilds := slices.ContainsFunc(changes, func(c Change) bool { return c.Rebuild != nil })
	if len(changes) == 0 || current && !rebuilds {
		return changes
	}
	return append(changes, Change{Timeline: timeline})
}

// Alarm returns an error if the managers have forgotten something that a node knows (M4).
// [Next] then stores the alarm, so that it outlasts that node and this leader, and
// plans nothing more: a chain may have moved on to nodes that these views do not name.
func Alarm(s *State, seen *Observations) error {
	if s.Forgotten != "" {
		return errors.New(s.Forgotten)
	}
	evidence := map[string]string{}
	for name, h := range seen.nodes {
		if what := h.knowsMore(s, seen.histories[name]); what != "" {
			evidence[name] = what
		}
	}
	if len(evidence) == 0 {
		return nil
	}
	name := slices.Min(slices.Collect(maps.Keys(evidence)))
	return fmt.Errorf("node %s knows %s, which the managers have forgotten; they issue no more views, and no chain takes writes or serves reads", name, evidence[name])
}

// knowsMove finds a copy whose own tenure is of a later epoch than the managers' record,
// or has more slots than a rebuild gave the chain when it found no copy.
func (h *heard) knowsMove(s *State, id view.ChainID) string {
	t := h.tenure(id)
	if t == nil || !s.Initialized() {
		return ""
	}
	if int(id) < len(s.Chains) {
		c := s.Chains[id]
		if h.logEnd(id).Predates(c.Era) { // Its node sets it aside (M12).
			return ""
		}
		if t.Epoch() <= c.Epoch && (len(c.View.Members) > 0 || !exceeds(t, c.Epoch, slotsIn(c.Holding, id, &s.Settings))) {
			return ""
		}
		if worksWithout(s, id, t, h.logEnd(id)) {
			return ""
		}
	}
	return fmt.Sprintf("a split or merge of chain %d", id)
}

// worksWithout reports whether the cluster has gone on from a rebuild that missed this tenure's move, with no slot closed by that.
// Either the move had handed nothing over, or it was a merge whose source has since been restored. The copy's log ends at end.
func worksWithout(s *State, id view.ChainID, t *view.Tenure, end view.Position) bool {
	c := s.Chains[id]
	given := slotsIn(c.Holding, id, &s.Settings)
	switch {
	case s.Version < era || isFenced(c) || t.Stage == view.Ready || t.Stage == view.Released:
		return false
	case t.Slots == given:
		return t.Settled <= c.Epoch
	case end.View < rebuiltAt(s.Version) && view.InGap(c.Gaps, end): // The rebuild did without this copy, which may have later writes to the source's slots.
		return false
	}
	return given != view.NoSlots && within(given, t.Slots) && !startApart(given, t.Slots) && !slices.ContainsFunc(s.Layout(), func(owner view.Share) bool {
		return owner.Intersect(t.Slots) != view.NoSlots && (isFenced(s.Chains[owner.Chain]) || !within(owner.Range, t.Slots))
	})
}

// isFenced reports whether the chain's view names no replica, as after a rebuild until it restarts.
func isFenced(c *Chain) bool {
	return !slices.ContainsFunc(c.View.Members, func(m view.Member) bool { return m.Incarnation != 0 })
}

// knowsMore names something that the node knows and the managers do not, if there is any.
func (h *heard) knowsMore(s *State, theirs view.History) string {
	if cluster := h.report.Cluster; cluster != "" && cluster != s.Settings.Cluster {
		return ""
	}
	replicas := h.replicas
	if h.vettedAt != 0 && h.vettedAt <= s.Version { // A leader's views only grow.
		replicas = nil
	}
	for _, t := range replicas {
		// A restarted replica knows only the view that it is told, but its log may
		// come from a later one, which it had from a chain-mate and never saw in a map.
		newest := t.View
		if t.Log != nil {
			newest = max(newest, t.Log.View)
		}
		if newest > 0 && (int(t.Chain) >= len(s.Chains) || newest > s.Chains[t.Chain].View.Number) {
			return fmt.Sprintf("view %d of chain %d", newest, t.Chain)
		}
		if what := h.knowsMove(s, t.Chain); what != "" {
			return what
		}
	}
	for _, id := range h.report.Stored {
		if what := h.knowsMove(s, id); what != "" {
			return what
		}
	}
	h.vettedAt = s.Version
	if ours := s.History(); theirs.Ahead(ours) || theirs.Forked(ours) {
		return fmt.Sprintf("a map of version %d", theirs.Version)
	}
	return ""
}
