package redis

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/traffic"
)

// Command is a command that the server runs itself, as against a data command on one slot.
type Command struct {
	name  string
	arity int // counts the name; -n means at least n
	run   func(s *Session, args [][]byte) (reply any, err error)
	// sub replaces run if the command is given any argument.
	sub        []Command
	beforeAuth bool
	changes    bool // what all users share, so it is only for those who may write every key
	countsAll  bool // keys, so it is only for those who may read every key
	needsMap   bool
	inMulti    inMulti
	needs      Needs
}

// Needs is what a command must have before it runs. Each includes those before it.
type Needs uint8

const (
	Nothing        Needs = iota
	Time                 // outside the event loop, since it may wait or take long
	EarlierReplies       // since it must see the connection's earlier writes
	Room                 // for a large reply
)

// inMulti is what becomes of a command between MULTI and EXEC.
type inMulti uint8

const (
	refused inMulti = iota
	queued          // see queueOwn
	atOnce
)

var commands []Command

// COMMAND lists the table that it is in, which an initializer cannot express.
func init() {
	commands = []Command{
		{name: "ping", arity: -1, run: (*Session).ping, inMulti: queued},
		{name: "echo", arity: 2, run: (*Session).ping, inMulti: queued},
		{name: "time", arity: 1, run: (*Session).time, inMulti: queued},
		{name: "hello", arity: -1, run: (*Session).hello, beforeAuth: true, needs: Time},
		{name: "auth", arity: -2, run: (*Session).auth, beforeAuth: true, needs: Time},
		{name: "quit", arity: -1, run: (*Session).quit, beforeAuth: true, inMulti: atOnce},
		{name: "select", arity: 2, run: (*Session).selectDB, inMulti: queued},
		{name: "readonly", arity: 1, run: (*Session).readOnly},
		{name: "readwrite", arity: 1, run: (*Session).accept},
		{name: "asking", arity: 1, run: (*Session).accept},
		{name: "multi", arity: 1, run: (*Session).multi, inMulti: atOnce},
		{name: "exec", arity: 1, run: (*Session).exec, inMulti: atOnce},
		{name: "discard", arity: 1, run: (*Session).discard, inMulti: atOnce},
		{name: "watch", arity: -2, run: (*Session).watch, inMulti: atOnce},
		{name: "unwatch", arity: 1, run: (*Session).unwatch, inMulti: queued},
		{name: "wait", arity: 3, run: (*Session).wait, needs: EarlierReplies, needsMap: true},
		{name: "waitaof", arity: 4, run: (*Session).wait, needs: EarlierReplies, needsMap: true},
		{name: "keys", arity: 2, run: (*Session).keys, needs: Room, needsMap: true},
		{name: "randomkey", arity: 1, run: (*Session).randomKey, needs: EarlierReplies, needsMap: true},
		{name: "info", arity: -1, run: (*Session).info, needs: Time, inMulti: queued},
		{name: "scan", arity: -2, run: (*Session).scan, needs: Room, needsMap: true},
		{name: "dbsize", arity: 1, run: (*Session).dbSize, needs: EarlierReplies, needsMap: true, countsAll: true},
		{name: "client", arity: -2, sub: []Command{
			{name: "id", arity: 2, run: (*Session).clientID},
			{name: "getname", arity: 2, run: (*Session).clientGetName},
			{name: "setname", arity: 3, run: (*Session).clientSetName},
			{name: "setinfo", arity: 4, run: (*Session).clientSetInfo},
			{name: "info", arity: 2, run: (*Session).clientInfo},
			{name: "list", arity: -2, run: (*Session).clientList, needs: Room},
			{name: "kill", arity: -3, run: (*Session).clientKill, needs: Time},
			{name: "tracking", arity: -3, run: (*Session).clientTracking},
			{name: "caching", arity: 3, run: (*Session).clientCaching},
			{name: "no-evict", arity: 3, run: (*Session).clientSwitch},
			{name: "no-touch", arity: 3, run: (*Session).clientSwitch},
		}},
		{name: "command", arity: -1, run: (*Session).commandInfo, sub: []Command{
			{name: "info", arity: -2, run: (*Session).commandInfo},
			{name: "count", arity: 2, run: (*Session).commandCount},
			{name: "list", arity: 2, run: (*Session).commandList},
			{name: "getkeys", arity: -3, run: (*Session).commandGetKeys},
		}},
		{name: "slowlog", arity: -2, sub: []Command{
			{name: "get", arity: -2, run: (*Session).slowLogGet, needs: Room},
			{name: "len", arity: 2, run: (*Session).slowLogLen, needs: EarlierReplies},
			{name: "reset", arity: 2, run: (*Session).slowLogReset, needs: EarlierReplies},
		}},
		{name: "acl", arity: -2, sub: []Command{
			{name: "whoami", arity: 2, run: (*Session).aclWhoAmI},
			{name: "cat", arity: -2, run: (*Session).aclCat},
		}},
		{name: "script", arity: -2, sub: []Command{
			{name: "load", arity: 3, run: (*Session).scriptLoad, needs: Time},
			{name: "exists", arity: -3, run: (*Session).scriptExists},
			{name: "flush", arity: -2, run: (*Session).scriptFlush, changes: true},
			{name: "kill", arity: 2, run: (*Session).scriptKill},
		}},
		{name: "function", arity: -2, sub: []Command{
			{name: "load", arity: -3, run: (*Session).functionLoad, needs: EarlierReplies, needsMap: true, changes: true},
			{name: "delete", arity: 3, run: (*Session).functionDelete, needs: EarlierReplies, needsMap: true, changes: true},
			{name: "flush", arity: -2, run: (*Session).functionFlush, needs: EarlierReplies, needsMap: true, changes: true},
			{name: "list", arity: -2, run: (*Session).functionList, needs: Room, needsMap: true},
		}},
		{name: "cluster", arity: -2, sub: []Command{
			{name: "slots", arity: 2, run: (*Session).clusterSlots, needs: Time},
			{name: "nodes", arity: 2, run: (*Session).clusterNodes, needs: Time},
			{name: "info", arity: 2, run: (*Session).clusterInfo, needs: Time},
			{name: "keyslot", arity: 3, run: (*Session).clusterKeySlot},
			{name: "slot-stats", arity: -4, run: (*Session).clusterSlotStats, needs: Room, needsMap: true, countsAll: true},
			{name: "myid", arity: 2, run: (*Session).clusterMyID},
		}},
		{name: "picket", arity: -2, sub: []Command{
			{name: "direct", arity: 2, run: (*Session).picketDirect},
			{name: "deadline", arity: 3, run: (*Session).picketDeadline},
			{name: "nowait", arity: 2, run: (*Session).picketNoWait},
			{name: "cluster", arity: 2, run: (*Session).picketCluster, needsMap: true},
			{name: "slots", arity: 3, run: (*Session).picketSlots, needs: Time},
			{name: "view", arity: 3, run: (*Session).picketView, needsMap: true},
			{name: "scan", arity: -3, run: (*Session).picketScan, needs: Room, needsMap: true},
			{name: "cell", arity: 3, run: (*Session).picketCell, needsMap: true},
			{name: "cells", arity: 2, run: (*Session).picketCells, needs: Time, needsMap: true},
			{name: "chains", arity: 2, run: (*Session).picketChains, needsMap: true},
			{name: "feed", arity: -4, run: (*Session).picketFeed, needs: Room, needsMap: true},
		}},
	}
}

// Find returns the command of the given name, or nil.
func Find(name []byte) *Command { return find(commands, name) }

// Needs returns what the command needs, or the subcommand that the words name.
func (s *Session) Needs(c *Command, words [][]byte) Needs {
	if c.name == "exec" && s.awaitsWatch() {
		return EarlierReplies
	}
	if len(words) > 1 {
		c = cmp.Or(find(c.sub, words[1]), c)
	}
	return c.needs
}

// WaitsForMap reports whether a command reads data, and so should wait for a starting node's first map as a key's read does.
// Those that ask for the topology fail at once, since clients then ask another node.
func (s *Session) WaitsForMap(c *Command, words [][]byte) bool {
	if len(words) > 1 {
		c = cmp.Or(find(c.sub, words[1]), c)
	}
	return s.LoggedIn() && (c.needsMap && c.needs >= Time || c.name == "watch")
}

func find(table []Command, name []byte) *Command {
	for i := range table {
		if command.Is(name, table[i].name) {
			return &table[i]
		}
	}
	return nil
}

func (c *Command) takes(words int) bool { return words == c.arity || c.arity < 0 && words >= -c.arity }

// Run appends a command's reply to out. It returns ErrQuit if the connection is to end after
// that reply, ErrSubmitted if the reply comes later, and any other error in place of a reply.
// The deadline is in the node's uptime.
func (s *Session) Run(c *Command, words [][]byte, out []byte, deadline time.Duration) ([]byte, error) {
	start, size := s.node.Uptime(), len(out)
	s.began, s.deadline = start, deadline
	s.conn.Meter.Publish()
	reply, err := s.run(c, words)
	if err == nil || err == ErrQuit {
		out = encode(out, s.Protocol, reply)
	} else if isLogin(c, words) {
		s.logOut()
	}
	name, _ := c.resolve(words)
	if c.beforeAuth { // Its words may have a password.
		words = nil
	}
	if err != ErrSubmitted {
		s.conn.Meter.CountOwn(name, words, &traffic.Reply{Arrived: start, Made: s.node.Uptime(), Bytes: len(out) - size, Failed: err != nil && err != ErrQuit})
	}
	s.identify()
	return out, err
}

// resolve returns the command or subcommand that the words name, with a name such as "client|list". It returns nil for an unknown subcommand.
func (c *Command) resolve(words [][]byte) (string, *Command) {
	if c.sub == nil || len(words) == 1 {
		return c.name, c
	} else if sub := find(c.sub, words[1]); sub != nil {
		return c.name + "|" + sub.name, sub
	} else if command.Is(words[1], "help") {
		return c.name + "|help", c
	}
	return c.name, nil
}

func (s *Session) run(c *Command, words [][]byte) (any, error) {
	switch {
	case !c.takes(len(words)):
		return nil, command.WrongArity(c.name)
	case !s.LoggedIn() && !c.beforeAuth && !(s.InMulti() && c.inMulti == atOnce): // It may end the MULTI that its login has doomed.
		return nil, ErrNoAuth
	}
	if err := s.permitOwn(c, words); err != nil {
		s.NotParsed(words[0])
		return nil, err
	} else if s.InMulti() && c.inMulti != atOnce {
		return s.queueOwn(c, words)
	}
	return s.runNow(c, words)
}

func (s *Session) runNow(c *Command, words [][]byte) (any, error) {
	args := words[1:]
	if c.sub != nil && len(args) > 0 {
		sub := find(c.sub, args[0])
		switch {
		case sub == nil && command.Is(args[0], "help"):
			return arrayOf(c.sub, func(sub Command) any { return status(strings.ToUpper(c.name + " " + sub.name)) }), nil
		case sub == nil:
			return nil, command.UnknownSubcommand(c.name, args[0])
		case !sub.takes(len(words)):
			return nil, command.WrongArity(c.name + "|" + sub.name)
		}
		c, args = sub, args[1:]
	}
	if c.needsMap && s.node.Chains() == 0 {
		return nil, backend.ErrNoMap
	}
	return c.run(s, args)
}

// listed is what COMMAND lists: the data commands, and then the server's own.
var listed = sync.OnceValue(func() []command.Info {
	all := command.Table()
	for _, c := range commands {
		info := command.Info{Name: c.name, Arity: c.arity, Flags: []string{"loading", "stale"}}
		if c.name == "watch" {
			info.FirstKey, info.LastKey, info.Step = 1, -1, 1
		} else if c.needs >= EarlierReplies && !strings.HasPrefix(c.name, "wait") { // A client must not send WAIT to a replica.
			info.Flags = []string{"readonly"}
		}
		all = append(all, info)
	}
	return all
})

func findInfo(name []byte) (command.Info, bool) {
	for _, info := range listed() {
		if command.Is(name, info.Name) {
			return info, true
		}
	}
	return command.Info{}, false
}

func describe(info command.Info) any {
	flags := set(arrayOf(info.Flags, func(flag string) any { return status(flag) }))
	none := []any{} // There are no ACL categories, tips, key specifications or subcommands.
	return []any{info.Name, info.Arity, flags, info.FirstKey, info.LastKey, info.Step, none, none, none, none}
}

func (s *Session) commandInfo(names [][]byte) (any, error) {
	if len(names) == 0 {
		return arrayOf(listed(), describe), nil
	}
	if len(names) > 2*len(listed()) { // A small request must not buy a huge reply.
		return nil, errSyntax
	}
	return arrayOf(names, func(name []byte) any {
		if info, found := findInfo(name); found {
			return describe(info)
		}
		return nil
	}), nil
}

func (s *Session) commandCount([][]byte) (any, error) { return len(listed()), nil }

func (s *Session) commandList([][]byte) (any, error) {
	return arrayOf(listed(), func(info command.Info) any { return info.Name }), nil
}

func (s *Session) commandGetKeys(words [][]byte) (any, error) {
	info, found := findInfo(words[0])
	if keys := command.XreadKeys(words[1:]); info.Name == "xread" && keys != nil {
		return arrayOf(keys, func(key []byte) any { return string(key) }), nil
	}
	if info.LastKey < 0 {
		info.LastKey += len(words)
	} else if slices.Contains(info.Flags, command.MovableKeys) && info.Name != "xread" && len(words) > 2 {
		count, _ := strconv.ParseUint(string(words[2]), 10, 31)
		info.FirstKey, info.LastKey, info.Step = 3*min(int(count), 1), 2+int(count), 1
	}
	switch {
	case !found:
		return nil, redisError("ERR Invalid command specified")
	case info.FirstKey == 0:
		return nil, redisError("ERR The command has no key arguments")
	case max(info.FirstKey, info.LastKey) >= len(words):
		return nil, redisError("ERR Invalid number of arguments specified for command")
	}
	var keys []any
	for i := info.FirstKey; i <= info.LastKey; i += info.Step {
		keys = append(keys, string(words[i]))
	}
	return keys, nil
}
