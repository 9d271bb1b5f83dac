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
			lossy = meter.record(map[string]sample{"a": {test.sent, lost}, "b": {sent: test.sent}})
		}
		if test.lossy != (len(lossy) > 0) || len(lossy) > 1 {
			t.Errorf("%s: %v", test.name, lossy)
		}
	}
}
