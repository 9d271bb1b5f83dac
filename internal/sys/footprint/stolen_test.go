package footprint

import (
	"testing"
	"time"
)

func TestStolenTimeIsThatOfTheAverageCore(t *testing.T) {
	for stat, want := range map[string]time.Duration{
		"cpu  1 2 3 4 5 6 7 600 9 10\ncpu0 1 2 3 4 5 6 7 600 9 10\ncpu1 0 0 0 0 0 0 0 0 0 0\nintr 5\n": 3 * time.Second,
		"cpu  1 2 3 4\ncpu0 1 2 3 4\n": 0,
		"":                             0,
	} {
		if got := stolenIn(stat); got != want {
			t.Errorf("%q gives %v, want %v", stat, got, want)
		}
	}
}
