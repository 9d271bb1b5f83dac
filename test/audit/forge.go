package main

import (
	"fmt"
	"slices"
	"strings"
)

// A forgery is an op that, added to a sound record, must draw this complaint from
// the checker. It is made from an op of that record, if that one suits.
type forgery struct {
	name, complaint string
	from            func(o op, last op) (forged op, suits bool)
}

// after returns o as if it had happened once the record had ended.
func after(o, last op) op {
	o.pipeline, o.call, o.done = -1, last.done+1, last.done+2
	return o
}

func appended(o op) bool { return o.args[0] == "APPEND" && o.reply[0] == ':' }

var forgeries = []forgery{
	{"an acknowledged write is missing", "lost write", func(o, _ op) (op, bool) {
		suits := appended(o)
		o.args = []string{"APPEND", o.args[1], "forged"}
		return o, suits
	}},
	{"a write is there twice", "applied twice", func(o, last op) (op, bool) {
		last.reply += tokenOf(o.args)
		return after(last, last), appended(o)
	}},
	{"a write that got UNAVAILABLE is there", "phantom write", func(o, last op) (op, bool) {
		last.reply += tokenOf(o.args)
		return after(last, last), o.args[0] == "APPEND" && o.turnedAway()
	}},
	{"a repeat gets another reply", "wrong reply", func(o, last op) (op, bool) {
		suits := o.args[0] == "TXN" && o.reply[0] == '['
		o.reply = strings.Replace(o.reply, ":", ":1", 1)
		return after(o, last), suits
	}},
	{"a reused ID is accepted", "misused ID", func(o, _ op) (op, bool) {
		suits := o.is("IDREUSED")
		o.reply = "[:6]"
		return o, suits
	}},
	{"a read is one write behind", "stale or wrong read", func(o, _ op) (op, bool) {
		read := after(op{args: []string{"STRLEN", o.args[1]}, reply: fmt.Sprint(":", number(o.reply[1:])-tokenLen)}, o)
		return read, appended(o)
	}},
	{"a read shows a write before it was sent", "stale or wrong read", func(o, _ op) (op, bool) {
		return op{call: o.call - 2, done: o.call - 1, args: []string{"STRLEN", o.args[1]}, reply: o.reply}, appended(o)
	}},
	{"a read passes the write before it in its pipeline", "stale or wrong read", func(o, _ op) (op, bool) {
		suits := appended(o)
		o.args, o.reply = []string{"STRLEN", o.args[1]}, fmt.Sprint(":", number(o.reply[1:])-tokenLen)
		return o, suits
	}},
	{"MGET shows half a TXN", "stale or wrong read", func(o, _ op) (op, bool) {
		values := strings.Fields(o.reply)
		if o.args[0] != "MGET" || o.reply[0] != '[' || len(values) != 3 || values[1] == "_" {
			return o, false
		}
		o.reply = values[0] + " _ " + values[2]
		return o, true
	}},
}

// checkChecker shows that the checker can fail, on the record of this very run.
func checkChecker(accounts map[string][]op) (errs []error) {
next:
	for _, f := range forgeries {
		for _, ops := range accounts {
			last := ops[len(ops)-1] // the last read of the log
			for _, o := range ops {
				if forged, suits := f.from(o, last); suits {
					if err := checkAccount(append(slices.Clone(ops), forged)); err == nil || !strings.HasPrefix(err.Error(), f.complaint) {
						errs = append(errs, fmt.Errorf("when %s, the checker says %v", f.name, err))
					}
					continue next
				}
			}
		}
		errs = append(errs, fmt.Errorf("the record has nothing from which to forge that %s", f.name))
	}
	return errs
}
