package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	longestRental = 4 * time.Second
	// clockBound is how far a chain's time may be from the true one, by docs/use/expiry.md.
	clockBound = 2 * lease
)

// rent makes a key or a field with a deadline, which it passes through COPY and RENAME. It also
// repeats earlier rentals, and asks after them with reads, with TXNs, and with TXNs that are refused.
func (c *customer) rent() {
	account, name := fmt.Sprint("renter", c.IntN(32)), newToken()
	key, ms := keysOf(account), 1+c.Int64N(longestRental.Milliseconds())
	steps := []string{fmt.Sprint("SET ", key("new"), " 1 PX ", ms)}
	if c.IntN(2) == 0 {
		name = "hash" + name
		steps = []string{"HSET " + key("new") + " f 1 other 1", fmt.Sprint("HPEXPIRE ", key("new"), " ", ms, " FIELDS 1 f")}
	}
	o := request("TXN", account, "rental-"+name, append(steps, "COPY "+key("new")+" "+key("copy"), "DEL "+key("new"), "RENAME "+key("copy")+" "+key(name))...)
	c.tell(o)
	ops := []op{o}
	for range 8 {
		earlier := c.recall(1 << (6 + c.IntN(7)))
		rented := earlier.args[len(earlier.args)-1]
		ask, exists := []string{"PEXPIRETIME", rented}, "EXISTS "+rented
		if strings.Contains(rented, ":hash") {
			ask, exists = []string{"HPEXPIRETIME", rented, "FIELDS", "1", "f"}, "HEXISTS "+rented+" f"
		}
		switch c.IntN(16) {
		case 0:
			ops = append(ops, earlier)
		case 1: // Either step refuses it, and so tells whether a write finds the rental.
			ops = append(ops, request("TXN", earlier.account, c.id(), "REQUIRE EQ 1 "+exists, "REQUIRE EQ 0 "+exists))
		}
		ops = append(ops, command(earlier.account, ask...))
	}
	c.do(ops...)
}

// rental is what was seen of one.
type rental struct {
	lasts      time.Duration
	sent, made time.Duration // when the first attempt began, and the first to succeed ended
	there      []op
	gone       []op
}

func checkDeadlines(e *evidence, ops []op) error {
	var f findings
	rentals := map[string]*rental{}
	for _, o := range ops {
		key := o.args[1]
		renting := o.args[0] == "TXN" && strings.HasPrefix(o.args[2], "rental-")
		if renting {
			key = o.args[len(o.args)-1]
		} else if o.args[0] == "TXN" {
			key = o.args[8]
		}
		r := rentals[key]
		if r == nil {
			r = &rental{sent: never, made: never}
			rentals[key] = r
		}
		switch {
		case renting:
			r.lasts = time.Duration(number(o.args[max(slices.Index(o.args, "PX")+1, slices.Index(o.args, "FIELDS")-1)])) * time.Millisecond
			if r.sent = min(r.sent, o.call); o.reply[0] == '[' {
				r.made = min(r.made, o.done)
			}
			f.unless(!o.final() || o.reply[0] == '[', "a rental failed: %v", &o)
		case o.is("REFUSED step 1") || strings.Trim(o.reply, "[:]") == "-2":
			r.gone = append(r.gone, o)
		case o.served():
			r.there = append(r.there, o)
		}
	}
	ranOut := 0
	for key, r := range rentals {
		f.unless(e.data[key][""] == "" && e.data[key]["f"] == "", "%s never ran out", key)
		f.unless(r.made == never || !strings.Contains(key, ":hash") || e.data[key]["other"] == "1", "%s lost a field with no deadline", key)
		earliest, latest, shown := r.sent+r.lasts-clockBound, r.made+r.lasts+clockBound, ""
		existed := r.made
		for _, o := range r.there {
			if existed = min(existed, o.done); o.args[0] == "TXN" {
				f.unless(o.call < latest, "a write found it after its deadline: %v", &o)
				continue
			}
			deadline := time.UnixMilli(int64(number(strings.Trim(o.reply, "[:]")))).Sub(e.began)
			f.unless(earliest <= deadline && deadline <= latest, "a wrong deadline, %v: %v", deadline, &o)
			f.unless(shown == "" || shown == o.reply, "a deadline moved from %s: %v", shown, &o)
			shown = o.reply
		}
		for _, gone := range r.gone {
			if gone.call < existed {
				continue
			}
			ranOut += count(len(r.there) > 0)
			f.unless(gone.done >= earliest, "gone early, before %v: %v", earliest, &gone)
			for _, o := range r.there {
				f.unless(o.call < gone.done, "it came back: %v, after %v", &o, &gone)
			}
		}
	}
	f.unless(ranOut > 100, "only %d rentals were seen to run out", ranOut)
	return f.err()
}
