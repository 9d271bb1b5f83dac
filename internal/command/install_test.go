package command

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

var allSlots = view.Range{Last: view.SlotCount - 1}

// moveSlots moves slots in small steps, and calls meanwhile between those of the copy. That returns the source's new effects.
func moveSlots(from, to *db, slots view.Range, meanwhile func() kv.Batch) {
	portion, turn := Portion{slots, from.chain, from.chains}, kv.Turn{Chain: to.chain, Chains: to.chains}
	var rows kv.Batch
	var entries []kv.Batch
	for next, more := Bookmark(nil), true; more; more = next != nil {
		rows, next = portion.Rows(from.state, next, 200)
		to.state.Apply(Install(to.state, turn, slots, rows))
		if meanwhile != nil && len(entries) < 30 {
			entries = append(entries, portion.Filter(meanwhile()))
		}
	}
	for some := range slices.Chunk(entries, 3) {
		to.state.Apply(Install(to.state, turn, slots, slices.Concat(some...)))
	}
	from.state.Apply(CloseRange(from.state, slots, ClosedKeys(to.state, slots)))
	to.state.Apply(OpenRange(to.state, slots))
}

func (d *db) drop(slots view.Range) {
	var some Leftovers
	for next, more := Bookmark(nil), true; more; more = next != nil {
		some, next = LeftoversOf(d.state, slots, next)
		d.state.Apply(some.Drop(d.state))
	}
	d.state.Apply(OpenRange(d.state, slots))
}

func TestChainsThatTradeSlotsAnswerAsOneChainDoes(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		whole, chains := newDB(t), []*db{newDB(t), newDB(t), newDB(t)}
		for id, d := range chains {
			d.chain, d.now = view.ChainID(id), whole.now
		}
		tags, owners := []string{"{a}", "{b}", "{c}", "{d}"}, []int{0, 0, 1, 2}
		var sent []string
		request := func(tag int) (line string) {
			line = []string{"INCR @n", "HSET @h f# #", "HDEL @h f#", "HEXPIRE @h 1# FIELDS 1 f#", "SADD @s #", "SREM @s #", "ZADD @z # m#", "XADD @l MAXLEN 3 * a #",
				"SET @k# v EX 1#", "PERSIST @k#", "DEL @k# @h", "TAGERASE @", "TXN @ id# 2 INCR @n", "TXN @ % 2 INCR @n", "TXN @ % 2 INCR @n"}[random.IntN(15)]
			line = strings.NewReplacer("@", tags[tag], "#", fmt.Sprint(random.IntN(6)), "%", uuid.Must(uuid.NewV7()).String()).Replace(line)
			if strings.HasPrefix(line, "TXN") {
				sent = append(sent, line)
			}
			return line
		}
		ask := func(line string) kv.Batch {
			d := chains[owners[slices.IndexFunc(tags, func(tag string) bool { return strings.Contains(line, tag) })]]
			if got, want := d.say(line), whole.say(line); got != want {
				t.Fatalf("seed %d: %s gets %s, and from one chain %s", seed, line, got, want)
			}
			return d.effects
		}
		for range 20 {
			for range 10 {
				ask(request(random.IntN(len(tags))))
			}
			tag := random.IntN(len(tags))
			slot, target := view.SlotOf([]byte(tags[tag])), (owners[tag]+1+random.IntN(2))%3
			from, slots := chains[owners[tag]], view.Range{First: slot, Last: slot}
			moveSlots(from, chains[target], slots, func() kv.Batch { return ask(request(tag)) })
			owners[tag] = target
			if sum := Size(chains[0].state) + Size(chains[1].state) + Size(chains[2].state); sum != Size(whole.state) {
				t.Fatalf("seed %d: the chains count %d keys of %d", seed, sum, Size(whole.state))
			}
			from.drop(slots)
			for op := range from.state.Dump().Ops() {
				if of, ok := slotOfRow(op.Key, op.Field); ok && of == slot || bytes.Equal(op.Key, closedKey) {
					t.Fatalf("seed %d: the drop has left %q", seed, op.Key)
				}
			}
			for _, line := range append(sent, "TAGEXPORT "+tags[tag]+" 0") {
				ask(line)
			}
			for _, d := range chains {
				d.checkCounts()
			}
		}
	}
}

func TestAWalkGoesOnThroughManyKeysAndFields(t *testing.T) {
	from, to := newDB(t), newDB(t)
	for i := range 2*walkKeys + 1 {
		from.say(fmt.Sprintf("SET k%d v EX 100", i))
	}
	half := view.EvenSlots(1, 2)
	moveSlots(from, to, half, nil)
	from.drop(half)
	from.checkCounts()
	to.checkCounts()
	for i := range 2*walkKeys + 1 {
		key := fmt.Sprint("k", i)
		moved := boolean(half.Has(view.SlotOf([]byte(key)))).number
		to.want("EXISTS "+key, fmt.Sprint(":", moved))
		from.want("EXISTS "+key, fmt.Sprint(":", 1-moved))
	}
}

// W6
func TestAnIDThatEitherChainHasForgottenStaysRefused(t *testing.T) {
	for _, forgets := range []int{0, 1} {
		chains, line := []*db{newDB(t), newDB(t)}, fmt.Sprintf("TXN {a} %s 2 INCR {a}n", uuid.Must(uuid.NewV7()))
		chains[0].say(line)
		chains[forgets].state.Apply(RaiseHorizon(chains[forgets].state, time.Now().Add(time.Second)))
		chains[1-forgets].state.Apply(RaiseHorizon(chains[1-forgets].state, time.Now().Add(-time.Hour)))
		moveSlots(chains[0], chains[1], allSlots, nil)
		if got := chains[1].say(line); !strings.HasPrefix(got, "-IDEXPIRED") {
			t.Errorf("once chain %d has forgotten it, a repeat gets %s", forgets, got)
		}
	}
}

func TestNothingExpiresInAClosedRange(t *testing.T) {
	d := newDB(t)
	d.want("SET k v EX 1", "+OK")
	d.state.Apply(CloseRange(d.state, allSlots, 0))
	effects, from := Expire(d.state, d.now+2000, FirstAlarm(), 10)
	if len(effects) > 0 || from != nil {
		t.Fatalf("expiry makes %q, and goes on from %q", effects, from)
	}
	opening := OpenRange(d.state, allSlots)
	d.state.Apply(opening)
	for op := range opening.Ops() {
		if alarm := AlarmSetBy(op); alarm != nil {
			effects, _ = Expire(d.state, d.now+2000, alarm, 10)
		}
	}
	d.state.Apply(effects)
	d.want("EXISTS k", ":0")
}

// T8
func TestADeliveryFindsItsOutcomeWhereverItsSlotHasGone(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 1))
		home, chains := newDB(t), []*db{newDB(t), newDB(t), newDB(t)}
		home.chains = 2
		for id, d := range chains {
			d.chain, d.chains = view.ChainID(id), 2
			d.state.Apply(RaiseHorizon(d.state, time.Now().Add(time.Hour))) // So only the inboxes remember.
		}
		tags, owners := []string{"{b}", "{c}", "{d}", "{e}"}, map[view.Slot]view.ChainID{}
		for _, tag := range tags {
			owners[view.SlotOf([]byte(tag))] = view.EvenChain(view.SlotOf([]byte(tag)), 2)
		}
		home.say("SET {a}coins 1000")
		var parcels []Parcel
		refused := map[Serial]bool{}
		deliver := func(p Parcel) (*Request, kv.Batch) {
			away := chains[owners[p.away]]
			settlement, err := p.Settlement(away.append(nil, p.Delivery(7, p.number)))
			if err != nil {
				t.Fatalf("seed %d: %s: %v", seed, p.ID(), err)
			}
			return settlement, away.effects
		}
		swap := func(tag string) kv.Batch {
			home.request.Parse(bytes.Fields(fmt.Appendf(nil, "TRANSFER {a} %d NOWAIT 4 GIVE {a}coins %[2]scoins 1 4 GIVE %[2]scoins {a}gems %d", len(parcels), tag, 1+random.IntN(4)/3)))
			home.request.Aim(func(slot view.Slot) view.ChainID { return owners[slot] })
			effects, _ := home.request.Execute(home.state, kv.Turn{Time: home.now, Chains: 2, Format: home.format}, RESP2, nil)
			home.state.Apply(effects)
			p, _ := ParcelIn(home.state, LastSerial(home.state))
			settlement, delivery := deliver(p)
			parcels, refused[p.number] = append(parcels, p), settlement.Refunds()
			effects, _ = settlement.Execute(home.state, kv.Turn{}, RESP2, nil)
			home.state.Apply(effects)
			return delivery
		}
		for range 8 {
			for range 6 {
				swap(tags[random.IntN(len(tags))])
			}
			tag := tags[random.IntN(len(tags))]
			slot := view.SlotOf([]byte(tag))
			from, to, slots := chains[owners[slot]], chains[(int(owners[slot])+1+random.IntN(2))%3], view.Range{First: slot, Last: slot}
			moveSlots(from, to, slots, func() kv.Batch { return swap(tag) })
			from.drop(slots)
			owners[slot] = to.chain
			for _, p := range parcels {
				if settlement, effects := deliver(p); len(effects) > 0 || settlement.Refunds() != refused[p.number] {
					t.Fatalf("seed %d: transfer %s ran again, or ended otherwise", seed, p.ID())
				}
			}
		}
	}
}

func TestACopyEndsThoughReceiptsComeFasterThanItReads(t *testing.T) {
	from, to := newDB(t), newDB(t)
	to.chain, to.now = from.chain+1, from.now
	portion, turn := Portion{allSlots, from.chain, from.chains}, kv.Turn{Chain: to.chain, Chains: to.chains}
	var sent []string
	buy := func() kv.Batch {
		ms := time.Now().UnixMilli() + int64(len(sent))
		sent = append(sent, fmt.Sprintf("TXN {a} %08x-%04x-7000-8000-000000000000 2 INCR {a}n", ms>>16, ms&0xffff))
		from.say(sent[len(sent)-1])
		return portion.Filter(from.effects)
	}
	for range 50 {
		buy()
	}
	var rows kv.Batch
	for next, more := Bookmark(nil), true; more; more = next != nil {
		if len(sent) > 500 {
			t.Fatal("the walk follows the new receipts")
		}
		rows, next = portion.Rows(from.state, next, 1)
		to.state.Apply(Install(to.state, turn, allSlots, slices.Concat(rows, buy(), buy())))
	}
	to.state.Apply(OpenRange(to.state, allSlots))
	for _, line := range append(sent, "GET {a}n") {
		if got, want := to.say(line), from.say(line); got != want {
			t.Fatalf("%s gets %s, and at the source %s", line, got, want)
		}
	}
}
