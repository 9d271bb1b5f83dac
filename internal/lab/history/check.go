package history

import (
	"cmp"
	"math"
	"slices"
)

// A chain on which fewer ops were served than this has not been tested.
const (
	leastWrites = 3
	leastReads  = 10
)

// Check holds a record against every promise that a record alone can speak to.
// Records from several machines go through Merge first.
func Check(record Record) Findings {
	accounts := make([][]*Op, record.Chains)
	for i := range record.Ops {
		op := &record.Ops[i]
		accounts[op.Chain] = append(accounts[op.Chain], op)
	}
	var findings Findings
	traffic := findings.Claim(Tested, "every chain served reads and writes")
	for chain, ops := range accounts {
		slices.SortFunc(ops, func(a, b *Op) int { return cmp.Compare(a.Call, b.Call) })
		fates := gatherFates(&findings, ops)
		checkLedger(&findings, ops, fates)
		checkLinearizable(&findings, ops, fates)
		checkFencing(&findings, ops)
		checkFeed(&findings, ops, fates)
		checkTenant(&findings, ops)

		served := map[Kind]int{}
		expected := findings.Claim(Recovers, "every reply is one that the documentation allows")
		for _, op := range ops {
			expected.Case(op.Outcome != Unexpected, "%v", op)
			findings.roomy().Case(op.Outcome != NoSpace, "%v", op)
			if op.Outcome == OK && !op.Again {
				served[op.Kind]++
			}
		}
		traffic.Case(served[Write] >= leastWrites && served[Read] >= leastReads,
			"chain %d served only %d writes and %d reads", chain, served[Write], served[Read])
	}
	for _, m := range record.Markets {
		checkMarket(&findings, m, record.Chains)
	}
	for _, b := range record.Books {
		checkBook(&findings, b)
	}
	checkRentals(&findings, record.Rentals)
	return findings
}

// roomy fails a run in which NOSPACE came. The reply is a documented one, but a record cannot tell whether it was due.
func (f *Findings) roomy() *Finding {
	return f.Claim(Recovers, "no request was turned away for want of disk space")
}

const never = Time(math.MaxInt64)

// fate is what all the attempts at one request add up to.
type fate struct {
	Request
	// earliest is the call of the first attempt that can have had an effect, or never.
	earliest Time
	// final is the attempt that first got a final reply, or nil.
	final *Op
}

// gatherFates takes an account's ops in the order of their calls.
func gatherFates(findings *Findings, ops []*Op) map[string]*fate {
	repeats := findings.Claim(AtMostOnce, "a repeated request gets its first reply again")
	fates := map[string]*fate{}
	for _, op := range ops {
		if op.Kind != Write {
			continue
		}
		f := fates[op.ID]
		if f == nil {
			f = &fate{Request: op.Request, earliest: never}
			fates[op.ID] = f
		}
		if !op.Outcome.Void() {
			f.earliest = min(f.earliest, op.Call)
		}
		if !op.Outcome.Final() {
			continue
		}
		if f.final != nil {
			repeats.Case(op.Outcome == f.final.Outcome && op.Balance == f.final.Balance, "%v; but %v", f.final, op)
		}
		if f.final == nil || op.Return < f.final.Return {
			f.final = op
		}
	}
	return fates
}
