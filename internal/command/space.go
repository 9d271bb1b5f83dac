package command

import "slices"

// growth says what a write command may do to a chain's size, and so whether a full disk stops it (W8).
type growth uint8

const (
	adds growth = iota
	// A command that removes leads to less data, but may first write as much as it removes: a string's first deadline has
	// it written again, and a receipt keeps what its TXN took. So it goes on only while half of the disk's reserve is left.
	removes
	// A command that deletes is taken however full a disk is. The little that it writes
	// beside, such as a count or a TXN's receipt, comes out of the reserve.
	deletes
)

// mayAddData leaves a script to be judged by the commands that it runs.
func (c call) mayAddData(exhausted bool) bool {
	return c.write && !c.script && (c.growth == adds || c.growth == removes && exhausted)
}

func (t *txn) mayAddData(exhausted bool) bool {
	return slices.ContainsFunc(t.steps, func(s step) bool { return s.mayAddData(exhausted) || s.keepsAnyReply() }) ||
		!slices.ContainsFunc(t.steps, func(s step) bool { return s.write })
}

func (t *transaction) mayAddData(exhausted bool) bool {
	return slices.ContainsFunc(t.queued, func(q queued) bool {
		return q.txn != nil && q.txn.body.mayAddData(exhausted) || q.txn == nil && q.mayAddData(exhausted)
	})
}

// mayAddData lets a settlement through, since goods that have been taken must get back to someone.
func (t *transfer) mayAddData(bool) bool { return !t.settles() }

func (t *transfer) settles() bool { return t.internal && len(t.outcome.text) > 0 }

// runWhenFull is run for a chain whose member has a nearly full disk. It judges the request after running
// it, so one that changes nothing gets its usual reply. That is how a repeated TXN still gets its first.
func (x *execution) runWhenFull(r *Request, member string, p Protocol, out []byte) []byte {
	start, before := len(out), x.savepoint()
	if out = r.body.run(x, p, out); x.savepoint() == before || !x.scriptAdds && !r.body.mayAddData(x.turn.Exhausted) {
		return out
	}
	x.rollBack(before)
	r.ForgetOutcome()
	return AppendError(out[:start], "NOSPACE the disk of node "+member+" is nearly full, so this attempt was not applied; reads and deletes still work")
}
