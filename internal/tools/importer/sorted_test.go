package importer

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

func (s *sides) expectSameBoard(key string) {
	s.Helper()
	ctx := s.Context()
	got, want := s.picket.ZRangeWithScores(ctx, key, 0, -1).Val(), s.redis.ZRangeWithScores(ctx, key, 0, -1).Val()
	if len(want) == 0 || !slices.Equal(got, want) || s.picket.PExpireTime(ctx, key).Val() != s.redis.PExpireTime(ctx, key).Val() {
		s.Fatalf("%s has %d members in Picket and %d in Redis, or they or the deadlines differ", key, len(got), len(want))
	}
}

func TestSortedSetsAreCopiedCarriedOnAndReplaced(t *testing.T) {
	s, ctx := newSides(t), t.Context()
	s.repeat(s.redis, 30000, "'ZADD', 'season', (i * 7919 % 1009) / 10, 'p' .. i")
	odd := []redis.Z{{Score: math.Inf(-1), Member: ""}, {Score: math.Copysign(0, -1), Member: "\xff\r\n"}, {Score: 5e-324, Member: "a"}, {Score: math.Inf(1), Member: "b"}}
	must(t, errors.Join(s.redis.ZAdd(ctx, "season", odd...).Err(), s.redis.ZAdd(ctx, "week", odd...).Err(), s.redis.Expire(ctx, "week", time.Hour).Err()))

	s.interruptOnce(func() bool { return s.picket.Exists(ctx, "season").Val() == 1 })
	if result := s.finish(); result.Unfit > 0 {
		t.Fatalf("the import came to %+v", result.Counts)
	}
	s.expectSameBoard("season")
	s.expectSameBoard("week")

	must(t, errors.Join(s.redis.ZPopMin(ctx, "season", 2000).Err(), s.redis.ZIncrBy(ctx, "season", 1, "p1").Err(), s.redis.ZRem(ctx, "week", "a").Err()))
	s.Replace = true
	s.finish()
	s.expectSameBoard("season")
	s.expectSameBoard("week")
}
