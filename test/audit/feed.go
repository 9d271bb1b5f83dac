package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"time"
)

// contents is the data, as the commands of a feed or an export build it: each key's fields,
// members or stream entries. A string is the field "". Deadlines are left out.
type contents map[string]map[string]string

func (c contents) apply(words []string) {
	name, key, args := words[0], words[1], words[2:]
	if c[key] == nil {
		c[key] = map[string]string{}
	}
	switch name {
	case "SET":
		c[key][""] = args[0]
	case "HSET":
		for pair := range slices.Chunk(args, 2) {
			c[key][pair[0]] = pair[1]
		}
	case "SADD":
		for _, member := range args {
			c[key][member] = "1"
		}
	case "HDEL", "SREM":
		for _, member := range args {
			delete(c[key], member)
		}
	case "XADD":
		c[key][args[0]] = strings.Join(args[1:], " ")
	case "DEL":
		clear(c[key])
	}
	if len(c[key]) == 0 {
		delete(c, key)
	}
}

func (c contents) keysWith(text string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c)), func(key string) bool { return !strings.Contains(key, text) })
}

func export(c *conn, accounts []string) contents {
	data := contents{}
	for accounts := range slices.Chunk(accounts, 32) {
		var ops []op
		for _, account := range accounts {
			ops = append(ops, command(account, "TAGEXPORT", keysOf(account)("")))
		}
		insist(c, ops)
		for _, o := range ops {
			for _, item := range o.items {
				data.apply(item.words())
			}
		}
	}
	return data
}

// feed is what one reader has had of a chain's.
type feed struct {
	cursor    string
	entries   []entry
	lastEnded time.Duration // when the last page that ended the feed was asked for
	err       error
}

type entry struct {
	cursor   string
	requests [][]string // each an ID and an outcome
	changes  [][]string
	absentAt time.Duration // A page that was asked for then ended the feed without it.
}

// follow goes on from the feed's cursor, and often moves to another node.
func (a *audit) follow(chain int, f *feed, done func() bool) {
	if f.cursor == "" {
		f.cursor = "OLDEST"
	}
	for !done() && f.err == nil {
		c := a.connectVerbatim(a.Nodes()[rand.N(nodes)], false)
		for pages := 0; pages < 5 && !done(); pages++ {
			ask := []op{command("", "PICKET", "FEED", fmt.Sprint(chain), f.cursor, "COUNT", fmt.Sprint(1+rand.N(500)), "RAW")}
			if !c.send(ask) || !ask[0].final() {
				time.Sleep(20 * time.Millisecond)
				break
			}
			if f.take(ask[0]); f.lastEnded == ask[0].call {
				time.Sleep(20 * time.Millisecond)
			}
		}
		c.close()
	}
}

func (f *feed) take(page op) {
	if len(page.items) != 3 {
		f.err = fmt.Errorf("the feed broke off: %v", &page)
		return
	}
	lists := func(v value) (lists [][]string) {
		for _, item := range v.items {
			lists = append(lists, item.words())
		}
		return lists
	}
	for _, e := range page.items[1].items {
		f.entries = append(f.entries, entry{e.items[0].word(), lists(e.items[2]), lists(e.items[3]), f.lastEnded})
	}
	if f.cursor = page.items[0].word(); page.items[2].text == ":0" {
		f.lastEnded = page.call
	}
}

func checkFeed(e *evidence) error {
	var f findings
	rebuilt, shown, absentAt := contents{}, map[string]int{}, map[string]time.Duration{}
	for chain, feed := range e.feeds {
		again := e.reread[chain]
		f.unless(feed.err == nil && again.err == nil, "chain %d: %v, %v", chain, feed.err, again.err)
		for i, entry := range feed.entries {
			f.unless(number(strings.Split(entry.cursor, "-")[1]) == i+1, "a gap or a repeat: chain %d's entry %d is %s", chain, i+1, entry.cursor)
			for _, change := range entry.changes {
				rebuilt.apply(change)
			}
			for _, r := range entry.requests {
				stage := r[0] + " " + strings.Fields(r[1])[0]
				shown[stage]++
				absentAt[stage] = entry.absentAt
				f.unless(shown[stage] == 1, "twice in the feed: %s", stage)
			}
			if i < len(again.entries) { // The chain's own entries keep coming, so either may be the longer.
				entry.absentAt = again.entries[i].absentAt
				f.unless(reflect.DeepEqual(entry, again.entries[i]), "the feed was undone: %v became %v", entry, again.entries[i])
			}
		}
	}
	for _, key := range slices.Concat(rebuilt.keysWith(""), e.data.keysWith("")) {
		f.unless(maps.Equal(rebuilt[key], e.data[key]), "the feed does not rebuild %s: %.200s, not %.200s", key, fmt.Sprint(rebuilt[key]), fmt.Sprint(e.data[key]))
	}
	for _, ops := range e.ops {
		for _, o := range ops {
			var stages []string
			switch {
			case o.args[0] == "TXN" && o.reply[0] == '[':
				stages = []string{"OK"}
			case o.args[0] == "TRANSFER" && o.reply == "+DONE":
				stages = []string{"PENDING", "DELIVERED", "DONE"}
			}
			for _, stage := range stages {
				stage = o.args[2] + " " + stage
				f.unless(shown[stage] == 1, "missing from the feed: %s of %v", stage, &o)
				f.unless(absentAt[stage] < o.done, "the feed was stale: it ended without %s at %v, after %v", stage, absentAt[stage], &o)
			}
		}
	}
	return f.err()
}
