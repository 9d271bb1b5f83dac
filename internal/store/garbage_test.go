package store

import "testing"

func TestOnlyASmallStoreMayHoldMoreGarbage(t *testing.T) {
	for blobBytes, want := range map[uint64]float64{0: mostGarbage, 1 << 20: mostGarbage, 2 * spareGarbage: 0.5, 1 << 40: leastGarbage} {
		var g garbage
		if g.blobBytes.Store(blobBytes); g.allowed() != want {
			t.Errorf("%d bytes may be %v garbage, want %v", blobBytes, g.allowed(), want)
		}
	}
}
