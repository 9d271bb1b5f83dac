package move

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// C9. The merge's target has {b} of its own, and has acquired {a}.
func TestASettlementForgetsTheTransfersOfForfeitedSlotsAlone(t *testing.T) {
	all, own, moved := view.EvenSlots(0, 1), view.EvenSlots(0, 2), view.EvenSlots(1, 2)
	for name, c := range map[string]struct {
		slots   view.Range
		pending []string
		lack    string
	}{
		"called off": {own, []string{"own"}, "-REFUSED"},
		"done":       {all, []string{"gift", "sale", "sale", "own"}, "-UNAVAILABLE"},
	} {
		t.Run(name, func(t *testing.T) {
			state, turn := kv.NewMemory(), kv.Turn{Chains: 2, Format: format.Known.Newest}
			run := func(words string) string {
				request := new(command.Request)
				if err := request.Parse(bytes.Fields([]byte(words))); err != nil {
					t.Fatal(err)
				}
				effects, reply := request.Execute(state, turn, command.RESP2, nil)
				state.Apply(effects)
				return string(reply)
			}
			state.Apply(kv.MoveStep(view.Tenure{Slots: all, Stage: view.Acquired, Move: view.Move{Epoch: 1, From: 1, Slots: moved}}, nil))
			run("SET {a}coins 3")
			run("SET {b}coins 1")
			run("TRANSFER {a} gift NOWAIT 4 GIVE {a}coins {c}coins 1")
			run("TRANSFER {a} sale NOWAIT 4 GIVE {a}coins {c}coins 1 3 SET {c}role seller 4 GIVE {a}coins {d}coins 1")
			run("TRANSFER {b} own NOWAIT 4 GIVE {b}coins {c}coins 1")

			effects, _, _ := forgettingForfeited(Settle(2, c.slots, view.Release{}, view.Position{}), 2, c.slots).Execute(state, turn)
			if s, found := command.SettlementIn(effects); found {
				t.Errorf("a restore would take the entry for %+v", s)
			}
			state.Apply(effects)
			var pending []string
			command.ScanOutbox(state, 0, func(number command.Serial, _ view.Slot) bool {
				parcel, _ := command.ParcelIn(state, number)
				pending = append(pending, parcel.ID())
				return true
			})
			if !slices.Equal(pending, c.pending) {
				t.Errorf("the outbox has %q, want %q", pending, c.pending)
			}
			if got := run("TRANSFER {a} more NOWAIT 4 GIVE {a}coins {c}coins 1"); !strings.HasPrefix(got, c.lack) {
				t.Errorf("a transfer that lacks the goods gets %q, want %s", got, c.lack)
			}
		})
	}
}

// C9. The escrow's rows for these transfers would not fit in one entry.
func TestASettlementForgetsALargeOutboxInPieces(t *testing.T) {
	all, own, moved := view.EvenSlots(0, 1), view.EvenSlots(0, 2), view.EvenSlots(1, 2)
	state, turn := kv.NewMemory(), kv.Turn{Chains: 2, Format: format.Known.Newest}
	run := func(want, words string) {
		request := new(command.Request)
		if err := request.Parse(bytes.Fields([]byte(words))); err != nil {
			t.Fatal(err)
		}
		effects, reply := request.Execute(state, turn, command.RESP2, nil)
		if state.Apply(effects); !strings.HasPrefix(string(reply), want) {
			t.Fatalf("%.60s gets %q, want %s", words, reply, want)
		}
	}
	acquired := view.Tenure{Slots: all, Stage: view.Acquired, Move: view.Move{Epoch: 1, From: 1, Slots: moved}}
	state.Apply(kv.MoveStep(acquired, nil))
	const sales, items, itemSize = 460, 50, 950
	run("+OK", fmt.Sprint("MSET {a}coins ", sales))
	run("+OK", "SET {b}coins 1")
	run("+PENDING", "TRANSFER {b} own NOWAIT 4 GIVE {b}coins {c}coins 1")
	for sale := range sales {
		var held, steps strings.Builder
		for i := range items {
			item := fmt.Sprintf(" %0*d", itemSize, sale*items+i)
			held.WriteString(item)
			steps.WriteString(" 4 SGIVE {a}bag {c}bag" + item)
		}
		run(":", "SADD {a}bag"+held.String())
		run("+PENDING", fmt.Sprintf("TRANSFER {a} sale-%d NOWAIT%s 4 GIVE {a}coins {d}coins 1", sale, &steps))
	}

	step := forgettingForfeited(Settle(2, own, view.Release{}, view.Position{}), 2, own)
	pending := 1 + 2*sales
	for tenure := acquired; tenure == acquired; {
		effects, after, applies := step.Execute(state, turn)
		if _, settles := command.SettlementIn(effects); !applies || settles || len(effects) > chain.MaxEffects {
			t.Fatalf("a step applies: %t, looks like a transfer's settlement: %t, and has %d bytes", applies, settles, len(effects))
		}
		state.Apply(effects)
		left := 0
		command.ScanOutbox(state, 0, func(command.Serial, view.Slot) bool { left++; return true })
		if left >= pending || left%2 == 0 || (left == 1) != (after.Settled == 2) {
			t.Fatalf("a step leaves %d of %d parcels, and the tenure %+v", left, pending, after)
		}
		tenure, pending = after, left
	}
	run("-REFUSED", "TRANSFER {a} more NOWAIT 4 GIVE {a}coins {c}coins 1") // The escrow has none.
}
