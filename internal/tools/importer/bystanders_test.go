package importer

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
	"golang.org/x/sys/unix"
)

// isUnlocked reports whether the Redis that had this file of its cluster has let go of it.
func isUnlocked(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil && unix.Flock(int(file.Fd()), unix.LOCK_UN) == nil
}

//ci:long
func TestOnlyTheSameSpareVouchesForADeadMaster(t *testing.T) {
	for _, fate := range []string{"restarted", "forgotten", "joined and restarted", "restarted beside a live master"} {
		t.Run(fate, func(t *testing.T) {
			s, heir := newShard(t)
			ctx, dir, masterLives := t.Context(), t.TempDir(), strings.Contains(fate, "live")
			startSpare := func() { s.startRedis("6382", "--cluster-enabled", "yes", "--dir", dir) }
			spare := s.connect(s.host + ":6382")
			join := func() {
				startSpare()
				s.run(s.redis, "CLUSTER MEET "+s.host+" 6382")
				s.awaitCluster(s.redis, heir, spare)
			}
			if fate != "joined and restarted" {
				join()
			}
			f := s.follow()
			f.reach(Safe)
			f.stop()
			before := s.dump(s.picket)
			if fate == "joined and restarted" {
				join()
			}
			if masterLives {
				s.run(s.redis, "DEL {ann}a")
			} else {
				s.run(spare, s.setSlot("ann", "IMPORTING", s.redis))
				s.run(s.redis, "MIGRATE "+s.host+" 6382 {ann}a 0 60000")
			}
			id := spare.Do(ctx, "CLUSTER", "MYID").Val()
			s.run(spare, "CLUSTER SAVECONFIG")
			spare.ShutdownNoSave(ctx)
			s.await(func() bool { return isUnlocked(dir + "/nodes.conf") })
			s.promote(heir, !masterLives)
			if fate == "forgotten" {
				s.run(heir, fmt.Sprintln("CLUSTER FORGET", id))
			} else {
				startSpare()
			}
			if masterLives {
				s.awaitProof()
			} else {
				s.follow().expectUnproved(before)
			}
		})
	}
}

// awaitProof returns once the lineage in the follower's folder proves the source. A busy node may miss a question, so it asks again.
func (s *sides) awaitProof() {
	o, err := loadOrigin(s.Dir+"/source.json", s.Source)
	must(s, err)
	s.awaitProofOf(o.last)
}

func (s *sides) awaitProofOf(then sighting) {
	s.await(func() bool {
		src, err := openSource(s.Context(), s.Source)
		if err != nil {
			return false
		}
		defer src.close()
		return s.takesForSame(s.Context(), src, then, then.Lineage)
	})
}

// newShardWithPast is newShard, with a replica that has had a slot.
func newShardWithPast(t *testing.T) (s *sides, heir *redis.Client) {
	s = newSides(t, "--cluster-enabled", "yes", "--repl-diskless-sync-delay", "0")
	heir = s.startRedis("6381", "--cluster-enabled", "yes")
	s.run(heir, "CLUSTER ADDSLOTS 0", "CLUSTER DELSLOTS 0")
	s.run(s.redis, "CLUSTER ADDSLOTSRANGE 0 16383", "CLUSTER SET-CONFIG-EPOCH 1", "CLUSTER MEET "+s.host+" 6381")
	s.awaitCluster(s.redis, heir)
	s.replicate(heir)
	s.repeat(s.redis, 3*pageKeys, "'SET', '{ann}' .. i, 1")
	s.awaitReplica(heir)
	return s, heir
}

//ci:long
func TestAPlainImportKnowsItsReplicasPast(t *testing.T) {
	s, heir := newShardWithPast(t)
	s.await(func() bool { // A busy replica may miss the question.
		must(t, os.RemoveAll(s.Dir))
		s.Replace = true
		s.interruptAfterAPage()
		return len(s.savedRead().Standbys) > 0
	})
	then := s.savedRead()
	s.promote(heir, true)
	s.awaitProofOf(then)
	s.run(heir, "CLUSTER SETSLOT 7 STABLE")
	src, err := openSource(t.Context(), s.Source)
	must(t, err)
	defer src.close()
	if s.takesForSame(t.Context(), src, then, then.Lineage) {
		t.Error("an heir whose counts have grown is taken")
	}
}

func TestALookKeepsTheCountsOfNodesThatItMisses(t *testing.T) {
	replica, master := tenure{Fillings: 1}, tenure{Epoch: 1, Assignments: 2}
	last := sighting{Standbys: map[string]tenure{"silent": replica}, Holdings: map[string]holding{"demoted": {tenure: master}}}
	src := &source{holdings: map[string]holding{"heir": {}}}
	for range 2 {
		now := sighting{Holdings: src.holdings}
		now.noteStandbys(t.Context(), rueidis.ClientOption{}, src, last, nil)
		if now.countsOf("silent") != replica || now.countsOf("demoted") != master {
			t.Fatalf("got %v", now.Standbys)
		}
		last = now
	}
}
