package command

import (
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// outageClock is that of a replica whose chain has enforced no deadline up to stranded.
type outageClock struct {
	now, stranded kv.Timestamp
	doubt         kv.Doubt
}

func (c outageClock) TimeOfDay() (kv.Timestamp, kv.Doubt) { return c.now, c.doubt }
func (c outageClock) Stranded() kv.Timestamp              { return c.stranded }

func TestAReadIsRefusedOnlyIfItWouldShowWhatAnOutageHasKept(t *testing.T) {
	d := newDB(t)
	for _, command := range []string{"SET {t}due 1 PX 100", "SET {t}later 1 PX 9000", "SET {t}plain 1",
		"SET {t}renewed 1 PX 100", "PEXPIRE {t}renewed 9000", "SADD {t}set a", "PEXPIRE {t}set 100",
		"HSET {t}h due 1 later 1 plain 1", "HPEXPIRE {t}h 100 FIELDS 1 due", "HPEXPIRE {t}h 9000 FIELDS 1 later",
		"HSET {t}h 1 x FIELDS x", "HPEXPIRE {t}h 100 FIELDS 2 1 FIELDS", "HSET {t}whole a 1", "PEXPIRE {t}whole 100",
		"HSET {t}kept a 1", "HPEXPIRE {t}kept 100 FIELDS 1 a", "HPEXPIRE {t}kept 9000 FIELDS 1 a"} {
		d.say(command)
	}
	isRefused := func(command string, clock outageClock) bool {
		var r Request
		if err := r.Parse(toArgs(strings.Fields(command)...)); err != nil {
			t.Fatal(err)
		}
		return strings.HasPrefix(string(r.Read(d.state, clock, RESP2, nil)), "-UNAVAILABLE")
	}
	now := d.now + 5000
	outage := outageClock{now: now, stranded: now + 1e6}
	for _, command := range []string{"GET {t}due", "MGET {t}plain {t}due", "EXISTS {t}due", "SISMEMBER {t}set a", "HGET {t}h due",
		"HMGET {t}h plain due", "HPEXPIRETIME {t}h FIELDS 1 due", "HLEN {t}h", "HGETALL {t}h", "HGET {t}whole a", "EVAL_RO return(1) 1 {t}due"} {
		if !isRefused(command, outage) {
			t.Errorf("%s shows what is past its deadline", command)
		}
		for why, clock := range map[string]outageClock{
			"with no outage":                    {now: now},
			"for an outage before its deadline": {now: now, stranded: d.now + 99},
			"by a time that is in doubt":        {now: now, stranded: now, doubt: kv.Doubt{Span: 4901}},
		} {
			if isRefused(command, clock) {
				t.Errorf("%s is refused %s", command, why)
			}
		}
	}
	for _, command := range []string{"GET {t}later", "GET {t}plain", "GET {t}renewed", "GET {t}missing", "HGET {t}h later",
		"HMGET {t}h plain missing", "HTTL {t}h FIELDS 1 later", "HPEXPIRETIME {t}h FIELDS 1 plain", "HGETALL {t}kept", "OUTCOME {t} id"} {
		if isRefused(command, outage) {
			t.Errorf("%s is refused", command)
		}
	}
}
