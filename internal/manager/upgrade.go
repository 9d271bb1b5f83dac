package manager

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// upgrade takes the cluster to a format, in the two steps of U2. The caller repeats it until both are done.
func (m *manager) upgrade(ctx context.Context, request control.UpgradeRequest) (struct{}, error) {
	err := m.obey(ctx, func(s *state, v sight) (decision, error) {
		return requireFormat(s.Plan, request.Format, m.formats(s.Plan, v), v)
	})
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, m.obey(ctx, func(s *state, v sight) (decision, error) {
		changes, err := plan.UseFormat(s.Plan, m.formats(s.Plan, v))
		return decision{Changes: changes}, err
	})
}

// requireFormat refuses for good only once the leader has had time to hear every process that runs. Until then the caller tries again.
func requireFormat(s *plan.State, level format.Level, processes plan.Formats, v sight) (decision, error) {
	changes, err := plan.RequireFormat(s, level, processes)
	if err != nil && v.seen.IsFresh(s, v.now) {
		return decision{}, errors.New("the managers' leader is new, and may not have heard from every process yet")
	}
	return planned(changes, err)
}

// formats asks every manager, and every node that is not lost.
func (m *manager) formats(s *plan.State, v sight) plan.Formats {
	all := plan.Formats{}
	for name, levels := range m.formatsOfManagers() {
		all["manager "+name] = levels
	}
	for name, n := range s.Nodes {
		if v.seen.Reaches(s, name, v.now) {
			all["node "+name] = v.heard[name].Report.Formats
		} else if !n.Lost {
			all["node "+name] = format.Range{}
		}
	}
	return all
}

// formatsOfManagers has the zero Range for one that does not answer.
func (m *manager) formatsOfManagers() map[string]format.Range {
	all := m.noteReplicator.formatsOfOthers()
	all[m.Name] = m.folder.formats()
	return all
}

// upgradeNotices says how far an upgrade has got, if one is under way.
func upgradeNotices(s *control.Status) []control.Problem {
	newest := map[format.Level][]string{}
	for _, m := range s.Managers {
		newest[m.Formats.Newest] = append(newest[m.Formats.Newest], m.Name)
	}
	for _, n := range s.Nodes {
		newest[n.Formats.Newest] = append(newest[n.Formats.Newest], n.Name)
	}
	inUse, best := s.Settings.Format, slices.Max(slices.Collect(maps.Keys(newest)))
	switch {
	case inUse == 0 || best <= inUse:
		return nil
	case s.Settings.RequiredFormat > inUse:
		return []control.Problem{{
			What: fmt.Sprintf("The upgrade to format %d has begun, and cannot be rolled back.", s.Settings.RequiredFormat),
			Fix:  "Run `picket upgrade` again to finish it.",
		}}
	case len(newest[inUse]) > 0:
		return []control.Problem{{
			What: fmt.Sprintf("Some processes know format %d, but these know only format %d, which is in use: %s.", best, inUse, abridge(newest[inUse])),
			Fix:  "Restart those on the new release, one at a time, or the others on the old one.",
		}}
	}
	return []control.Problem{{
		What: fmt.Sprintf("The cluster uses format %d, so its release can still be rolled back.", inUse),
		Fix:  fmt.Sprintf("Once you trust the release, run `picket upgrade` to use format %d. That cannot be undone.", best),
	}}
}
