package control

import (
	"fmt"
	"maps"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/durable"
)

const mapSummaryFile = "recollection.json"

// loadSaved loads what an earlier run kept of the map. The node's port is open by then, so a bar or a notice may come meanwhile.
func (s *Session) loadSaved() (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mapSummary, err = load[view.MapSummary](s.options.Dir, mapSummaryFile); err == nil {
		s.history, err = load[view.History](s.options.Dir, historyFile)
	}
	return err
}

// saveMapSummary brings the stored summary up to date, before the node acts on the map. It has done so for the map before, unless that is nil.
// A run's first map may come from a manager that is behind, and the summary never goes back to that (M5).
func (s *Session) saveMapSummary(m, before *view.Map) error {
	if kept := s.mapSummary; kept != nil && kept.Settings.Cluster == m.Settings.Cluster && m.Version < kept.Version {
		return nil
	} else if kept != nil && before != nil && before.Version < kept.Version {
		before = nil
	}
	if kept := s.mapSummary; kept != nil && m.Version < kept.Version+view.MapSummaryLag && m.SameOutlines(before) && len(kept.Nodes) == len(m.Nodes) &&
		!slices.ContainsFunc(kept.Nodes, func(name string) bool { return m.Nodes[name].Name == "" }) {
		return nil
	}
	gaps := map[view.ChainID][]view.Gap{}
	var recovering []view.ChainID
	var holdings []view.Holding
	for id, entry := range m.Chains {
		a := entry.Outline()
		if m.Settings.FirstChains != 0 {
			holdings = append(holdings, a.Holding)
		}
		if a.Recovering {
			recovering = append(recovering, view.ChainID(id))
		}
		if len(a.Gaps) > 0 {
			gaps[view.ChainID(id)] = a.Gaps
		}
	}
	nodes := slices.Sorted(maps.Keys(m.Nodes))
	if kept := s.mapSummary; s.options.Dir == "" || kept != nil && kept.Settings == m.Settings &&
		slices.Equal(kept.Nodes, nodes) && m.Version < kept.Version+view.MapSummaryLag && maps.EqualFunc(gaps, kept.Gaps, slices.Equal) &&
		slices.Equal(recovering, kept.Recovering) && reflect.DeepEqual(holdings, kept.Holdings) {
		return nil
	}
	next := &view.MapSummary{Settings: m.Settings, Nodes: nodes, Version: m.Version, Gaps: gaps, Recovering: recovering, Holdings: holdings}
	if err := durable.ReplaceFile(filepath.Join(s.options.Dir, mapSummaryFile), durable.Seal(encodeLine(next))); err != nil {
		return fmt.Errorf("storing the cluster's settings: %w", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mapSummary = next
	return nil
}
