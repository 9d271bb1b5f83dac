package peer

import "testing"

func TestLossMeter(t *testing.T) {
	for _, test := range []struct {
		name  string
		sent  int32
		lost  []int32
		lossy bool
	}{
		{"5% of an idle link", 16, []int32{1, 0, 2, 0, 1}, true},
		{"5% of a busy link", 1000, []int32{0, 0, 0, 0, 0, 50, 50, 50, 50}, true},
		{"1%", 1000, []int32{10, 10, 10, 10, 10, 10, 10, 10}, false},
		{"a moment's outage", 1000, []int32{0, 0, 500, 500, 0}, false},
		{"needless retransmissions", 16, []int32{2, -2, 2, -2, 2, -2}, false},
		{"loss that has ended", 16, []int32{4, 4, 4, 4, 0, 0, 0, 0, 0, 0}, false},
	} {
		var meter LossMeter
		var lossy []string
		for _, lost := range test.lost {
			lossy = meter.Record(map[string]Packets{"a": {test.sent, lost}, "b": {Sent: test.sent}})
		}
		if test.lossy != (len(lossy) > 0) || len(lossy) > 1 {
			t.Errorf("%s: %v", test.name, lossy)
		}
	}
}

func TestDroppingShowsAtOnceAndFadesSoon(t *testing.T) {
	var meter LossMeter
	for i, step := range []struct {
		lost     int32
		dropping bool
	}{{0, false}, {10, false}, {0, false}, {150, true}, {0, true}, {0, false}} {
		meter.Record(map[string]Packets{"a": {1000, step.lost}, "b": {Sent: 1000}})
		if got := meter.Dropping(); step.dropping != (len(got) > 0) || len(got) > 1 {
			t.Errorf("after sample %d: %v", i, got)
		}
	}
}
