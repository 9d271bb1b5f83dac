package pace

import (
	"testing"
	"time"
)

func TestTheSyncWaitsForDistantEntriesAsFarAsTheDiskAllows(t *testing.T) {
	const round, ms = 8 * LongestBeat, time.Millisecond
	s, now := NewSchedule(round), someDay
	for _, c := range []struct {
		hop, usual, slow time.Duration
		slowOneIn        int
		syncAt           time.Duration
	}{
		{ms / 10, ms / 2, ms / 2, 1, 3 * LongestBeat},
		{2 * ms, ms / 2, ms / 2, 1, 6 * LongestBeat},
		{2 * ms, 3 * ms, 3 * ms, 1, 3 * LongestBeat},
		{2 * ms, 2 * ms, 2 * ms, 1, 4 * LongestBeat},
		{2 * ms, ms / 2, 4 * ms, 5, 3 * LongestBeat},
		{2 * ms, ms / 2, 4 * ms, 100, 6 * LongestBeat},
		{round - ms/10, ms / 2, ms / 2, 1, 3 * LongestBeat},
	} {
		syncs := 0
		for end := now + 5*time.Second; now < end; now += max(s.Rest(now), 1) {
			_, sync := s.Beat(now)
			s.NoteWrites(now, 10*int(max(s.Rest(now), 0)/LongestBeat))
			if s.Exchange(now, false) {
				s.NoteHop(c.hop)
				s.NoteWrites(now, 10*int(s.Rest(now)/LongestBeat-1))
			}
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
