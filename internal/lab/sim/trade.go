package sim

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// market is the clients that send TRANSFERs. Each chain has a trader, with coins and a set of skins.
// Whatever a trader mints is counted in the same TXN, so the committed states alone show whether goods are conserved.
type market struct {
	traders []*trader // by chain
	trades  []*trade
}

type trader struct {
	*oracle
	tag   string
	house string // another tag of the chain, which only receives
}

// trade gives coins, and may swap the skin for them, or give that too.
type trade struct {
	home, away *trader
	id         string
	coins      int
	houses     []*trader // whose houses it pays a coin each; it then also spends a coin
	request    *command.Request
	outcome    []byte // the first final reply
	// namesake, if there is one, is another tag's TXN with the same ID. It is repeated with the trade, which must leave its receipt alone.
	namesake *command.Request
	visit    []byte // its first reply
}

// openMarket leaves half of the seeds without transfers, which keeps their chains quieter.
func (w *world) openMarket() {
	if len(w.chains) < 2 || w.chance(0.5) {
		return
	}
	for _, o := range w.chains {
		t := &trader{oracle: o, tag: o.tagLike("{t:%d}"), house: o.tagLike("{house:%d}")}
		w.market.traders = append(w.market.traders, t)
		w.after(w.upTo(w.leases(1)), t.deal)
		w.after(0, o.runCouriers)
	}
}

// tagLike returns a tag of the chain's.
func (o *oracle) tagLike(pattern string) string {
	for n := 0; ; n++ {
		if tag := fmt.Sprintf(pattern, n); view.EvenChain(view.SlotOf([]byte(tag)), len(o.chains)) == o.id {
			return tag
		}
	}
}

// hasPayees reports whether some of the seed's transfers have several parts (T9).
func (w *world) hasPayees() bool { return w.result.Seed%7 == 2 }

// addPayees returns the steps that pay a fee and two houses, and may move a unique item in either direction.
func (tr *trade) addPayees() string {
	home, traders := tr.home, tr.home.market.traders
	home.send(parse(fmt.Sprintf("TXN %s forge 4 HSET %[1]s:relics %[1]s worn 2 INCR %[1]s:forged", home.tag)), nil)
	text := fmt.Sprintf(" 3 SPEND %s:coins 1", home.tag)
	for _, i := range home.rand.Perm(len(traders))[:2] {
		tr.houses = append(tr.houses, traders[i])
		text += fmt.Sprintf(" 4 GIVE %s:coins %s:coins 1", home.tag, traders[i].house)
	}
	if home.chance(0.5) {
		ends := oneOf(home.world, [2]*trader{home, tr.away}, [2]*trader{tr.away, home})
		text += fmt.Sprintf(" 5 HMOVE %s:relics %s:relics %s worn", ends[0].tag, ends[1].tag, oneOf(home.world, ends[:]...).tag)
	}
	return text
}

// deal is one turn of a trader, who does not wait for replies and may never ask again.
func (t *trader) deal() {
	if t.nemesis.over {
		return
	}
	t.after(t.upTo(2*t.shape.thinkTime), t.deal)
	switch trades := t.market.trades; {
	case t.chance(0.2):
		t.send(parse(fmt.Sprintf("TXN %s %s 3 INCRBY %[1]s:coins 100 3 INCRBY %[1]s:minted 100", t.tag, t.newID())), nil)
	case t.chance(0.25): // This may come between a skin's leaving and its refund.
		t.send(parse(fmt.Sprintf("TXN %s %s 6 REQUIRE EQ 0 SISMEMBER %[1]s:skins red 3 SADD %[1]s:skins red 2 INCR %[1]s:dyed", t.tag, t.newID())), nil)
	case t.chance(0.3) && len(trades) > 0:
		oneOf(t.world, trades[max(len(trades)-10, 0):]...).send()
	default:
		t.newTrade().send()
	}
}

// firstSteps mark the delivery and move the coins. They are a format for the home, the away tag, the ID and the amount.
// Some seeds do the same with no give, or with a script, whose writes a later step's refusal must undo.
func (w *world) firstSteps(coins int) string {
	const (
		mark   = "4 HINCRBY %[2]s:marks %[3]s 1"
		spend  = " 3 SPEND %[1]s:coins %[4]d"
		script = "7 EVAL redis.call('HINCRBY',KEYS[1],ARGV[1],1)redis.call('INCRBY',KEYS[2],ARGV[2]) 2 %[2]s:marks %[2]s:coins %[3]s %[4]d"
	)
	if seed := w.result.Seed; seed%3 == 1 && coins%3 == 0 {
		return mark + spend + " 3 INCRBY %[2]s:coins %[4]d"
	} else if seed%3 == 1 && coins%3 == 1 {
		return script + spend
	}
	return mark + " 4 GIVE %[1]s:coins %[2]s:coins %[4]d"
}

func (t *trader) newTrade() *trade {
	others := slices.DeleteFunc(slices.Clone(t.market.traders), func(other *trader) bool { return other == t })
	tr := &trade{home: t, away: oneOf(t.world, others...), id: t.newID(), coins: 1 + t.rand.IntN(40)}
	text := fmt.Sprintf("TRANSFER %[1]s %[3]s NOWAIT "+t.firstSteps(tr.coins)+" ", t.tag, tr.away.tag, tr.id, tr.coins)
	text += oneOf(t.world, "", "4 SGIVE "+t.tag+":skins "+tr.away.tag+":skins red", "4 SGIVE "+tr.away.tag+":skins "+t.tag+":skins red",
		"5 REQUIRE LE 150 GET "+tr.away.tag+":coins")
	if t.hasPayees() && t.chance(0.6) {
		text += tr.addPayees()
	}
	tr.request = parse(text)
	if mate := slotMate(t.tag); t.chance(0.2) { // Another tag of the slot uses the ID too, a moment earlier or later (W10).
		tr.namesake = parse(fmt.Sprintf("TXN %s %s 2 INCR %[1]s:visits", mate, tr.id))
		t.clients.namesakes[tr.id]++
	}
	t.market.trades = append(t.market.trades, tr)
	return tr
}

// send gives a write to any replica that takes itself for the chain's head. answered may be nil, and may never be called.
func (o *oracle) send(request *command.Request, answered func(reply []byte)) {
	if answered == nil {
		answered = func([]byte) {}
	}
	o.accounts[0].submit(&attempt{request: request, answered: answered})
}

func (tr *trade) send() {
	if tr.namesake != nil {
		tr.home.send(tr.namesake, func(reply []byte) {
			if reply[0] != '*' {
				return
			}
			if tr.visit != nil && !bytes.Equal(reply, tr.visit) {
				tr.home.fail(AtMostOnce, "the namesake of %s was answered %q, and then %q", tr.id, tr.visit, reply)
			}
			tr.visit = reply
		})
	}
	tr.home.send(tr.request, func(reply []byte) {
		switch {
		case bytes.HasPrefix(reply, []byte("-UNAVAILABLE")):
			tr.home.reach(AwaitedRefund)
		case bytes.HasPrefix(reply, []byte("+PENDING")), bytes.HasPrefix(reply, []byte("-IDEXPIRED")):
		case bytes.HasPrefix(reply, []byte("-IDREUSED")):
			tr.home.fail(AtMostOnce, "%s is taken for another request: %q", tr.id, reply)
		case tr.outcome != nil && !bytes.Equal(reply, tr.outcome):
			tr.home.fail(AtMostOnce, "%s was answered %q, and then %q", tr.id, tr.outcome, reply)
		default:
			tr.outcome = reply
		}
	})
}

// committed runs a read on all that the trader's chain has committed.
func (t *trader) committed(format string, args ...any) []byte {
	return parse(fmt.Sprintf(format, args...)).Read(t.state, kv.Timestamp(0), command.RESP2, nil)
}

// checkMarket waits for every transfer to be settled, and then counts the goods.
func (w *world) checkMarket() {
	unsettled := func(t *trader) (any bool) {
		command.ScanOutbox(t.state, 0, func(command.Serial, view.Slot) bool { any = true; return false })
		return any
	}
	traders := w.market.traders
	if !w.runUntil(resumeWithin, func() bool { return !slices.ContainsFunc(traders, unsettled) }) {
		w.fail(TransfersEnd, "chain %d still has one", slices.IndexFunc(traders, unsettled))
	}
	owed, fees, skins, relics := map[*trader]int{}, map[*trader]int{}, 0, 0
	for _, tr := range w.market.trades {
		times := number(tr.away.committed("HGET %s:marks %s", tr.away.tag, tr.id))
		if times > 1 {
			w.fail(AtMostOnce, "%s was delivered %d times", tr.id, times)
		}
		for _, outcome := range [][]byte{tr.outcome, tr.home.committed("OUTCOME %s %s", tr.home.tag, tr.id)} {
			if outcome != nil && !bytes.HasPrefix(outcome, []byte("-IDEXPIRED")) && (times == 1) != (outcome[0] == '+') {
				w.fail(Conserved, "%s ended with %q, and was delivered %d times", tr.id, outcome, times)
			}
		}
		owed[tr.home] -= times * tr.coins
		owed[tr.away] += times * tr.coins
		if len(tr.houses) > 0 {
			owed[tr.home] -= times * (1 + len(tr.houses))
			w.reachIf(times > 0, PaidPayees)
		}
		for _, t := range tr.houses {
			fees[t] += times
		}
		beside := number(tr.home.committed("SCARD %s:skins:unclaimed:%s", tr.home.tag, tr.id))
		w.reachIf(beside > 0, PaidBeside)
		skins += beside
	}
	for _, t := range traders {
		if has, want := number(t.committed("GET %s:coins", t.tag)), number(t.committed("GET %s:minted", t.tag))+owed[t]; has != want {
			w.fail(Conserved, "%s has %d coins, and should have %d", t.tag, has, want)
		}
		skins += number(t.committed("SCARD %s:skins", t.tag)) - number(t.committed("GET %s:dyed", t.tag))
		relics += number(t.committed("HLEN %s:relics", t.tag)) - number(t.committed("GET %s:forged", t.tag))
		if has := number(t.committed("GET %s:coins", t.house)); has != fees[t] {
			w.fail(Conserved, "%s has %d coins, and should have %d", t.house, has, fees[t])
		}
	}
	if relics != 0 {
		w.fail(Conserved, "there are %+d more relics than were made", relics)
	}
	if skins != 0 {
		w.fail(Conserved, "there are %+d more skins than were made", skins)
	}
}
