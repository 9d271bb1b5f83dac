package importer

import (
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
)

func (s *sides) readKey(r *redis.Client, key string) *contents {
	ctx := s.Context()
	server, err := dialShard(ctx, rueidis.ClientOption{}, r.Options().Addr)
	must(s, err)
	defer server.conn.Close()
	server.anyProcess = true
	c, err := server.read(ctx, server.beginReads(ctx, []string{key})[0], func(int) error { return nil })
	if err == errVanished {
		return nil
	}
	must(s, err)
	return c
}

func TestAWriteBetweenTheReadAndTheTxnIsNotUndone(t *testing.T) {
	s := newSides(t)
	for _, c := range []struct{ held, wanted, clients string }{
		{"HSET k coins 5", "HSET k coins 6", "HINCRBY k coins 100"},
		{"HSET k coins 5", "DEL k", "HINCRBY k coins 100"},
		{"HSET k coins 5", "SET k 1", "HINCRBY k coins 100"},
		{"HSET k a 1 coins 5", "HSET k a 1", "HINCRBY k coins 100"},
		{"HSET k a 1", "HSET k a 1 b 1", "HSET k b 2,HDEL k a"},
		{"HSET k a 1", "HSET k a 2", "HEXPIRE k 9000 FIELDS 1 a"},
		{"HSETEX k EX 9000 FIELDS 1 a 1", "HSET k a 2", "HPERSIST k FIELDS 1 a"},
		{"HSETEX k EX 9000 FIELDS 1 a 1", "DEL k", "HEXPIRE k 9999 FIELDS 1 a"},
		{"SADD k a", "DEL k", "SADD k b,SREM k a"},
		{"ZADD k 1e21 a 1234567.5 b -inf c", "ZADD k 2 a", "ZADD k 9 a"},
		{"ZADD k 1 a", "ZADD k 1 a 2 b", "ZADD k 0 b,ZREM k a"},
		{"XADD k 1-1 n 1", "DEL k", "XADD k MAXLEN 1 2-1 n 2"},
		{"SET k 1 EX 9000", "DEL k", "PERSIST k"},
	} {
		for _, raced := range []bool{true, false} {
			s.run(s.picket, "DEL k", c.held)
			s.run(s.redis, "DEL k", c.wanted)
			d, want := differenceOf("k", s.readKey(s.picket, "k"), s.readKey(s.redis, "k")), s.dump(s.redis)
			if raced {
				s.run(s.picket, strings.Split(c.clients, ",")...)
				want = s.dump(s.picket)
			}
			for txn := range d.txns() {
				if err := commit(t.Context(), s.Target, txn); raced != (err != nil) {
					t.Errorf("%v, raced %t: got %v", c, raced, err)
				}
			}
			if got := s.dump(s.picket); got["k"] != want["k"] {
				t.Errorf("%v, raced %t: the key is %v", c, raced, got)
			}
		}
	}
}

func TestALaterPartUndoesNoWrite(t *testing.T) {
	s := newSides(t)
	s.repeat(s.redis, 3, "'HSET', 'k', i, string.rep('x', 1000000)")
	d := differenceOf("k", nil, s.readKey(s.redis, "k"))
	for txn := range d.txns() {
		if commit(t.Context(), s.Target, txn) == nil {
			s.run(s.picket, "HSETNX k "+d.put[2]+" bought")
		}
	}
	if got := s.picket.HGet(t.Context(), "k", d.put[2]).Val(); got != "bought" {
		t.Errorf("the client's field is %.20q", got)
	}
}

func TestKeysTooLargeForOneGuardStillChangeAndGo(t *testing.T) {
	s := newSides(t)
	for _, key := range []string{"gone", "retyped", "shrunk"} {
		s.repeat(s.redis, 5, "'HSET', '"+key+"', i, string.rep('x', 1000000)")
	}
	f := s.follow()
	f.reach(Safe)
	s.run(s.redis, "DEL gone", "SET retyped 1", "HSET shrunk 1 a 2 a 3 a 4 a 5 a")
	f.reach(Safe)
	s.expectInPicket(s.dump(s.redis))
}
