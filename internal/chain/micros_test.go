package chain

import "testing"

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
