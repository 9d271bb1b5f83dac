package footprint

import "testing"

func TestHeapGivesWayToOtherMemoryUpToAPoint(t *testing.T) {
	const mb = 1 << 20
	for outside, want := range map[int64]int64{0: 1000, 404: 1000, 470: 936, 5000: 808} {
		if got := squeezed(1000*mb, 1500*mb, outside*mb); got != want*mb {
			t.Errorf("with %d MB outside it, the heap may have %d MB, want %d", outside, got/mb, want)
		}
	}
	if resident, err := ResidentBytes(); err != nil || resident < mb {
		t.Errorf("%d bytes are resident: %v", resident, err)
	}
}
