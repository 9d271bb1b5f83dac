package command

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func idAt(at time.Time) string {
	id, stamp := uuid.Must(uuid.NewV7()), oldestKept(at)
	copy(id[:], stamp[1:])
	return id.String()
}

// carryAll ends every pending transfer. The tag "lost" is in the home's chain.
func carryAll(t *testing.T, p pair) {
	for len(p.home.pending()) > 0 {
		parcel := p.home.pending()[0]
		chain := p.away
		if parcel.Away() == SlotOfTag([]byte("lost")) {
			chain = p.home
		}
		settlement, err := parcel.Settlement(chain.append(nil, parcel.Delivery(0, 0)))
		if err != nil {
			t.Fatal(err)
		}
		effects, _ := settlement.Execute(p.home.state, kv.Turn{Time: p.home.now, Format: format.Known.Newest}, RESP2, nil)
		p.home.state.Apply(effects)
	}
}

// B10
func TestAFastIDPaysOnceThoughItsHomeHasLostIt(t *testing.T) {
	for _, ahead := range []time.Duration{10 * time.Millisecond, 50 * time.Second, 100 * time.Hour} {
		p := newPair(t)
		p.home.format, p.away.format, p.away.now = format.Known.Newest, format.Known.Newest, p.home.now
		id := idAt(p.home.now.Time().Add(ahead))
		send := func(home, away string) {
			p.home.want(fmt.Sprintf("TRANSFER {%s} %s NOWAIT 4 GIVE {%[1]s}coins {%[3]s}coins 50 4 GIVE {%[1]s}coins {c}coins 1", home, id, away), "+PENDING")
			carryAll(t, p)
		}
		p.home.want("SET {z}coins 100", "+OK", "SET {y}coins 100", "+OK")
		backup := p.home.state.Dump()
		send("a", "b")
		send("y", "lost")
		p.home.restore(backup)
		p.away.restore(WithoutTraces(p.away.state.Dump()))
		p.home.now += 5
		p.home.state.Apply(RefuseIDsBefore(p.home.state, view.EvenSlots(0, 1), p.home.now.Time(), time.Hour))
		p.home.now += kv.Timestamp(ahead.Milliseconds()) // By the repeat, the ID is no longer ahead.
		p.away.now = p.home.now

		send("a", "b")
		p.home.want("GET {a}coins", `"100"`, "OUTCOME {a} "+id, said(errDeliveredBefore))
		if got := p.home.say("TRANSFER {a} " + id + " NOWAIT 4 GIVE {a}coins {b}coins 2"); !strings.HasPrefix(got, "-IDEXPIRED") {
			t.Errorf("other steps get %s", got)
		}
		send("y", "lost") // Its away half was lost too, and its payee's was not.
		p.home.want("GET {y}coins", `"50"`, "GET {lost}coins", `"50"`)
		p.away.want("GET {b}coins", `"50"`, "GET {c}coins", `"2"`)
		send("z", "b") // Each home has IDs of its own.
		p.away.want("GET {b}coins", `"100"`, "GET {c}coins", `"3"`)
	}
}

func TestAFastIDPaysOnceThoughItsRepeatHasOtherSteps(t *testing.T) {
	for _, steps := range []string{
		"4 GIVE {a}coins {b}coins 45",
		"4 GIVE {a}coins {c}coins 1 4 GIVE {a}coins {b}coins 50",
	} {
		p := newPair(t)
		p.home.format, p.away.format, p.away.now = format.Known.Newest, format.Known.Newest, p.home.now
		id := idAt(p.home.now.Time().Add(time.Minute))
		p.home.want("SET {a}coins 100", "+OK")
		backup := p.home.state.Dump()
		p.home.want("TRANSFER {a} "+id+" NOWAIT 4 GIVE {a}coins {b}coins 50", "+PENDING")
		carryAll(t, p)
		p.home.restore(backup)
		p.home.now += 5
		p.home.want("TRANSFER {a} "+id+" NOWAIT "+steps, "+PENDING")
		carryAll(t, p)
		p.away.want("GET {b}coins", `"50"`)
	}
}

func TestOnlyAFastIDCostsARow(t *testing.T) {
	for ahead, want := range map[time.Duration]bool{0: false, time.Millisecond: true} {
		p := newPair(t)
		p.home.format, p.away.format, p.away.now = format.Known.Newest, format.Known.Newest, p.home.now
		p.away.want("SET {b}gems 1", "+OK")
		p.carry(p.begin(idAt(p.home.now.Time().Add(ahead))))
		got := false
		for op := range p.away.effects.Ops() {
			got = got || bytes.Equal(op.Value, fastIDRow)
		}
		if got != want {
			t.Errorf("an ID that is %v ahead leaves a row: %t", ahead, got)
		}
	}
}

// takeAs runs a transfer's first stage at home, for a user with these key patterns, and returns the reply.
func takeAs(t *testing.T, p pair, patterns, words string) string {
	var r Request
	if err := r.Parse(bytes.Fields([]byte(words))); err != nil {
		t.Fatal(err)
	}
	user, _ := acl.Limited("u", patterns+" +@all")
	r.SetUser(user)
	effects, reply := r.Execute(p.home.state, kv.Turn{Time: p.home.now, Format: format.Known.Newest}, RESP2, nil)
	p.home.state.Apply(effects)
	return string(reply)
}

// B10 and W10. The home is the judge: for each pair of orders, the away slot must run the second if and only if a home
// that has lost nothing takes it.
func TestTheAwaySlotKnowsARepeatOfAFastIDAsItsHomeWould(t *testing.T) {
	type order struct{ patterns, key, steps string }
	var orders []order
	for _, user := range [][2]string{{"t1:", "~t1:*"}, {"t1:", "~t1:* ~log:*"}, {"t1:", "~*"}, {"t2:", "~t2:* %R~t1:*"}, {"t2:", "~*"}} {
		for _, words := range []string{
			"T:{a} 4 GIVE T:{a}coins T:{b}coins 5",
			"T:{a} 3 SPEND T:{a}gems 1 4 GIVE T:{a}coins T:{b}coins 5",
			"T:{a}other 4 GIVE T:{a}gems T:{b}coins 4",
			"T:{a} 3 SPEND T:{b}stock 1 4 GIVE T:{a}coins T:{c}coins 3",
			"T:{a} 4 GIVE T:{a}gems T:{c}coins 1 4 GIVE T:{a}coins T:{b}coins 2",
		} {
			key, steps, _ := strings.Cut(strings.ReplaceAll(words, "T:", user[0]), " ")
			orders = append(orders, order{user[1], key, steps})
		}
	}
	base := newPair(t)
	base.home.want("MSET t1:{a}coins 99 t1:{a}gems 99 t2:{a}coins 99 t2:{a}gems 99", "+OK")
	base.away.want("MSET t1:{b}stock 99 t2:{b}stock 99", "+OK")
	backup, stock, id := base.home.state.Dump(), base.away.state.Dump(), idAt(base.home.now.Time().Add(time.Minute))
	p := newPair(t)
	p.home.format, p.away.format, p.home.now, p.away.now = format.Known.Newest, format.Known.Newest, base.home.now, base.home.now
	take := func(o order) { takeAs(t, p, o.patterns, "TRANSFER "+o.key+" "+id+" NOWAIT "+o.steps) }
	holdings := func() string { return p.away.say("MGET t1:{b}coins t1:{b}stock t2:{b}coins t2:{b}stock") }
	for _, first := range orders {
		for _, second := range orders {
			play := func(between func()) (taken, runs bool) {
				p.home.restore(backup)
				p.away.restore(stock)
				take(first)
				carryAll(t, p)
				between()
				p.home.now++
				before := holdings()
				take(second)
				taken = len(p.home.pending()) > 0
				carryAll(t, p)
				return taken, holdings() != before
			}
			isNew, runs := play(func() {})
			_, runsAfterLoss := play(func() { p.home.restore(backup) })
			if runs != isNew || runsAfterLoss != isNew {
				t.Fatalf("after %v, %v is new: %t; it runs: %t, and after a loss: %t", first, second, isNew, runs, runsAfterLoss)
			}
		}
	}
}

func TestADeliveryWithAFastIDMayOvertakeAnother(t *testing.T) {
	for _, c := range []struct {
		second string
		lost   bool
		want   string
	}{
		{"t2:{a} ID NOWAIT 4 GIVE t2:{a}coins t2:{b}coins 1", false, `"50"`}, // The first user has no right to these keys.
		{"t2:{a} ID NOWAIT 3 SPEND t2:{a}coins 1 4 GIVE t1:{a}coins t1:{b}coins 45", true, `"45"`},
		{"t1:{a} ID NOWAIT 4 GIVE t2:{a}coins t1:{b}coins 45", true, `"45"`},
	} {
		p := newPair(t)
		p.home.format, p.away.format, p.away.now = format.Known.Newest, format.Known.Newest, p.home.now
		id := idAt(p.home.now.Time().Add(time.Minute))
		p.home.want("MSET t1:{a}coins 100 t2:{a}coins 100", "+OK")
		backup := p.home.state.Dump()
		takeAs(t, p, "~t1:*", "TRANSFER t1:{a} "+id+" NOWAIT 4 GIVE t1:{a}coins t1:{b}coins 50")
		first := p.home.pending()[0]
		if c.lost {
			p.home.restore(backup)
		}
		p.home.now += 5
		if got := takeAs(t, p, "~*", "TRANSFER "+strings.Replace(c.second, "ID", id, 1)); got != "+PENDING\r\n" {
			t.Fatalf("%s gets %q", c.second, got)
		}
		pending := p.home.pending()
		p.away.append(nil, pending[len(pending)-1].Delivery(0, 0))
		p.away.append(nil, first.Delivery(0, 0))
		p.away.want("GET t1:{b}coins", c.want)
	}
}

func TestTenantsThatShareATagHaveTheirOwnFastIDs(t *testing.T) {
	p := newPair(t)
	p.home.format, p.away.format, p.away.now = format.Known.Newest, format.Known.Newest, p.home.now
	id := idAt(p.home.now.Time().Add(time.Minute))
	send := func(rules, tenant string, price int) {
		takeAs(t, p, rules, fmt.Sprintf("TRANSFER %s:{a} %s NOWAIT 4 GIVE %[1]s:{a}coins %[1]s:{b}coins %[3]d", tenant, id, price))
		carryAll(t, p)
	}
	p.home.want("SET t1:{a}coins 100", "+OK", "SET t2:{a}coins 100", "+OK")
	backup := p.home.state.Dump()
	send("~t1:*", "t1", 50)
	send("~t2:*", "t2", 50)
	p.away.want("GET t1:{b}coins", `"50"`, "GET t2:{b}coins", `"50"`)

	for _, price := range []int{50, 45} { // It names a key that the first user may write, so it is a repeat whatever its rules.
		p.home.restore(backup)
		p.home.now += 5
		send("~t1:* ~more:*", "t1", price)
		p.away.want("GET t1:{b}coins", `"50"`)
		p.home.want("GET t1:{a}coins", `"100"`)
	}
}
