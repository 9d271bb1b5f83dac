package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// A tampering changes sound evidence in a way that must draw this complaint from that check.
type tampering struct {
	check, complaint string
	change           func(*evidence)
}

var tamperings = []tampering{
	{"transfers", "not conserved", func(e *evidence) { e.data["{p0}:wallet:unclaimed:forged"] = map[string]string{"": "1"} }},
	{"transfers", "delivered 2 times", func(e *evidence) {
		e.data["{forged}:runs"] = map[string]string{e.first("transfers", "TRANSFER", "+DONE").args[2]: "1"}
	}},
	{"transfers", "an outcome was taken back", func(e *evidence) { e.later("transfers", e.first("transfers", "TRANSFER", "+DONE"), "+PENDING") }},
	{"transfers", "two outcomes", func(e *evidence) { e.later("transfers", e.first("transfers", "TRANSFER", "-REFUSED"), "+DONE") }},
	{"transfers", "never finished", func(e *evidence) { e.outcomes[e.first("transfers", "TRANSFER", "+PENDING").args[2]] = "+PENDING" }},
	{"watches", "a lost update", func(e *evidence) { e.data["{forged}:ledger"] = map[string]string{"1-0": "1 a", "2-0": "1 b"} }},
	{"watches", "an EXEC is lost", func(e *evidence) { delete(e.data, keysOf(e.first("watches", "EXEC", "[").account)("ledger")) }},
	{"watches", "a stale read", func(e *evidence) { o := e.first("watches", "MGET", "[_ _]"); e.later("watches", o, o.reply) }},
	{"deadlines", "a deadline moved", func(e *evidence) {
		o := e.first("deadlines", "PEXPIRETIME", ":1")
		o.reply = fmt.Sprint(":", number(o.reply[1:])+1)
		e.ops["deadlines"] = append(e.ops["deadlines"], o)
	}},
	{"deadlines", "it came back", func(e *evidence) {
		o := e.first("deadlines", "PEXPIRETIME", ":1")
		e.later("deadlines", o, ":-2")
		o.done += time.Second
		e.later("deadlines", o, o.reply)
	}},
	{"erasures", "shown after its erasure", func(e *evidence) { e.later("erasures", e.first("erasures", "TXN", "-IDERASED"), "[+OK $~]") }},
	{"erasures", "still on a disk", func(e *evidence) {
		for _, o := range e.ops["erasures"] {
			e.onDisk[secretPattern.FindString(strings.Join(o.args, " "))] = true
		}
	}},
	{"feed", "a gap or a repeat", func(e *evidence) { e.feeds[0].entries = e.feeds[0].entries[1:] }},
	{"feed", "the feed was undone", func(e *evidence) { e.reread[0] = e.reread[1] }},
	{"feed", "the feed does not rebuild", func(e *evidence) { e.data["forged"] = map[string]string{"": "1"} }},
	{"feed", "the feed was stale", func(e *evidence) {
		o := e.first("deadlines", "TXN", "[")
		o.done = 0
		e.ops["deadlines"] = append(e.ops["deadlines"], o)
	}},
}

// first returns the first op of a kind of client with that command, and a reply that starts so.
func (e *evidence) first(kind, name, reply string) op {
	i := slices.IndexFunc(e.ops[kind], func(o op) bool { return o.args[0] == name && strings.HasPrefix(o.reply, reply) })
	if i < 0 {
		must(fmt.Errorf("no %s of the %s got %s", name, kind, reply))
	}
	return e.ops[kind][i]
}

// later adds an op again, long after the record has ended, with another reply.
func (e *evidence) later(kind string, o op, reply string) {
	o.call, o.reply = o.done+never/2, reply
	o.done = o.call + 1
	e.ops[kind] = append(e.ops[kind], o)
}

func (e *evidence) checkChecks() error {
	missed := make(chan error)
	for _, t := range tamperings {
		forged := *e
		forged.ops, forged.data, forged.onDisk, forged.outcomes = maps.Clone(e.ops), maps.Clone(e.data), maps.Clone(e.onDisk), maps.Clone(e.outcomes)
		for kind, ops := range forged.ops {
			forged.ops[kind] = slices.Clip(ops)
		}
		go func() {
			t.change(&forged)
			if err := forged.check(t.check); err == nil || !strings.Contains(err.Error(), t.complaint) {
				missed <- fmt.Errorf("a forgery drew no complaint of %q, but: %v", t.complaint, err)
				return
			}
			missed <- nil
		}()
	}
	var all []error
	for range tamperings {
		all = append(all, <-missed)
	}
	return errors.Join(all...)
}
