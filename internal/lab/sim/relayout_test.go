package sim

// These break the rules by which a rebuild finds who has which slots.
func init() {
	edits = append(edits, []edit{
		{"M4 look at a log's tenure", "protocol/plan/alarm.go", "t == nil || !s.Initialized()", "t == nil || s != nil"},
		{"M5 go by the tenures", "protocol/plan/relayout.go", "t != nil && r.outdates(view.ChainID(id), t)", "t != nil && false"},
		{"M5 keep a move that is under way", "protocol/plan/relayout.go", "max(source.Epoch, target.Epoch) == move.Epoch", "max(source.Epoch, target.Epoch) == 0"},
	}...)
}
