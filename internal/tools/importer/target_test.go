package importer

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestAKeyThatPicketHasIsCompared(t *testing.T) {
	s := newSides(t)
	s.run(s.redis, "SADD half a b", "SADD whole a b", "SET timed 1 EX 9000")
	s.run(s.picket, "SADD half a", "SADD whole a b", "SET timed 1")
	if got := s.finish().Counts; got != (Counts{Present: 3, Differing: 2}) {
		t.Errorf("the import came to %+v", got)
	}
}

func TestARoughDeadlineIsNoDifference(t *testing.T) {
	held := &contents{deadline: 4e12}
	for by, same := range map[int64]bool{1: true, -1: true, 1000: false} {
		read := &contents{deadline: held.deadline + by, roughDeadline: true}
		if read.alignDeadline(held); read.equal(held) != same {
			t.Errorf("%d ms apart: equal is %t", by, !same)
		}
	}
}

func TestAListedKeyThatAClientEmptiesStaysEmpty(t *testing.T) {
	s := newSides(t)
	s.run(s.redis, "SADD bag a b", "SADD foreign a b")
	for _, spending := range [][]string{{"SADD foreign a"}, {"SREM bag a"}, {"SREM bag b", "SREM foreign a"}, nil} {
		s.run(s.picket, spending...)
		f := s.follow()
		f.reach(Incomplete)
		f.stop()
	}
	s.expectInPicket(nil)
}

func TestWithoutTheFeedADeletionDoesNotPassForAnExpiry(t *testing.T) {
	s := newSides(t)
	s.usePicket(cluster.Config{Managers: 1, Settings: view.Settings{Chains: 1, Replicas: 1}, Prepare: func(p *cluster.Process) {
		if p.Name == "n1" {
			p.Argv = append(p.Argv, "--feed-retention=0")
		}
	}})
	f := s.follow()
	f.reach(Safe)
	f.stop()
	s.writeAndDie(&contents{key: "pass", deadline: 5})
	s.run(s.picket, "SET pass 1", "DEL pass")
	s.run(s.redis, "SET pass 1")
	s.follow().reach(Incomplete)
	s.expectInPicket(nil)
}

func TestAFollowerReadsChainsThatItsNodeLacks(t *testing.T) {
	s := newSides(t)
	s.usePicket(cluster.Config{Managers: 1, Nodes: 2, Settings: view.Settings{Chains: 2, Replicas: 1}})
	s.reported = func(status Status) {
		if strings.Contains(status.String(), "MOVED") {
			t.Error(status)
		}
	}
	s.repeat(s.redis, 400, "'SET', 'wallet' .. i, 100")
	f := s.follow()
	for i := range 4 {
		f.reach(Safe)
		s.run(s.redis, fmt.Sprint("INCR wallet", i))
	}
	f.reach(Safe)
}

func TestAKeyWithNoNameIsFollowed(t *testing.T) {
	s := newSides(t)
	f := s.follow()
	for _, request := range [][]any{{"INCR", ""}, {"INCR", ""}, {"DEL", ""}, {"HSET", "", "a", ""}, {"HSET", "", "a", 2}} {
		must(t, s.redis.Do(t.Context(), request...).Err())
		f.reach(Safe)
		s.expectInPicket(s.dump(s.redis))
	}
}

func TestTheGivenNodeMayGoBeforeTheFirstComparison(t *testing.T) {
	s := newSides(t)
	s.usePicket(cluster.Config{Managers: 1, Nodes: 2, Settings: view.Settings{Chains: 2, Replicas: 1}})
	s.run(s.redis, "SET wallet 1")
	s.finish()
	given, isGone := s.Picket.InitAddress[0], new(atomic.Bool)
	s.Picket.InitAddress = []string{given}
	s.Picket.DialCtxFn = func(ctx context.Context, addr string, dialer *net.Dialer, _ *tls.Config) (net.Conn, error) {
		if addr == given && isGone.Load() {
			return nil, syscall.ECONNREFUSED
		}
		return dialer.DialContext(ctx, "tcp", addr)
	}
	s.Progress = func(_, _ int64) { isGone.Store(true) }
	if got := s.finish().Counts; got != (Counts{Present: 1}) {
		t.Errorf("the import came to %+v", got)
	}
}
