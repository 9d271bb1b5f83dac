package command

import "errors"

// errOverBudget stops a request. No client sees it, since the caller runs that request again.
var errOverBudget = errors.New("ERR over budget")

func (x *execution) spendOnField(size int) { x.doWork(1 + size>>10) }

// doWork counts work against the turn's budget, and against the limit that binds a long write too.
func (x *execution) doWork(units int) {
	if !x.turn.Budget.Take(units) {
		x.fail(errOverBudget)
	} else if x.work += units; x.work > x.workLimit {
		x.fail(errTooMuchWork)
	}
}
