package sim

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// market is the clients that send TRANSFERs. Each chain has a trader, with coins and a set of skins.
// Whatever a trader mints is counted in the same TXN, so the committed states alone show whether goods are conserved.
type market struct {
	traders []*trader // by chain
	trades  []*trade
}

type trader struct {
	*oracle
	tag string
}

// trade gives coins, and may swap the skin for them, or give that too.
type trade struct {
	home, away *trader
	id         string
	coins      int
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
		t := &trader{oracle: o}
		for n := 0; t.tag == "" || view.EvenChain(view.SlotOf([]byte(t.tag)), len(w.chains)) != o.id; n++ {
			t.tag = fmt.Sprintf("{t:%d}", n)
		}
		w.market.traders = append(w.market.traders, t)
		w.after(w.upTo(w.leases(1)), t.deal)
		w.after(0, o.runCouriers)
	}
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

func (t *trader) newTrade() *trade {
	others := slices.DeleteFunc(slices.Clone(t.market.traders), func(other *trader) bool { return other == t })
	tr := &trade{home: t, away: oneOf(t.world, others...), id: t.newID(), coins: 1 + t.rand.IntN(40)}
	text := fmt.Sprintf("TRANSFER %[1]s %[3]s NOWAIT 4 HINCRBY %[2]s:marks %[3]s 1 4 GIVE %[1]s:coins %[2]s:coins %[4]d ", t.tag, tr.away.tag, tr.id, tr.coins)
	text += oneOf(t.world, "", "4 SGIVE "+t.tag+":skins "+tr.away.tag+":skins red", "4 SGIVE "+tr.away.tag+":skins "+t.tag+":skins red",
		"5 REQUIRE LE 150 GET "+tr.away.tag+":coins")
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
	owed, skins := map[*trader]int{}, 0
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
		beside := number(tr.home.committed("SCARD %s:skins:unclaimed:%s", tr.home.tag, tr.id))
		w.reachIf(beside > 0, PaidBeside)
		skins += beside
	}
	for _, t := range traders {
		if has, want := number(t.committed("GET %s:coins", t.tag)), number(t.committed("GET %s:minted", t.tag))+owed[t]; has != want {
			w.fail(Conserved, "%s has %d coins, and should have %d", t.tag, has, want)
		}
		skins += number(t.committed("SCARD %s:skins", t.tag)) - number(t.committed("GET %s:dyed", t.tag))
	}
	if skins != 0 {
		w.fail(Conserved, "there are %+d more skins than were made", skins)
	}
}
