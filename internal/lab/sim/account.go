package sim

import (
	"bytes"
	"fmt"
	"math"
	"strconv"
	"strings"
	"sync"

	"github.com/anishathalye/porcupine"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// account is a player: a wallet, and a hash that counts how often each order was applied.
type account struct {
	oracle         *oracle
	wallet, ledger string
	reads          [2]*command.Request // by operationKind
	orders         []*order
	mate           *account // its tag has the same slot
	record         []porcupine.Operation
}

// newAccounts gives each chain two, so that one can be dirty while the other is clean. They share a slot, and some request IDs (W10).
func (w *world) newAccounts() {
	for player, missing := 0, len(w.chains); missing > 0; player++ {
		tag := fmt.Sprintf("{p:%d}", player)
		if o := w.chains[view.EvenChain(view.SlotOf([]byte(tag)), len(w.chains))]; len(o.accounts) == 0 {
			a, b := o.newAccount(tag), o.newAccount(slotMate(tag))
			a.mate, b.mate, o.accounts = b, a, []*account{a, b}
			missing--
		}
	}
}

func (o *oracle) newAccount(tag string) *account {
	a := &account{oracle: o, wallet: tag + ":wallet", ledger: tag + ":orders"}
	a.reads = [2]*command.Request{parse("GET " + a.wallet), parse("HLEN " + a.ledger)}
	return a
}

// slotMate returns another tag of the same slot.
func slotMate(tag string) string { return slotMates()[view.SlotOf([]byte(tag))] }

var slotMates = sync.OnceValue(func() map[view.Slot]string {
	tags := map[view.Slot]string{}
	for n := 0; len(tags) < view.SlotCount; n++ {
		tag := "{mate:" + strconv.Itoa(n) + "}"
		tags[view.SlotOf([]byte(tag))] = tag
	}
	return tags
})

func parse(text string) *command.Request {
	request := new(command.Request)
	if err := request.Parse(bytes.Fields([]byte(text))); err != nil {
		panic(err)
	}
	return request
}

// number returns the first integer in a reply, or 0 if there is none.
func number(reply []byte) int {
	for line := range bytes.Lines(reply) {
		if strings.IndexByte("*$+", line[0]) < 0 {
			n, _ := strconv.Atoi(string(bytes.Trim(line, ":\r\n")))
			return n
		}
	}
	return 0
}

// checkLedgers compares what clients were told with the chains' final state.
func (w *world) checkLedgers() {
	for _, o := range w.chains {
		if o.book != nil {
			o.book.check()
		}
		for _, a := range o.accounts {
			for _, order := range a.orders {
				a.checkOrder(order)
			}
		}
	}
}

func (a *account) checkOrder(order *order) {
	times := number(parse("HGET "+a.ledger+" "+order.id).Read(a.oracle.state, nil, command.RESP2, nil))
	outcome := parse("OUTCOME "+a.wallet+" "+order.id).Read(a.oracle.state, nil, command.RESP2, nil)
	switch {
	case order.reply != nil && !bytes.Equal(outcome, order.reply) && !bytes.HasPrefix(outcome, []byte("-IDEXPIRED")):
		a.oracle.fail(AtMostOnce, "%s was answered %q, and its OUTCOME is %q", order.id, order.reply, outcome)
	case times > 1:
		a.oracle.fail(AtMostOnce, "%s was applied %d times", order.id, times)
	case order.reply != nil && (times == 1) != (order.reply[0] == '*'):
		a.oracle.fail(NothingLost, "%s was answered %q, and applied %d times", order.id, order.reply, times)
	case order.reply == nil && times == 1:
		a.record = append(a.record, porcupine.Operation{Input: operation{kind: unwitnessed, amount: order.amount}, Call: order.began, Return: math.MaxInt64})
	}
}
