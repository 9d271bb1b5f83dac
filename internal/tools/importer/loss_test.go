package importer

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

// newShard gives the source every slot, a replica and two keys.
func newShard(t *testing.T) (s *sides, heir *redis.Client) {
	s = newSides(t, "--cluster-enabled", "yes", "--repl-diskless-sync-delay", "0")
	s.run(s.redis, "CLUSTER ADDSLOTSRANGE 0 16383", "CLUSTER SET-CONFIG-EPOCH 1")
	heir = s.addSpare("6381", s.redis)
	s.replicate(heir)
	s.run(s.redis, "MSET {ann}a 1 {ann}b 1")
	s.awaitReplica(heir)
	return s, heir
}

func (s *sides) replicate(replica *redis.Client) {
	s.run(replica, fmt.Sprintln("CLUSTER REPLICATE", s.redis.Do(s.Context(), "CLUSTER", "MYID").Val()))
	s.await(func() bool { return replica.InfoMap(s.Context()).Item("Replication", "master_link_status") == "up" })
}

// awaitReplica returns once CLUSTER SLOTS lists it.
func (s *sides) awaitReplica(replica *redis.Client) {
	id := fmt.Sprint(replica.Do(s.Context(), "CLUSTER", "MYID").Val())
	s.await(func() bool {
		return strings.Contains(fmt.Sprint(s.redis.Do(s.Context(), "CLUSTER", "SLOTS").Val()), id)
	})
}

// promote makes the heir the source, once it has all that its master has.
func (s *sides) promote(heir *redis.Client, killsMaster bool) {
	ctx := s.Context()
	offset := func(r *redis.Client) int64 { return integer(r.InfoMap(ctx).Item("Replication", "master_repl_offset")) }
	written := offset(s.redis)
	s.await(func() bool { return offset(heir) >= written })
	if killsMaster {
		s.redis.ShutdownNoSave(ctx)
	}
	s.run(heir, "CLUSTER FAILOVER TAKEOVER")
	s.await(func() bool {
		return strings.Contains(heir.ClusterInfo(ctx).Val(), "cluster_state:ok") &&
			(killsMaster || s.redis.InfoMap(ctx).Item("Replication", "role") == "slave")
	})
	s.Source.InitAddress = []string{heir.Options().Addr}
}

// openAccepted is a follower's first look.
func (s *sides) openAccepted() (*origin, *source) {
	o, err := loadOrigin(s.Dir+"/source.json", s.Source)
	must(s, err)
	src, err := o.open(s.Context())
	must(s, err)
	s.Cleanup(src.close)
	must(s, o.accept(s.Context(), src))
	return o, src
}

func (s *sides) hasBreakOnDisk() bool {
	o, err := loadOrigin(s.Dir+"/source.json", s.Source)
	must(s, err)
	return o.last.Lineage[0].Lost
}

//ci:long
func TestASignOfLossIsOnDiskAsSoonAsItIsMet(t *testing.T) {
	for _, sign := range []string{"open slot", "closed slot", "epoch", "eviction"} {
		for _, by := range []string{"read", "look", "failed look"} {
			t.Run(sign+" by "+by, func(t *testing.T) {
				s, other := newCluster(t)
				ctx := t.Context()
				o, src := s.openAccepted()
				switch sign {
				case "open slot":
					s.run(s.redis, s.setSlot("ann", "MIGRATING", other))
				case "closed slot":
					s.run(s.redis, s.setSlot("ann", "MIGRATING", other), fmt.Sprintln("CLUSTER SETSLOT", s.redis.ClusterKeySlot(ctx, "ann").Val(), "STABLE"))
				case "epoch":
					s.await(func() bool {
						return strings.HasPrefix(fmt.Sprint(s.redis.Do(ctx, "CLUSTER", "BUMPEPOCH").Val()), "BUMPED")
					})
				case "eviction":
					s.evictAll(s.redis)
				}
				if by == "failed look" {
					other.ShutdownNoSave(ctx)
				}
				var err error
				if by == "read" {
					err = src.beginReads(ctx, []string{"{ann}a"})[0].err
				} else {
					err = o.confirm(ctx, src)
				}
				if err == nil || !s.hasBreakOnDisk() {
					t.Errorf("no break is recorded, after %v", err)
				}
			})
		}
	}
}

//ci:long
func TestAFailoverIsNoSignOfLossAndHidesNone(t *testing.T) {
	for _, moves := range []bool{true, false} {
		t.Run(fmt.Sprint(moves), func(t *testing.T) {
			s, heir := newShard(t)
			_, src := s.openAccepted()
			if moves {
				s.run(s.redis, "MIGRATE "+s.host+" 6382 {ann}none 0 60000")
			}
			s.promote(heir, false)
			s.await(func() bool {
				return errors.Is(src.beginReads(t.Context(), []string{"{ann}a"})[0].err, errSourceChanged)
			})
			if got := s.hasBreakOnDisk(); got != moves {
				t.Errorf("a break is recorded: %t", got)
			}
		})
	}
}

func TestAPlainImportRecordsAMoveThatItMeets(t *testing.T) {
	s, _ := newCluster(t)
	for i := range 3 * pageKeys {
		s.run(s.redis, fmt.Sprintf("SET {ann}%d 1", i))
	}
	s.Progress = func(_, _ int64) { s.redis.Do(t.Context(), "CLUSTER", "SETSLOT", 7, "STABLE") }
	if _, err := Run(t.Context(), s.Options); !errors.Is(err, errSourceChanged) {
		t.Fatalf("got %v", err)
	}
	if !s.savedRead().Lineage[0].Lost {
		t.Error("no break is recorded")
	}
}

// savedRead is what an unfinished plain import has recorded of its source.
func (s *sides) savedRead() sighting {
	j, err := s.job(s.Context())
	must(s, err)
	saved, _, err := openCheckpoint(s.Dir, j)
	must(s, err)
	defer saved.close()
	if saved.Read == nil {
		s.Fatal("no source is recorded")
	}
	return saved.Read.sighting
}

// A Redis that evicts is nearly always too full to be read.
func TestALookAtAFullMasterRecordsItsEvictions(t *testing.T) {
	s, other := newCluster(t)
	s.run(other, "SET {06S}a 1") // Its slot is 0.
	o, _ := s.openAccepted()
	s.run(s.redis, "CONFIG SET maxmemory-policy allkeys-lru")
	s.leaveRedis(1 << 20)
	if _, err := o.open(t.Context()); !errors.Is(err, errNoHeadroom) || s.hasBreakOnDisk() {
		t.Fatalf("before any eviction: %v", err)
	}
	s.run(other, "CONFIG SET maxmemory-policy allkeys-lru", "CONFIG SET maxmemory 1")
	s.await(func() bool { return other.DBSize(t.Context()).Val() == 0 })
	if _, err := o.open(t.Context()); !errors.Is(err, errNoHeadroom) || !s.hasBreakOnDisk() {
		t.Errorf("the look has not recorded the second master's eviction: %v", err)
	}
}

//ci:long
func TestAPlainImportsRefusalOutlastsAFailover(t *testing.T) {
	s, heir := newShard(t)
	for i := range 3 * pageKeys {
		s.run(s.redis, fmt.Sprintf("SET {ann}%d 1", i))
	}
	s.interruptAfterAPage()
	s.run(s.redis, "CONFIG SET maxmemory-policy allkeys-lru", "CONFIG SET maxmemory 1")
	s.await(func() bool { return s.redis.DBSize(t.Context()).Val() < 3*pageKeys })
	s.run(s.redis, "CONFIG SET maxmemory 0")
	_, err := Run(t.Context(), s.Options)
	s.idIn(err)
	s.promote(heir, true)
	_, err = Run(t.Context(), s.Options)
	s.idIn(err)
}

func TestALookAtAFullMasterRecordsItsPolicy(t *testing.T) {
	s := newSides(t)
	o, _ := s.openAccepted()
	s.run(s.redis, "CONFIG SET maxmemory-policy allkeys-lru")
	s.leaveRedis(1 << 20)
	_, lookErr := o.open(t.Context())
	stored, err := loadOrigin(s.Dir+"/source.json", s.Source)
	if must(t, err); !errors.Is(lookErr, errNoHeadroom) || !stored.last.Lineage[0].Allowed {
		t.Errorf("after %v, the folder has %+v", lookErr, stored.last.Lineage)
	}
}

func TestAPlainRunThatGivesUpEndsTheProofAndKeepsTheProgress(t *testing.T) {
	for _, why := range []string{"a full source", "another source", "evictions while Picket is out"} {
		t.Run(why, func(t *testing.T) {
			s := newSides(t)
			s.repeat(s.redis, 3*pageKeys, "'SET', 'wallet' .. i, 1")
			s.interruptAfterAPage()
			stored := func() (p progress) {
				data, err := os.ReadFile(s.Dir + "/progress.json")
				must(t, cmp.Or(err, json.Unmarshal(data, &p)))
				return p
			}
			before := stored()
			must(t, os.WriteFile(s.Dir+"/left-out.txt", []byte("a key\n"), 0o600))
			switch why {
			case "a full source":
				s.run(s.redis, "CONFIG SET maxmemory-policy allkeys-lru")
				s.leaveRedis(1 << 20)
			case "another source":
				s.Source.InitAddress = []string{s.startRedis("6381").Options().Addr}
			default:
				s.run(s.redis, "CONFIG SET maxmemory-policy allkeys-lru", "CONFIG SET maxmemory 1")
				s.await(func() bool { return s.redis.DBSize(t.Context()).Val() < 3*pageKeys })
				s.run(s.redis, "CONFIG SET maxmemory 0")
				s.Target.Close()
			}
			_, err := Run(t.Context(), s.Options)
			if list, _ := os.ReadFile(s.Dir + "/left-out.txt"); string(list) != "a key\n" {
				t.Errorf("the list has become %q", list)
			}
			if after := stored(); err == nil || !after.Read.Lineage[0].Lost || after.job != before.job || !maps.Equal(after.Cursors, before.Cursors) {
				t.Errorf("after %v, %+v has become %+v", err, before, after)
			}
		})
	}
}
