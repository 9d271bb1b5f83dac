package main

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"
)

// Every write appends a token of its own to its account's log. The log at the end
// thus names the writes that took effect, in order, and the checker need not search.
const tokenLen = 6

func readsLog(args []string) bool { return args[0] == "GET" && strings.HasSuffix(args[1], ":log") }

func tokenOf(args []string) string {
	for _, step := range steps(args) {
		if step[0] == "APPEND" {
			return step[2]
		}
	}
	return ""
}

// misuse returns the error that is due to a TXN which was made to deserve one.
func misuse(args []string) string {
	if token := tokenOf(args); token == "IDREUSED" || token == "IDEXPIRED" {
		return token
	}
	return ""
}

// write is the attempts at one write that were not turned away, earliest first.
type write struct {
	attempts []*op
	version  int // 0 if it took no effect
}

// checkAccount checks promises 1, 2 and 5, and the order within pipelines.
func checkAccount(record []op) error {
	var ops []*op
	writes, log, logRead := map[string]*write{}, "", false
	for i := range record {
		o := &record[i]
		if o.is("TRYAGAIN") {
			return fmt.Errorf("a refusal that libraries send again by themselves: %v", o)
		}
		if want := misuse(o.args); want != "" && o.final() && !o.is(want) {
			return fmt.Errorf("misused ID: %v", o)
		} else if want == "" && !o.turnedAway() {
			ops = append(ops, o)
		}
	}
	slices.SortStableFunc(ops, func(a, b *op) int { return cmp.Compare(a.call, b.call) })
	for _, o := range ops {
		if token := tokenOf(o.args); token != "" {
			writes[token] = cmp.Or(writes[token], &write{})
			writes[token].attempts = append(writes[token].attempts, o)
		} else if readsLog(o.args) && o.final() {
			log, logRead = o.reply[1:], true
		}
	}
	if !logRead {
		return fmt.Errorf("unreadable: %s at the end", record[0].account)
	}

	m := &model{keys: map[string]map[string][]cell{}}
	sent := []time.Duration{0} // by version: when the last of the writes that it needs was first sent
	for token := range slices.Chunk([]byte(log), tokenLen) {
		w := writes[string(token)]
		if w == nil {
			return fmt.Errorf("phantom write: %s in %s was turned away or never sent", token, record[0].account)
		} else if w.version != 0 {
			return fmt.Errorf("applied twice: %v", w.attempts[0])
		}
		w.version = len(sent)
		sent = append(sent, max(sent[w.version-1], w.attempts[0].call))
		args := w.attempts[0].args
		want := canonical(args, m.run(w.version, args))
		for _, o := range w.attempts {
			if want[0] == '-' || o.final() && o.reply != want {
				return fmt.Errorf("wrong reply: want %s from %v", want, o)
			}
		}
	}
	return checkOrder(ops, writes, m, sent)
}

// checkOrder gives each op the earliest version that explains it, and no earlier
// one than an op that came before it has. If that fails, so does any other choice.
func checkOrder(ops []*op, writes map[string]*write, m *model, sent []time.Duration) error {
	type sighting struct {
		done    time.Duration
		version int
	}
	var open []sighting // of ops that had not returned when the present one was sent
	returned, pipelined := 0, map[int]int{}
	for _, o := range ops {
		open = slices.DeleteFunc(open, func(s sighting) bool {
			if s.done < o.call {
				returned = max(returned, s.version)
			}
			return s.done < o.call
		})
		floor, version := max(returned, pipelined[o.pipeline]), 0
		w := writes[tokenOf(o.args)]
		if w != nil && (!o.final() || len(w.attempts) > 1 && w.attempts[1].call <= o.done) {
			floor = returned // It may have taken effect out of its pipeline's turn.
		}
		switch {
		case w != nil && w.version > 0:
			if version = w.version; o == w.attempts[0] && version <= floor {
				return fmt.Errorf("write out of order: it is number %d, though %d came before %v", version, floor, o)
			}
		case !o.final():
		case w != nil && !o.is("REFUSED"):
			return fmt.Errorf("lost write: %v", o)
		case w != nil && o != w.attempts[0]: // a refusal that is repeated, or that an earlier attempt may have met
			if _, ok := m.explain(steps(o.args)[0], o, 0, sent); !ok {
				return fmt.Errorf("wrong refusal: %v", o)
			}
		default:
			var ok bool
			if version, ok = m.explain(steps(o.args)[0], o, floor, sent); !ok {
				return fmt.Errorf("stale or wrong read: no version from %d on explains %v%s", floor, o, m.circumstances(o, ops, writes, returned, sent))
			}
		}
		if o.final() {
			open = append(open, sighting{o.done, version})
			pipelined[o.pipeline] = max(pipelined[o.pipeline], version)
		}
	}
	return nil
}

// explain finds the first version from floor on at which a read gets o's reply, among those that could exist by then.
func (m *model) explain(read []string, o *op, floor int, sent []time.Duration) (version int, ok bool) {
	end := sort.Search(len(sent), func(v int) bool { return sent[v] > o.done })
	for version = floor; version < end; version++ {
		if canonical(read, m.run(version, read)) == o.reply {
			return version, true
		}
	}
	return 0, false
}

// circumstances tells a stale read from one that is out of its pipeline's order, or that no version explains at all.
func (m *model) circumstances(read *op, ops []*op, writes map[string]*write, returned int, sent []time.Duration) string {
	var lines []string
	for _, o := range ops {
		if o.pipeline != read.pipeline {
			continue
		}
		var versions []int
		if w := writes[tokenOf(o.args)]; w != nil {
			versions = []int{w.version}
		}
		for from, isRead := max(returned-20, 0), versions == nil; isRead && len(versions) < 8; {
			if from, isRead = m.explain(o.args, o, from, sent); isRead {
				versions, from = append(versions, from), from+1
			}
		}
		if lines = append(lines, fmt.Sprintf("\n\t%v %v", versions, o)); o == read {
			break
		}
	}
	return fmt.Sprintf("\n\tVersion %d had been seen when it was sent. Its pipeline, with the versions that fit each reply:%s",
		returned, strings.Join(lines[max(len(lines)-4, 0):], ""))
}
