package importer

import (
	"fmt"
	"strings"
	"testing"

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
					return strings.Contains(r.ClusterInfo(ctx).Val(), "cluster_state:ok") && strings.Count(r.ClusterNodes(ctx).Val(), "master") == 2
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
				s.SameSource = s.follow().expectUnproved(before)
				s.follow().reach(Safe)
				s.expectInPicket(s.dump(added))
			}
		})
	}
}

func TestAMigratedKeyVouchesForNoOther(t *testing.T) {
	s := newSides(t, "--cluster-enabled", "yes")
	ctx, taker := t.Context(), s.startRedis("6381", "--cluster-enabled", "yes")
	s.run(taker, "CLUSTER ADDSLOTS 0", "CLUSTER SET-CONFIG-EPOCH 2")
	s.run(s.redis, "CLUSTER ADDSLOTSRANGE 1 16383", "CLUSTER SET-CONFIG-EPOCH 1", "CLUSTER MEET "+s.host+" 6381")
	for _, r := range []*redis.Client{s.redis, taker} {
		s.await(func() bool { return strings.Contains(r.ClusterInfo(ctx).Val(), "cluster_state:ok") })
	}
	s.run(s.redis, "MSET {ann}a 1 {ann}b 1", "MSET {bob}a 1 {bob}b 1", "MSET {cy}a 1 {cy}b 1", "SET stays 1")
	migrateOne := func(tag string) { // The giver drops the slot's other key.
		slot := s.redis.ClusterKeySlot(ctx, tag).Val()
		s.run(taker, fmt.Sprintln("CLUSTER SETSLOT", slot, "IMPORTING", s.redis.Do(ctx, "CLUSTER", "MYID").Val()))
		s.run(s.redis, fmt.Sprintln("MIGRATE", s.host, 6381, tag+"a 0 60000"))
		s.run(taker, fmt.Sprintln("CLUSTER SETSLOT", slot, "NODE", taker.Do(ctx, "CLUSTER", "MYID").Val()))
		s.await(func() bool { return strings.HasPrefix(fmt.Sprint(s.redis.Get(ctx, tag+"b").Err()), "MOVED") })
	}
	catchUp := func() {
		f := s.follow()
		f.reach(Safe)
		f.stop()
		s.expectInPicket(s.dump(s.redis, taker))
	}
	s.run(s.redis, "DEL {cy}b")
	catchUp()
	migrateOne("{cy}") // That is all of its keys.
	catchUp()
	s.run(s.redis, "DEL stays")
	catchUp()
	for _, tag := range []string{"{ann}", "{bob}"} { // The user's word for one loss does not cover the next.
		before := s.dump(s.picket)
		migrateOne(tag)
		s.SameSource = s.follow().expectUnproved(before)
		catchUp()
	}
}

func TestOnlyUnchangedMastersAndElectedHeirsKeepTheirSlots(t *testing.T) {
	giver, taker := history{Process: "giver", Stream: "g"}, history{Process: "taker", Stream: "t"}
	heir := history{Process: "heir", Stream: "h", parent: "t", partedAt: 1}
	held := tenure{Epoch: 2, Assignments: 2}
	then := sighting{Lineage: lineage{giver, taker}, Standbys: map[string]tenure{"heir": {Assignments: 5}},
		Holdings: map[string]holding{"giver": {Slots: []string{"0-9"}}, "taker": {[]string{"10-19"}, held}}}
	for name, c := range map[string]struct {
		master history
		slots  string
		tenure tenure
		kept   bool
	}{
		"no move":                 {taker, "10-19", held, true},
		"an heir, with no move":   {heir, "10-19", tenure{Epoch: 3, Assignments: 5}, true},
		"a reset of the counts":   {taker, "10-19", tenure{Epoch: 2, Assignments: 2, Since: "reset"}, false},
		"the same process":        {taker, "7-19", tenure{Epoch: 2, Assignments: 3}, false},
		"an atomic migration":     {taker, "7-19", held, false},
		"the receiver's heir":     {heir, "7-19", tenure{Epoch: 3, Assignments: 5}, false},
		"a new master":            {history{Process: "new"}, "10-19", tenure{Epoch: 3}, false},
		"the giver's old replica": {history{Process: "new", parent: "g", partedAt: 1}, "7-9", tenure{Epoch: 3}, false},
		"an heir with no epoch":   {heir, "10-19", tenure{Assignments: 5}, false},
		"an emptied heir":         {heir, "10-19", tenure{Epoch: 3, Assignments: 5, Fillings: 2}, false},
		"there and back":          {taker, "10-19", tenure{Epoch: 2, Assignments: 4}, false},
		"there and back, untold":  {taker, "10-19", tenure{Epoch: 4, Assignments: 2}, false},
	} {
		src := &source{nodes: map[string]string{}, lineage: lineage{giver, c.master},
			holdings: map[string]holding{"giver": then.Holdings["giver"], c.master.Process: {[]string{c.slots}, c.tenure}}}
		if got := then.keptSlots(src); got != c.kept {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
