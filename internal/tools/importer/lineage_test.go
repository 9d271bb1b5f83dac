package importer

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"testing"

	"github.com/redis/go-redis/v9"
)

// restartRedis brings the source back at its address, empty unless the flags name its folder.
func (s *sides) restartRedis(flags ...string) {
	s.run(s.redis, "CONFIG SET port 6389")
	s.redis.ShutdownNoSave(s.Context())
	s.redis = s.startRedis("6380", flags...)
}

// startReplica returns once it has the key "wallet".
func (s *sides) startReplica(port, masterPort string) *redis.Client {
	replica := s.startRedis(port, "--replicaof", s.host, masterPort, "--replica-announce-ip", s.host, "--repl-diskless-sync-delay", "0")
	s.await(func() bool { return replica.Exists(s.Context(), "wallet").Val() == 1 })
	return replica
}

// idIn returns the ID that a refusal offers for --same-source.
func (s *sides) idIn(err error) string {
	s.Helper()
	found := regexp.MustCompile(`--same-source (\w+)`).FindStringSubmatch(fmt.Sprint(err))
	if found == nil || !errors.As(err, new(Refusal)) {
		s.Fatalf("got %v", err)
	}
	return found[1]
}

// expectUnproved waits for the follower to give up, with Picket as it was.
func (f *following) expectUnproved(want map[string]string) (id string) {
	f.Helper()
	f.await(func() bool {
		ended := f.ended.Load()
		f.expectInPicket(want)
		return ended
	})
	_, err := f.stop()
	return f.idIn(err)
}

func TestAnEmptyRedisDeletesNothingUntilTheUserVouchesForIt(t *testing.T) {
	s := newSides(t)
	s.Replace = true
	s.run(s.redis, "MSET wallet 1 bag 1")
	f := s.follow()
	for range 2 { // The user's word covers only one restart.
		f.reach(Safe)
		want := s.dump(s.redis)
		s.expectInPicket(want)
		s.restartRedis()
		s.SameSource = f.expectUnproved(want)
		s.run(s.redis, "SET wallet 2")
		f = s.follow()
	}
}

func TestARestartedRedisIsKnownByItsKeys(t *testing.T) {
	dir := t.TempDir()
	s := newSides(t, "--dir", dir)
	s.run(s.redis, "SET wallet 1", "HSET bag sword 1", "EXPIRE bag 9000", "SAVE")
	f := s.follow()
	f.reach(Safe)
	s.restartRedis("--dir", dir)
	f.reach(Safe)
	s.run(s.redis, "SET wallet 2")
	f.reach(Safe)
	want := s.dump(s.redis)
	s.restartRedis("--dir", dir) // Its file lacks that write.
	f.expectUnproved(want)
}

func TestARedisThatWasSplitOffDeletesNothing(t *testing.T) {
	s := newSides(t, "--repl-diskless-sync-delay", "0")
	s.run(s.redis, "MSET wallet 1 american 1")
	america := s.startReplica("6381", "6380")
	s.run(america, "REPLICAOF NO ONE", "DEL wallet")
	s.run(s.redis, "DEL american")
	s.unusedReplicas = []string{"earlier", america.Options().Addr}
	f := s.follow()
	f.reach(Safe)
	f.stop()
	s.Source.InitAddress = []string{america.Options().Addr}
	s.follow().expectUnproved(s.dump(s.redis))

	s.Dir = t.TempDir()
	s.follow().reach(Safe)
	s.expectInPicket(s.dump(s.redis, america))
}

func TestAKeyHasGoneOnlyOnTheWordOfTheSameMaster(t *testing.T) {
	s := newSides(t)
	for _, mishap := range []func(){func() { s.restartRedis() }, func() { s.run(s.redis, "REPLICAOF "+s.host+" 6381") }} {
		src, err := openSource(t.Context(), s.Source)
		must(t, err)
		defer src.close()
		mishap()
		s.await(func() bool { return src.shards[0].do(t.Context(), "PING").Error() == nil })
		if err := src.beginReads(t.Context(), []string{"wallet"})[0].err; err != errSourceChanged {
			t.Errorf("got %v", err)
		}
	}
}

func TestAnEmptyRedisDoesNotFinishAnImport(t *testing.T) {
	s := newSides(t)
	s.repeat(s.redis, wallets, "'SET', 'wallet' .. i, 100")
	s.interruptAfterAPage()
	s.restartRedis()
	var id string
	for range 2 {
		_, err := Run(t.Context(), s.Options)
		id = s.idIn(err)
	}
	s.SameSource = id
	s.finish()
}

// copyAndDie is one more round of the last follower, with no look at the source's layout after it.
func (s *sides) copyAndDie(key string) {
	ctx, reader, all := s.Context(), &picketReader{options: s.Picket}, chores{}
	defer reader.close()
	j, err := s.job(ctx)
	must(s, err)
	m := mirror{Options: &s.Options, room: newRoom(1), touches: &touches{own: map[string]bool{}}}
	m.ledger, err = openLedger(s.Dir+"/ledger", fmt.Sprintln(j.Cluster, 0, ""))
	must(s, err)
	defer m.ledger.table.Close()
	m.origin, err = loadOrigin(s.Dir+"/source.json", s.Source)
	must(s, err)
	m.source, err = m.origin.open(ctx)
	must(s, err)
	defer m.source.close()
	m.picket, err = reader.node(ctx)
	must(s, err)
	all.add(s.Rewrite, key, true)
	must(s, m.do(ctx, all))
}

func TestAnHeirThatLacksTheLastCopiedWriteDeletesNothing(t *testing.T) {
	s := newSides(t, "--repl-diskless-sync-delay", "0", "--repl-ping-replica-period", "9000", "--repl-timeout", "9999")
	s.run(s.redis, "SET wallet 1")
	cut := s.startLink()
	heir := s.startReplica("6381", "6390")
	f := s.follow()
	f.reach(Safe)
	f.stop()
	cut.Store(true)
	s.run(s.redis, "SET bought 1")
	s.copyAndDie("bought")
	s.redis.ShutdownNoSave(t.Context())
	s.run(heir, "REPLICAOF NO ONE")
	s.Source.InitAddress = []string{heir.Options().Addr}
	want := s.dump(s.picket)
	s.follow().expectUnproved(want)
}

func TestAFolderWithNoLineageKnowsItsProcess(t *testing.T) {
	s := newSides(t)
	s.run(s.redis, "MSET wallet 1 bag 1")
	process := s.redis.InfoMap(t.Context()).Item("Server", "run_id")
	old := fmt.Appendf(nil, `{"from":%[1]q,"marks":[%[1]q],"last":{"run_id":%[2]q}}`, s.redis.Options().Addr, process)
	for range 2 {
		s.run(s.redis, "INCR wallet")
		f := s.follow()
		f.reach(Safe)
		f.stop()
		must(t, os.WriteFile(s.Dir+"/source.json", old, 0o600))
	}
	want := s.dump(s.redis)
	s.restartRedis()
	s.follow().expectUnproved(want)
}

func TestAMasterThatHasForgottenItsParentDeletesNothing(t *testing.T) {
	s := newSides(t, "--repl-backlog-ttl", "1")
	s.startRedis("6381", "--repl-diskless-sync-delay", "0")
	s.run(s.redis, "SET wallet 1")
	want, f := s.dump(s.redis), s.follow()
	f.reach(Safe)
	f.stop()
	awaitInfo := func(name, value string) {
		s.await(func() bool { return s.redis.InfoMap(t.Context()).Item("Replication", name) == value })
	}
	s.run(s.redis, fmt.Sprintln("REPLICAOF", s.host, 6381))
	awaitInfo("master_link_status", "up")
	s.run(s.redis, "REPLICAOF NO ONE")
	awaitInfo("repl_backlog_active", "0")
	s.follow().expectUnproved(want)
}

func TestARefusalLastsUntilTheUserVouches(t *testing.T) {
	s := newSides(t)
	s.run(s.redis, "MSET wallet 1 bag 1")
	want, f := s.dump(s.redis), s.follow()
	f.reach(Safe)
	f.stop()
	s.Source.InitAddress = []string{s.startRedis("6381").Options().Addr}
	s.follow().expectUnproved(want)
	s.run(s.redis, "DEL wallet")
	s.Source.InitAddress = []string{s.redis.Options().Addr}
	s.SameSource = s.follow().expectUnproved(want)
	s.follow().reach(Safe)
	s.expectInPicket(s.dump(s.redis))
}
