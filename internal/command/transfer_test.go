package command

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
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
		p.replies[n] = d.append(nil, p.parcels[n-1].Delivery(0, p.serials[floor-1]))
		outcomes := 0
		d.state.Fields(inboxKey(0), []byte{0}, func(_, _ []byte) bool { outcomes++; return true })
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
