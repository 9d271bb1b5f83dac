package command

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// post plays the courier in the scenarios, between slots that all share one state:
//
//	deliver N [floor=M] [effects]   sends the Nth transfer that was ever in the outbox
//	settle N                        with the reply to its last delivery
type post struct {
	serials []Serial
	parcels []Parcel
	replies map[int][]byte
}

func (p *post) run(t *testing.T, d *db, td *datadriven.TestData) string {
	var last Serial
	if len(p.serials) > 0 {
		last = p.serials[len(p.serials)-1]
	} else {
		p.replies = map[int][]byte{}
	}
	ScanOutbox(d.state, last, func(number Serial, _ view.Slot) bool {
		parcel, _ := ParcelIn(d.state, number)
		p.serials, p.parcels = append(p.serials, number), append(p.parcels, parcel)
		return true
	})
	n, floor := 0, 1
	fmt.Sscan(td.CmdArgs[0].Key, &n)
	td.MaybeScanArgs(t, "floor", &floor)
	if td.Cmd == "deliver" {
		words := p.parcels[n-1].Delivery(0, p.serials[floor-1])
		if td.HasArg("patient") {
			words = Patient(words)
		}
		p.replies[n] = d.append(nil, words)
		outcomes := 0
		d.state.Fields(Route{}.key(partOutcomes), []byte{0}, func(_, _ []byte) bool { outcomes++; return true })
		return fmt.Sprintf("%q\nchanged: %t; outcomes in the inbox: %d", strings.TrimSpace(string(p.replies[n])), len(d.effects) > 0, outcomes)
	}
	request, err := p.parcels[n-1].Settlement(p.replies[n])
	if err != nil {
		return "no settlement: " + err.Error()
	}
	effects, reply := request.Execute(d.state, kv.Turn{}, RESP2, nil)
	d.state.Apply(effects)
	return strings.TrimSpace(string(reply))
}

// A settlement that runs out of budget runs again, and must not take that for a key without room.
func TestSettlementIsTheSameWithAnyBudget(t *testing.T) {
	d := newDB(t)
	d.do("SET", "{a}coins", "10")
	d.do(strings.Fields("TRANSFER {a} id NOWAIT 4 GIVE {a}coins {b}coins 10 5 REQUIRE EQ 1 EXISTS {b}coins")...)
	parcel, _ := ParcelIn(d.state, LastSerial(d.state))
	request, err := parcel.Settlement(d.append(nil, parcel.Delivery(0, 0)))
	if err == nil {
		want, _ := request.Execute(d.state, kv.Turn{}, RESP2, nil)
		for units := range kv.Budget(20) {
			if got, _ := request.Execute(d.state, kv.Turn{Budget: &units}, RESP2, nil); !units.Spent() && string(got) != string(want) {
				err = fmt.Errorf("with %d units left:\n%q, want\n%q", units, got, want)
			}
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}

func (d *db) say(line string) string {
	d.t.Helper()
	return d.do(strings.Fields(line)...).String()
}

// want runs each line, and compares its reply with the text that follows it.
func (d *db) want(pairs ...string) {
	d.t.Helper()
	for ; len(pairs) > 0; pairs = pairs[2:] {
		if got := d.say(pairs[0]); got != pairs[1] {
			d.t.Fatalf("%.200s: got %.200s, want %.200s", pairs[0], got, pairs[1])
		}
	}
}

// finish delivers and settles a transfer, and returns the settlement's reply.
func (d *db) finish(number Serial) string {
	d.t.Helper()
	parcel, _ := ParcelIn(d.state, number)
	request, err := parcel.Settlement(d.append(nil, parcel.Delivery(0, 0)))
	if err != nil {
		d.t.Fatalf("%v", err)
	}
	budget := kv.Budget(5_000_000)
	effects, reply := request.Execute(d.state, kv.Turn{Time: d.now, Overdue: d.overdue, Format: d.format, Budget: &budget}, RESP2, nil)
	if budget.Spent() {
		d.t.Fatalf("the settlement does not end")
	}
	d.state.Apply(effects)
	return strings.TrimSpace(string(reply))
}

func TestADoneTransferLosesNoLine(t *testing.T) {
	d := newDB(t)
	d.want("SET {a}coins 10", "+OK", "XADD {a}spoiled 1-0 k v", `"1-0"`,
		"TRANSFER {a} id NOWAIT 4 GIVE {a}coins {b}coins 1 5 XADD {a}passed 2-0 k passed"+
			" 8 XADD {a}spoiled NOMKSTREAM MAXLEN 0 2-0 k spoiled 5 XADD {a}sound 2-0 k sound", "+PENDING",
		"XADD {a}passed 3-0 k v", `"3-0"`, "SET {a}spoiled v", "+OK",
		"XADD {a}passed:unclaimed:id 1-0 k v", `"1-0"`, "EXPIRE {a}passed:unclaimed:id 1", ":1")
	if beside := d.finish(LastSerial(d.state)); beside != ":2" {
		t.Errorf("the settlement replies %s", beside)
	}
	d.want("XRANGE {a}sound - +", `*[*["2-0" *["k" "sound"]]]`,
		"XRANGE {a}passed:unclaimed:id:2 - +", `*[*["2-0" *["k" "passed"]]]`,
		"XRANGE {a}spoiled:unclaimed:id - +", `*[*["2-0" *["k" "spoiled"]]]`,
		"TRANSFER {a} long 4 GIVE {a}coins {b}coins 1 5 XADD {a}"+strings.Repeat("k", maxHomeKey)+" * k v",
		"-"+inStep(2, errHomeKeyTooLong).Error())
	d.checkCounts()
}

func TestHomeStepsRunInOrder(t *testing.T) {
	newDB(t).want("HSET {a}items crown 1", ":1",
		"TRANSFER {a} second 5 HGIVE {drop}stock {a}items crown 1 6 REQUIRE LE 1 HGET {a}items crown",
		`-REFUSED step 2: REQUIRE LE on HGET does not hold: key "{a}items", found "2"`,
		"TRANSFER {a} first NOWAIT 5 HGIVE {drop}stock {a}items hat 1 6 REQUIRE EQ 1 HGET {a}items hat", "+PENDING",
		"HGET {a}items hat", "nil($-1)",
		"TRANSFER {a} fee 4 GIVE {b}coins {a}coins 100 4 GIVE {a}coins {b}fees 30",
		"-REFUSED step 2: GIVE cannot take at home what the transfer has yet to bring; make the other tag its home",
		"SET {a}coins 30", "+OK",
		"TRANSFER {a} paid NOWAIT 4 GIVE {b}coins {a}coins 100 4 GIVE {a}coins {b}fees 30", "+PENDING",
		"GET {a}coins", `"0"`)
}

func TestAMalformedParcelOrOutcomeIsAnError(t *testing.T) {
	d := newDB(t)
	d.want("SET {a}coins 1", "+OK", "TRANSFER {a} id NOWAIT 4 GIVE {a}coins {b}coins 1", "+PENDING")
	number := LastSerial(d.state)
	parcel, _ := ParcelIn(d.state, number)
	for _, bad := range []string{"\x05", "\x80", "\x05\x09no", "\x04\x02OK", "\x05\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"} {
		if _, _, err := Recall(d.state, kv.Turn{}, 0, number, nil, []byte(bad)); err == nil {
			t.Errorf("%q is taken for a parcel", bad)
		}
		if _, err := SettleRestored(d.state, kv.Turn{}, number, []byte(bad)); err == nil {
			t.Errorf("%q is taken for an outcome", bad)
		}
		if _, err := parcel.Settlement(AppendBulk(nil, bad)); err == nil {
			t.Errorf("%q is taken for a delivery's reply", bad)
		}
	}
}

func TestSoldOutIsNotSaidOfAUnitThatMayComeBack(t *testing.T) {
	d := newDB(t)
	claim := func(home, player, id string) Serial {
		d.want(fmt.Sprintf("TRANSFER %s %s NOWAIT 4 GIVE %sc {drop}c 5 5 HGIVE {drop}stock %sitems hat 1", home, id, player, player), "+PENDING")
		return LastSerial(d.state)
	}
	d.want("SET {rich}c 100", "+OK", "HSET {drop}stock hat 1", ":1")
	poor, rich := claim("{drop}", "{poor}", "poor"), claim("{rich}", "{rich}", "rich")
	parcel, _ := ParcelIn(d.state, rich)
	if _, err := parcel.Settlement(d.append(nil, Patient(parcel.Delivery(0, 0)))); err == nil || len(d.effects) > 0 {
		t.Fatal("the claim is decided while the unit is held")
	}
	d.finish(poor)
	d.finish(rich)
	d.want("OUTCOME {rich} rich", "+DONE", "HSET {drop}stock hat 1", ":0")

	// The holder may never end, so the courier ends the wait. The refusal then says why, whatever the two chains' clocks say.
	claim("{drop}", "{poor}", "stuck")
	for _, later := range []kv.Timestamp{500, -3600_000} {
		id := fmt.Sprint("late", later)
		number := claim("{rich}", "{rich}", id)
		d.now += later
		d.finish(number)
		d.want("OUTCOME {rich} "+id, "-HELD HGIVE finds the goods held by transfers that may yet be refunded (TXN step 2)", "GET {rich}c", `"95"`)
	}
}

func TestOutcomeGivesATxnsRefusal(t *testing.T) {
	d := newDB(t)
	txn := []string{"TXN", "t", "id", "5", "REQUIRE", "GE", "1", "GET", "t"} // It has no hash tag, but the slot of {t}.
	refusal := d.do(txn...)
	if got := d.do("OUTCOME", "{t}", "id"); got.text != refusal.text {
		t.Errorf("OUTCOME is %v", got)
	}
	if again := d.do(txn...); !refusal.failed() || again.text != refusal.text {
		t.Errorf("the TXN got %v, and then %v", refusal, again)
	}
	d.checkCounts()
}
