package courier

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/backend"
)

// formerHead is a node whose only chain is now headed by another.
type formerHead struct{ backend.Backend }

func (formerHead) View(view.ChainID) *view.View {
	return &view.View{Members: []view.Member{{Node: "n2"}, {Node: "n1"}}}
}

func (formerHead) Map() *view.Map {
	m := &view.Map{Settings: view.Settings{Chains: 1}, Chains: view.Entries(view.Assignment{})}
	m.Index(nil)
	return m
}

type portableWrite struct{ clientWrite }

func (*portableWrite) Words() [][]byte             { return nil }
func (w *portableWrite) ReplaceReply(reply []byte) { w.reply = reply }

func TestACallerGetsItsOutcomeFromTheNewHead(t *testing.T) {
	for last, isOutcome := range map[string]bool{
		"+DONE\r\n": true, "-REFUSED step 1: GIVE has too little to take\r\n": true, "-BANNED by a script (TXN step 1)\r\n": true,
		"-UNAVAILABLE the chain is changing its view\r\n": false, "-IDEXPIRED too old\r\n": false,
	} {
		synctest.Test(t, func(t *testing.T) {
			state, courier := kv.NewMemory(), NewCourier("n1", formerHead{}, nil)
			replies := []string{"-UNAVAILABLE not yet\r\n", "-INDOUBT under way\r\n"}
			courier.send = func(context.Context, view.ChainID, [][]byte) (reply []byte, _ error) {
				replies = append(replies, last)
				reply, replies = []byte(replies[0]), replies[1:]
				return reply, nil
			}
			apply(state, parse(t, fields("SET {a}coins 5")))
			w := &portableWrite{clientWrite{done: make(chan error, 1), request: parse(t, fields("TRANSFER {a} id 4 GIVE {a}coins {b}coins 1"))}}
			courier.Write(0, w.request, w, func(w chain.Write) {
				state.Apply(w.Execute(state, kv.Turn{}))
				w.Done(nil)
			})
			if err := <-w.done; isOutcome && (err != nil || string(w.reply) != last) || !isOutcome && !errors.Is(err, chain.ErrInDoubt) {
				t.Errorf("after %q it ends with %v and the reply %q", last, err, w.reply)
			}
		})
	}
}
