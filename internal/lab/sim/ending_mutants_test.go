package sim

func init() { edits = append(edits, endingEdits...) }

// endingEdits break C9, for the story of a chain's end.
var endingEdits = []edit{
	{"C9 a chain that goes keeps its gaps", "protocol/plan/retired.go", "gaps := slices.Clone(c.Gaps)", "gaps := c.Gaps[:0]"},
	{"C9 a gap halts the chains that have its slots", "protocol/plan/retired.go", "heir != c && heir.mayHaveTaken(contested)", "false"},
	{"C9 empty disks end no chain", "protocol/plan/retired.go", "(t == nil || !t.Spent)", "t == nil"},
	{"C9 a chain goes once its feed has run out", "protocol/plan/retired.go", "return m.says.Spent", "return false"},
	{"C9 a chain stays until its feed has run out", "protocol/plan/retired.go", "return m.says.Spent", "return true"},
	{"C9 keep a diverged copy of a chain that has gone", "protocol/chain/dissolve.go", "case r.diverged() || !m.HeirsAreWhole(r.chain):", "case !m.HeirsAreWhole(r.chain):"},
	{"C9 set aside a copy in doubt", "protocol/chain/dissolve.go", "case r.inDoubt():", "case false:"},
	{"C9 set aside the other history of slots that have moved", "protocol/chain/dissolve.go", "r.hasStrandedKeys() && !r.isBusy()", "false"},
	{"C9 drop a damaged copy of a chain that has gone", "protocol/lineage/mend.go", "m.past.Ended(m.own.Tip) && !m.diverged()", "false"},
	{"C9 set aside a damaged history of slots that have moved", "protocol/lineage/mend.go", "if m.isStranded() {", "if false {"},
	{"C9 keep a damaged copy that has diverged", "protocol/lineage/mend.go", "m.past.Ended(m.own.Tip) && !m.diverged()", "m.past.Ended(m.own.Tip)"},
}
