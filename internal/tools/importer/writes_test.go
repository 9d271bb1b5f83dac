package importer

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

func TestAPlainImportFailsIfTheSourceIsWrittenTo(t *testing.T) {
	s := newSides(t)
	s.run(s.redis, "SET wallet 1")
	other := redis.NewClient(&redis.Options{Addr: s.redis.Options().Addr, DB: 1})
	defer other.Close()
	for _, writer := range []*redis.Client{s.redis, other} {
		s.Progress = func(_, _ int64) { writer.Incr(t.Context(), "wallet") }
		s.OtherWriters = writer == other
		if _, err := Run(t.Context(), s.Options); s.OtherWriters && err != nil || !s.OtherWriters && !errors.As(err, new(Refusal)) {
			t.Errorf("with other writers %t: %v", s.OtherWriters, err)
		}
	}
}

func TestAWriteBetweenTwoRunsHidesNoKey(t *testing.T) {
	s := newSides(t)
	s.repeat(s.redis, wallets, "'SET', 'wallet' .. i, 100")
	s.interruptAfterAPage()
	stale := s.picket.DBSize(t.Context()).Val()
	s.repeat(s.redis, 2*wallets, "'SET', 'wallet' .. i, 500")
	if got := s.finish().Counts; got != (Counts{Copied: 2*wallets - stale, Present: stale, Differing: stale}) {
		t.Errorf("%d keys are stale, and the import came to %+v", stale, got)
	}
}

func TestAnImportFromAReplicaFailsForAWriteAndNotForAnExpiry(t *testing.T) {
	s := newSides(t, "--repl-diskless-sync-delay", "0", "--enable-debug-command", "yes")
	s.run(s.redis, "SET wallet 1", "DEBUG SET-ACTIVE-EXPIRE 0")
	s.Source.InitAddress = []string{s.startReplica("6381", "6380").Options().Addr}
	s.run(s.redis, "SET session 1 PX 1")
	s.Progress = func(_, _ int64) { s.await(func() bool { return s.redis.Exists(t.Context(), "session").Val() == 0 }) }
	s.finish()
	s.Progress = func(_, _ int64) { s.redis.Del(t.Context(), "wallet") }
	if _, err := Run(t.Context(), s.Options); !errors.As(err, new(Refusal)) {
		t.Errorf("got %v", err)
	}
}

func TestTheAdviceAfterAWriteCoversDeletedKeys(t *testing.T) {
	s := newSides(t)
	s.run(s.redis, "SET coupon 1")
	s.Progress = func(more, _ int64) {
		if more > 0 {
			s.redis.Del(t.Context(), "coupon")
		}
	}
	if _, err := Run(t.Context(), s.Options); !strings.Contains(fmt.Sprint(err), "delete the imported keys in Picket") {
		t.Errorf("got %v", err)
	}
}
