package pacer

import "testing"

func TestCopiesGiveWayOnlyToLatenessThatComesWithThem(t *testing.T) {
	var y Yield
	rate := y.Rate(new(Pacer), 800)
	copying := func(late uint64) float64 {
		for range 20 {
			rate()
			y.Note(1000, late)
		}
		return rate()
	}
	for range 50 {
		y.Note(1000, 40) // as where every write crosses an ocean
	}
	for _, step := range []struct{ late, want uint64 }{{50, 800}, {200, 100}, {50, 800}} {
		if got := copying(step.late); got != float64(step.want) {
			t.Errorf("with %d in 1,000 late, the rate is %v and not %d", step.late, got, step.want)
		}
	}
}
