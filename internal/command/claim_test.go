package command

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

const timedID = "00000000-03e8-7000-8000-000000000001"

// slotMates returns names that hash to the slot of {t}.
func slotMates(count int) (names []string) {
	for i := 0; len(names) < count; i++ {
		if name := "p" + strconv.Itoa(i); view.SlotOf([]byte(name)) == view.SlotOf([]byte("t")) {
			names = append(names, name)
		}
	}
	return names
}

// forBothKindsOfID runs a story in which {a}, {b} and {c} share a slot, and ID is a request ID.
func forBothKindsOfID(t *testing.T, story func(d *db, want func(pairs ...string))) {
	mates := slotMates(3)
	for _, id := range []string{"order-1", timedID} {
		d := newDB(t)
		names := strings.NewReplacer("{a}", "{"+mates[0]+"}", "{b}", "{"+mates[1]+"}", "{c}", "{"+mates[2]+"}")
		story(d, func(pairs ...string) {
			t.Helper()
			for i := 0; i < len(pairs); i += 2 {
				d.want(strings.ReplaceAll(names.Replace(pairs[i]), " ID", " "+id), names.Replace(pairs[i+1]))
			}
		})
		d.checkCounts()
	}
}

func said(err error) string { return "-" + err.Error() }

func TestTagsOfOneSlotEachHaveTheirOwnIDs(t *testing.T) {
	forBothKindsOfID(t, func(_ *db, want func(...string)) {
		const refusal = `-REFUSED step 1: REQUIRE GE on GET does not hold: key "{c}w", found nil`
		want("TXN {a} ID 3 INCRBY {a}w 1", "*[:1]", "OUTCOME {b} ID", "nil($-1)",
			"TXN {b} ID 3 INCRBY {b}w 2", "*[:2]",
			"TXN {c} ID 5 REQUIRE GE 1 GET {c}w", refusal,
			"OUTCOME {a}w ID", "*[:1]", "OUTCOME {b} ID", "*[:2]", "OUTCOME {c} ID", refusal,
			"TXN {c} ID 3 INCRBY {b}w 2", "*[:2]", "TXN {b} ID 3 INCRBY {a}w 1", "*[:1]",
			"TXN {b} ID 3 INCRBY {b}w 3", said(errReusedApplied), "TXN {c} ID 3 INCRBY {c}w 3", said(errReusedRefused),
			"TAGERASE {b}", "*[:1 :0]",
			"TXN {c} ID 3 INCRBY {b}w 2", said(errErasedApplied), "OUTCOME {b} ID", said(errErasedApplied), "OUTCOME {a} ID", "*[:1]")
	})
}

// Each tag's use comes first in turn, in time and in the order of the marks.
func TestAnIDIsNotCalledRefusedIfAnyOfItsOwnersHasPaid(t *testing.T) {
	for _, tags := range [][2]string{{"{a}", "{b}"}, {"{b}", "{a}"}} {
		paid, poor := tags[0], tags[1]
		refusal := `-REFUSED step 1: REQUIRE GE on GET does not hold: key "` + poor + `w", found nil`
		pays := []string{"TXN " + paid + " ID 2 INCR " + paid + "w", "*[:1]"}
		fails := []string{"TXN " + poor + " ID 5 REQUIRE GE 1 GET " + poor + "w", refusal}
		for _, before := range [][]string{slices.Concat(pays, fails), slices.Concat(fails, pays), slices.Concat([]string{"TXN {c} ID 2 INCR {c}w", "*[:1]"}, fails, pays)} {
			forBothKindsOfID(t, func(_ *db, want func(...string)) {
				want(before...)
				want("TXN "+paid+" ID 2 INCR {a}w 2 INCR {b}w", said(errReusedApplied),
					"TXN "+paid+" ID 2 INCR "+poor+"w", said(errReusedApplied),
					"TXN "+poor+" ID 2 INCR "+poor+"w", said(errReusedRefused),
					"TXN "+paid+" ID 5 REQUIRE GE 1 GET "+poor+"w", refusal)
			})
		}
	}
}

func TestAnErasedIDIsSpentForItsTagAlone(t *testing.T) {
	forBothKindsOfID(t, func(d *db, want func(...string)) {
		want("TXN {a} ID 3 INCRBY {a}w 1", "*[:1]", "TAGERASE {a}", "*[:1 :0]")
		backup := new(Redactor).Redact(d.state.Dump())
		d.state = kv.NewMemory()
		d.state.Apply(backup)
		want("TXN {b} ID 3 INCRBY {b}w 2", "*[:2]", "TXN {a} ID 3 INCRBY {a}w 1", said(errErasedApplied),
			"TAGERASE {b}", "*[:1 :0]", "TXN {c} ID 2 TAGERASE {c}", "*[*[:0 :0]]", "TXN {c} ID 2 TAGERASE {c}", "*[*[:0 :0]]")
	})
}

func TestTransfersOfOneSlotEachHaveTheirOwnIDs(t *testing.T) {
	forBothKindsOfID(t, func(d *db, want func(...string)) {
		want("MSET {a}w 5 {b}w 5", "+OK", "TRANSFER {a} ID NOWAIT 4 GIVE {a}w {b}w 1", "+PENDING", "OUTCOME {b} ID", "nil($-1)")
		first := LastSerial(d.state)
		want("TRANSFER {b} ID NOWAIT 4 GIVE {b}w {c}w 2", "+PENDING", "TXN {b} ID 2 INCR {b}w", said(errReusedPending))
		d.finish(LastSerial(d.state))
		want("OUTCOME {a} ID", "+PENDING", "OUTCOME {b} ID", "+DONE", "OUTCOME {c} ID", "nil($-1)")
		d.finish(first)
		// The same steps are a repeat from their other side too.
		want("TRANSFER {b} ID 4 GIVE {a}w {b}w 1", "+DONE", "TRANSFER {c} ID 4 GIVE {b}w {c}w 2", "+DONE",
			"TRANSFER {b} ID 4 GIVE {b}w {c}w 1", said(errReusedApplied), "MGET {a}w {b}w {c}w", `*["4" "4" "2"]`)
	})
}

func TestTheFeedShowsEachUseOfAnIDOnce(t *testing.T) {
	forBothKindsOfID(t, func(d *db, want func(...string)) {
		want("TXN {a} ID 2 INCR {a}w", "*[:1]")
		first := requestsIn(d.effects)
		want("TXN {b} ID 2 INCR {b}w 2 INCR {c}w", "*[:1 :1]")
		if later := requestsIn(d.effects); len(first) != 1 || len(later) != 1 || fmt.Sprint(later[0].id, later[0].outcome) != fmt.Sprint(first[0].id, first[0].outcome) {
			t.Errorf("the feed has %q, and then %q", first, later)
		}
	})
}

// The receipts come from the other chains' entries, in any order. One may be of an earlier release, and have no owner.
func TestARestoredChainSpendsIDsAgainBesideThoseThatItHas(t *testing.T) {
	mates := slotMates(3)
	gift := func(i int) string { return fmt.Sprintf("TRANSFER {%s} gift NOWAIT 4 GIVE {%[1]s}w {x}w 1", mates[i]) }
	receiptOf := func(i int, hasOwner bool) (rows kv.Batch) {
		d := newDB(t)
		d.want("SET {"+mates[i]+"}w 1", "+OK", gift(i), "+PENDING")
		parcel, _ := ParcelIn(d.state, LastSerial(d.state))
		d.append(nil, parcel.Delivery(0, 0))
		delivered, _ := DeliveryIn(d.effects)
		if !hasOwner {
			delivered.receipt = transferReceipt(delivered.receipt[:digestLen], outcomeDone, nil)
		}
		delivered.SpendID(&rows, allSlots)
		return rows
	}
	for _, rows := range []kv.Batch{slices.Concat(receiptOf(1, true), receiptOf(2, false)), slices.Concat(receiptOf(2, false), receiptOf(1, true))} {
		d := newDB(t)
		purchase := fmt.Sprintf("TXN {%s} gift 2 INCR {%[1]s}w", mates[0])
		d.want(purchase, "*[:1]")
		for range 2 {
			effects, err := SpendAgain(d.state, kv.Turn{Format: format.Known.Newest}, rows)
			if err != nil {
				t.Fatal(err)
			}
			d.state.Apply(effects)
			d.want(purchase, "*[:1]", gift(1), "+DONE", gift(2), "+DONE")
		}
	}
}

//ci:long
func TestErasingReceiptsWithManyOwnersKeepsItsEntriesSmall(t *testing.T) {
	d := newDB(t)
	step := append([]string{"DEL", "{t}k"}, slotMates(600)...)
	for i := range maxErased {
		d.do(txnOf(strconv.Itoa(i), step)...)
	}
	for reply := ""; reply != "*[:0 :0]"; {
		if reply = d.say("TAGERASE {t}"); !strings.HasPrefix(reply, "*[:0") {
			t.Fatalf("TAGERASE gets %s", reply)
		}
	}
	for op := range space(d.state, kv.SpaceReceipt).Ops() {
		if !receipt(op.Value).isEmptied() {
			t.Fatal("a reply is left")
		}
	}
}

// The model is a map from an owner to the request that has spent the ID for it.
func TestAnIDIsSpentForEveryOwnerThatItsTxnNames(t *testing.T) {
	mates := slotMates(5)
	rapid.Check(t, func(t *rapid.T) {
		type request struct {
			steps, reply string
			tags         []string
			erased       bool
		}
		d, spent, counts := newDB(t), map[string]*request{}, map[string]int{}
		id := rapid.SampledFrom([]string{"order-1", timedID}).Draw(t, "id")
		owner := func(key string) string { return strings.Trim(key, "{}") }
		aKey := rapid.Custom(func(t *rapid.T) string {
			return fmt.Sprintf(rapid.SampledFrom([]string{"{%s}", "{%s}", "%s"}).Draw(t, "form"), rapid.SampledFrom(mates).Draw(t, "name"))
		})
		answer := func(r *request) string {
			if r.erased {
				return said(errErasedApplied)
			}
			return r.reply
		}
		t.Repeat(map[string]func(*rapid.T){
			"txn": func(t *rapid.T) {
				routing, keys := aKey.Draw(t, "routing"), rapid.SliceOfN(aKey, 1, 2).Draw(t, "keys")
				steps := " 2 INCR " + strings.Join(keys, " 2 INCR ")
				got, named := d.say("TXN "+routing+" "+id+steps), append(slices.Clone(keys), routing)
				if first := spent[owner(keys[0])]; first != nil && first.steps == steps {
					if got != answer(first) {
						t.Fatalf("a repeat gets %s, want %s", got, answer(first))
					}
					return
				}
				if slices.ContainsFunc(named, func(key string) bool { return spent[owner(key)] != nil }) {
					if got != said(errReusedApplied) && got != said(errErasedApplied) || len(d.effects) > 0 {
						t.Fatalf("other steps get %s", got)
					}
					return
				}
				var replies []string
				for _, key := range keys {
					counts[key]++
					replies = append(replies, ":"+strconv.Itoa(counts[key]))
				}
				r := &request{steps: steps, reply: fmt.Sprint("*", replies), tags: keys}
				if got != r.reply {
					t.Fatalf("a new request gets %s, want %s", got, r.reply)
				}
				for _, key := range named {
					spent[owner(key)] = r
				}
			},
			"erase": func(t *rapid.T) {
				key := "{" + rapid.SampledFrom(mates).Draw(t, "name") + "}"
				d.do("TAGERASE", key)
				delete(counts, key)
				if r := spent[owner(key)]; r != nil && slices.Contains(r.tags, key) {
					r.erased = true
				}
			},
			"": func(t *rapid.T) {
				for _, name := range mates {
					want := "nil($-1)"
					if r := spent[name]; r != nil {
						want = answer(r)
					}
					d.want("OUTCOME {"+name+"} "+id, want)
				}
			},
		})
	})
}

// The file is the state that release f1a3a4a had after these requests, and then a TAGERASE of {e}.
func TestTheIDsOfFormat8StaySpent(t *testing.T) {
	rows, err := os.ReadFile("testdata/receipts-f1a3a4a")
	if err != nil {
		t.Fatal(err)
	}
	d := newDB(t)
	d.state.Apply(rows)
	for request, reply := range map[string]string{
		"TXN {p:42} applied 3 INCRBY {p:42}w 10":               "*[:10]",
		"TXN {p:42} " + timedID + " 3 INCRBY {p:42}w 10":       "*[:20]",
		"TXN {p:42} refused 5 REQUIRE GE 99 GET {p:42}w":       "-REFUSED step 1: REQUIRE GE on GET does not hold",
		"TXN p:42 untagged 2 INCR p:42 2 INCR p:42":            "*[:1 :2]",
		"TXN {e} erased 2 INCR {e}n":                           said(errErasedApplied),
		"TRANSFER {p:42} poor NOWAIT 4 GIVE {p:42}w {x}w 99":   "-REFUSED step 1: GIVE has too little to take",
		"TRANSFER {p:42} pending NOWAIT 4 GIVE {p:42}w {x}w 1": "+PENDING",
	} {
		words := strings.Fields(request)
		d.want(request, reply, "OUTCOME "+words[1]+" "+words[2], reply, strings.Replace(request, "TXN {p:42}", "TXN {p:14039}", 1), reply)
	}
	if !bytes.Equal(d.state.Dump(), rows) {
		t.Error("a repeat has changed the state")
	}
	d.finish(LastSerial(d.state))
	d.want("OUTCOME {p:42} pending", "+DONE", "TXN {p:14039} applied 2 INCR {p:14039}w", "*[:1]", "TXN {p:42} applied 2 INCR {p:42}w", said(errReusedApplied),
		"TXN {p:14039} untagged 2 INCR {p:14039}w", said(errReusedApplied)+", under an earlier release, and perhaps by another hash tag of this slot")
}
