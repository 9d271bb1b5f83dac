package pace

import (
	"testing"
	"time"
)

func TestAQuickDiskLeavesEntriesLongerToArrive(t *testing.T) {
	const round, ms = 8 * LongestBeat, time.Millisecond
	s, now := NewSchedule(round), someDay
	for _, c := range []struct {
		usual, slow time.Duration
		slowOneIn   int
		syncAt      time.Duration
	}{
		{ms / 2, ms / 2, 1, 6 * LongestBeat},
		{3 * ms, 3 * ms, 1, 3 * LongestBeat},
		{2 * ms, 2 * ms, 1, 4 * LongestBeat},
		{ms / 2, 4 * ms, 5, 3 * LongestBeat},
		{ms / 2, 4 * ms, 100, 6 * LongestBeat},
	} {
		syncs := 0
		for end := now + 5*time.Second; now < end; now += max(s.Rest(now), 1) {
			_, sync := s.Beat(now)
			s.NoteWrites(now, 10)
			s.Exchange(now, false)
			if !sync {
				continue
			}
			if now > end-time.Second && now%round != c.syncAt {
				t.Fatalf("%+v: a sync began %v into its round", c, now%round)
			}
			took := c.usual
			if syncs++; syncs%c.slowOneIn == 0 {
				took = c.slow
			}
			s.NoteSync(now + took)
		}
		if syncs < 700 {
			t.Errorf("%+v: 1,000 rounds had %d syncs", c, syncs)
		}
	}
}
