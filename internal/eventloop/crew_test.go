package eventloop

import "testing"

func TestTheCrewSettlesOnOneSizeForALoad(t *testing.T) {
	for busy, want := range map[float64]int{0.75: 1, 0.9: 2, 1.5: 2, 1.7: 3, 4: 7, 20: 16} {
		for _, from := range []int{1, 16} {
			c := crew{cores: 16, size: from}
			for window := range 20 {
				if c.resize(busy); window >= 10 && c.size != want {
					t.Fatalf("with %v busy, a crew of %d became %d, want %d", busy, from, c.size, want)
				}
			}
		}
	}
}
