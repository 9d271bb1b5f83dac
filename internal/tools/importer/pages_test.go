package importer

import (
	"fmt"
	"testing"
)

// The pages that are under way at an interruption are finished and counted, so the next run finds none of their keys present.
func TestAnInterruptionAmidSeveralPagesLosesAndRepeatsNoKey(t *testing.T) {
	const each = 3000
	s := newSides(t)
	ctx := t.Context()
	s.Options.Parallel = 4096
	s.repeat(s.redis, each, "'SET', 'wallet' .. i, i, 'PXAT', 4000000000000 + i")
	s.repeat(s.redis, each, "'HSET', 'items' .. i, 'sword', i")
	s.repeat(s.redis, each, "'RPUSH', 'queue' .. i, i")
	s.repeat(s.redis, 2*maxBulky, fmt.Sprintf("'SET', 'save' .. i, string.rep('x', %d)", bulkyBytes+1))
	s.interruptAfterAPage()
	want := Counts{Copied: 2*each + 2*maxBulky, Unfit: each}
	if keys := s.picket.DBSize(ctx).Val(); keys <= pageKeys || keys >= want.Copied {
		t.Fatalf("the first run copied %d keys", keys)
	}
	if result := s.finish(); result.Counts != want || !result.Resumed {
		t.Fatalf("the import came to %+v", result)
	}
	for i := 1; i <= each; i++ {
		number := fmt.Sprint(i)
		gold, swords := s.picket.Get(ctx, "wallet"+number).Val(), s.picket.HGet(ctx, "items"+number, "sword").Val()
		deadline := s.picket.PExpireTime(ctx, "wallet"+number).Val().Milliseconds()
		if gold != number || swords != number || deadline != int64(4000000000000+i) {
			t.Fatalf("player %d has %q gold until %d, and %q swords", i, gold, deadline, swords)
		}
	}
}
