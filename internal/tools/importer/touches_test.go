package importer

import (
	"testing"
	"time"
)

func TestADeletionIsNotUndoneOnceItsDeadlineHasPassed(t *testing.T) {
	s := newSides(t)
	f := s.follow()
	f.reach(Safe)
	f.stop()
	// A slow machine gets more time, until the deletions have come before the deadline.
	for life := time.Second; s.picket.Exists(t.Context(), "ranout").Val() == 0; life *= 2 {
		soon := member{deadline: time.Now().Add(life).UnixMilli()}
		fields := map[string]member{"sword": {deadline: noDeadline}, "pass": soon}
		s.run(s.picket, "DEL spent", "DEL used", "DEL unused")
		s.writeAndDie(&contents{key: "spent", deadline: soon.deadline}, &contents{key: "ranout", deadline: soon.deadline},
			hashOf("used", fields), hashOf("unused", fields))
		s.run(s.picket, "DEL spent", "HDEL used pass")
	}
	s.await(func() bool { return s.picket.Exists(t.Context(), "ranout").Val() == 0 })
	s.run(s.redis, "SET spent 1", "SET ranout 1", "HSET used pass 1", "HSET unused pass 1")
	want := s.dump(s.redis)
	want["used"] = s.dump(s.picket)["used"]
	delete(want, "spent")
	s.setFence(fenceHeight)
	for range 2 {
		f = s.follow()
		s.await(func() bool { return f.status.Load().State >= Incomplete })
		if status, _ := f.stop(); status.LeftOut != 2 {
			t.Error(status)
		}
		s.expectInPicket(want)
	}
}
