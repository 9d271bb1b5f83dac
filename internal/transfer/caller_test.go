package transfer

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
)

// heldBack is a write that declines its turn, as one does behind a reply that has outgrown its room.
type heldBack struct{ done bool }

func (*heldBack) Execute(kv.Reader, kv.Turn) kv.Batch { return nil }
func (w *heldBack) Done(error)                        { w.done = true }

func TestATransferThatDidNotRunAwaitsNoOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state, request := kv.NewMemory(), new(command.Request)
		run := func(words string) kv.Batch {
			if err := request.Parse(bytes.Fields([]byte(words))); err != nil {
				t.Fatal(err)
			}
			effects, _ := request.Execute(state, kv.Turn{}, command.RESP2, nil)
			return effects
		}
		state.Apply(run("SET {a}:wallet 5"))
		run("TRANSFER {a} id 4 GIVE {a}:wallet {b}:wallet 1") // the dry run that fetches its keys
		if !request.AwaitsOutcome() {
			t.Fatal("the dry run left nothing pending")
		}
		write := new(heldBack)
		NewCourier("n1", nil, nil).Write(0, request, write, func(w chain.Write) {
			w.Execute(state, kv.Turn{})
			w.Done(nil)
		})
		if synctest.Wait(); !write.done {
			t.Error("it waits for a settlement that will not come")
		}
	})
}
