package importer

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"
)

func (f *following) expectUnfenced(saying string) {
	f.Helper()
	if status := f.verdict(); status.State != Following || !strings.Contains(status.String(), saying) || strings.Contains(status.String(), "safe") {
		f.Fatal(status)
	}
}

func TestOnlyAFenceOnEveryMasterIsSafe(t *testing.T) {
	s, other := newCluster(t)
	f := s.follow()
	f.expectUnfenced("still takes writes")
	s.run(s.redis, "CONFIG SET min-replicas-to-write 99")
	f.expectUnfenced(other.Options().Addr + " still takes writes")
	s.run(other, "CONFIG SET min-replicas-max-lag 0 min-replicas-to-write 99") // That turns the setting off.
	f.expectUnfenced(other.Options().Addr + " still takes writes")
	s.run(other, "CONFIG SET min-replicas-max-lag 10")
	f.reach(Safe)
	if status, err := f.stop(); status.State != Following || err != nil {
		t.Errorf("with the fence lifted, it ended with %v, and %v", status, err)
	}
}

func TestEveryWriteBeforeTheFenceIsInPicketOnceItIsSafe(t *testing.T) {
	s := newSides(t)
	f := s.follow()
	for range 3 {
		var writers sync.WaitGroup
		for _, key := range []string{"a", "b", "c", "d"} {
			writers.Go(func() {
				for s.redis.Eval(t.Context(), "return redis.call('INCR', KEYS[1])", []string{key}).Err() == nil {
				}
			})
		}
		f.expectUnfenced("still takes writes")
		s.setFence(fenceHeight)
		s.await(func() bool { return f.status.Load().State == Safe }) // It is the very first such verdict.
		got := s.dump(s.picket)
		writers.Wait()
		for key, want := range s.dump(s.redis) {
			if got[key] != want {
				t.Fatalf("%s was %s, want %s", key, got[key], want)
			}
		}
		s.setFence(0)
	}
}

// The old master refuses writes by itself, since it has lost its replica.
func TestASourcesEverydaySettingIsNoFence(t *testing.T) {
	s := newSides(t, "--repl-diskless-sync-delay", "0")
	s.run(s.redis, "SET wallet 1", "CONFIG SET min-replicas-to-write 1", "ACL SETUSER managed on >secret ~* +@all -config")
	s.run(s.startReplica("6381", "6380"), "REPLICAOF NO ONE", "SET wallet 2")
	s.await(func() bool { return strings.Contains(s.redis.Info(t.Context()).Val(), "connected_slaves:0") })
	f := s.follow()
	f.expectUnfenced("has min-replicas-to-write 1")
	f.stop()
	s.Source.Username, s.Source.Password = "managed", "secret"
	s.follow().expectUnfenced("withholds CONFIG GET")
}

func TestWithoutConfigAnEmptyWriteFindsTheFence(t *testing.T) {
	s, other := newCluster(t)
	allow := func(rules string) {
		for _, master := range []*redis.Client{s.redis, other} {
			s.run(master, "ACL SETUSER managed "+rules)
		}
	}
	allow("on >secret ~* +@read +@connection -@dangerous +info +cluster|slots +cluster|nodes")
	s.Source.Username, s.Source.Password = "managed", "secret"
	f := s.follow()
	f.expectUnfenced("still takes writes")
	s.setFence(fenceHeight)
	f.expectUnfenced("allow CONFIG GET, or SETRANGE")
	allow("(~picket-import:* +setrange)")
	f.reach(Safe)
}

func TestASettingThatIsMetIsNoFence(t *testing.T) {
	s := newSides(t, "--repl-diskless-sync-delay", "0")
	s.run(s.redis, "SET wallet 1", "ACL SETUSER managed on >secret ~* +@all -config")
	s.startReplica("6381", "6380")
	s.await(func() bool { return strings.Contains(s.redis.Info(t.Context()).Val(), "state=online") })
	s.Source.Username, s.Source.Password = "managed", "secret"
	want, f := s.dump(s.redis), s.follow()
	f.expectUnfenced("still takes writes")
	s.run(s.redis, "CONFIG SET min-replicas-max-lag 9000 min-replicas-to-write 1")
	f.expectUnfenced("still takes writes")
	if got := s.dump(s.redis); len(got) != len(want) {
		t.Errorf("the probe has left %v", got)
	}
}

// The operator fences every server, and so also the old master, which still lists its replica.
func TestAReplicaThatIsPromotedEndsTheRun(t *testing.T) {
	s := newSides(t, "--repl-diskless-sync-delay", "0", "--repl-timeout", "9000")
	s.run(s.redis, "SET wallet 1")
	cut := s.startLink()
	replica := s.startReplica("6381", "6390")
	want, f := s.dump(s.redis), s.follow()
	f.reach(Safe)
	cut.Store(true)
	s.run(replica, "REPLICAOF NO ONE", "SET wallet 2")
	s.setFence(fenceHeight)
	if err := f.expectEnd(want); !errors.Is(err, errPromoted) {
		t.Errorf("got %v", err)
	}
}

// A proxy leaves the follower's connections with the fenced master, and leads new ones to a server that takes writes.
func TestAnAddressThatLeadsElsewhereEndsTheRun(t *testing.T) {
	s := newSides(t)
	other, isFlipped := s.startRedis("6381"), new(atomic.Bool)
	s.Source.DialCtxFn = func(ctx context.Context, addr string, dialer *net.Dialer, _ *tls.Config) (net.Conn, error) {
		if isFlipped.Load() {
			addr = other.Options().Addr
		}
		return dialer.DialContext(ctx, "tcp", addr)
	}
	s.run(s.redis, "SET wallet 1")
	want, f := s.dump(s.redis), s.follow()
	f.reach(Safe)
	s.setFence(fenceHeight)
	s.run(other, "SET wallet 2")
	isFlipped.Store(true)
	if err := f.expectEnd(want); !errors.Is(err, errSourceChanged) {
		t.Errorf("got %v", err)
	}
}

// Each verdict makes a new connection after its round, and that is when the fence is lifted.
func TestAFenceThatIsLiftedDuringARoundIsNotSafe(t *testing.T) {
	s := newSides(t)
	s.Source.DialCtxFn = func(ctx context.Context, addr string, dialer *net.Dialer, _ *tls.Config) (net.Conn, error) {
		s.redis.ConfigSet(ctx, "min-replicas-to-write", "0")
		return dialer.DialContext(ctx, "tcp", addr)
	}
	s.reported = func(status Status) {
		if status.State == Safe {
			t.Error(status)
		}
	}
	f := s.follow()
	f.verdict()
	for range 3 {
		s.setFence(fenceHeight)
		f.verdict()
	}
}
