package sim

// These break the rule by which managers on copied folders wait for the nodes.
func init() {
	edits = append(edits, []edit{
		{"M11 copies issue no view", "protocol/plan/vouch.go", "o.replaced >= SeveralReplaced", "false"},
		{"M11 one true disk excuses no copies", "protocol/plan/vouch.go", "o.replaced >= SeveralReplaced", "o.replaced > SeveralReplaced"},
		{"M11 copies wait for every member", "protocol/plan/vouch.go", "o.replaced == AllReplaced", "false"},
		{"M11 copies brief no arbiter", "protocol/plan/vouch.go", "seen.replaced == FewReplaced", "true"},
	}...)
}
