package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	players, startingCoins, startingGems = 24, 2000, 20
	dropStock                            = 20
)

func player(n int) string { return fmt.Sprint("p", n) }

// Each drop is on offer for a few seconds, and after the last the first comes round again.
const drops = 32

func drop(n int) string { return fmt.Sprint("drop", n%drops) }

// endowments gives out all the goods that there will ever be. Each player has one skin of their own.
func endowments() (ops []op) {
	for n := range players {
		key := keysOf(player(n))
		ops = append(ops, command(player(n), "SET", key("wallet"), fmt.Sprint(startingCoins)),
			command(player(n), "HSET", key("bag"), "gem", fmt.Sprint(startingGems)), command(player(n), "SADD", key("skins"), player(n)))
	}
	for n := range drops {
		ops = append(ops, command(drop(n), "HSET", keysOf(drop(n))("bag"), "crown", fmt.Sprint(dropStock)))
	}
	return ops
}

// trade sends a pipeline of transfers, repeats and questions. It never waits for one that is in doubt.
func (c *customer) trade() {
	var ops []op
	for range 1 + c.IntN(2)*c.IntN(2)*c.IntN(24) {
		o := c.newTransfer()
		c.tell(o)
		switch earlier := c.recall(1 << c.IntN(12)); c.IntN(4) {
		case 0:
			ops = append(ops, earlier)
		case 1:
			ops = append(ops, command(earlier.account, "OUTCOME", earlier.args[1], earlier.args[2]))
		case 2:
			o.args = slices.Insert(slices.Clone(o.args), 3, "NOWAIT")
		}
		if ops = append(ops, o); c.IntN(50) == 0 { // For a moment, the wallet takes no refund.
			wallet := keysOf(o.account)("wallet")
			ops = append(ops, command(o.account, "EXPIRE", wallet, "100000"))
			defer func() { c.do(command(o.account, "PERSIST", wallet)) }()
		} else if c.IntN(10) == 0 { // in case that was lost
			ops = append(ops, command(o.account, "PERSIST", keysOf(o.account)("wallet")))
		}
	}
	c.do(ops...)
}

// newTransfer's away half counts its runs, and its home half writes a line once it is done.
func (c *customer) newTransfer() op {
	n := c.IntN(players)
	home, away, id := player(n), player((n+1+c.IntN(players-1))%players), c.id()
	give := func(step, from, to, key, rest string) string {
		return strings.Join([]string{step, keysOf(from)(key), keysOf(to)(key), rest}, " ")
	}
	steps := []string{give("GIVE", home, away, "wallet", fmt.Sprint(1+c.IntN(20)))}
	switch c.IntN(6) {
	case 0:
		steps = append(steps, give("HGIVE", away, home, "bag", fmt.Sprint("gem ", 1+c.IntN(20))))
	case 1:
		steps = append(steps, give("SGIVE", home, away, "skins", player(c.IntN(players))))
	case 2:
		steps = append(steps, "REQUIRE EQ 1 EXISTS "+keysOf(away)("nothing"))
	case 3:
		current := int(c.now() / (3 * time.Second))
		away = drop(current)
		steps = []string{give("HGIVE", away, home, "bag", "crown 1"), give("GIVE", home, away, "wallet", fmt.Sprint(1+c.IntN(2)*c.IntN(2)*1_000_000))}
		if current%2 == 0 { // All of a drop's claims must choose their home in the same way.
			home, away = away, home
		}
	}
	return request("TRANSFER", home, id, append(steps, "HINCRBY "+keysOf(away)("runs")+" "+id+" 1", "XADD "+keysOf(home)("lines")+" * id "+id)...)
}

// awaitOutcomes only asks, so that it is the store which finishes each transfer.
func awaitOutcomes(c *conn, ops []op) map[string]string {
	outcomes, asked := map[string]string{}, []op{}
	for _, o := range ops {
		if o.args[0] == "TRANSFER" && !o.turnedAway() {
			asked = append(asked, command(o.account, "OUTCOME", o.args[1], o.args[2]))
		}
	}
	for began := c.now(); len(asked) > 0 && c.now()-began < patience; time.Sleep(100 * time.Millisecond) {
		for ops := range slices.Chunk(asked, 256) {
			insist(c, ops)
		}
		for _, o := range asked {
			outcomes[o.args[2]] = o.reply
		}
		asked = slices.DeleteFunc(asked, func(o op) bool { return o.reply != "+PENDING" })
	}
	return outcomes
}

// holding is an amount's place: an account's wallet, or one item of its bag or skins.
type holding struct{ key, item string }

// holdings counts unclaimed goods with the key that they were meant for.
func (c contents) holdings() map[holding]int {
	held := map[holding]int{}
	for key, fields := range c {
		key, _, _ = strings.Cut(key, ":unclaimed:")
		if _, name, _ := strings.Cut(key, "}:"); name == "wallet" || name == "bag" || name == "skins" {
			for item, amount := range fields {
				held[holding{key, item}] += number(amount)
			}
		}
	}
	return held
}

// checkTransfers takes a transfer to have happened if its away half ran. Every reply and every holding must agree.
func checkTransfers(e *evidence, ops []op) error {
	var f findings
	runs, lines := map[string]int{}, map[string]int{}
	for _, key := range e.data.keysWith("}:runs") {
		for id, n := range e.data[key] {
			runs[id] += number(n)
		}
	}
	for _, key := range e.data.keysWith("}:lines") {
		for _, line := range e.data[key] {
			lines[strings.TrimPrefix(line, "id ")]++
		}
	}
	start := contents{}
	for _, o := range endowments() {
		start.apply(o.args)
	}
	want, held := start.holdings(), e.data.holdings()
	ended, mayHaveBegun := map[string]op{}, map[string]bool{}
	ops = slices.DeleteFunc(slices.Clone(ops), func(o op) bool { return o.args[0] != "TRANSFER" && o.args[0] != "OUTCOME" })
	for _, o := range ops {
		id := o.args[2]
		if first, known := ended[id]; (o.reply == "+DONE" || o.is("REFUSED") || o.is("HELD")) && (!known || o.done < first.done) {
			ended[id] = o
		}
		if o.args[0] != "TRANSFER" || o.turnedAway() || mayHaveBegun[id] {
			continue
		}
		mayHaveBegun[id] = true
		for i, word := range o.args {
			if !strings.HasSuffix(word, "GIVE") {
				continue
			}
			item, amount := o.args[i+3], 1
			if word == "GIVE" {
				item, amount = "", number(item)
			} else if word == "HGIVE" {
				amount = number(o.args[i+4])
			}
			want[holding{o.args[i+1], item}] -= amount * runs[id]
			want[holding{o.args[i+2], item}] += amount * runs[id]
		}
	}
	for _, o := range ops {
		id := o.args[2]
		f.unless(runs[id] <= count(mayHaveBegun[id]), "delivered %d times: %v", runs[id], &o)
		f.unless(lines[id] == runs[id], "%d lines for %d deliveries: %v", lines[id], runs[id], &o)
		last := e.outcomes[id]
		f.unless(last != "+PENDING" && (last != "_" || o.reply != "+PENDING"), "never finished: %v", &o)
		switch first, known := ended[id]; {
		case !o.final() || o.is("IDEXPIRED"):
		case o.reply == "+PENDING" || o.reply == "_":
			f.unless(!known || o.call < first.done, "an outcome was taken back: %v, after %v", &o, &first)
		default:
			f.unless(o.reply == first.reply && (o.reply == last || strings.HasPrefix(last, "-IDEXPIRED")), "two outcomes: %v, but %q and %q", &o, first.reply, last)
			f.unless(runs[id] == count(o.reply == "+DONE"), "a wrong outcome, for %d deliveries: %v", runs[id], &o)
		}
		if strings.HasPrefix(o.reply, "-REFUSED step 1: HGIVE has too little") && o.args[0] == "TRANSFER" {
			stock := holding{o.args[slices.Index(o.args, "HGIVE")+1], "crown"}
			f.unless(held[stock] == 0, "said to be sold out, with %d left: %v", held[stock], &o)
		}
	}
	for _, h := range slices.AppendSeq(slices.Collect(maps.Keys(want)), maps.Keys(held)) {
		f.unless(held[h] == want[h] && held[h] >= 0, "not conserved: %v has %d, not %d", h, held[h], want[h])
	}
	f.unless(len(runs) > 100, "only %d transfers were done", len(runs))
	return f.err()
}
