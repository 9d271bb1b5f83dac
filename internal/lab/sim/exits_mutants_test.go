package sim

// These break the rule on proof of an exit.
func init() {
	const member, manager = "protocol/chain/exit.go", "protocol/plan/exits.go"
	edits = append(edits, []edit{
		{"L13 a refusal is no proof", "protocol/chain/lease.go", "m.refused = true", "m.refused = true\nr.onHandBack(node, &Message{From: m.Incarnation})"},
		{"L13 the proof names one process", member, "p.node == node && p.process == process", "p.node == node"},
		{"L13 an exit hands the promises back", member, "r.given = slices.DeleteFunc(r.given, itsOwn)", ""},
		{"L13 no promise after the proof", "protocol/chain/lease.go", "sender != nil && sender.exited", "false"},
		{"L13 the manager takes the proof", manager, "if exited == 0 {", "if true {"},
		{"L13 silence is no proof for the manager", member, "m.exited {", "r.isSilent(*m) {"},
	}...)
}
