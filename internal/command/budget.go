package command

import "errors"

// errOverBudget stops a request. No client sees it, since the caller runs that request again.
var errOverBudget = errors.New("ERR over budget")

func (x *execution) spendOnField(size int) {
	if !x.turn.Budget.Take(1 + size>>10) {
		x.fail(errOverBudget)
	}
}
