package importer

import (
	"fmt"
	"testing"
	"time"
)

func TestADeletionJustBeforeADeadlineIsNotUndone(t *testing.T) {
	s := newSides(t)
	s.run(s.redis, "SET session 1 EX 59")
	f := s.follow()
	f.reach(Safe)
	f.stop()
	s.run(s.picket, "DEL session")
	s.run(s.redis, "SET session 1")
	s.follow().reach(Incomplete)
	s.expectInPicket(nil)
}

// writeAndDie leaves what a follower does that is killed just after its TXNs.
func (s *sides) writeAndDie(keys ...*contents) {
	j, err := s.job(s.Context())
	must(s, err)
	l, err := openLedger(s.Dir+"/ledger", fmt.Sprintln(j.Cluster, 0, ""))
	must(s, err)
	m := mirror{Options: &s.Options, ledger: l, touches: &touches{own: map[string]bool{}}}
	for _, c := range keys {
		must(s, m.write(s.Context(), &chore{name: c.key, from: []string{c.key}}, differenceOf(c.key, nil, c)))
	}
	must(s, l.table.Close())
}

func hashOf(key string, members map[string]member) *contents {
	return &contents{key: key, kind: collectionKinds["hash"], deadline: noDeadline, members: members}
}

func TestWritesAfterAKillAreNotUndone(t *testing.T) {
	s := newSides(t)
	fields := map[string]member{"sword": {deadline: noDeadline}, "pass": {deadline: time.Now().Add(time.Hour).UnixMilli()}, "old": {deadline: 5}}
	s.writeAndDie(&contents{key: "spent", deadline: noDeadline}, hashOf("used", fields), hashOf("bought", fields))
	s.run(s.picket, "DEL spent", "HDEL used pass", "HSET bought boost 1", "HEXPIRE bought 9000 FIELDS 1 boost")
	want := s.dump(s.picket)
	s.run(s.redis, "SET spent 1", "HSET used pass 1", "HSET bought sword 1")
	if status := s.follow().reach(Incomplete); status.LeftOut != 3 {
		t.Error(status)
	}
	s.expectInPicket(want)
}

func TestWhatHasRunOutInPicketIsBroughtAgain(t *testing.T) {
	s := newSides(t)
	old, pass := member{deadline: 5}, member{deadline: time.Now().Add(time.Hour).UnixMilli()}
	large := map[string]member{"old": old}
	for i := range 9000 {
		large[fmt.Sprint(i)] = pass
	}
	s.writeAndDie(&contents{key: "session", deadline: 5}, hashOf("emptied", map[string]member{"old": old}), hashOf("large", large))
	s.run(s.redis, "SET session 1", "HSET emptied a 1", "HSET large a 1")
	s.follow().reach(Safe)
	s.expectInPicket(s.dump(s.redis))
}
