package backup

import (
	"bytes"
	"testing"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
)

// Each transfer is pending at the cut. A write first removes what has run out, so its entry may change keys though it moves nothing.
func TestOnlyAHalfThatMovedSomethingIsListed(t *testing.T) {
	for steps, want := range map[string]string{
		"5 HGIVE {bob}items {ann}items rental 1":                                "",
		"5 HGIVE {bob}items {ann}items rental 1 4 GIVE {ann}coins {bob}coins 1": "ann:refund ",
		"4 GIVE {ann}coins {bob}coins 1 5 REQUIRE GE 0 HLEN {ann}items":         "bob:away ",
		"4 GIVE {ann}coins {bob}coins 1 5 XADD {ann}ledger * paid 1":            "ann:payout bob:away ",
		"4 GIVE {ann}coins {bob}coins 1 5 HGIVE {bob}items {ann}items sword 1":  "ann:payout bob:away ",
	} {
		state, turn := kv.NewMemory(), kv.Turn{Time: 1000}
		var entries []kv.Batch
		execute := func(r *command.Request) []byte {
			effects, reply := r.Execute(state, turn, command.RESP2, nil)
			state.Apply(effects)
			entries = append(entries, effects)
			return reply
		}
		run := func(words [][]byte) []byte {
			r := new(command.Request)
			if err := r.Parse(words); err != nil {
				t.Fatal(err)
			}
			return execute(r)
		}
		for _, line := range []string{"SET {ann}coins 5", "HSET {ann}items rental 1 hat 1", "HSET {bob}items rental 1 sword 1",
			"TRANSFER {ann} trade NOWAIT " + steps, "HPEXPIRE {ann}items 10 FIELDS 1 rental", "HPEXPIRE {bob}items 10 FIELDS 1 rental"} {
			run(bytes.Fields([]byte(line)))
		}
		cut := state.Dump()
		entries, turn.Time, turn.Overdue = nil, 2000, true
		parcel, _ := command.ParcelIn(state, command.LastSerial(state))
		settlement, err := parcel.Settlement(run(parcel.Delivery(0, 0)))
		if err != nil {
			t.Fatal(err)
		}
		execute(settlement)

		got := ""
		for _, tag := range []string{"ann", "bob"} {
			h := &tagHistory{tag: []byte(tag), stay: stay{excerpt: command.NewExcerpt([]byte(tag)), lastBefore: command.LastSerial(state)}}
			h.excerpt.Apply(cut)
			for _, effects := range entries {
				h.note(effects)
			}
			for _, c := range h.Crossings {
				got += tag + ":" + c.Undone + " "
			}
		}
		if got != want {
			t.Errorf("%s is listed as %q, want %q", steps, got, want)
		}
	}
}

func TestALaterTransferIsListedOnlyIfItChangedItsHome(t *testing.T) {
	for steps, want := range map[string]int{
		"3 INCRBY {bob}coins 1":                                0,
		"5 REQUIRE GE 0 HLEN {ann}items 3 INCRBY {bob}coins 1": 0,
		"5 XADD {ann}ledger * paid 1 3 INCRBY {bob}coins 1":    1,
		"4 GIVE {ann}coins {bob}coins 1":                       1,
		"3 INCRBY {bob}coins 1 4 GIVE {bob}coins {ann}coins 1": 1,
	} {
		state := kv.NewMemory()
		h := &tagHistory{tag: []byte("ann"), stay: stay{excerpt: command.NewExcerpt([]byte("ann"))}}
		execute := func(r *command.Request) []byte {
			effects, reply := r.Execute(state, kv.Turn{Time: 1000, Format: format.Eleven}, command.RESP2, nil)
			state.Apply(effects)
			h.note(effects)
			return reply
		}
		run := func(words [][]byte) []byte {
			r := new(command.Request)
			if err := r.Parse(words); err != nil {
				t.Fatal(err)
			}
			return execute(r)
		}
		run(bytes.Fields([]byte("SET {ann}coins 5")))
		run(bytes.Fields([]byte("TRANSFER {ann} pay NOWAIT " + steps)))
		parcel, _ := command.ParcelIn(state, command.LastSerial(state))
		settlement, err := parcel.Settlement(run(parcel.Delivery(0, 0)))
		if err != nil {
			t.Fatal(err)
		}
		execute(settlement)
		if outcome := run(bytes.Fields([]byte("OUTCOME {ann} pay"))); string(outcome) != "+DONE\r\n" || len(h.Crossings) != want {
			t.Errorf("%s ends in %q, and is listed as %v", steps, outcome, h.Crossings)
		}
	}
}
