package sim

func init() {
	const replicate, gate = "protocol/chain/replicate.go", "protocol/chain/gate.go"
	edits = append(edits, []edit{
		{"V4 a proven member truncates", "protocol/chain/log.go", "r.truncate(keep)", "if r.Proven() {\nreturn false\n}\nr.truncate(keep)"},
		{"W2 the head of a star feeds all", replicate, "case r.isHead():\n\t\treturn r.mates\n", "case r.isHead():\n\t\treturn r.mates[:min(len(r.mates), 3)]\n"},
		{"W3 the tail of a star waits for the head", replicate, "case r.isTail():\n\t\treturn r.mates\n", "case r.isTail():\n\t\treturn r.mates[min(len(r.mates)/2, 1):]\n"},
		{"W3 and for every middle member", replicate, "mark = min(mark, sources[i].mark)", "if i != 2 {\nmark = min(mark, sources[i].mark)\n}"},
		{"W3 make the keys dirty before the mark leaves", replicate, "r.gate.pass(&r.log, mark)",
			"if r.view.Star && !r.isTail() {\nr.sendMark()\nr.mark = 0\nreturn\n}\nr.gate.pass(&r.log, mark)"},
		{"W3 a mark counts only in its view", "protocol/chain/replica.go", "case m.View < r.view.Number:", "case m.View < r.view.Number && m.Kind != Mark:"},
		{"W3 mark only entries that match the head's", replicate, "if mark <= r.mark || r.marker == 0",
			"if r.view.Star && r.marker == 0 && !r.isTail() && !r.boundByPromise() {\nr.send(r.tail(), Message{Kind: Mark, Mark: mark})\n}\nif mark <= r.mark || r.marker == 0"},
		{"W3 send a lost mark again", replicate, "r.view.Star && r.mark > r.log.committed", "false"},
		{"L3 a middle member of a star waits too", replicate, "r.mark == 0 && r.boundByPromise()", "r.mark == 0 && r.boundByPromise() && (!r.view.Star || r.isHead() || r.isTail())"},
		{"W4 only the tail commits", replicate, "if r.isTail() {\n\t\tr.commit()", "if r.view.Star && r.isHead() && r.isOpen() {\nr.learnCommit(mark)\n}\nif r.isTail() {\n\t\tr.commit()"},
		{"R5 a truncation lowers the mark", gate, "g.passed.Store(uint64(keep))", ""},
	}...)
}
