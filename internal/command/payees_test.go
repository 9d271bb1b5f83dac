package command

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// The seller is named after a payee, and is still the away half.
const sale = "TRANSFER {buyer} sale NOWAIT 4 GIVE {buyer}c {house}c 7 4 GIVE {buyer}c {seller}c 80 3 SPEND {buyer}c 10 " +
	"4 GIVE {buyer}c {smith}c 3 5 HMOVE {seller}items {buyer}items sw-77 level-9 5 XADD {smith}ledger 1-0 coins 3"

const changedItem = "-REFUSED step 5: HMOVE does not find the item with that value"

// startSale has the take done.
func startSale(t *testing.T, item string) *db {
	d := newDB(t)
	d.want("SET {buyer}c 100", "+OK", "HSET {seller}items sw-77 "+item, ":1", sale, "+PENDING", "GET {buyer}c", `"0"`)
	return d
}

func (d *db) pending() []Parcel {
	e := NewExcerpt(nil)
	e.Apply(d.state.Dump())
	return e.Pending()
}

func (d *db) wantSale(done bool) {
	d.t.Helper()
	if done {
		d.want("GET {buyer}c", `"0"`, "GET {seller}c", `"80"`, "GET {house}c", `"7"`, "GET {smith}c", `"3"`, "XLEN {smith}ledger", ":1",
			"HGET {buyer}items sw-77", `"level-9"`, "EXISTS {seller}items", ":0")
	} else {
		d.want("GET {buyer}c", `"100"`, "HGET {seller}items sw-77", `"level-1"`, "DBSIZE", ":2")
	}
}

// A backup may be cut between any two of the sale's entries. It is then exported, or restored under new serials.
func TestASaleEndsAlikeFromEveryStage(t *testing.T) {
	for item, outcome := range map[string]string{"level-9": "+DONE", "level-1": changedItem} {
		for entries := range 7 {
			d := startSale(t, item)
			for range entries / 2 {
				d.want("OUTCOME {buyer} sale", "+PENDING", "TAGERASE {buyer}", said(ErrTransferPending))
				d.finish(d.pending()[0].number)
			}
			if entries%2 == 1 {
				d.append(nil, d.pending()[0].Delivery(0, 0))
			}
			exported, restored := newDB(t), newDB(t)
			var rows kv.Batch
			for op := range d.state.Dump().Ops() {
				if op.Key[0] == kv.SpaceData || op.Key[0] == kv.SpaceReceipt || slices.Equal(op.Key, sizeKey) {
					rows.Add(op)
				}
			}
			exported.state.Apply(rows)
			var unsettled []Unsettled
			posts := NewReposting(view.Layout{{Range: view.EvenSlots(0, 1)}}, 1)
			for _, p := range d.pending() {
				known, _, _ := Recall(d.state, kv.Turn{Chains: 1}, 0, p.number, p.Label(), p.Pack())
				unsettled = append(unsettled, Unsettled{p, known})
				posts.SkipTo(0, p.number+Serial(1000*len(unsettled)))
				if _, _, err := posts.Add(p, known); err != nil {
					t.Fatal(err)
				}
			}
			exported.wantSaleAccountedFor(unsettled)
			restored.state.Apply(append(rows, posts.Rows(0)...))
			for _, d := range []*db{d, restored} {
				for _, p := range d.pending() {
					d.finish(p.number)
				}
				d.want(sale, outcome)
				d.wantSale(outcome == "+DONE")
				d.checkCounts()
				d.state.Fields(escrowKey, nil, func(field, _ []byte) bool { t.Errorf("the escrow keeps %q", field); return true })
			}
		}
	}
}

func TestAPayeeWaitsForTheVerdict(t *testing.T) {
	d := startSale(t, "level-9")
	payee := d.pending()[1]
	if _, err := payee.Settlement(d.append(nil, payee.Delivery(0, 0))); err == nil || len(d.effects) > 0 {
		t.Error("it is delivered")
	}
}

// A lost home's restore settles what other chains have had, and may find the first part's outcome nowhere.
func TestARestoredHomeSettlesPartsInAnyOrder(t *testing.T) {
	settle := func(d *db, p Parcel, outcome []byte) {
		effects, err := SettleRestored(d.state, kv.Turn{}, p.number, outcome)
		if s, found := SettlementIn(effects); err != nil || !found || s != (Settled{p.number, outcome == nil}) {
			t.Fatal(s, err)
		}
		d.state.Apply(effects)
	}
	d := startSale(t, "level-9")
	for _, p := range slices.Backward(d.pending()) {
		d.want(sale, "+PENDING")
		settle(d, p, outcomeDone.pack(nil))
	}
	d.want(sale, "+DONE", "HGET {buyer}items sw-77", `"level-9"`)

	d = startSale(t, "level-9")
	parts := d.pending()
	settle(d, parts[0], nil)
	settle(d, parts[1], outcomeDone.pack(nil))
	d.finish(parts[2].number)
	d.want(sale, said(errOutcomeLost), "GET {buyer}c", `"3"`, "EXISTS {smith}c", ":0")
}

func TestAPayeeCannotRefuse(t *testing.T) {
	d := startSale(t, "level-9")
	d.want("SADD {house}c x", ":1", "SET {smith}c 1 PX 1000", "+OK", "XADD {smith}ledger 2-0 k v", `"2-0"`)
	d.finish(d.pending()[0].number)
	d.now, d.doubt = d.now+1500, kv.Doubt{Span: 1000}
	for _, p := range d.pending() {
		d.finish(p.number)
	}
	d.want(sale, "+DONE", "GET {house}c:unclaimed:sale", `"7"`, "GET {smith}c:unclaimed:sale", `"3"`, "XLEN {smith}ledger:unclaimed:sale", ":1")
}

func TestAUniqueItemIsNeverOverwritten(t *testing.T) {
	d := newDB(t)
	d.want("HSET {a}items sw old", ":1", "HSET {b}items sw theirs", ":1",
		"TRANSFER {a} gift NOWAIT 5 HMOVE {a}items {b}items sw old", "+PENDING",
		"TRANSFER {a} again 5 HMOVE {a}items {c}items sw old", said(ErrInEscrow),
		"TRANSFER {a} other 5 HMOVE {a}items {c}items sw other", `-REFUSED step 1: HMOVE does not find the item with that value: key "{a}items", found nil`,
		"HSET {a}items sw new", ":1")
	d.finish(LastSerial(d.state))
	d.want("HGET {b}items sw", `"theirs"`, "HGET {a}items sw", `"new"`, "HGET {a}items:unclaimed:gift sw", `"old"`)
}

func TestATradeThatCouldNotEndDoesNotStart(t *testing.T) {
	const start = "TRANSFER {a} id 4 GIVE {a}c {b}c 1 "
	many := ""
	for i := range maxPayees + 1 {
		many += fmt.Sprintf("4 GIVE {a}c {%d}c 1 ", i)
	}
	for steps, err := range map[string]error{
		many:                             errTooManyPayees,
		"4 GIVE {a}c untagged 1":         errPayeeKey,
		"2 INCR {c}n 2 INCR {d}n":        errThirdSlot,
		"4 GIVE {b}c {c}c 1":             inStep(2, errGiveSides),
		"6 XADD {c}l NOMKSTREAM 0-0 k v": inStep(2, errStreamIDZero),
	} {
		newDB(t).want("SET {a}c 100", "+OK", start+steps, said(err), "GET {a}c", `"100"`)
	}
}

func TestAPayeeIsCheckedAsTheAwayHalfIs(t *testing.T) {
	words := bytes.Fields([]byte(sale))
	for rules, allowed := range map[string]bool{"~{house}* +transfer": true, "+transfer": false, "~{house}c +transfer": false, "~{house}* +transfer -spend": false} {
		user, err := acl.Limited("u", "~{buyer}* ~{s* "+rules)
		var r Request
		if err := errors.Join(err, r.Parse(words)); err != nil {
			t.Fatal(err)
		}
		r.SetUser(user)
		if err := r.Permit(words); (err == nil) != allowed {
			t.Errorf("%s: %v", rules, err)
		}
	}
	d := newDB(t)
	d.state.Apply(BlindSpotRows([]view.Range{view.EvenSlots(0, 1)}))
	d.want(sale, said(errBlindSpot))
}
