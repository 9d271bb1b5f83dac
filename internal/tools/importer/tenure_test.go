package importer

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

// newCluster gives the source every slot but one, and returns the master of that one.
func newCluster(t *testing.T) (s *sides, other *redis.Client) {
	s = newSides(t, "--cluster-enabled", "yes")
	other = s.startRedis("6381", "--cluster-enabled", "yes")
	s.run(other, "CLUSTER ADDSLOTS 0", "CLUSTER SET-CONFIG-EPOCH 2")
	s.run(s.redis, "CLUSTER ADDSLOTSRANGE 1 16383", "CLUSTER SET-CONFIG-EPOCH 1", "CLUSTER MEET "+s.host+" 6381")
	s.awaitCluster(s.redis, other)
	s.run(s.redis, "MSET {ann}a 1 {ann}b 1")
	return s, other
}

func (s *sides) awaitCluster(nodes ...*redis.Client) {
	for _, r := range nodes {
		s.await(func() bool {
			info := r.ClusterInfo(s.Context()).Val()
			return strings.Contains(info, "cluster_state:ok") && strings.Contains(info, fmt.Sprint("cluster_known_nodes:", len(nodes))) &&
				!strings.Contains(r.ClusterNodes(s.Context()).Val(), "handshake")
		})
	}
}

func (s *sides) setSlot(tag, how string, node *redis.Client) string {
	return fmt.Sprintln("CLUSTER SETSLOT", s.redis.ClusterKeySlot(s.Context(), tag).Val(), how, node.Do(s.Context(), "CLUSTER", "MYID").Val())
}

func TestNoReadOrLookVouchesForASlotThatHasComeBack(t *testing.T) {
	s, other := newCluster(t)
	ctx, o := t.Context(), &origin{path: t.TempDir() + "/source.json", options: s.Source}
	src, err := o.open(ctx)
	must(t, err)
	defer src.close()
	must(t, o.accept(ctx, src))
	s.run(other, s.setSlot("ann", "NODE", other))
	s.await(func() bool { return s.redis.DBSize(ctx).Val() == 0 })
	s.run(other, s.setSlot("ann", "NODE", s.redis))
	s.await(func() bool { // A message that was under way may take the slot again.
		s.run(s.redis, s.setSlot("ann", "NODE", s.redis))
		if err = src.beginReads(ctx, []string{"{ann}a"})[0].err; errors.Is(err, errVanished) {
			t.Fatal("a dropped key passes for a deleted one")
		}
		return errors.Is(err, errSourceChanged)
	})
	if o.confirm(ctx, src) == nil {
		t.Error("the look has confirmed the source")
	}
}

func TestAnAbandonedReshardDeletesNothing(t *testing.T) {
	s, other := newCluster(t)
	f := s.follow()
	f.reach(Safe)
	f.stop()
	before := s.dump(s.picket)
	s.run(other, s.setSlot("bob", "NODE", other), s.setSlot("ann", "IMPORTING", s.redis))
	s.run(s.redis, s.setSlot("bob", "NODE", other), "MIGRATE "+s.host+" 6381 {ann}a 0 60000")
	s.run(other, fmt.Sprintln("CLUSTER SETSLOT", s.redis.ClusterKeySlot(t.Context(), "ann").Val(), "STABLE"))
	s.follow().expectUnproved(before)
}

//ci:long
func TestOnlyAnElectedReplicaIsAnHeir(t *testing.T) {
	for _, isElected := range []bool{true, false} {
		t.Run(fmt.Sprint(isElected), func(t *testing.T) {
			s := newSides(t, "--cluster-enabled", "yes", "--repl-diskless-sync-delay", "0")
			ctx, spare := t.Context(), s.startRedis("6381", "--cluster-enabled", "yes")
			s.run(spare, "CLUSTER ADDSLOTS 0", "CLUSTER DELSLOTS 0") // A replica may have been a master.
			s.run(s.redis, "CLUSTER ADDSLOTSRANGE 0 16383", "CLUSTER SET-CONFIG-EPOCH 1", "CLUSTER MEET "+s.host+" 6381")
			s.awaitCluster(s.redis, spare)
			s.run(spare, fmt.Sprintln("CLUSTER REPLICATE", s.redis.Do(ctx, "CLUSTER", "MYID").Val()))
			s.await(func() bool { return spare.InfoMap(ctx).Item("Replication", "master_link_status") == "up" })
			s.run(s.redis, "MSET {ann}a 1 {ann}b 1")
			s.await(func() bool { return strings.Contains(fmt.Sprint(s.redis.Do(ctx, "CLUSTER", "SLOTS").Val()), " 6381 ") })
			f := s.follow()
			f.reach(Safe)
			f.stop()
			before := s.dump(s.picket)
			s.run(s.redis, "DEL {ann}a")
			s.await(func() bool { return spare.DBSize(ctx).Val() == 1 })
			s.redis.ShutdownNoSave(ctx)
			s.Source.InitAddress = []string{spare.Options().Addr}
			if isElected {
				s.run(spare, "CLUSTER FAILOVER TAKEOVER")
			} else {
				s.run(spare, "CLUSTER RESET", "CLUSTER ADDSLOTSRANGE 0 16383", "CLUSTER BUMPEPOCH")
			}
			s.await(func() bool { return strings.Contains(spare.ClusterInfo(ctx).Val(), "cluster_state:ok") })
			if isElected {
				s.follow().reach(Safe)
				s.expectInPicket(s.dump(spare))
			} else {
				s.follow().expectUnproved(before)
			}
		})
	}
}

// addSpare starts a master with no slots. nodes are the cluster's others.
func (s *sides) addSpare(port string, nodes ...*redis.Client) *redis.Client {
	spare := s.startRedis(port, "--cluster-enabled", "yes")
	s.run(s.redis, "CLUSTER MEET "+s.host+" "+port)
	s.awaitCluster(append(nodes, spare)...)
	return spare
}

func TestKeysThatLeftForAMasterWithNoSlotsAreKept(t *testing.T) {
	s, other := newCluster(t)
	spare := s.addSpare("6382", s.redis, other)
	f := s.follow()
	f.reach(Safe)
	f.stop()
	before := s.dump(s.picket)
	s.run(spare, s.setSlot("ann", "IMPORTING", s.redis))
	s.run(s.redis, "MIGRATE "+s.host+" 6382 {ann}a 0 60000")
	s.follow().expectUnproved(before)
}

//ci:long
func TestAnHeirDoesNotVouchForWhatItsAncestorMigrated(t *testing.T) {
	for _, taker := range []string{"idle", "filled", "dead"} {
		t.Run(taker, func(t *testing.T) {
			s := newSides(t, "--cluster-enabled", "yes", "--repl-diskless-sync-delay", "0")
			s.run(s.redis, "CLUSTER ADDSLOTSRANGE 0 16383", "CLUSTER SET-CONFIG-EPOCH 1")
			ctx, heir := t.Context(), s.addSpare("6381", s.redis)
			s.run(heir, fmt.Sprintln("CLUSTER REPLICATE", s.redis.Do(ctx, "CLUSTER", "MYID").Val()))
			s.await(func() bool { return heir.InfoMap(ctx).Item("Replication", "master_link_status") == "up" })
			spare := s.addSpare("6382", s.redis, heir)
			s.run(s.redis, "MSET {ann}a 1 {ann}b 1")
			s.await(func() bool { return strings.Contains(fmt.Sprint(s.redis.Do(ctx, "CLUSTER", "SLOTS").Val()), " 6381 ") })
			f := s.follow()
			f.reach(Safe)
			f.stop()
			before := s.dump(s.picket)
			if taker == "idle" {
				s.run(s.redis, "DEL {ann}a")
			} else {
				s.run(spare, s.setSlot("ann", "IMPORTING", s.redis))
				s.run(s.redis, "MIGRATE "+s.host+" 6382 {ann}a 0 60000")
			}
			s.await(func() bool { return heir.DBSize(ctx).Val() == 1 })
			if s.redis.ShutdownNoSave(ctx); taker == "dead" {
				spare.ShutdownNoSave(ctx)
			}
			s.Source.InitAddress = []string{heir.Options().Addr}
			s.run(heir, "CLUSTER FAILOVER TAKEOVER")
			s.await(func() bool { return strings.Contains(heir.ClusterInfo(ctx).Val(), "cluster_state:ok") })
			if taker == "idle" {
				s.follow().reach(Safe)
				s.expectInPicket(s.dump(heir))
			} else {
				s.follow().expectUnproved(before)
			}
		})
	}
}

func TestAPlainImportDoesNotGoOnPastADroppedSlot(t *testing.T) {
	s, other := newCluster(t)
	for i := range 3 * pageKeys {
		s.run(s.redis, fmt.Sprintf("SET {ann}%d 1", i))
	}
	s.interruptAfterAPage()
	s.run(other, s.setSlot("ann", "NODE", other))
	s.await(func() bool { return s.redis.DBSize(t.Context()).Val() == 0 })
	_, err := Run(t.Context(), s.Options)
	s.idIn(err)
}

func TestAFolderWithNoSlotsProvesAClusterOnlyByItsKeys(t *testing.T) {
	s, other := newCluster(t)
	ctx := t.Context()
	marks, nodes := []string{}, map[string]string{}
	for _, r := range []*redis.Client{s.redis, other} {
		marks, nodes[r.Options().Addr] = append(marks, r.InfoMap(ctx).Item("Replication", "master_replid")), ""
	}
	old, err := json.Marshal(map[string]any{"from": s.redis.Options().Addr, "marks": marks, "nodes": nodes})
	must(t, err)
	for range 2 {
		f := s.follow()
		f.reach(Safe)
		f.stop()
		must(t, os.WriteFile(s.Dir+"/source.json", old, 0o600))
	}
	before, slot := s.dump(s.picket), s.redis.ClusterKeySlot(ctx, "ann").Val()
	_, err = other.TxPipelined(ctx, func(p redis.Pipeliner) error {
		p.Do(ctx, "CLUSTER", "DELSLOTS", slot)
		return p.Do(ctx, "CLUSTER", "ADDSLOTS", slot).Err()
	})
	must(t, err)
	s.await(func() bool { return s.redis.DBSize(ctx).Val() == 0 })
	s.follow().expectUnproved(before)
}

// All that tells one reset from another is how many microseconds it took.
func TestASecondResetShowsInAMastersCountOfCommands(t *testing.T) {
	held := holding{Slots: []string{"0-16383"}, tenure: tenure{Epoch: 1, Since: "calls=1,usec=20"}}
	master := func(commands int64) history {
		return history{Process: "p", evictions: evictions{Since: held.Since, Commands: commands}}
	}
	then := sighting{Lineage: lineage{master(500)}, Holdings: map[string]holding{"p": held}}
	if !then.keptBy(master(510), held) || then.keptBy(master(10), held) {
		t.Error("only a master whose count has gone on is known to have kept its slots")
	}
}
