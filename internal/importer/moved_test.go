package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

func TestANewMasterDeletesOnlyWhatClientsHaveDeleted(t *testing.T) {
	for _, evicts := range []bool{true, false} {
		t.Run(fmt.Sprint(evicts), func(t *testing.T) {
			s := newSides(t, "--cluster-enabled", "yes")
			ctx, added := t.Context(), s.startRedis("6381", "--cluster-enabled", "yes")
			s.run(added, "CLUSTER SET-CONFIG-EPOCH 2")
			s.run(s.redis, "CLUSTER ADDSLOTSRANGE 0 16383", "CLUSTER SET-CONFIG-EPOCH 1", "CLUSTER MEET "+s.host+" 6381")
			for _, r := range []*redis.Client{s.redis, added} {
				s.await(func() bool {
					return strings.Contains(r.ClusterInfo(ctx).Val(), "cluster_state:ok") && strings.Count(r.ClusterNodes(ctx).Val(), "master") == 2 &&
						integer(r.InfoMap(ctx).Item("Server", "uptime_in_seconds")) > 10
				})
			}
			s.run(s.redis, "MSET {ann}a 1 {ann}b 1")
			f := s.follow()
			f.reach(Safe)
			f.stop()
			before := s.dump(s.picket)
			setSlot := func(how string, other *redis.Client) string {
				return fmt.Sprintln("CLUSTER SETSLOT", s.redis.ClusterKeySlot(ctx, "{ann}").Val(), how, other.Do(ctx, "CLUSTER", "MYID").Val())
			}
			s.run(added, setSlot("IMPORTING", s.redis))
			must(t, s.redis.Do(ctx, "MIGRATE", s.host, 6381, "", 0, 60_000, "KEYS", "{ann}a", "{ann}b").Err())
			s.run(added, setSlot("NODE", added))
			s.run(s.redis, setSlot("NODE", added))
			if evicts {
				s.evictAll(added)
				s.follow().expectUnproved(before)
			} else {
				s.run(added, "DEL {ann}a")
				s.follow().reach(Safe)
				s.expectInPicket(s.dump(added))
			}
		})
	}
}

func TestMovedSlotsAreDoubtedUnlessEveryMasterHasKeptAll(t *testing.T) {
	look := time.Now()
	giver, taker := history{Process: "giver", Stream: "g"}, history{Process: "taker", Stream: "t"}
	heir := history{Process: "heir", Stream: "h", parent: "t", partedAt: 1}
	spare := history{Process: "spare", Stream: "s", Followed: "9", parent: "g"}
	o := origin{last: sighting{At: look, Spares: lineage{spare}, Lineage: lineage{giver, taker}, Holdings: map[string]holding{"giver": {Slots: []string{"0-9"}}, "taker": {Slots: []string{"10-19"}}}}}
	for name, c := range map[string]struct {
		master  history
		slots   string
		started time.Duration
		doubted int
	}{
		"the same process":          {taker, "7-19", -time.Hour, 0},
		"an heir, with no move":     {heir, "10-19", -time.Hour, 0},
		"the receiver's heir":       {heir, "7-19", -time.Hour, 3},
		"a new master":              {history{Process: "new"}, "7-9", -time.Hour, 0},
		"the giver's old replica":   {history{Process: "new", parent: "g"}, "7-9", -time.Hour, 3},
		"one with no backlog left":  {history{Process: "new", Followed: "9"}, "7-9", -time.Hour, 3},
		"one seen with no slots":    {spare, "7-9", -time.Hour, 0},
		"one that has restarted":    {history{Process: "new"}, "7-9", time.Hour, 3},
		"one that has failed over":  {history{Process: "new", parent: "x"}, "7-9", -time.Hour, 3},
		"one that may have evicted": {history{Process: "new", evictions: evictions{Since: "reset", Allowed: true}}, "7-9", -time.Hour, 3},
	} {
		src := &source{nodes: map[string]string{}, lineage: lineage{giver, c.master},
			holdings: map[string]holding{"giver": {Slots: []string{"0-6"}, Migrations: 1}, c.master.Process: {Slots: []string{c.slots}, startedBy: look.Add(c.started)}}}
		if got := o.doubtedSlots(src, lineage{giver, taker}); len(got) != c.doubted {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestAnAtomicMigrationCountsUnlessItWasRefused(t *testing.T) {
	stats := map[string]string{"cmdstat_cluster|migrateslots": "calls=3,usec=193,usec_per_call=64.33,rejected_calls=0,failed_calls=2"}
	if got := migrationsIn(stats); got != 1 {
		t.Errorf("got %d", got)
	}
}

func TestSlotsThatMovedWithoutTheirKeysAreDoubted(t *testing.T) {
	masters := lineage{{Process: "giver", Stream: "g"}, {Process: "taker", Stream: "t"}}
	o := origin{last: sighting{Lineage: masters, Holdings: map[string]holding{"giver": {Slots: []string{"0-9"}}, "taker": {Slots: []string{"10-19"}}}}}
	src := &source{nodes: map[string]string{}, lineage: masters, holdings: map[string]holding{"giver": {Slots: []string{"0-6"}}, "taker": {Slots: []string{"7-19"}}}}
	if got := o.doubtedSlots(src, masters); len(got) != 3 {
		t.Errorf("got %v", got)
	}
}
