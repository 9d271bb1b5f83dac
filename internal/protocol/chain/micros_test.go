package chain

import (
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

func TestMicrosecondsRiseWithinAMillisecondAndNeverLeaveIt(t *testing.T) {
	var m micros
	for i := range int64(1200) {
		if got := m.next(5); got != min(i, 999) {
			t.Fatalf("write %d has %d", i, got)
		}
	}
	if got := m.next(6); got != 0 {
		t.Errorf("the next millisecond begins at %d", got)
	}
}

func TestMicrosecondsGoOnInAMillisecondThatComesAgain(t *testing.T) {
	var m micros
	for i, step := range [][2]int64{{1000, 0}, {1000, 1}, {1041, 0}, {1000, 2}, {1001, 0}, {1041, 1}, {1256, 0}, {1041, 2}, {1041 + 2560, 0}} {
		if got := m.next(kv.Timestamp(step[0])); got != step[1] {
			t.Errorf("write %d has %d, want %d", i, got, step[1])
		}
	}
}
