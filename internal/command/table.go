package command

import (
	"slices"
	"strings"
)

// spec describes a command that runs on one slot.
type spec struct {
	name string // lower case
	// args has a letter for each argument that must be there, and more for each
	// of a group that may follow any number of times: k for a key, f for a field
	// or something as short, v for a value, n for the number of keys that follow it.
	args, more string
	write      bool
	growth     growth
	wholeTag   bool   // it takes every key that has the hash tag of the one that it names
	script     bool   // its first argument is Lua, and the second counts the keys that follow: see eval.go
	streams    bool   // its keys follow the word STREAMS: see xread.go
	names      naming // of a script
	byField    bool   // it sees nothing of a hash but the fields that it names
	rewrites   bool   // it logs the whole value of its first key
	// badKeyCount words the error for an argument n that is not from 1 to the number of words after it.
	badKeyCount func(name string, word []byte) error

	row *row // if it is one of the common reads

	// A command has one of these.
	single func(x *execution, c call) result
	list   func(x *execution, c call, p Protocol, out []byte) []byte
}

var specs = slices.Concat(firstSpecs, sortedSpecs, conditionalSpecs, []spec{xreadSpec})

// firstSpecs are the commands on keys, strings, hashes, sets and streams.
var firstSpecs = []spec{
	getRow.named("get"),
	{name: "mget", args: "k", more: "k", list: mget},
	strlenRow.named("strlen"),
	{name: "set", args: "kv", more: "v", write: true, single: set},
	{name: "setnx", args: "kv", write: true, single: setnx},
	{name: "mset", args: "kv", more: "kv", write: true, single: mset},
	{name: "getdel", args: "k", write: true, growth: removes, single: getdel},
	{name: "append", args: "kv", write: true, rewrites: true, single: appendString},
	{name: "incr", args: "k", write: true, single: incr},
	{name: "decr", args: "k", write: true, single: decr},
	{name: "incrby", args: "kv", write: true, single: incrby},
	{name: "decrby", args: "kv", write: true, single: decrby},
	{name: "incrbyfloat", args: "kv", write: true, single: incrbyfloat},
	{name: "getset", args: "kv", write: true, single: getset},
	{name: "msetnx", args: "kv", more: "kv", write: true, single: msetnx},
	{name: "getrange", args: "kvv", single: getrange},
	{name: "substr", args: "kvv", single: getrange},
	{name: "setrange", args: "kvv", write: true, rewrites: true, single: setrange},
	{name: "lcs", args: "kk", more: "v", list: lcs},

	hgetRow.named("hget"),
	hexistsRow.named("hexists"),
	hlenRow.named("hlen"),
	hmgetRow.named("hmget"),
	hgetallRow.named("hgetall"),
	hkeysRow.named("hkeys"),
	hvalsRow.named("hvals"),
	{name: "hscan", args: "kf", more: "f", list: hscan},
	{name: "hset", args: "kfv", more: "fv", write: true, byField: true, single: hset},
	{name: "hmset", args: "kfv", more: "fv", write: true, byField: true, single: hmset},
	{name: "hsetnx", args: "kfv", write: true, byField: true, single: hsetnx},
	{name: "hdel", args: "kf", more: "f", write: true, growth: deletes, byField: true, single: hdel},
	{name: "hincrby", args: "kfv", write: true, byField: true, single: hincrby},
	{name: "hincrbyfloat", args: "kfv", write: true, byField: true, single: hincrbyfloat},
	hstrlenRow.named("hstrlen"),
	{name: "hrandfield", args: "k", more: "v", list: hrandfield},

	sismemberRow.named("sismember"),
	scardRow.named("scard"),
	smismemberRow.named("smismember"),
	smembersRow.named("smembers"),
	{name: "sscan", args: "kf", more: "f", list: sscan},
	{name: "sadd", args: "kf", more: "f", write: true, single: sadd},
	{name: "srem", args: "kf", more: "f", write: true, growth: deletes, single: srem},
	{name: "smove", args: "kkf", write: true, single: smove},
	{name: "spop", args: "k", more: "v", write: true, growth: removes, single: spop},
	{name: "srandmember", args: "k", more: "v", list: srandmember},
	{name: "sunion", args: "k", more: "k", list: union.reply},
	{name: "sinter", args: "k", more: "k", list: intersection.reply},
	{name: "sdiff", args: "k", more: "k", list: difference.reply},
	{name: "sunionstore", args: "kk", more: "k", write: true, single: union.store},
	{name: "sinterstore", args: "kk", more: "k", write: true, single: intersection.store},
	{name: "sdiffstore", args: "kk", more: "k", write: true, single: difference.store},
	{name: "sintercard", args: "nk", more: "v", badKeyCount: badSetCount, single: sintercard},

	{name: "expire", args: "kv", more: "v", write: true, growth: removes, single: inSeconds.expire},
	{name: "pexpire", args: "kv", more: "v", write: true, growth: removes, single: inMilliseconds.expire},
	{name: "expireat", args: "kv", more: "v", write: true, growth: removes, single: atSecond.expire},
	{name: "pexpireat", args: "kv", more: "v", write: true, growth: removes, single: atMillisecond.expire},
	{name: "ttl", args: "k", single: inSeconds.ttl},
	{name: "pttl", args: "k", single: inMilliseconds.ttl},
	{name: "expiretime", args: "k", single: atSecond.ttl},
	{name: "pexpiretime", args: "k", single: atMillisecond.ttl},
	{name: "persist", args: "k", write: true, single: persist},
	{name: "setex", args: "kvv", write: true, single: inSeconds.setex},
	{name: "psetex", args: "kvv", write: true, single: inMilliseconds.setex},
	{name: "getex", args: "k", more: "v", write: true, single: getex},
	{name: "hexpire", args: "kvfff", more: "f", write: true, growth: removes, byField: true, single: inSeconds.hexpire},
	{name: "hpexpire", args: "kvfff", more: "f", write: true, growth: removes, byField: true, single: inMilliseconds.hexpire},
	{name: "hexpireat", args: "kvfff", more: "f", write: true, growth: removes, byField: true, single: atSecond.hexpire},
	{name: "hpexpireat", args: "kvfff", more: "f", write: true, growth: removes, byField: true, single: atMillisecond.hexpire},
	{name: "httl", args: "kfff", more: "f", byField: true, list: inSeconds.httl},
	{name: "hpttl", args: "kfff", more: "f", byField: true, list: inMilliseconds.httl},
	{name: "hexpiretime", args: "kfff", more: "f", byField: true, list: atSecond.httl},
	{name: "hpexpiretime", args: "kfff", more: "f", byField: true, list: atMillisecond.httl},
	{name: "hpersist", args: "kfff", more: "f", write: true, byField: true, single: hpersist},
	{name: "xadd", args: "kvvv", more: "v", write: true, single: xadd},
	{name: "xtrim", args: "kvv", more: "v", write: true, growth: deletes, single: xtrim},
	{name: "xlen", args: "k", single: xlen},
	{name: "xrange", args: "kvv", more: "v", list: xrange},
	{name: "xrevrange", args: "kvv", more: "v", list: xrevrange},

	{name: "exists", args: "k", more: "k", single: exists},
	{name: "touch", args: "k", more: "k", single: exists},
	{name: "object", args: "vk", single: object},
	{name: "rename", args: "kk", write: true, rewrites: true, single: rename},
	{name: "renamenx", args: "kk", write: true, rewrites: true, single: renamenx},
	{name: "copy", args: "kk", more: "v", write: true, rewrites: true, single: copyCommand},
	{name: "move", args: "kv", write: true, single: moveCommand},
	{name: "type", args: "k", single: typeOf},
	{name: "del", args: "k", more: "k", write: true, growth: deletes, single: del},
	{name: "unlink", args: "k", more: "k", write: true, growth: deletes, single: del},

	{name: "tagscan", args: "kf", more: "f", wholeTag: true, list: tagScan},
	{name: "tagexport", args: "k", wholeTag: true, list: tagExport},
	{name: "tagerase", args: "k", wholeTag: true, write: true, growth: deletes, single: tagErase},
}

// specTable is a hash table with linear probing. Go's map would need the name folded to lower case first, and hashed whole.
type specTable [1 << 10]*spec

var specByName = func() (table specTable) {
	for i := range specs {
		table.add(&specs[i])
	}
	return table
}()

func (t *specTable) add(s *spec) {
	at := specHash([]byte(s.name))
	for t[at%len(t)] != nil {
		at++
	}
	t[at%len(t)] = s
}

// specHash is the same for a name in any case.
func specHash(name []byte) int {
	const golden, caseBits = 0x9e3779b1, 0x202020
	n := len(name)
	return int((uint32(name[0]) | uint32(name[n/2])<<8 | uint32(name[n-1])<<16 | caseBits | uint32(n)<<24) * golden >> 22)
}

// lookup finds a command by its name in any case, or returns nil.
func lookup(name []byte) *spec {
	if len(name) == 0 {
		return nil
	}
	for at := specHash(name); ; at++ {
		if s := specByName[at%len(specByName)]; s == nil || Is(name, s.name) {
			return s
		}
	}
}

// takes reports whether the command can have n arguments.
func (s *spec) takes(n int) bool {
	extra := n - len(s.args)
	return extra == 0 || extra > 0 && s.more != "" && extra%len(s.more) == 0
}

// role returns the letter of the i'th argument.
func (s *spec) role(i int) byte {
	if i < len(s.args) {
		return s.args[i]
	}
	return s.more[(i-len(s.args))%len(s.more)]
}

// Info is what COMMAND says of a command.
type Info struct {
	Name  string // lower case
	Arity int    // counts the name; -n means at least n
	Flags []string
	// The name is at 0. A LastKey of -1 is the end of the request.
	FirstKey, LastKey, Step int
}

// MovableKeys is the flag of XREAD, and of a script's command, whose second argument is the number of keys that follow it.
const MovableKeys = "movablekeys"

// Table lists the commands that Parse knows. SCAN and DBSIZE are not among
// them, since they span chains: see Scan and Size.
func Table() []Info {
	var table []Info
	for _, s := range append(slices.Clip(specs), memorySpec) {
		info := Info{Name: s.name, Arity: 1 + len(s.args), Flags: []string{"readonly"}, Step: 1}
		info.FirstKey, info.LastKey = 1+strings.Index(s.args, "k"), 1+strings.LastIndex(s.args, "k")
		if strings.Contains(s.args, "n") { // The first key is enough to route by.
			info.LastKey = info.FirstKey
		}
		if s.write {
			info.Flags = []string{"write"}
		}
		if s.more != "" {
			info.Arity = -info.Arity
		}
		if strings.Contains(s.more, "k") {
			info.LastKey, info.Step = -1, len(s.more)
		}
		if s.streams {
			info.Flags, info.Step = []string{"readonly", "blocking", MovableKeys}, 0
		}
		table = append(table, info)
	}
	for _, s := range scriptSpecs {
		if s.names == byBoundFunction {
			continue
		}
		info := Info{Name: s.name, Arity: -3, Flags: []string{"noscript", MovableKeys}}
		if !s.write {
			info.Flags = []string{"readonly", "noscript", MovableKeys}
		}
		if s.names == byFunction { // Some clients route FCALL txn by this place alone.
			info.FirstKey, info.LastKey, info.Step = 3, 3, 1
		}
		table = append(table, info)
	}
	return append(table,
		Info{Name: "txn", Arity: -5, Flags: []string{"write"}, FirstKey: 1, LastKey: 1, Step: 1},
		Info{Name: "transfer", Arity: -5, Flags: []string{"write"}, FirstKey: 1, LastKey: 1, Step: 1},
		Info{Name: "outcome", Arity: 3, Flags: []string{"readonly"}, FirstKey: 1, LastKey: 1, Step: 1})
}
