package main

import (
	"fmt"
	"strings"
	"sync"
	"time"
)

// never is later than any time in a record.
const never = 1000 * time.Hour

// lost stands for a reply that never came.
const lost = "-LOST"

// op is one command as its client saw it.
type op struct {
	account    string // the hash tag of its keys
	node       string
	direct     bool // the node was not to forward it
	awaited    bool // its client had stopped sending, and read on for its reply
	pipeline   int  // the same for commands that were sent together
	call, done time.Duration
	args       []string
	reply      string
	items      []value // of an array, on a verbatim conn
}

func (o *op) is(prefix string) bool { return strings.HasPrefix(o.reply, "-"+prefix) }
func (o *op) turnedAway() bool {
	return o.is("UNAVAILABLE") || o.is("TRYAGAIN") || o.is("MOVED") || o.is("WOULDWAIT")
}
func (o *op) final() bool { return !o.turnedAway() && !o.is("INDOUBT") && o.reply != lost }

// served counts a TXN's refusal, which is logged like any other outcome (W4).
func (o *op) served() bool { return o.reply[0] != '-' || o.is("REFUSED") }

func (o *op) String() string {
	return fmt.Sprintf("%.120s at %s from %v to %v: %.120s", strings.Join(o.args, " "), o.node, o.call, o.done, o.reply)
}

// recorder keeps every op, with each pipeline's in the order of sending.
type recorder struct {
	began time.Time

	mu        sync.Mutex
	ops       []op
	pipelines int
}

func (r *recorder) now() time.Duration { return time.Since(r.began) }

func (r *recorder) add(ops []op) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pipelines++
	for _, o := range ops {
		o.pipeline = r.pipelines
		r.ops = append(r.ops, o)
	}
}

// since returns the ops that were sent from some time on.
func (r *recorder) since(from time.Duration) (ops []op) {
	r.mu.Lock()
	all := r.ops
	r.mu.Unlock()
	for _, o := range all {
		if o.call >= from {
			ops = append(ops, o)
		}
	}
	return ops
}

func byAccount(ops []op) map[string][]op {
	accounts := map[string][]op{}
	for _, o := range ops {
		accounts[o.account] = append(accounts[o.account], o)
	}
	return accounts
}
