package acl

import (
	"maps"
	"slices"
	"strings"
)

// Categories are Valkey's. Some have no command here.
var Categories = strings.Fields("keyspace read write set sortedset list hash string bitmap hyperloglog geo stream pubsub " +
	"admin fast slow blocking dangerous connection transaction scripting")

// catalog has the categories of every command that rules can allow. One that is missing is refused to all users with rules, even under +@all.
// Before you add one, decide what it shows to a user who may not read every key.
var catalog = byCommand(map[string]string{
	"read string fast":  "get mget strlen",
	"read string slow":  "getrange lcs substr",
	"write string fast": "append decr decrby delifeq getdel getex getset incr incrby incrbyfloat setnx give spend",
	"write string slow": "mset msetnx psetex set setex setrange",

	"read hash fast":  "hexists hexpiretime hget hlen hmget hpexpiretime hpttl hstrlen httl",
	"read hash slow":  "hgetall hkeys hrandfield hscan hvals",
	"write hash fast": "hdel hexpire hexpireat hgetdel hgetex hincrby hincrbyfloat hmset hpersist hpexpire hpexpireat hset hsetex hsetnx hgive hmove hspend",

	"read set fast":  "scard sismember smismember",
	"read set slow":  "sdiff sinter sintercard smembers srandmember sscan sunion",
	"write set fast": "sadd smove spop srem sgive",
	"write set slow": "sdiffstore sinterstore sunionstore",

	"read sortedset fast":  "zcard zcount zlexcount zmscore zrank zrevrank zscore",
	"read sortedset slow":  "zdiff zinter zintercard zrandmember zrange zrangebylex zrangebyscore zrevrange zrevrangebylex zrevrangebyscore zscan zunion",
	"write sortedset fast": "zadd zincrby zpopmax zpopmin zrem",
	"write sortedset slow": "zdiffstore zinterstore zmpop zrangestore zremrangebylex zremrangebyrank zremrangebyscore zunionstore",

	"read stream fast":  "xlen",
	"read stream slow":  "xrange xrevrange",
	"write stream fast": "xadd",
	"write stream slow": "xtrim",

	"read stream slow blocking": "xread",

	"keyspace read fast":            "dbsize exists expiretime pexpiretime pttl touch ttl type",
	"keyspace read slow":            "object|encoding object|freq object|idletime object|refcount randomkey scan picket|scan tagscan tagexport",
	"keyspace read slow dangerous":  "keys",
	"keyspace write fast":           "expire expireat move persist pexpire pexpireat renamenx unlink",
	"keyspace write slow":           "copy del rename",
	"keyspace write slow dangerous": "tagerase",

	"write slow": "txn transfer",
	"read fast":  "outcome",
	"read slow":  "memory|usage picket|feed picket|chains",

	"fast transaction":     "discard multi unwatch watch",
	"slow transaction":     "exec",
	"slow scripting":       "eval eval_ro evalsha evalsha_ro fcall fcall_ro function|help function|list script|exists script|flush script|help script|kill script|load",
	"write slow scripting": "function|delete function|flush function|load",

	"fast connection": "asking auth echo hello ping quit readonly readwrite select picket|cell picket|cells picket|cluster picket|deadline picket|direct picket|nowait",
	"slow connection": "client|caching client|getname client|help client|id client|info client|no-touch client|setinfo client|setname client|tracking " +
		"command command|count command|getkeys command|help command|info command|list",
	"slow blocking connection":        "wait waitaof",
	"admin slow dangerous connection": "client|kill client|list client|no-evict",
	"admin slow dangerous":            "slowlog|get slowlog|len slowlog|reset",

	"fast": "time",
	"slow": "acl|cat acl|help acl|whoami cluster|help cluster|info cluster|keyslot cluster|myid cluster|nodes cluster|slot-stats cluster|slots " +
		"slowlog|help picket|help picket|slots picket|view",
	"slow dangerous": "info",
})

// needs has the access that a command needs to its first key, and then to its others if that differs. "-" is neither to read nor to write.
// A command that is missing needs to read if it is in @read, and otherwise to read and write.
var needs = byCommand(map[string]string{
	"-": "exists hexists hlen hstrlen memory object scard sismember strlen touch type watch xlen zcard",
	"R": "eval_ro evalsha_ro fcall_ro",
	"W": "append del delifeq expire expireat hdel hexpire hexpireat hmset hpersist hpexpire hpexpireat hset hsetex hsetnx mset msetnx persist pexpire " +
		"pexpireat psetex sadd set setex setnx setrange srem unlink xadd xtrim zadd zrem zremrangebylex zremrangebyrank zremrangebyscore",
	"W R":  "sdiffstore sinterstore sunionstore zdiffstore zinterstore zrangestore zunionstore",
	"R W":  "copy",
	"RW W": "rename renamenx smove give hgive sgive hmove",
})

func byCommand(groups map[string]string) map[string][]string {
	words := map[string][]string{}
	for shared, commands := range groups {
		for name := range strings.FieldsSeq(commands) {
			words[name] = strings.Fields(shared)
		}
	}
	return words
}

// Needs returns the access that a command needs to its first key, and to each of its others.
func Needs(command string) (first, others Access) {
	parse := func(word string) Access { return Access(slices.Index([]string{"-", "R", "W", "RW"}, word)) }
	if words := needs[command]; words != nil {
		return parse(words[0]), parse(words[len(words)-1])
	} else if slices.Contains(catalog[command], "read") {
		return Read, Read
	}
	return ReadWrite, ReadWrite
}

// InCategory returns a category's commands in order, and whether it exists. "all" is one.
func InCategory(category string) (commands []string, exists bool) {
	commands = commandsThat(func(name string) bool { return category == "all" || slices.Contains(catalog[name], category) })
	return commands, category == "all" || slices.Contains(Categories, category)
}

func commandsThat(are func(name string) bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(catalog)), func(name string) bool { return !are(name) })
}

// typedReads are the commands that read a value of some type.
var typedReads = commandsThat(func(name string) bool {
	return slices.Contains(catalog[name], "read") &&
		slices.ContainsFunc([]string{"string", "hash", "set", "sortedset", "stream"}, func(kind string) bool { return slices.Contains(catalog[name], kind) })
})

// MayReadEveryType reports whether the user may send each command that reads a string, hash, set, sorted set or stream.
func (u *User) MayReadEveryType() bool {
	return !slices.ContainsFunc(typedReads, func(name string) bool { return u.Permit("", name) != nil && u.Permit("txn", name) != nil })
}
