package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

func lines(path string, f func([]byte)) {
	file, err := os.Open(path)
	must(err)
	defer file.Close()
	s := bufio.NewScanner(file)
	for s.Buffer(nil, 64<<20); s.Scan(); {
		f(s.Bytes())
	}
	must(s.Err())
}

// printedFeed checks that `picket feed`, stopped and started with its cursors, gave every entry once and each tag's in order.
func printedFeed(dir string, all []*entry, quietFrom int64) {
	path := filepath.Join(dir, "feed.jsonl")
	if _, err := os.Stat(path); err != nil {
		return
	}
	left, last, ends := map[string]*entry{}, map[string]int{}, map[int]int{}
	for _, e := range all {
		left[itoa(e.chain)+" "+e.raw.A[0].S], ends[e.chain] = e, max(ends[e.chain], e.seq)
	}
	lines(path, func(b []byte) {
		var l struct {
			Chain   int
			Cursor  string
			Time    time.Time
			Changes [][]string
		}
		json.Unmarshal(b, &l)
		if counts["lines of picket feed"]++; *tamper == "printed" && counts["lines of picket feed"] == 5 {
			return
		}
		name := itoa(l.Chain) + " " + l.Cursor
		if _, seq := position(l.Cursor); seq > ends[l.Chain] && l.Time.UnixNano() > quietFrom { // Keys go on expiring after the record has ended.
			return
		}
		e := left[name]
		if delete(left, name); e == nil || !slices.EqualFunc(l.Changes, e.raw.A[3].A, func(w W, r R) bool {
			return slices.EqualFunc(w, r.A, func(s string, r R) bool { return short(s) == r.S })
		}) {
			bad("picket feed printed a line twice, or a wrong one", clip(string(b)))
			return
		}
		for _, v := range e.vers {
			if v.n < last[v.tag] {
				bad("picket feed printed a tag's changes out of order", v)
			}
			last[v.tag] = v.n
		}
	})
	for _, e := range left {
		bad("picket feed left out an entry", e.chain, float64(e.time*1e6-t00)/1e9, clip(e.raw.String()))
	}
}

// exports checks that each file export-FROM-TO.jsonl shows one instant between those times, in milliseconds.
// Keys that have a deadline are left aside. Traders are checked by their total, which includes the goods of PENDING lines.
func exports(dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, "export-*.jsonl"))
	for _, path := range paths {
		var from, to int64
		fmt.Sscanf(filepath.Base(path), "export-%d-%d", &from, &to)
		tags := map[string]*run{}
		for t := range hist {
			tags[t] = &run{}
		}
		total := map[string]int64{}
		lines(path, func(b []byte) {
			var w W
			if json.Unmarshal(b, &w); w[0] == "PENDING" {
				addInFlight(total, w)
				return
			}
			for i := range w {
				w[i] = short(w[i])
			}
			if m := tags[tagOf(w[1])]; m != nil && !(*tamper == "backup" && w[1] == "{h0}c") {
				m.do(w)
			}
		})
		after, before := from*1e6, to*1e6
		var newest, oldest *version
		for t, m := range tags {
			if t[0] == 'e' {
				for k, n := range goods(m.st) {
					total[k] += n
				}
				continue
			}
			var first, last *version
			for n, v := range hist[t] {
				if n+1 < len(hist[t]) && hist[t][n+1].seenAt != 0 && hist[t][n+1].seenAt < from*1e6 {
					continue
				} else if v.notBefore > to*1e6 {
					break
				}
				if !slices.ContainsFunc(slices.Concat([]string{"{" + t + "}c", "{" + t + "}m"}, slices.Collect(maps.Keys(v.st)), slices.Collect(maps.Keys(m.st))), func(k string) bool {
					return !same(live(v.st[k], 1<<60), live(m.st[k], 1<<60))
				}) {
					if last = v; first == nil {
						first = v
					}
				}
			}
			if first == nil {
				bad("a backup has a tag as it never was while the backup ran", filepath.Base(path), t, clip(fmt.Sprint(m.st)))
				continue
			}
			if first.notBefore > after {
				after, newest = first.notBefore, first
			}
			if h := hist[t][last.n+1:]; len(h) > 0 && h[0].seenAt != 0 && h[0].seenAt < before {
				before, oldest = h[0].seenAt, h[0]
			}
		}
		if counts["checked backups"]++; after > before {
			bad("a backup is not of one instant", filepath.Base(path), "has "+newest.String(), "lacks "+oldest.String())
		}
		for _, m := range tags { // Each fee is 1, and its ledger line names the transfer.
			for k, v := range m.st {
				if strings.HasSuffix(k, "}log") {
					for _, x := range v.x {
						total["coins"] += feeOf(x.A[1].A[1].S)
					}
				}
			}
		}
		for k, n := range total {
			if want := max(1, map[string]int64{"coins": 1000 * traders, "gem": 10 * traders}[k]); k != "log" && n != want || len(total) != 3*traders+3 {
				bad("a backup made or lost goods", filepath.Base(path), k, n, len(total))
				break
			}
		}
	}
}

// addInFlight counts a PENDING line. A delivered transfer has spent its fee, and has yet to write its ledger line.
func addInFlight(total map[string]int64, w W) {
	switch w[4] {
	case "INCRBY":
		total["coins"] += atoi(w[5])
	case "HINCRBY":
		total[w[5]] += atoi(w[6])
	case "HSET", "SADD":
		total[w[5]]++
	case "TRANSFER":
		if w[3] == "DELIVERED" && strings.Contains(w[5], "SPEND") {
			total["coins"]++
		}
	}
}

var feeOf func(id string) int64
