package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// count adds one to a counter with WATCH, and notes the new value in a ledger. Some clients
// dawdle for longer than a failover takes, on counters that are seldom written.
func (c *customer) count() {
	account, dawdle := fmt.Sprint("counter", c.IntN(8)), time.Duration(0)
	if c.IntN(20) == 0 {
		account, dawdle = fmt.Sprint("quiet", c.IntN(8)), time.Duration(c.Int64N(int64(3*lease)))
	}
	key := keysOf(account)
	read := c.do(command(account, "WATCH", key("left")), command(account, "MGET", key("left"), key("right")))
	if read == nil || len(read[1].items) != 2 { // A WATCH that failed is passed over, and must abort the EXEC.
		c.conn.close()
		return
	}
	time.Sleep(dawdle)
	next := fmt.Sprint(number(read[1].items[0].word()) + 1)
	c.do(command(account, "MULTI"), command(account, "SET", key("left"), next), command(account, "XADD", key("ledger"), "*", next, newToken()),
		command(account, "SET", key("right"), next), command(account, "EXEC"))
}

func checkWatches(e *evidence, ops []op) error {
	var f findings
	written := map[string]string{} // the ID of each token's line
	for _, key := range e.data.keysWith("}:ledger") {
		ids := slices.SortedFunc(maps.Keys(e.data[key]), func(a, b string) int {
			aTime, aCount, _ := strings.Cut(a, "-")
			bTime, bCount, _ := strings.Cut(b, "-")
			return cmp.Or(number(aTime)-number(bTime), number(aCount)-number(bCount))
		})
		for i, id := range ids {
			n, token, _ := strings.Cut(e.data[key][id], " ")
			f.unless(number(n) == i+1, "a lost update, or IDs out of order: line %d of %s, %s, says %s", i+1, key, id, n)
			written[token] = id
		}
		for _, side := range []string{"left", "right"} {
			counter := e.data[strings.TrimSuffix(key, "ledger")+side][""]
			f.unless(number(counter) == len(ids), "half an EXEC: %s has %d lines, and its counter is %s", key, len(ids), counter)
		}
	}
	for _, ops := range byAccount(ops) {
		type write struct {
			done  time.Duration
			value int
		}
		var acknowledged []write
		for i, o := range ops {
			if o.args[0] != "EXEC" {
				continue
			}
			line := ops[i-2].args
			id, applied := written[line[4]]
			switch {
			case len(o.items) == 3:
				f.unless(id == o.items[1].word(), "an EXEC is lost: %v", &o)
				acknowledged = append(acknowledged, write{o.done, number(line[3])})
			case o.final() || o.turnedAway():
				f.unless(!applied, "an EXEC that failed was applied: %v", &o)
			}
		}
		for _, o := range ops {
			if o.args[0] == "MGET" && len(o.items) == 2 {
				f.unless(o.items[0].text == o.items[1].text, "half an EXEC: %v", &o)
				read := number(o.items[0].word()) // Any higher value counts, since the next one's EXEC may have been left in doubt.
				stale := slices.ContainsFunc(acknowledged, func(w write) bool { return w.done < o.call && w.value > read })
				f.unless(!stale, "a stale read: %v", &o)
			}
		}
	}
	f.unless(len(written) > 100, "only %d EXECs were applied", len(written))
	return f.err()
}
