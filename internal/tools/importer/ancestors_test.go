package importer

import (
	"fmt"
	"testing"
)

func TestAFailoverHidesNoEviction(t *testing.T) {
	for name, c := range map[string]struct {
		policy                 string
		evicts, isSeen, isGone bool
	}{
		"seen by the follower":    {"noeviction", true, true, true},
		"told by the old master":  {"allkeys-lru", true, false, false},
		"with nobody left to ask": {"allkeys-lru", true, false, true},
		"no eviction":             {"allkeys-lru", false, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSides(t, "--maxmemory-policy", c.policy, "--repl-diskless-sync-delay", "0")
			s.run(s.redis, "SET wallet 1")
			heir := s.startReplica("6381", "6380")
			want, f := s.dump(s.redis), s.follow()
			f.reach(Safe)
			if !c.isSeen {
				f.stop()
			}
			if c.evicts {
				s.evictAll(s.redis)
			} else {
				s.run(s.redis, "DEL wallet")
			}
			if c.isSeen {
				f.expectUnproved(want)
			}
			s.await(func() bool { return heir.DBSize(t.Context()).Val() == 0 })
			if s.run(heir, "REPLICAOF NO ONE"); c.isGone {
				s.restartRedis()
			}
			s.run(s.redis, fmt.Sprintln("REPLICAOF", s.host, 6381))
			if f = s.follow(); c.evicts {
				f.expectUnproved(want)
			} else {
				s.await(func() bool { return len(s.dump(s.picket)) == 0 })
			}
		})
	}
}

func TestOnlyACountThatFallsShowsAReset(t *testing.T) {
	look := func(process string, failedScans, commands int) history {
		return history{Process: process, Stream: process, parent: "old", partedAt: 1, evictions: evictionsIn(map[string]string{"maxmemory_policy": "volatile-lru",
			"cmdstat_scan": fmt.Sprint("calls=900,failed_calls=", failedScans), "total_commands_processed": fmt.Sprint(commands)})}
	}
	for name, c := range map[string]struct {
		now  history
		want bool
	}{
		"a client's failed SCAN":           {look("old", 501, 9001), true},
		"an heir with a seal":              {look("heir", 7, 80), true},
		"a reset":                          {look("old", 0, 9001), false},
		"a reset, and then a greater seal": {look("old", 700, 800), false},
	} {
		if got := c.now.continues(look("old", 500, 9000)); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
