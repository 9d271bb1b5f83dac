package manager

import (
	"testing"
	"time"
)

func TestTimersFollowTheDisk(t *testing.T) {
	const ms = time.Millisecond
	var timers timers
	now := time.Now()
	for _, step := range []struct{ after, took, follower, candidate time.Duration }{
		{0, 5 * ms, raftTimer, raftTimer},
		{0, 150 * ms, 1200 * ms, 1200 * ms},
		{time.Second, 5 * ms, 1200 * ms, 1200 * ms},
		{0, time.Minute, longestFollowerWait, longestCandidateWait},
		{rememberSlowWrite, 5 * ms, raftTimer, raftTimer},
	} {
		now = now.Add(step.after + step.took)
		timers.wrote(now.Add(-step.took), now)
		if follower, candidate := timers.waits(); follower != step.follower || candidate != step.candidate {
			t.Errorf("%+v: a follower waits %v and a candidate %v", step, follower, candidate)
		}
	}
}
