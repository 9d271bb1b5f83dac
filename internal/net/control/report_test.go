package control

import (
	"encoding/json"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestPartialReportsAddUpToWhatTheNodeTook(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var told *encodedReport
		var heard *view.NodeReport
		var before map[view.ChainID]int
		for range 10 {
			views := rapid.MapOf(rapid.SampledFrom([]view.ChainID{0, 1, 2, 3}), rapid.IntRange(1, 2)).Draw(t, "views")
			report, changed := view.NodeReport{Room: rapid.Int64Range(0, 1).Draw(t, "room"), Replicas: []view.Report{}}, 0
			for _, id := range slices.Sorted(maps.Keys(views)) {
				report.Replicas = append(report.Replicas, view.Report{Chain: id, View: view.Number(views[id])})
				if views[id] != before[id] {
					changed++
				}
			}
			var message fromNode
			next := encodeReport(report)
			next.tell(&message, told)
			var sent view.NodeReport
			if err := json.Unmarshal(message.Report, &sent); err != nil || len(sent.Replicas) != changed {
				t.Fatalf("%d replicas changed, and it sent %s: %v", changed, message.Report, err)
			}
			got, err := decodeReport(&message, heard)
			if err != nil || string(encodeJSON(got)) != string(encodeJSON(report)) {
				t.Fatalf("got %+v, %v; want %+v", got, err, report)
			}
			if len(views) > 0 && maps.Equal(views, before) && &got.Replicas[0] != &heard.Replicas[0] {
				t.Fatal("replicas that had not changed were copied")
			}
			told, heard, before = next, got, views
		}
	})
}

func TestAPatchThatIsCutShortIsRefused(t *testing.T) {
	var f feed
	f.advance(new(packer).pack(newMap("c")))
	u := f.since(0)
	for len(u.patch) > 0 {
		u.patch = u.patch[:len(u.patch)-1]
		if m, err := u.apply(nil); err == nil {
			t.Fatalf("%d bytes gave %+v", len(u.patch), unpacked(m))
		}
	}
}
