package sim

func init() {
	const flow, replicate = "protocol/flow/flow.go", "protocol/chain/replicate.go"
	edits = append(edits, []edit{
		{"V3 discard older signals", "protocol/chain/signal.go", "s.View != r.stream.View()", "s.View > r.stream.View()"},
		{"V4 a proven member truncates", "protocol/chain/log.go", "r.truncate(keep)", "if r.Proven() {\nreturn false\n}\nr.truncate(keep)"},
		{"V4 take no entries from an old head", "protocol/chain/replica.go", "\t\tr.reply(from, m, Message{Kind: News}) // V3",
			"if r.stream.IsStar() && !r.isHead() && m.Kind == Append && r.marker == 0 {\nr.accept(m.Entries)\n}\nr.reply(from, m, Message{Kind: News})"},
		{"W2 the head of a star feeds all", flow, "f.fed = between(0, mates)", "f.fed = between(0, min(mates, 3))"},
		{"W3 the tail of a star waits for the head", flow, "f.sources = between(0, mates)", "f.sources = between(min(mates/2, 1), mates)"},
		{"W3 and for every middle member", flow, "f.sources = between(0, mates)", "f.sources = between(0, min(mates, 3))"},
		{"W3 make the keys dirty before the mark leaves", replicate, "r.gate.pass(&r.log, mark)", "if !r.stream.IsStar() || r.isTail() {\nr.gate.pass(&r.log, mark)\n}"},
		{"W3 a mark counts only in its view", "protocol/chain/replica.go", "case m.View < r.view.Number:", "case m.View < r.view.Number && m.Kind != Mark:"},
		{"W3 mark only entries that match the head's", replicate, "if mark <= r.stream.Mark() || ",
			"if r.stream.IsStar() && r.marker == 0 && !r.isTail() {\nr.signal(r.stream.Mates()-1, Mark, mark, nil)\n}\nif mark <= r.stream.Mark() || "},
		{"W3 send a lost mark again", replicate, "r.stream.IsStar() && r.stream.Mark() > r.log.committed", "false"},
		{"L3 a middle member of a star waits too", replicate, " && r.boundByPromise()", " && r.boundByPromise() && (!r.stream.IsStar() || r.isHead() || r.isTail())"},
		{"W4 only the tail commits", replicate, "r.stream.Pass(mark)", "if r.stream.IsStar() && r.isHead() && r.isOpen() {\nr.learnCommit(mark)\n}\nr.stream.Pass(mark)"},
		{"R5 a truncation lowers the mark", "protocol/chain/gate.go", "g.passed.Store(uint64(keep))", ""},
		{"R5 and leaves dirty what the other entries touch", "protocol/chain/gate.go", "g.touched.LowerTo(keep)", "g.touched.LowerTo(0)"},
	}...)
}
