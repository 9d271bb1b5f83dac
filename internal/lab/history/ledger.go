package history

// checkLedger holds each audit of an account against what its clients were told.
func checkLedger(findings *Findings, ops []*Op, fates map[string]*fate) {
	var (
		kept     = findings.Claim(Durable, "each replica audited has the receipt of every acknowledged write")
		once     = findings.Claim(AtMostOnce, "no receipt is doubled")
		honest   = findings.Claim(Linearizable, "a write that got only UNAVAILABLE, MOVED, NOSPACE or REFUSED left no receipt")
		complete = findings.Claim(Tested, "every chain was audited after its last write")

		lastWrite, lastAudit Time
	)
	for _, f := range fates {
		if f.final != nil {
			lastWrite = max(lastWrite, f.final.Return)
		}
	}
	for _, audit := range ops {
		if audit.Kind != Audit || audit.Outcome != OK {
			continue
		}
		lastAudit = max(lastAudit, audit.Call)
		for id, f := range fates {
			amount, found := audit.Receipts[id]
			switch {
			case f.earliest > audit.Return || f.final != nil && f.final.Outcome == Refused:
				honest.Case(!found, "%v has a receipt for %s", audit, id)
			case f.final != nil && f.final.Return < audit.Call:
				kept.Case(found, "%v lacks %v", audit, f.final)
			}
			if found {
				once.Case(amount == f.Amount, "%v has %d for %s, which was for %d", audit, amount, id, f.Amount)
			}
		}
		for id := range audit.Receipts {
			honest.Case(fates[id] != nil, "%v has a receipt for %s, which is in no record", audit, id)
		}
	}
	if len(ops) > 0 {
		complete.Case(lastAudit > lastWrite, "chain %d was not", ops[0].Chain)
	}
}
