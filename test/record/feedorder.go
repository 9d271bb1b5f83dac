package main

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// barrier says that a chain's entries after seq must wait for another chain's up to number.
type barrier struct{ seq, chain, number int }

// merged orders all entries as docs/feed.md tells a reader to, and lets each chain run as far ahead as that allows.
func merged(lists map[int][]*entry, barriers map[int][]barrier, chains int) (all []*entry) {
	passed, lists := map[int]int{}, maps.Clone(lists)
	for _, b := range barriers {
		slices.SortFunc(b, func(x, y barrier) int { return x.seq - y.seq })
	}
	for moved, pass := true, 0; moved && pass < 200; pass++ { // A cycle would go on moving.
		moved = false
		for ch := chains - 1; ch >= 0; ch-- {
			upTo := 1 << 60
			for _, b := range barriers[ch] {
				if passed[b.chain] < b.number {
					upTo = b.seq
					break
				}
			}
			for l := lists[ch]; len(l) > 0 && l[0].seq <= upTo; l = lists[ch] {
				all, lists[ch] = append(all, l[0]), l[1:]
			}
			moved, passed[ch] = moved || upTo > passed[ch], upTo
		}
	}
	for ch := range chains {
		if passed[ch] != 1<<60 {
			bad("the feed's moves wait for each other", ch, passed[ch], barriers[ch])
		}
	}
	return
}

// clockSlack is how many milliseconds two chains' times may differ. With wrong clocks, Picket promises only two leases.
func clockSlack() int64 {
	if *wrongClocks {
		return 2000
	}
	return 0
}

// The stages of a transfer, in the order that they take within one millisecond.
const (
	taken = iota + 1
	delivered
	deliverySettled
	paid
	paymentSettled
	finished

	ranks = 8
)

func stageOf(e *entry) (rank, payee int64) {
	r := e.raw.A[2].A
	if len(r) == 0 {
		return 0, 0
	}
	f := strings.Fields(r[0].A[1].S + " 0")
	switch f[0] {
	case "PENDING":
		return taken, 0
	case "DELIVERED", "UNDELIVERED":
		return delivered, 0
	case "PAID", "UNPAID":
		return paid, atoi(f[1])
	case "SETTLED":
		if atoi(f[1]) == 0 {
			return deliverySettled, 0
		}
		return paymentSettled, atoi(f[1])
	}
	return finished, 0
}

// causes says whether one stage of a transfer must come before another.
func causes(a, b *entry) bool {
	first, payee := stageOf(a)
	second, same := stageOf(b)
	return first < second && (first <= delivered || second == finished || first == paid && payee == same)
}

// causal reorders entries by the chains' time, but keeps each tag's order in the feed. A stage of a transfer follows its
// cause if their times are within clockSlack and the tags' orders allow it. Otherwise transferEntry finds it out of order.
func causal(all []*entry, tagsOf func(*entry) []string) {
	stages := map[string][]*entry{}
	for _, e := range all {
		rank, _ := stageOf(e)
		e.order = e.time*ranks + rank
		if rank > 0 {
			id := e.raw.A[2].A[0].A[0].S
			stages[id] = append(stages[id], e)
		}
	}
	for moved := true; moved; {
		moved = false
		last := map[string]int64{}
		for _, e := range all {
			tags := tagsOf(e)
			for _, t := range tags {
				e.order = max(e.order, last[t])
			}
			for _, t := range tags {
				last[t] = e.order
			}
		}
		for _, list := range stages {
			for _, a := range list {
				for _, b := range list {
					if b.order <= a.order && a.order < (b.time+clockSlack())*ranks && causes(a, b) {
						b.order, moved = a.order+1, true
					}
				}
			}
		}
	}
	slices.SortStableFunc(all, func(a, b *entry) int { return cmp.Compare(a.order, b.order) })
}

// stageTag is the tag on which a stage of a request ran.
func stageTag(o *Op, outcome string) string {
	f := strings.Fields(outcome + " 0")
	if o.Cmds[0][0] != "TRANSFER" || !strings.HasSuffix(f[0], "DELIVERED") && !strings.HasSuffix(f[0], "PAID") {
		return o.Tag
	}
	var others []string
	for _, x := range o.Cmds[0] {
		if t := tagOf(x); x[0] == '{' && t != o.Tag && !slices.Contains(others, t) {
			others = append(others, t)
		}
	}
	return others[atoi(f[1])]
}
