package command

import "slices"

// deleters are the write commands that a chain takes however full a disk is (W8). The little
// that they write beside, such as a count or a TXN's receipt, comes out of the disk's reserve.
var deleters = []string{"del", "unlink", "hdel", "srem", "xtrim", "tagerase"}

// removers lead to less data too, but may first write as much as they remove: a string's first deadline has it written
// again, and a receipt keeps what its TXN took. So they go on only while half of the reserve is left.
var removers = []string{"getdel", "spop", "expire", "pexpire", "expireat", "pexpireat", "hexpire", "hpexpire", "hexpireat", "hpexpireat"}

// mayAddData reports whether the request is one that a nearly full disk refuses, if it has any effect.
func (r *Request) mayAddData(exhausted bool) bool {
	adds := func(c call) bool {
		return c.write && !slices.Contains(deleters, c.name) && (exhausted || !slices.Contains(removers, c.name))
	}
	switch {
	case r.transfer != nil:
		return !r.transfer.settles() // Goods that have been taken must get back to someone.
	case r.exec != nil:
		return slices.ContainsFunc(r.exec.queued, func(q queued) bool {
			return q.txn != nil && q.txn.mayAddData(exhausted) || q.txn == nil && adds(q.call)
		})
	case r.isTxn():
		return slices.ContainsFunc(r.txn.steps, func(s step) bool { return adds(s.call) }) ||
			!slices.ContainsFunc(r.txn.steps, func(s step) bool { return s.write })
	}
	return adds(r.call)
}

func (t *transfer) settles() bool { return t.internal && len(t.outcome.text) > 0 }

// runWhenFull is run for a chain whose member has a nearly full disk. It judges the request after running
// it, so one that changes nothing gets its usual reply. That is how a repeated TXN still gets its first.
func (x *execution) runWhenFull(r *Request, member string, p Protocol, out []byte) []byte {
	start, before := len(out), x.savepoint()
	if out = x.run(r, p, out); x.savepoint() == before || !r.mayAddData(x.turn.Exhausted) {
		return out
	}
	if x.rollBack(before); r.transfer != nil {
		r.ForgetOutcome()
	}
	return AppendError(out[:start], "NOSPACE the disk of node "+member+" is nearly full, so this attempt was not applied; reads and deletes still work")
}
