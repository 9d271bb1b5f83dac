package plan

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestRoundTripsFollowMostNodesAndIgnoreJitter(t *testing.T) { // M9
	const ms = time.Millisecond
	now := time.Now()
	s, seen := &State{Settings: view.DefaultSettings(), Nodes: map[string]Node{}}, NewObservations(now)
	nodes := []view.NodeInfo{{Name: "a", Region: "eu"}, {Name: "b", Region: "eu"}, {Name: "c", Region: "us"}}
	for _, info := range nodes {
		s.Nodes[info.Name] = Node{NodeInfo: info}
	}
	for _, step := range []struct {
		measured []time.Duration
		want     view.Distance
	}{
		{nil, view.Unmeasured.Distance},
		{[]time.Duration{80 * ms, 80 * ms, 81 * ms}, view.Distance{Trip: 80 * ms, Lap: 80 * ms}},
		{[]time.Duration{83 * ms, 900 * ms, 84 * ms}, view.Distance{Trip: 80 * ms, Lap: 80 * ms}},
		{[]time.Duration{120 * ms, 120 * ms, 80 * ms}, view.Distance{Trip: 120 * ms, Lap: 120 * ms}},
	} {
		for i, trip := range step.measured {
			report := &view.NodeReport{Node: nodes[i]}
			report.NoteRoundTrip("eu", trip)
			report.NoteRoundTrip("us", trip)
			seen.Hear(report, now)
		}
		s, _ = s.Apply(measure(s, seen, now))
		if s.Settings.Distance != step.want {
			t.Errorf("after %v the distance is %+v, want %+v", step.measured, s.Settings.Distance, step.want)
		}
	}
}
