package courier

import (
	"fmt"
	"testing"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestSalesToAChainThatIsDownHoldUpNoOtherPaymentToTheirPayee(t *testing.T) {
	commands := []string{"SET {a}c 1000"}
	for id := range 2 * window {
		commands = append(commands, fmt.Sprintf("TRANSFER {a} %d NOWAIT 4 GIVE {a}c {b}c 1 3 SET {b}role holder 4 GIVE {a}c {c}c 1", id))
	}
	h := &home{state: kv.NewMemory()}
	for _, words := range append(commands, "TRANSFER {a} gift NOWAIT 4 GIVE {a}c {c}c 1") {
		effects, _ := parse(t, fields(words)).Execute(h.state, kv.Turn{Format: format.Known.Newest}, command.RESP2, nil)
		h.state.Apply(effects)
	}
	q, down := NewQueue(0, 4), view.SlotOf([]byte("{b}"))
	var stuck []Delivery
	carry := func(deliveries []Delivery) {
		for ; len(deliveries) > 0; deliveries = q.Start(h.state) {
			for _, d := range deliveries {
				if d.Parcel.Away() == down {
					stuck = append(stuck, d)
					continue
				}
				request, err := d.Parcel.Settlement(h.run(t, d.Parcel.Delivery(0, 0)))
				if err != nil {
					t.Fatal(err)
				}
				h.Replica(0).Write(&incoming{request: request})
				q.Settled(d)
			}
		}
	}
	carry(q.Start(h.state))
	if got := string(h.run(t, fields("OUTCOME {a} gift"))); got != "+DONE\r\n" {
		t.Errorf("the gift is %q", got)
	}
	down++
	carry(stuck)
	left, _ := q.Backlog()
	if got := string(h.run(t, fields("GET {c}c"))); got != "$3\r\n129\r\n" || left != 0 {
		t.Errorf("the payee has %q, and %d transfers are left", got, left)
	}
}
