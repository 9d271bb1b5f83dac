package importer

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"
)

// evictAll leaves the server with no limit, and with the policy that it had.
func (s *sides) evictAll(r *redis.Client) {
	policy := r.ConfigGet(s.Context(), "maxmemory-policy").Val()["maxmemory-policy"]
	s.run(r, "CONFIG SET maxmemory-policy allkeys-random maxmemory 1")
	s.await(func() bool { return r.DBSize(s.Context()).Val() == 0 })
	s.run(r, "CONFIG SET maxmemory 0 maxmemory-policy "+policy)
}

func TestAResetHidesNoEviction(t *testing.T) {
	for policy, isSeen := range map[string]bool{"allkeys-lru": false, "noeviction": true} {
		t.Run(policy, func(t *testing.T) {
			s := newSides(t, "--maxmemory-policy", policy)
			s.run(s.redis, "SET wallet 1")
			want, f := s.dump(s.redis), s.follow()
			f.reach(Safe)
			if !isSeen {
				f.stop()
			}
			if s.evictAll(s.redis); isSeen {
				f.expectUnproved(want)
			}
			s.run(s.redis, "CONFIG RESETSTAT")
			s.follow().expectUnproved(want)
		})
	}
}

func TestAResetThatCanHideNothingStopsNoFollower(t *testing.T) {
	for _, policy := range []string{"allkeys-lru", "noeviction"} {
		t.Run(policy, func(t *testing.T) {
			s := newSides(t, "--maxmemory-policy", policy)
			for run := range 3 {
				if s.run(s.redis, "INCR wallet"); run == 0 || policy == "noeviction" {
					s.run(s.redis, "CONFIG RESETSTAT")
				}
				f := s.follow()
				f.reach(Safe)
				f.stop()
				s.expectInPicket(s.dump(s.redis))
			}
		})
	}
}

func TestAReplicaHidesNoEvictionOfItsMaster(t *testing.T) {
	s := newSides(t, "--repl-diskless-sync-delay", "0")
	s.run(s.redis, "SET wallet 1")
	s.Source.InitAddress = []string{s.startReplica("6381", "6380").Options().Addr}
	evict := sync.OnceFunc(func() { s.evictAll(s.redis) })
	s.Progress = func(_, _ int64) { evict() }
	if _, err := Run(t.Context(), s.Options); !errors.Is(err, errEvicted) {
		t.Fatalf("got %v", err)
	}
	_, err := Run(t.Context(), s.Options)
	s.idIn(err)
}

func TestAnHeirMayLackAnExpiry(t *testing.T) {
	s := newSides(t, "--repl-diskless-sync-delay", "0", "--repl-ping-replica-period", "9000", "--repl-timeout", "9999")
	s.run(s.redis, "SET wallet 1")
	heir := s.startReplica("6381", "6380")
	f := s.follow()
	f.reach(Safe)
	f.stop()
	s.run(heir, "REPLICAOF NO ONE", "INCR wallet")
	s.run(s.redis, "SET session 1 PX 1")
	s.await(func() bool { return s.redis.Exists(t.Context(), "session").Val() == 0 })
	s.copyAndDie("session")
	s.run(s.redis, "CONFIG SET masterauth wrong", fmt.Sprintln("REPLICAOF", s.host, 6381))
	s.follow().reach(Safe)
	s.expectInPicket(s.dump(heir))
}

func TestAnHeirsResetHidesNoEviction(t *testing.T) {
	s := newSides(t, "--repl-diskless-sync-delay", "0", "--repl-ping-replica-period", "9000", "--repl-timeout", "9999")
	s.run(s.redis, "SET wallet 1")
	heir := s.startReplica("6381", "6380")
	want, f := s.dump(s.redis), s.follow()
	f.reach(Safe)
	f.stop()
	s.run(heir, "REPLICAOF NO ONE")
	s.run(s.redis, fmt.Sprintln("REPLICAOF", s.host, 6381))
	s.evictAll(heir)
	s.run(heir, "CONFIG RESETSTAT")
	s.follow().expectUnproved(want)
}
