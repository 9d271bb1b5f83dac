package sim

// These break the rule by which members and witnesses remember for the managers, and the one on empty folders.
func init() {
	const notice = "protocol/plan/notice.go"
	edits = append(edits, []edit{
		{"M11 a removal needs a notice", "protocol/plan/draft.go", "if unbarred || unnoticed {", "if unbarred || unnoticed && false {"},
		{"M11 wait until the notice is stored", notice, "len(c.lacking(constant, c.remembers)) > 0", "false"},
		{"M11 half of the witnesses need most members", notice, "mostMembers && 2*len(lack)", "(mostMembers || true) && 2*len(lack)"},
		{"M11 most members need half of the witnesses", notice, "2*len(lack) == len(witnesses)", "true"},
		{"M11 half is not most", notice, "2*len(lack) >= len(witnesses)", "2*len(lack) > len(witnesses)"},
		{"M11 mind the outgoing witnesses", notice, "{c.View.Arbiters, c.Outgoing}", "{c.View.Arbiters}"},
		{"M11 hear the witnesses before any view", notice, "return c.lacking(heard.size(), (*node).hasReported)", "return nil"},
		{"M11 hear a member that an earlier notice keeps", notice, "if c.Notice == nil || slices.ContainsFunc(c.Notice.Keeps, func(name string) bool { return c.byName", "if true || slices.ContainsFunc(c.Notice.Keeps, func(name string) bool { return c.byName"},
		{"M11 an earlier notice's witnesses do not count", notice, "s.Chains[id].Revision >= c.Notice.Revision", "true"},
		{"M11 a restart from most needs a notice", "protocol/plan/recover.go", "partial && c.awaitsNotice(", "false && c.awaitsNotice("},
		{"M11 a lost witness is not waited for", notice, " == nil || c.byName[name].Lost })", " == nil })"},
		{"C3 an empty folder is no answer", "protocol/plan/recover.go", "if len(c.emptied(offers)) > 0 {", "if false {"},
		{"C3 the operator's word ends the wait for an empty folder", "protocol/plan/emptied.go", "n.Lost || slices.Contains(c.WrittenOff, name)", "n.Lost"},
	}...)
}
