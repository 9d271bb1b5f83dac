package command

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/format"
)

var commandsOfFormatEight = strings.Fields(`
	append copy decr decrby del exists expire expireat expiretime get getdel getex getrange getset hdel hexists hexpire
	hexpireat hexpiretime hget hgetall hincrby hincrbyfloat hkeys hlen hmget hmset hpersist hpexpire hpexpireat
	hpexpiretime hpttl hrandfield hscan hset hsetnx hstrlen httl hvals incr incrby incrbyfloat lcs mget move mset msetnx
	object outcome persist pexpire pexpireat pexpiretime psetex pttl rename renamenx sadd scard sdiff sdiffstore set setex
	setnx setrange sinter sintercard sinterstore sismember smembers smismember smove spop srandmember srem sscan strlen
	substr sunion sunionstore tagerase tagexport tagscan touch ttl type unlink watch xadd xlen xrange xrevrange xtrim`)

// A pending transfer's steps lie in the outbox, and the release that a cluster is rolled back to must parse them (U1).
func TestEveryLaterCommandNamesItsFormat(t *testing.T) {
	for _, s := range specByName {
		if s != nil && !s.script && s.since < format.Nine && !slices.Contains(commandsOfFormatEight, s.name) {
			t.Errorf("%s may be a step of a TRANSFER at format 8, whose release cannot parse it", s.name)
		}
	}
}

func TestATransferThatAsksForMemoryUsageWaitsForFormatNine(t *testing.T) {
	const transfer = "TRANSFER {a} gift 6 REQUIRE LT 1000 MEMORY USAGE {b}bag 4 GIVE {a}coins {b}coins 30"
	d := newDB(t)
	d.format = format.Nine - 1
	d.want("SET {a}coins 100", "+OK")
	if reply := d.do(strings.Fields(transfer)...); !strings.Contains(reply.text, "picket upgrade") {
		t.Errorf("the transfer got %v", reply)
	}
	d.want("GET {a}coins", `"100"`)
}
