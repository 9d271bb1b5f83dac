package importer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var offeredID = regexp.MustCompile(`--same-source (\w+)`)

// idIn returns the ID that a refusal offers for --same-source.
func (s *sides) idIn(err error) string {
	s.Helper()
	found := offeredID.FindStringSubmatch(fmt.Sprint(err))
	if found == nil || !errors.As(err, new(Refusal)) {
		s.Fatalf("got %v", err)
	}
	return found[1]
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

// expectToBeAsked starts a follower, which must give up with Picket as it was.
func (s *sides) expectToBeAsked() error {
	s.Helper()
	want := s.dump(s.picket)
	s.withholdsConsent = true
	f := s.follow()
	s.await(func() bool { return f.ended.Load() || f.status.Load().State >= Following })
	_, err := f.stop()
	s.idIn(err)
	s.expectInPicket(want)
	return err
}

// loadReplaced empties Picket, and imports the one file of saved keys.
func (s *sides) loadReplaced() {
	s.Helper()
	paths, _ := filepath.Glob(s.Dir + "/replaced-*.jsonl")
	if len(paths) != 1 {
		s.Fatalf("the saved keys are in %q", paths)
	}
	file, err := os.Open(paths[0])
	must(s, err)
	defer file.Close()
	for key := range s.dump(s.picket) {
		must(s, s.picket.Del(s.Context(), key).Err())
	}
	o := s.Options
	o.Dir = s.TempDir()
	_, err = Load(s.Context(), o, file)
	must(s, err)
}

func (s *sides) writeEveryType() {
	s.run(s.redis, "SET \xffwallet 1 EX 9000", "HSET bag sword 1", "SADD pets a b", "ZADD board 0.1 a inf b",
		"XADD log 1-1 n 1 n 2", "XADD log 2-1 n 3", "XADD empty MAXLEN 0 5-1 n 1")
	s.repeat(s.redis, 9000, "'HSET', 'bank', i, i")
}

func TestALaterRunAsksFirstAndSavesWhatItChanges(t *testing.T) {
	s := newSides(t)
	s.writeEveryType()
	s.run(s.redis, "SET same 1")
	f := s.follow()
	f.reach(Safe)
	f.stop()
	before := s.dump(s.picket)
	delete(before, "same")
	s.restartRedis()
	s.run(s.redis, "SET same 1", "HSET bank 1 0")

	err := s.expectToBeAsked()
	if text := err.Error(); !strings.Contains(text, "6 would now be deleted in Picket, and 1 overwritten") ||
		!strings.Contains(text, fmt.Sprintf(`slot %d: of 1 keys, 1 deleted and 0 overwritten, such as "bag"`, s.picket.ClusterKeySlot(t.Context(), "bag").Val())) {
		t.Error(text)
	}
	s.SameSource = s.idIn(err)
	f = s.follow()
	f.reach(Safe)
	s.run(s.redis, "HSET bank 1 5") // This run hears of it, so it needs no copy.
	f.reach(Safe)
	f.stop()
	s.expectInPicket(s.dump(s.redis))
	s.loadReplaced()
	s.expectInPicket(before)
}

func TestConsentCoversOneRunAndNoLaterChange(t *testing.T) {
	s := newSides(t)
	s.run(s.redis, "MSET a 1 b 1 c 1")
	f := s.follow()
	f.reach(Safe)
	f.stop()
	s.withholdsConsent = true
	f = s.follow() // Nothing differs.
	f.reach(Safe)
	f.stop()

	s.run(s.redis, "DEL a")
	s.SameSource = s.idIn(s.expectToBeAsked())
	f = s.follow()
	f.reach(Safe)
	f.stop()
	s.run(s.redis, "DEL b")
	s.SameSource = s.idIn(s.expectToBeAsked())
	s.run(s.redis, "FLUSHALL")
	s.expectToBeAsked()
}

func TestNothingIsChangedThatCannotBeSaved(t *testing.T) {
	s := newSides(t)
	s.run(s.picket, "SET wallet 1")
	s.Replace = true
	s.replaced.dir += "/missing"
	r := newRun(s.Options, new(checkpoint), 1)
	defer r.picket.close()
	want := s.dump(s.picket)
	if _, err := r.writeKey(t.Context(), "wallet", &contents{key: "wallet", value: "2", deadline: noDeadline}, nil); !isFinal(err) {
		t.Errorf("got %v", err)
	}
	s.expectInPicket(want)
}

func TestReplaceSavesPicketsOwnKeys(t *testing.T) {
	for _, follows := range []bool{false, true} {
		t.Run(fmt.Sprint("follow ", follows), func(t *testing.T) {
			s := newSides(t)
			s.run(s.picket, "HSET bag horse 1 coins 2", "HEXPIRE bag 9000 FIELDS 1 horse")
			before := s.dump(s.picket)
			s.run(s.redis, "SET bag 1", "SET new 1")
			if s.Replace = true; follows {
				f := s.follow()
				f.reach(Safe)
				f.stop()
			} else {
				s.finish()
			}
			s.expectInPicket(s.dump(s.redis))
			s.loadReplaced()
			s.expectInPicket(before)
			if left := s.picket.HTTL(t.Context(), "bag", "horse", "coins").Val(); left[0] < 8000 || left[1] != -1 {
				t.Errorf("the fields have %v s left", left)
			}
		})
	}
}

func TestAnExpiryStopsNoPlainImport(t *testing.T) {
	s := newSides(t)
	s.repeat(s.redis, wallets, "'SET', 'wallet' .. i, 100")
	s.run(s.redis, "SET session 1")
	s.interruptAfterAPage()
	s.run(s.redis, "CONFIG SET maxmemory 1gb maxmemory-policy allkeys-lru")
	if _, err := Run(t.Context(), s.Options); !errors.Is(err, errMayEvict) {
		t.Fatalf("got %v", err)
	}
	s.run(s.redis, "CONFIG SET maxmemory-policy noeviction", "PEXPIRE session 1")
	s.await(func() bool { return s.redis.Exists(t.Context(), "session").Val() == 0 })
	s.finish()
	s.expectWallets("100")
}

// The file is as e1856781 wrote it, with its lineage.
func TestAnEarlierReleasesCheckpointStillGuardsItsKeys(t *testing.T) {
	s := newSides(t)
	const old = `{"target":"picket","source":"db0\nredis-1:6379 5d1c [] \n","replace":false,"cursors":{"redis-1:6379":512},"copied":1,
		"read":{"from":"","lineage":[{"process":"5d1c","addr":"redis-1:6379","stream":"9a","offset":0,"evicted":0}],"keys":2}}`
	must(t, os.WriteFile(s.Dir+"/progress.json", []byte(old), 0o600))
	s.run(s.redis, "SET a 1")
	_, err := Run(t.Context(), s.Options)
	s.idIn(err)
	s.run(s.redis, "SET b 1")
	if got := s.finish().Counts; got != (Counts{Copied: 2}) {
		t.Errorf("the import came to %+v", got)
	}
}
