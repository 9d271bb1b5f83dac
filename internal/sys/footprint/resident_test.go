package footprint

import "testing"

func TestResidentBytes(t *testing.T) {
	if resident, err := ResidentBytes(); err != nil || resident < 1<<20 {
		t.Errorf("%d bytes are resident: %v", resident, err)
	}
}
