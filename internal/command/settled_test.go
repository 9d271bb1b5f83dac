package command

import (
	"fmt"
	"strings"
	"testing"

	"github.com/google/uuid"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// pair is two chains. Each of their transfers swaps a coin for a gem.
type pair struct{ home, away *db }

func newPair(t *testing.T) pair {
	p := pair{newDB(t), newDB(t)}
	p.home.want("SET {a}coins 100", "+OK")
	return p
}

func (p pair) begin(id string) Serial {
	p.home.want("TRANSFER {a} "+id+" NOWAIT 4 GIVE {a}coins {b}coins 1 4 GIVE {b}gems {a}gems 1", "+PENDING")
	return LastSerial(p.home.state)
}

// carry does as the courier does, and returns the settlement's effects.
func (p pair) carry(number Serial) kv.Batch {
	parcel, _ := ParcelIn(p.home.state, number)
	request, err := parcel.Settlement(p.away.append(nil, parcel.Delivery(0, number)))
	if err != nil {
		return nil
	}
	effects, _ := request.Execute(p.home.state, kv.Turn{}, RESP2, nil)
	p.home.state.Apply(effects)
	return effects
}

// swap is done or refused, and returns a backup of the home in which it is pending.
func (p pair) swap(id string, done bool) (backup kv.Batch) {
	p.away.say(fmt.Sprint("SET {b}gems ", boolean(done).number))
	number := p.begin(id)
	backup = p.home.state.Dump()
	p.carry(number)
	return backup
}

func (d *db) restore(backup kv.Batch) {
	d.state = kv.NewMemory()
	d.state.Apply(backup)
	d.view++
}

func (p pair) expire() { p.away.state.Apply(RaiseHorizon(p.away.state, (p.home.now + 1000).Time())) }

// ending restores the home, and returns the first word of its pending transfer's outcome.
func (p pair) ending(backup kv.Batch, id string) string {
	p.home.t.Helper()
	p.home.restore(backup)
	number := LastSerial(p.home.state)
	parcel, _ := ParcelIn(p.home.state, number)
	recalled, forgotten, _ := Recall(p.away.state, kv.Turn{}, 0, number, parcel.Label(), parcel.Pack())
	if p.carry(number); len(p.away.effects) > 0 {
		p.home.t.Fatalf("%s ran again", id)
	}
	word := strings.Fields(p.home.say("OUTCOME {a} " + id))[0][1:]
	if forgotten != (word == "PENDING") || !forgotten && !strings.Contains(string(recalled), word) {
		p.home.t.Fatalf("%s is %s, and is recalled as %q", id, word, recalled)
	}
	return word
}

// T7
func TestAnOutcomeOutlastsTheFloorAndTheHorizon(t *testing.T) {
	p, story := newPair(t), "DRRRDDRDRRR"
	var backups []kv.Batch
	for i, letter := range story {
		backups = append(backups, p.swap(fmt.Sprint(i), letter == 'D'))
	}
	p.expire()
	for i, backup := range backups {
		if got := p.ending(backup, fmt.Sprint(i)); got[0] != story[i] {
			t.Errorf("transfer %d of %s is now %s", i, story, got)
		}
	}
	runs := 0
	p.away.state.Fields(Route{}.key(partRuns), nil, func(_, _ []byte) bool { runs++; return true })
	if runs != 5 { // The sixth may yet grow.
		t.Errorf("%d runs are stored", runs)
	}
}

// Each of these stories returns a backup with a transfer that was not done, and of which the other chain has no record.
func TestNoOutcomeIsGuessed(t *testing.T) {
	for name, story := range map[string]func(p pair) (backup kv.Batch){
		"an earlier release raises the floor": func(p pair) kv.Batch {
			backup := p.swap("it", false)
			var effects kv.Batch
			effects.Add(kv.Op{Kind: kv.Clear, Key: Route{}.key(partOutcomes)})
			effects.Add(kv.Op{Kind: kv.Put, Key: Route{}.key(partOutcomes), Value: (LastSerial(p.home.state) + 1).field()})
			p.away.state.Apply(effects)
			return backup
		},
		"it began before the upgrade": func(p pair) kv.Batch {
			defer func() { p.home.chains = 1 }()
			p.home.chains = 0
			return p.swap("it", false)
		},
		"the other chain starts from an older copy": func(p pair) kv.Batch {
			defer p.away.restore(p.away.state.Dump())
			return p.swap("it", false)
		},
		"the home has lost it once before": func(p pair) kv.Batch {
			defer p.home.restore(p.home.state.Dump())
			p.begin("it")
			p.home.now++
			return p.home.state.Dump()
		},
		"a wrong clock puts it below the floor": func(p pair) kv.Batch {
			before := p.home.state.Dump()
			p.home.now += 500
			p.swap("early", true)
			p.swap("also-early", true)
			p.home.now -= 400
			p.home.restore(before)
			p.carry(p.begin("it"))
			defer p.home.restore(before)
			p.home.now += 500
			return p.home.state.Dump()
		},
		"the run is too old": func(p pair) kv.Batch {
			backup := p.swap("it", false)
			p.swap("end", true)
			p.home.now += kv.Timestamp(2 * keepRuns.Milliseconds())
			p.swap("new", false)
			p.swap("newer", true)
			return backup
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.swap("first", true)
			backup := story(p)
			p.swap("later", true)
			p.swap("last", true)
			p.expire()
			if got := p.ending(backup, "it"); got != "PENDING" {
				t.Errorf("the transfer is %s", got)
			}
		})
	}
}

func TestLabelsLeaveWithTheirTransfers(t *testing.T) {
	p := newPair(t)
	p.swap("first", true)
	rows := func() (n int) {
		for op := range append(p.home.state.Dump(), p.away.state.Dump()...).Ops() {
			if op.Key[0] == kv.SpaceChain {
				n++
			}
		}
		return n
	}
	before := rows()
	for i := range 10 {
		p.swap(fmt.Sprint(i), true)
	}
	if after := rows(); after != before {
		t.Errorf("the chains had %d rows of their own, and now have %d", before, after)
	}
}

func TestARefundShowsWithoutItsReceipt(t *testing.T) {
	for _, done := range []bool{false, true} {
		p := newPair(t)
		p.away.say(fmt.Sprint("SET {b}gems ", boolean(done).number))
		number := p.begin(uuid.Must(uuid.NewV7()).String())
		p.home.state.Apply(RaiseHorizon(p.home.state, (p.home.now + 3600_000).Time()))
		if s, found := SettlementIn(p.carry(number)); !found || s.Refunded == done {
			t.Errorf("done: %t, and its entry says %+v", done, s)
		}
	}
}

// The other chain keeps no copy of an outcome that is behind its horizon, as after a restore of its own.
func TestARestoredHomeKnowsARepeatOfALateDelivery(t *testing.T) {
	p := newPair(t)
	p.away.say("SET {b}gems 1")
	backup, number := p.home.state.Dump(), p.begin("late")
	p.expire()
	p.carry(number)
	delivered, _ := DeliveryIn(p.away.effects)
	delivered.SpendID(&backup, allSlots)
	p.home.restore(backup)
	p.home.want("TRANSFER {a} late 4 GIVE {a}coins {b}coins 1 4 GIVE {b}gems {a}gems 1", "+DONE",
		"TRANSFER {a} late 4 GIVE {a}coins {b}coins 2", "-"+errReusedApplied.Error())
}
