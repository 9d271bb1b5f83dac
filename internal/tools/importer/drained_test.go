package importer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

func TestOnlyAMasterThatHandedOverItsKeysNeedsNoHeir(t *testing.T) {
	for _, handsOver := range []bool{true, false} {
		t.Run(fmt.Sprint(handsOver), func(t *testing.T) {
			s := newSides(t, "--cluster-enabled", "yes")
			ctx, small := t.Context(), s.startRedis("6381", "--cluster-enabled", "yes")
			slot := s.redis.ClusterKeySlot(ctx, "bag").Val()
			s.run(small, fmt.Sprint("CLUSTER ADDSLOTS ", slot), "CLUSTER SET-CONFIG-EPOCH 1")
			s.run(s.redis, fmt.Sprintln("CLUSTER ADDSLOTSRANGE 0", slot-1, slot+1, 16383), "CLUSTER SET-CONFIG-EPOCH 2", "CLUSTER MEET "+s.host+" 6381")
			for _, r := range []*redis.Client{s.redis, small} {
				s.await(func() bool { return strings.Contains(r.ClusterInfo(ctx).Val(), "cluster_state:ok") })
			}
			s.run(s.redis, "SET wallet 1")
			s.run(small, "SET bag 1")
			f := s.follow()
			f.reach(Safe)
			f.stop()
			before := s.dump(s.picket)
			setSlot := func(how string, other *redis.Client) string {
				return fmt.Sprintln("CLUSTER SETSLOT", slot, how, other.Do(ctx, "CLUSTER", "MYID").Val())
			}
			s.run(s.redis, setSlot("IMPORTING", small))
			if handsOver {
				s.run(small, "MIGRATE "+s.host+" 6380 bag 0 60000")
			}
			s.run(s.redis, setSlot("NODE", s.redis))
			if handsOver {
				s.follow().reach(Safe)
				s.expectInPicket(s.dump(s.redis))
			} else {
				s.follow().expectUnproved(before)
			}
		})
	}
}
