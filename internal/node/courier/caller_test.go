package courier

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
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

// clientWrite keeps the reply of its last run.
type clientWrite struct {
	request  *command.Request
	declines bool
	reply    []byte
	done     chan error
}

func (w *clientWrite) Done(err error) { w.done <- err }

func (w *clientWrite) Execute(state kv.Reader, turn kv.Turn) (effects kv.Batch) {
	if !w.declines {
		effects, w.reply = w.request.Execute(state, turn, command.RESP2, nil)
	}
	return effects
}

func TestATransferThatTookGoodsEndsInItsOutcomeOrInDoubt(t *testing.T) {
	for name, meanwhile := range map[string]func(*kv.Memory, *clientWrite){
		"nothing":            func(*kv.Memory, *clientWrite) {},
		"the ID expires":     func(state *kv.Memory, _ *clientWrite) { state.Apply(command.RaiseHorizon(state, time.UnixMilli(2000))) },
		"the write declines": func(_ *kv.Memory, w *clientWrite) { w.declines = true },
	} {
		synctest.Test(t, func(t *testing.T) {
			state, courier := kv.NewMemory(), NewCourier("n1", nil, nil)
			apply(state, parse(t, fields("SET {a}coins 5")))
			w := &clientWrite{done: make(chan error, 1)}
			w.request = parse(t, fields("TRANSFER {a} 00000000-03e8-7000-8000-000000000001 4 GIVE {a}coins {b}coins 1"))
			courier.Write(0, w.request, w, func(w chain.Write) {
				state.Apply(w.Execute(state, kv.Turn{}))
				w.Done(nil)
			})
			settle := deliverNewest(t, state)
			meanwhile(state, w)
			apply(state, settle)
			courier.callers.release(w.request.TransferID())
			if err := <-w.done; name == "nothing" && (err != nil || string(w.reply) != "+DONE\r\n") || name != "nothing" && !errors.Is(err, chain.ErrInDoubt) {
				t.Errorf("%s: it ends with %v and the reply %q", name, err, w.reply)
			}
		})
	}
}
