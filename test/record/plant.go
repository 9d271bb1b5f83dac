package main

import (
	"cmp"
	"slices"
	"strings"
)

// plant puts the fault that -tamper names in the record, to show that the checker can fail.
// "printed" and "backup" are planted where those files are read.
func plant(ops []*Op) []*Op {
	var old *Op
	for i, o := range ops {
		w := o.Cmds[0]
		switch *tamper {
		case "stale": // A read gives what an earlier read gave, from before another read's newer value.
			if w[0] == "GET" && w[1] == "{h0}c" && o.Kind == "cmd" && o.Reply.K == '$' {
				if old == nil {
					old = o
				} else if o.T0 > old.T1+100e6 && o.Reply.S != old.Reply.S {
					o.Reply = old.Reply
					return ops
				}
			}
		case "lost": // An acknowledged write that no replica has.
			if w[0] == "SADD" && o.Reply.K == ':' {
				return slices.Insert(ops, i, &Op{ID: 1 << 60, Tag: o.Tag, Kind: "cmd", Cmds: []W{{"SADD", w[1], "t1152921504606846976."}}, T0: o.T0, T1: o.T1, Reply: o.Reply})
			}
		case "refused":
			if w[0] == "SADD" && o.Reply.K == ':' {
				o.Reply = R{K: '-', S: "TRYAGAIN"}
				return ops
			}
		case "twice": // A repeat gets a reply of its own.
			if w[0] == "TXN" && len(w) == 7 && w[4] == "INCRBY" && o.Reply.K == '*' {
				o.Reply = arr(num(atoi(o.Reply.A[0].S) + atoi(w[6])))
				return ops
			}
		case "rank": // A leaderboard's rank is one off.
			if w[0] == "ZREVRANK" && o.Kind == "cmd" && o.Tag[0] == 'm' && o.Reply.K == ':' {
				o.Reply = num(atoi(o.Reply.S) + 1)
				return ops
			}
		case "code": // A call runs code from before any LOAD.
			if w[0] == "FCALL" && o.Reply.K == '*' {
				o.Reply.A[len(o.Reply.A)-1] = bulk("version 0")
				return ops
			}
		case "script": // A script said that it failed, and its writes stayed.
			if w[0] == "EVAL" && o.Reply.K == '*' && o.Reply.A[0].S == "OK" {
				o.Reply = R{K: '-', S: "REFUSED it is gone"}
				return ops
			}
		case "draw":
			if w[0] == "EVAL" && o.Reply.K == '*' && w[len(w)-2] == "RAND" {
				o.Reply.A[len(o.Reply.A)-1] = bulk("r7")
				return ops
			}
		case "xread": // A waiter misses a line.
			if w[0] == "XREAD" && o.Mode == "" && o.Reply.K == '*' && len(o.Reply.A[0].A[1].A) > 1 {
				o.Reply.A[0].A[1].A = o.Reply.A[0].A[1].A[1:]
				return ops
			}
		case "outcome":
			if w[0] == "TRANSFER" && o.Reply.code() == "REFUSED" {
				o.Reply = R{K: '+', S: "DONE"}
				return ops
			}
		case "moves", "payee", "early", "late", "later":
			// In every page alike: no move is told; one payee gets nothing; one expiry is a second early; one delivery follows its end.
			target, delay := "", map[string]int64{"late": 500, "later": 2500}[*tamper]
			for _, o := range ops {
				if o.Kind != "feed" || o.Reply.K != '*' {
					continue
				}
				if *tamper == "moves" {
					o.Reply.A[4].A = nil
				}
				for _, e := range o.Reply.A[1].A {
					r, c := e.A[2].A, e.A[3].A
					if *tamper == "payee" && len(r) > 0 && r[0].A[1].S == "PAID 1" && cmp.Or(target, e.A[0].S) == e.A[0].S {
						target, e.A[3].A = e.A[0].S, nil
					}
					if delay > 0 && len(r) > 0 && r[0].A[1].S == "DELIVERED" && cmp.Or(target, e.A[0].S) == e.A[0].S {
						target, e.A[1].S = e.A[0].S, itoa(atoi(e.A[1].S)+delay)
					}
					if *tamper == "early" && len(r) == 0 && len(c) == 1 && c[0].A[0].S == "DEL" && strings.HasSuffix(c[0].A[1].S, "}t") && cmp.Or(target, e.A[0].S) == e.A[0].S {
						target, e.A[1].S = e.A[0].S, itoa(atoi(e.A[1].S)-1000)
					}
				}
			}
			return ops
		case "ahead": // A page has an entry of the future.
			if o.Kind == "feed" && o.Reply.K == '*' && len(o.Reply.A[1].A) > 0 {
				o.Reply.A[1].A[0].A[1] = num(o.T1/1e6 + 60_000)
				return ops
			}
		case "tenant": // A tenant reads another's key.
			if o.Mode == asTenant && w[0] == "GET" && o.Reply.code() == "NOPERM" {
				o.Reply = null
				return ops
			}
		case "reader": // A read-only user's write is acknowledged.
			if o.Mode == asReader && w[0] == "SET" && o.Reply.code() == "NOPERM" {
				o.Reply = okay
				return ops
			}
		case "denied":
			if o.Mode == asTenant && w[0] == "GET" && answered(o) {
				o.Reply = R{K: '-', S: "NOPERM"}
				return ops
			}
		case "listing":
			if o.Kind == "listing" && o.Reply.K == '*' {
				o.Reply.A[1].A = append(o.Reply.A[1].A, bulk("{h0}c"))
				return ops
			}
		case "limit": // An EXEC goes on past a script that is over a limit.
			if o.Kind == "limit" && o.Reply.code() == "EXECABORT" {
				o.Reply = arr(okay, R{K: '-', S: "ERR"})
				return ops
			}
		case "library": // The Go client says that a write had no effect, though it had.
			if o.Library == "picket" && w[0] == "TXN" && o.Reply.K == '*' {
				o.Reply = R{K: '-', S: "UNAVAILABLE"}
				return ops
			}
		case "restored": // A restored cluster has forgotten an ID's reply.
			if o.Kind == "restored" {
				o.Reply = arr()
				return ops
			}
		case "gap":
			if o.Kind == "feed" && o.Reply.K == '*' && len(o.Reply.A[1].A) > 2 {
				o.Reply.A[1].A = o.Reply.A[1].A[1:]
				return ops
			}
		case "order": // Two pipelined writes took effect the other way round.
			if w[0] == "INCRBY" && o.Reply.K == ':' {
				if old != nil && old.Conn == o.Conn && old.Tag == o.Tag && o.T0 < old.T1 {
					old.ID, o.ID, old.Cmds, o.Cmds, old.Reply, o.Reply = o.ID, old.ID, o.Cmds, old.Cmds, o.Reply, old.Reply
					return ops
				}
				old = o
			}
		case "watch":
			if o.Watch != "" && o.Reply.K == '*' && strings.HasSuffix(o.Watch, "c") && o.Tag == "h0" || o.Watch != "" && o.Reply.K == '*' && o.Tag == "w1" {
				o.WatchOK = false
				return ops
			}
		case "both": // The goods are seen at home after they were seen away.
			if w[0] == "GET" && w[1] == "{e1}coins" && o.Reply.K == '$' {
				if old == nil {
					old = o
				} else if o.T0 > old.T1+1e9 && o.Reply.S != old.Reply.S {
					o.Reply = old.Reply
					return ops
				}
			}
		}
	}
	return ops
}
