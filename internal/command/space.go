package command

import "slices"

// deleters are the write commands that a chain takes however full a disk is (W8). The little
// that they write beside, such as a count or a TXN's receipt, comes out of the disk's reserve.
var deleters = []string{"del", "unlink", "hdel", "srem", "xtrim", "tagerase"}

// removers lead to less data too, but may first write as much as they remove: a string's first deadline has it written
// again, and a receipt keeps what its TXN took. So they go on only while half of the reserve is left.
var removers = []string{"getdel", "spop", "expire", "pexpire", "expireat", "pexpireat", "hexpire", "hpexpire", "hexpireat", "hpexpireat"}

func (c call) mayAddData(exhausted bool) bool {
	return c.write && !slices.Contains(deleters, c.name) && (exhausted || !slices.Contains(removers, c.name))
}

func (t *txn) mayAddData(exhausted bool) bool {
	return slices.ContainsFunc(t.steps, func(s step) bool { return s.mayAddData(exhausted) }) ||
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
	if out = r.body.run(x, p, out); x.savepoint() == before || !r.body.mayAddData(x.turn.Exhausted) {
		return out
	}
	x.rollBack(before)
	r.ForgetOutcome()
	return AppendError(out[:start], "NOSPACE the disk of node "+member+" is nearly full, so this attempt was not applied; reads and deletes still work")
}
