package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
)

func TestAWriteInPicketEndsTheSafetyAndIsNotUndone(t *testing.T) {
	s := newSides(t)
	s.Replace = true
	s.run(s.redis, "MSET bought 1 spent 1")
	f := s.follow()
	f.reach(Safe)
	s.run(s.picket, "SET theirs 1")
	f.reach(Safe)
	for _, writes := range [][]string{{"INCR bought", "DEL spent"}, {"DEL bought"}} {
		s.run(s.picket, writes...)
		if status := f.reach(Incomplete); status.LeftOut != 2 {
			t.Error(status)
		}
	}
	s.run(s.picket, "MSET bought 1", "MSET spent 1")
	f.reach(Safe)
}

// The follower may be killed after any of a large key's TXNs.
func TestEachPartOfALargeKeyHasItsSum(t *testing.T) {
	s, ctx := newSides(t), t.Context()
	read := func(r *redis.Client) *contents {
		side, err := dialShard(ctx, rueidis.ClientOption{}, r.Options().Addr)
		must(t, err)
		defer side.conn.Close()
		side.anyProcess = true
		c, err := side.read(ctx, side.beginReads(ctx, []string{"k"})[0], func(int) error { return nil })
		must(t, err)
		return c
	}
	s.run(s.picket, "SET k 1")
	for round, call := range []string{"'HSET', 'k', i", "'HSET', 'k', i + 4", "'XADD', 'k', i, 'n'", "'XADD', 'k', i + 12, 'n'"} {
		s.run(s.redis, []string{"DEL k", "DEL k", "DEL k", "XTRIM k MAXLEN 3"}[round])
		s.repeat(s.redis, 12, fmt.Sprintf("%s, string.rep('%d', 200000)", call, round))
		s.run(s.redis, fmt.Sprint("EXPIRE k ", 9000+round))
		parts := 0
		for txn, sum := range differenceOf("k", read(s.picket), read(s.redis)).txns() {
			must(t, commit(ctx, s.Target, txn))
			if parts++; read(s.picket).sum() != sum {
				t.Fatalf("%s: part %d has another sum", call, parts)
			}
		}
		if parts < 2 || !read(s.picket).equal(read(s.redis)) {
			t.Fatalf("%s: %d parts did not make the key", call, parts)
		}
	}
}

func TestAClientsFieldWithADeadlineIsNotDeleted(t *testing.T) {
	s := newSides(t)
	s.run(s.redis, "HSET items sword 1")
	f := s.follow()
	f.reach(Safe)
	f.stop()
	s.run(s.picket, "HSET items pass 1", fmt.Sprintf("HEXPIRE items %.0f FIELDS 1 pass", time.Hour.Seconds()))
	s.run(s.redis, "DEL items")
	s.follow().reach(Incomplete)
	if got := s.dump(s.picket)["items"]; !strings.Contains(got, "pass") {
		t.Errorf("got %q", got)
	}
}
