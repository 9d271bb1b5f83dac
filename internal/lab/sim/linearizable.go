package sim

import (
	"github.com/anishathalye/porcupine"
)

type operationKind int

const (
	readWallet operationKind = iota
	countOrders
	applied     // result is the new balance
	declined    // for lack of money
	unwitnessed // applied, but no client saw the reply
)

type operation struct {
	kind           operationKind
	amount, result int
}

type balance struct{ wallet, orders int }

// accountModel is what a single copy of an account would do.
var accountModel = porcupine.Model{
	Init: func() any { return balance{} },
	Step: func(state, input, _ any) (bool, any) {
		was, op := state.(balance), input.(operation)
		is := balance{was.wallet + op.amount, was.orders + 1}
		switch op.kind {
		case readWallet:
			return op.result == was.wallet, state
		case countOrders:
			return op.result == was.orders, state
		case declined:
			return is.wallet < 0, state
		}
		return is.wallet >= 0 && (op.kind == unwitnessed || op.result == is.wallet), is
	},
}

// moment orders what clients do, even within one instant of simulated time.
func (w *world) moment() int64 {
	w.clients.moments++
	return w.clients.moments
}

func (a *account) witness(op operation, began int64) {
	a.record = append(a.record, porcupine.Operation{Input: op, Call: began, Return: a.oracle.moment()})
}

func (w *world) checkLinearizable() {
	for _, o := range w.chains {
		for _, a := range o.accounts {
			if !porcupine.CheckOperations(accountModel, a.record) {
				w.fail(Linearizable, "no order explains the %d operations on %s and %s", len(a.record), a.wallet, a.ledger)
			}
		}
	}
}
