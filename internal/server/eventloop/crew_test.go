package eventloop

import (
	"testing"
	"time"
)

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

func TestOnlyPatientWorkWaitsLongerForAHelper(t *testing.T) {
	for _, c := range []struct {
		size          int
		now, waiting  time.Duration
		patient, want bool
	}{
		{smallCrew, 0, worthAWake, false, true},
		{smallCrew, 0, worthAWake, true, false},
		{smallCrew + 1, 0, worthAWake, true, true},
		{smallCrew, 0, timeSlice, true, true},
		{1, helpAfter, 0, false, true},
		{1, helpAfter, 0, true, false},
		{1, helpAfterIfPatient, 0, true, true},
	} {
		workers := crew{cores: 16, size: c.size}
		workers.noteIdle(0)
		if workers.wantsAnother(c.now, 1, c.waiting, c.patient) != c.want {
			t.Errorf("%+v: the crew decided otherwise", c)
		}
	}
}

func TestAHalfBusyWorkerGetsHelpWithABurstOfPatientWork(t *testing.T) {
	for _, c := range []struct {
		cores, working int
		busy           float64
		waiting        time.Duration
		patient, want  bool
	}{
		{4, 1, 0.7, timeSlice, true, true},
		{4, 1, 0.7, timeSlice / 2, true, false},
		{4, 1, 0.3, timeSlice, true, false},
		{4, 1, 0.7, timeSlice, false, false},
		{4, 2, 0.7, 4 * timeSlice, true, false},
		{3, 1, 0.7, timeSlice, true, false},
	} {
		workers := crew{cores: c.cores, size: 1}
		workers.resize(c.busy)
		workers.noteIdle(0)
		if workers.wantsAnother(0, c.working, c.waiting, c.patient) != c.want {
			t.Errorf("%+v: the crew decided otherwise", c)
		}
	}
}
