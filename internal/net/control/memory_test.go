package control

import (
	"log/slog"
	"net"
	"reflect"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func mapAfterASplit(version uint64) *view.Map {
	m := newMap("c")
	m.Version, m.Settings.Chains, m.Settings.FirstChains = version, 5, 4
	m.Chains[3] = view.EntryOf(view.Assignment{View: view.View{Chain: 3}, Holding: view.Holding{Epoch: 2, Slots: &view.Range{First: 12288, Last: 13999}}})
	m.Chains = append(m.Chains, view.EntryOf(view.Assignment{View: view.View{Chain: 4}, Holding: view.Holding{Epoch: 2, Slots: &view.Range{First: 14000, Last: 16383}}}))
	return m
}

func TestANodesSummaryNeverGoesBack(t *testing.T) {
	options := SessionOptions{Dir: t.TempDir()}
	NewSession(options).saveMapSummary(mapAfterASplit(9), nil)
	restarted, old := NewSession(options), newMap("c")
	restarted.loadSaved()
	restarted.saveMapSummary(old, nil)
	if kept, _ := load[view.MapSummary](options.Dir, mapSummaryFile); kept.Version != 9 || len(kept.Holdings) != 5 {
		t.Fatalf("after an older map it remembers %+v", kept)
	}
	later := *old // It differs from what is stored, though not from the map before.
	later.Version = 12
	restarted.saveMapSummary(&later, old)
	if kept, _ := load[view.MapSummary](options.Dir, mapSummaryFile); kept.Version != 12 {
		t.Errorf("after a newer map it remembers %+v", kept)
	}
}

func TestANodeDoesNotReportToAnEmptyManagerThatIsTooOld(t *testing.T) {
	for _, test := range []struct {
		required format.Level
		intro    intro
		reports  bool
	}{
		{10, intro{Knows: 10}, true},
		{11, intro{Knows: 10}, false},
		{format.Known.Newest, NewHub(HubOptions{}).intro, true},
	} {
		s := NewSession(SessionOptions{})
		s.mapSummary, test.intro.Blank = &view.MapSummary{Settings: view.Settings{RequiredFormat: test.required}}, true
		if err := (&link{session: s}).meet(test.intro); (err == nil) != test.reports {
			t.Errorf("at format %d, to %+v: %v", test.required, test.intro, err)
		}
	}
}

func TestANodeTakesAnothersMapOnlyIfThatFollowsItsOwn(t *testing.T) {
	holding := func(m *view.Map, timeline uint32) *Session {
		s := NewSession(SessionOptions{Logger: slog.New(slog.DiscardHandler)})
		m.Timelines = []view.Timeline{{From: 1, ID: timeline}}
		s.follow(m.History())
		s.latest = m
		return s
	}
	for _, test := range []struct {
		version  uint64
		timeline uint32
		taken    bool
	}{{9, 1, true}, {1, 1, false}, {9, 2, false}} {
		behind, other := holding(newMap("c"), 1), holding(mapAfterASplit(test.version), test.timeline)
		asking, asked := net.Pipe()
		go other.ServeMap(asked)
		if err := behind.FetchMap(asking); err != nil || reflect.DeepEqual(unpacked(behind.latest)[1:], unpacked(other.latest)[1:]) != test.taken {
			t.Errorf("%+v: it has version %d (%v)", test, behind.latest.Version, err)
		}
	}
}
