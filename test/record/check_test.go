package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// planted has each fault of -tamper, and words of the violation that it must give.
var planted = map[string]string{
	"stale":    "a read is stale",
	"both":     "a read is stale",
	"rank":     "a read is stale or wrong",
	"xread":    "a read is stale or wrong",
	"lost":     "a write is lost",
	"refused":  "applied though refused",
	"library":  "applied though refused",
	"order":    "out of order",
	"twice":    "a TXN's reply is wrong",
	"script":   "a write's reply is wrong",
	"draw":     "another draw",
	"code":     "older code",
	"limit":    "over a limit",
	"watch":    "after a WATCH that failed",
	"outcome":  "not its outcome",
	"payee":    "moved the wrong goods",
	"late":     "after its end",
	"gap":      "gap or repeat",
	"moves":    "out of order",
	"early":    "not its request's effect",
	"ahead":    "2 s ahead",
	"tenant":   "forbidden request",
	"reader":   "forbidden request",
	"denied":   "got NOPERM",
	"listing":  "another's key",
	"printed":  "left out an entry",
	"backup":   "as it never was",
	"restored": "after a restore",
}

func TestASoundRecordPasses(t *testing.T) {
	if found := check(soundRecord(t)); len(found) > 0 {
		t.Fatal(found)
	}
}

func TestEachPlantedFaultIsCaught(t *testing.T) {
	defer func() { *tamper = "" }()
	for _, fault := range slices.Sorted(maps.Keys(planted)) {
		t.Run(fault, func(t *testing.T) {
			*tamper = fault
			if found := fmt.Sprint(check(soundRecord(t))); !strings.Contains(found, planted[fault]) {
				t.Fatalf("want a violation with %q, got %s", planted[fault], found)
			}
		})
	}
}

func TestWrongClocksExcuseTimesButNoCycle(t *testing.T) {
	defer func() { *tamper, *wrongClocks = "", false }()
	*tamper, *wrongClocks = "late", true
	if found := check(soundRecord(t)); len(found) > 0 {
		t.Fatal(found)
	}

	// The second sale's payee is paid before the first's, which must precede the first's end, and so the second's start.
	*tamper = ""
	ops, _ := soundRecord(t)
	var payments []R
	for _, e := range ops[slices.IndexFunc(ops, func(o *Op) bool { return o.Kind == "feed" })].Reply.A[1].A {
		if r := e.A[2].A; len(r) > 0 && r[0].A[1].S == "PAID 1" {
			payments = append(payments, r[0])
		}
	}
	payments[0].A[0], payments[1].A[0] = payments[1].A[0], payments[0].A[0]
	if found := check(ops, t.TempDir()); len(found) == 0 {
		t.Fatal("the cycle passed")
	}
}

// story writes a record, on a clock of its own.
type story struct {
	ops     []*Op
	ms      int64
	chain   int // that takes the writes
	feeds   [2][]R
	printed []any // the lines of `picket feed`
	changes []any // all of them, which also serve as an export
}

func (s *story) ask(tag string, reply R, w ...string) *Op {
	s.ms += 10
	id := int64(len(s.ops) + 1)
	o := &Op{ID: id, Conn: id, Tag: tag, Kind: "cmd", Cmds: []W{w}, T0: s.ms * 1e6, T1: (s.ms + 5) * 1e6, Reply: reply}
	s.ops = append(s.ops, o)
	return o
}

// next returns the ID of the next op, and the value by which its write is known.
func (s *story) next() (int, string) { return len(s.ops) + 1, "t" + itoa(len(s.ops)+1) + "." }

// commit adds an entry to the feed. id is empty for a write that has none.
func (s *story) commit(id, outcome string, changes ...W) {
	s.ms++
	cursor, requests, list := fmt.Sprintf("1-%d-x", len(s.feeds[s.chain])+1), arr(), arr()
	if id != "" {
		requests = arr(texts(id, outcome))
	}
	for _, w := range changes {
		list.A, s.changes = append(list.A, texts(w...)), append(s.changes, w)
	}
	s.feeds[s.chain] = append(s.feeds[s.chain], arr(bulk(cursor), num(s.ms), requests, list))
	s.printed = append(s.printed, map[string]any{"chain": s.chain, "cursor": cursor, "changes": changes})
}

func texts(w ...string) R {
	r := arr()
	for _, word := range w {
		r.A = append(r.A, bulk(word))
	}
	return r
}

// soundRecord is what a correct cluster could have answered. It has a place for each planted fault.
func soundRecord(t *testing.T) (ops []*Op, dir string) {
	s := &story{ms: 1e12}
	s.counters()
	s.scripts()
	s.trades()
	s.users()

	_, v := s.next()
	s.ask("w2", okay, "SET", "{w2}t", v, "PX", "100")
	s.commit("", "", W{"SET", "{w2}t", v}, W{"PEXPIREAT", "{w2}t", itoa(s.ms + 101)})
	s.ms += 100
	s.commit("", "", W{"DEL", "{w2}t"})

	for s.chain = range s.feeds { // The tag moves to the second chain.
		_, v := s.next()
		s.ask("w3", num(1), "SADD", "{w3}z", v)
		s.commit("", "", W{"SADD", "{w3}z", v})
	}
	for chain, after := range []R{arr(), arr(num(0), num(len(s.feeds[0])))} {
		feed := s.feeds[chain]
		page := arr(feed[len(feed)-1].A[0], arr(feed...), num(0), num(2), after)
		for range 2 {
			page.A = slices.Clone(page.A)
			o := s.ask("", page, "PICKET", "FEED", itoa(chain), "FIRST", "COUNT", "1000", "MOVES")
			o.Kind, o.Final = "feed", true
		}
	}

	dir = t.TempDir()
	for name, lines := range map[string][]any{"feed.jsonl": s.printed, fmt.Sprintf("export-%d-%d.jsonl", s.ms, s.ms+10): s.changes} {
		var text strings.Builder
		for _, line := range lines {
			json.NewEncoder(&text).Encode(line)
		}
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text.String()), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return s.ops, dir
}

func (s *story) counters() {
	first := s.ask("h0", num(1), "INCRBY", "{h0}c", "1")
	s.commit("", "", W{"SET", "{h0}c", "1"})
	second := s.ask("h0", num(3), "INCRBY", "{h0}c", "2")
	s.commit("", "", W{"SET", "{h0}c", "3"})
	second.Conn, first.T1 = first.Conn, second.T1 // They are one pipeline.
	s.ask("h0", bulk("3"), "GET", "{h0}c")

	txn := steps(W{"TXN", "{h0}", "order"}, W{"INCRBY", "{h0}c", "4"})
	s.ask("h0", arr(num(7)), txn...).Library = "picket"
	s.commit("order", "OK", W{"SET", "{h0}c", "7"})
	s.ms += 200
	s.ask("h0", bulk("7"), "GET", "{h0}c")
	again := s.ask("", arr(num(7)), txn...)
	again.Kind, again.First = "restored", arr(num(7))

	_, v := s.next()
	exec := s.ask("w1", arr(okay), "SET", "{w1}m", v)
	exec.Kind, exec.Watch, exec.WatchOK = "exec", "{w1}c", true
	s.commit("", "", exec.Cmds[0])

	_, v = s.next()
	s.commit("", "", s.ask("m0", num(1), "ZADD", "{m0}y", "5", v).Cmds[0])
	s.ask("m0", num(0), "ZREVRANK", "{m0}y", v)
}

func (s *story) scripts() {
	load := s.ask("", bulk("lib"), "FUNCTION", "LOAD", "REPLACE", library(2))
	load.Kind, load.WatchRead = "load", 2
	_, v := s.next()
	s.ask("w0", arr(okay, bulk("version 2")), steps(W{"FCALL", "run", "1", "{w0}m"}, W{"SET", "{w0}m", v})...)
	s.commit("", "", W{"SET", "{w0}m", v})

	_, v = s.next()
	s.ask("w0", arr(okay, bulk("r42")), steps(W{"EVAL", source, "1", "{w0}m"}, W{"SET", "{w0}m", v}, W{"RAND", "{w0}q"})...)
	s.commit("", "", W{"SET", "{w0}m", v}, W{"SET", "{w0}q", "r42"})

	s.ask("", R{K: '-', S: "EXECABORT"}, "EVAL", "while true do end", "0").Kind = "limit"
}

func (s *story) trades() {
	for i := range traders {
		t := "e" + itoa(i)
		k := "{" + t + "}"
		stock := []W{{"SET", k + "coins", "1000"}, {"HSET", k + "inv", "gem", "10"},
			{"HSET", k + "own", "u" + itoa(i), "state"}, {"SADD", k + "items", "i" + itoa(2*i), "i" + itoa(2*i+1)}}
		s.ask(t, arr(okay, num(1), num(1), num(2)), steps(W{"TXN", k, "stock" + t}, stock...)...)
		s.commit("stock"+t, "OK", stock...)
	}
	s.ask("e1", bulk("1000"), "GET", "{e1}coins")
	lines := arr()
	for n := 1; n <= 2; n++ {
		id, line := "sale"+itoa(n), itoa(n)+"-0"
		s.ask("e1", R{K: '+', S: "DONE"}, steps(W{"TRANSFER", "{e1}", id}, W{"GIVE", "{e1}coins", "{e2}coins", "9"},
			W{"GIVE", "{e1}coins", "{e3}coins", "1"}, W{"XADD", "{e1}log", "*", "id", id})...)
		s.commit(id, "PENDING", W{"SET", "{e1}coins", itoa(1000 - 10*n)})
		s.commit(id, "DELIVERED", W{"SET", "{e2}coins", itoa(1000 + 9*n)})
		s.commit(id, "PAID 1", W{"SET", "{e3}coins", itoa(1000 + n)})
		s.commit(id, "DONE", W{"XADD", "{e1}log", line, "id", id})
		lines.A = append(lines.A, arr(bulk(line), texts("id", id)))
	}
	s.ms += 1000
	s.ask("e1", bulk("980"), "GET", "{e1}coins")
	s.ask("e1", arr(arr(bulk("{e1}log"), lines)), "XREAD", "COUNT", "20", "BLOCK", "5", "STREAMS", "{e1}log", "0-0")

	refusal := R{K: '-', S: "REFUSED too little"}
	s.ask("e1", refusal, steps(W{"TRANSFER", "{e1}", "dear"}, W{"GIVE", "{e1}coins", "{e2}coins", "5000"})...)
	s.commit("dear", refusal.S)
}

func (s *story) users() {
	denied := R{K: '-', S: "NOPERM"}
	s.ask("w1", null, "GET", "{w1}s").Mode = asTenant
	s.ask("w2", denied, "GET", "{w2}s").Mode = asTenant
	s.ask("w2", denied, "SET", "{w2}s", "v").Mode = asReader
	scan := s.ask("", arr(bulk("0"), texts("{w1}m")), "SCAN", "0")
	scan.Kind, scan.Mode = "listing", asTenant
}
