package importer

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
)

func (s *sides) leaveRedis(freeBytes int) {
	used, err := strconv.Atoi(s.redis.InfoMap(s.Context(), "memory").Item("Memory", "used_memory"))
	must(s, err)
	s.run(s.redis, fmt.Sprint("CONFIG SET maxmemory ", used+freeBytes))
}

func TestReadingEvictsNoKey(t *testing.T) {
	s := newSides(t, "--maxmemory-policy", "allkeys-lru")
	s.Options.Parallel = 4096
	s.repeat(s.redis, 40, "'SET', 'save' .. i, string.rep('x', 200000)")
	s.repeat(s.redis, 40, "'HSET', 'world' .. i, 'map', string.rep('x', 200000)")
	for _, c := range []struct {
		free int
		want error
	}{{1 << 20, errNoHeadroom}, {5 << 20, nil}} {
		s.leaveRedis(c.free)
		_, err := Run(t.Context(), s.Options)
		if left := s.redis.DBSize(t.Context()).Val(); left != 80 || !errors.Is(err, c.want) {
			t.Fatalf("with %d bytes free, Redis has %d keys left: %v", c.free, left, err)
		}
	}
	if got := s.picket.DBSize(t.Context()).Val(); got != 80 {
		t.Errorf("Picket has %d keys", got)
	}
}

func TestAnEvictedKeyStaysInPicket(t *testing.T) {
	s := newSides(t, "--maxmemory-policy", "allkeys-lru", "--maxmemory", "100mb")
	s.run(s.redis, "SET wallet 1")
	want := s.dump(s.redis)
	f := s.follow()
	f.reach(Safe)
	s.run(s.redis, "CONFIG SET maxmemory 1")
	s.await(func() bool { return s.redis.DBSize(t.Context()).Val() == 0 })
	s.run(s.redis, "CONFIG SET maxmemory 100mb")
	f.expectUnproved(want)
}
