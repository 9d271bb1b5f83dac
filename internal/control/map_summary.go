package control

import (
	"fmt"
	"maps"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/tallow-arcade/picket/internal/durable"
	"github.com/tallow-arcade/picket/internal/view"
)

const mapSummaryFile = "recollection.json"

// loadSaved loads what an earlier run kept of the map.
func (s *Session) loadSaved() (err error) {
	if s.mapSummary, err = load[view.MapSummary](s.options.Dir, mapSummaryFile); err == nil {
		s.history, err = load[view.History](s.options.Dir, historyFile)
	}
	return err
}

// saveMapSummary brings the stored summary up to date, before the node acts on the map.
func (s *Session) saveMapSummary(m *view.Map) error {
	gaps := map[view.ChainID][]view.Gap{}
	var recovering []view.ChainID
	var holdings []view.Holding
	for _, a := range m.Chains {
		if m.Settings.FirstChains != 0 {
			holdings = append(holdings, a.Holding)
		}
		if a.Recovering {
			recovering = append(recovering, a.View.Chain)
		}
		if len(a.Gaps) > 0 {
			gaps[a.View.Chain] = a.Gaps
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
