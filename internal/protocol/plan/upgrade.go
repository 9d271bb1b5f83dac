package plan

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/model/format"
)

// Formats has the levels at which each process could work now: from its folder's mark
// to the newest that its release knows. One that does not answer has the zero Range.
type Formats map[string]format.Range

// Outdated reports whether the state was stored by a cluster whose format this release no longer works at.
func (s *State) Outdated() bool {
	return s.Settings.Format != 0 && s.Settings.Format < format.Known.Oldest
}

// raiseFormat brings an outdated cluster to the oldest format that this release works at (U4). It need ask
// nobody, since no process that does not know that format can talk to this one.
func raiseFormat(s *State) []Change {
	next := s.Settings
	next.Format, next.RequiredFormat = format.Known.Oldest, max(next.RequiredFormat, format.Known.Oldest)
	return changeSettings(s, next)
}

// RequireFormat is the first step of U2: it has every process mark its folder with the level.
func RequireFormat(s *State, level format.Level, processes Formats) ([]Change, error) {
	switch {
	case !s.Initialized():
		return nil, errUninitialized
	case level < s.Settings.RequiredFormat:
		return nil, fmt.Errorf("the cluster is at format %d, and cannot go back to %d", s.Settings.RequiredFormat, level)
	case level == s.Settings.RequiredFormat:
		return nil, nil
	}
	if silent := processes.where(func(r format.Range) bool { return r == format.Range{} }); silent != "" {
		return nil, fmt.Errorf("these do not answer, and may not know format %d: %s; nothing was changed; "+
			"start them, or run `picket node lost` for a node that is gone", level, silent)
	}
	if old := processes.where(func(r format.Range) bool { return r.Newest < level }); old != "" {
		return nil, fmt.Errorf("these run a release that does not know format %d: %s; nothing was changed; restart them on the new release", level, old)
	}
	next := s.Settings
	next.RequiredFormat = level
	return changeSettings(s, next), nil
}

// UseFormat is the second step. It fails for as long as some process could still be rolled back.
func UseFormat(s *State, processes Formats) ([]Change, error) {
	next := s.Settings
	next.Format = next.RequiredFormat
	if unmarked := processes.where(func(r format.Range) bool { return r.Oldest < next.Format }); unmarked != "" && next != s.Settings {
		return nil, fmt.Errorf("these have yet to mark their folders with format %d: %s", next.Format, unmarked)
	}
	return changeSettings(s, next), nil
}

// where lists the processes that match.
func (f Formats) where(match func(format.Range) bool) string {
	var names []string
	for name, r := range f {
		if match(r) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return strings.Join(names[:min(len(names), 20)], ", ")
}
