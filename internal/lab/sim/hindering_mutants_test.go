package sim

func init() { edits = append(edits, hinderingEdits...) }

// hinderingEdits break M10, for the story of three regions.
var hinderingEdits = []edit{
	{"M10 probe the links of a chain that does not commit", "protocol/chain/lease.go", "r.watchCommits()", ""},
	{"M10 a jammed link silences", "protocol/chain/probes.go", "l.waited > max(jammedAfter, p.lease)", "false"},
}
