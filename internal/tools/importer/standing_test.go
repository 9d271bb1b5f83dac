package importer

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"
)

// evictAll leaves the source empty, with its settings as they were.
func (s *sides) evictAll() {
	s.run(s.redis, "CONFIG SET maxmemory-policy allkeys-lru maxmemory 1")
	s.await(func() bool { return s.redis.DBSize(s.Context()).Val() == 0 })
	s.run(s.redis, "CONFIG SET maxmemory-policy noeviction maxmemory 0")
}

// hideInStatistics resets them, and then raises their totals.
func (s *sides) hideInStatistics() {
	s.run(s.redis, "CONFIG RESETSTAT")
	s.repeat(s.redis, 20_000, "'PING'")
}

// Each of these takes the key {ann}a from the source, though no client has deleted it, and then puts back all that it can.
var (
	mishapsAlone = map[string]func(s *sides, _ *redis.Client){
		"a restart":         func(s *sides, _ *redis.Client) { s.restartRedis() },
		"a flush":           func(s *sides, _ *redis.Client) { s.run(s.redis, "FLUSHALL") },
		"an eviction":       func(s *sides, _ *redis.Client) { s.evictAll() },
		"a hidden eviction": func(s *sides, _ *redis.Client) { s.evictAll(); s.hideInStatistics() },
		"a swap":            func(s *sides, _ *redis.Client) { s.run(s.redis, "SWAPDB 0 1") },
		"a hidden swap":     func(s *sides, _ *redis.Client) { s.run(s.redis, "SWAPDB 0 1"); s.hideInStatistics() },
		"an old file":       func(s *sides, _ *redis.Client) { s.run(s.redis, "DEBUG RELOAD NOSAVE") },
		"a while as replica": func(s *sides, _ *redis.Client) {
			s.startRedis("6381", "--repl-diskless-sync-delay", "0")
			s.run(s.redis, fmt.Sprintln("REPLICAOF", s.host, 6381))
			s.await(func() bool { return s.redis.InfoMap(s.Context()).Item("Replication", "master_link_status") == "up" })
			s.run(s.redis, "REPLICAOF NO ONE")
		},
	}
	mishapsInCluster = map[string]func(s *sides, other *redis.Client){
		"a dropped slot": func(s *sides, other *redis.Client) {
			s.run(other, s.setSlot("ann", "NODE", other))
			s.await(func() bool { return s.redis.DBSize(s.Context()).Val() == 0 })
			s.run(other, s.setSlot("ann", "NODE", s.redis))
			// A claim that is still under way would take the slot again, and each master would name the other for good.
			sent := s.clusterMessages(other, "sent")
			s.await(func() bool { return s.clusterMessages(s.redis, "received") >= sent })
			s.run(s.redis, s.setSlot("ann", "NODE", s.redis))
			must(s, s.redis.Exists(s.Context(), "{ann}a").Err())
		},
		"a move that is called off": (*sides).abandonMove,
		"a hidden move": func(s *sides, other *redis.Client) {
			s.abandonMove(other)
			s.run(other, "CONFIG RESETSTAT")
			s.hideInStatistics()
		},
	}
)

func (s *sides) abandonMove(other *redis.Client) {
	s.run(other, s.setSlot("ann", "IMPORTING", s.redis))
	s.run(s.redis, s.setSlot("ann", "MIGRATING", other), fmt.Sprintln("MIGRATE", s.host, "6381 {ann}a 0 60000"))
	stable := fmt.Sprintln("CLUSTER SETSLOT", s.redis.ClusterKeySlot(s.Context(), "ann").Val(), "STABLE")
	s.run(s.redis, stable)
	s.run(other, stable)
}

func eachMishap(t *testing.T, test func(s *sides, mishap func())) {
	for name, mishap := range mishapsAlone {
		t.Run(name, func(t *testing.T) {
			s := newSides(t, "--enable-debug-command", "yes")
			s.run(s.redis, "SAVE", "MSET {ann}a 1 {ann}b 1")
			test(s, func() { mishap(s, nil) })
		})
	}
	for name, mishap := range mishapsInCluster {
		t.Run(name, func(t *testing.T) {
			s, other := newCluster(t)
			test(s, func() { mishap(s, other) })
		})
	}
}

// The follower has heard the key's name before the mishap, and reads the key after it.
//
//ci:long
func TestNoReadAfterAMishapShowsAKeyAsDeleted(t *testing.T) {
	eachMishap(t, func(s *sides, mishap func()) {
		s.hideInStatistics() // A second reset must show too.
		src, err := openMarked(s.Context(), s.Source)
		must(s, err)
		defer src.close()
		changes, err := startWatch(s.Context(), src)
		must(s, err)
		defer changes.close()
		must(s, src.beginReads(s.Context(), []string{"{ann}a"})[0].err)
		mishap()
		for range 2 { // The first read may only find its connection broken.
			if err := src.beginReads(s.Context(), []string{"{ann}a"})[0].err; err == nil || errors.Is(err, errVanished) {
				s.Errorf("got %v", err)
			}
		}
	})
}

//ci:long
func TestAnyMishapEndsTheRunAndTheNextOneAsks(t *testing.T) {
	eachMishap(t, func(s *sides, mishap func()) {
		// A report holds the follower up, so that it sees nothing of the mishap but its end.
		held, release := make(chan struct{}), make(chan struct{})
		hold := sync.OnceFunc(func() { close(held); <-release })
		s.reported = func(status Status) {
			if status.State == Following && !status.Through.IsZero() {
				hold()
			}
		}
		want, f := s.dump(s.redis), s.follow()
		<-held
		func() { defer close(release); mishap() }()
		f.expectEnd(want)
		s.await(func() bool {
			src, err := openSource(s.Context(), s.Source)
			if err == nil {
				src.close()
			}
			return err == nil
		})
		s.expectToBeAsked()
	})
}

func TestASecondResetThatLooksLikeTheFirstShows(t *testing.T) {
	s := newSides(t)
	trace := func() string {
		s.run(s.redis, "CONFIG RESETSTAT")
		return infoIn(s.redis.Info(t.Context(), "commandstats").Val())["cmdstat_config|resetstat"]
	}
	s.await(func() bool {
		first := trace()
		src, err := openMarked(t.Context(), s.Source)
		must(t, err)
		defer src.close()
		for range 100 {
			if trace() == first {
				if _, err := src.shards[0].scan(t.Context()); err != errSourceChanged {
					t.Errorf("got %v", err)
				}
				return true
			}
		}
		return false
	})
}

// Valkey 9 names a flushed slot's keys as if clients had deleted them, and only this line tells otherwise.
func TestTheFlushOfOneSlotChangesTheStanding(t *testing.T) {
	const line = "cmdstat_cluster|flushslot:calls=1,usec=97,usec_per_call=97.00,rejected_calls=0,failed_calls=0"
	if slices.Equal(factsIn(infoIn("")), factsIn(infoIn(line))) {
		t.Error("the standing is as before")
	}
}

func TestASourceThatMayEvictIsRefused(t *testing.T) {
	s := newSides(t, "--maxmemory-policy", "volatile-lru")
	s.run(s.redis, "SET wallet 1")
	f := s.follow()
	f.reach(Safe) // It has no limit.
	s.run(s.redis, "CONFIG SET maxmemory 1gb")
	f.expectRefusal("noeviction")
	s.follow().expectRefusal("noeviction")
	if _, err := Run(t.Context(), s.Options); !strings.Contains(fmt.Sprint(err), "noeviction") {
		t.Errorf("got %v", err)
	}
}

func TestANewReplicaOrARefusedFlushEndsNoRun(t *testing.T) {
	s := newSides(t, "--repl-diskless-sync-delay", "0")
	s.run(s.redis, "SET wallet 1")
	f := s.follow()
	f.reach(Safe)
	replica := s.startReplica("6381", "6380")
	f.reach(Safe)
	replica.ShutdownNoSave(t.Context())
	s.setFence(fenceHeight)
	if s.redis.FlushAll(t.Context()).Err() == nil {
		t.Fatal("the fence lets a flush through")
	}
	s.setFence(0)
	s.run(s.redis, "DEL wallet")
	f.reach(Safe)
	s.expectInPicket(nil)
}
