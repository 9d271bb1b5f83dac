package sim

func init() { edits = append(edits, asideEdits...) }

// asideEdits break A1 to A8, for the story of stepping aside.
var asideEdits = []edit{
	{"A1 judge a stall beside the peers", "protocol/echo/judge.go", ".stall, overNoise*peers.Worst)", ".stall, 0*peers.Worst)"},
	{"A1 judge a stall beside the peers", "protocol/echo/judge.go", "waited/2); quick {", "waited/2); quick || true {"},
	{"A1 judge slow syncs beside the peers", "protocol/echo/judge.go", "least.sync+slowerBy*peers.Sync", "least.sync"},
	{"A1 judge slow answers beside the peers", "protocol/echo/judge.go", "least.turn+slowerBy*peers.Turn", "least.turn"},
	{"A1 a crowd raises the limits", "protocol/echo/judge.go", "float64(*limit) * crowding", "float64(*limit) * min(crowding, 1)"},
	{"A1 count pauses", "protocol/echo/judge.go", "len(pauses) >= leastPauses", "len(pauses) > pauseRounds"},
	{"A1 count waits for a core", "protocol/echo/cores.go", "!waits || busier", "!waits || busier || true"},
	{"A1 judge waits for a core beside the peers", "protocol/echo/cores.go", "w.limits.queued+slowerBy*peers.Queued", "w.limits.queued"},
	{"A1 the busiest is not starved", "protocol/echo/cores.go", "used > peers.Used+peers.Used/4", "used < 0"},
	{"A1 less work is no cure", "protocol/echo/cores.go", "min(w.limits.queued/4, max(2*used, w.limits.queued/32))", "w.limits.queued"},
	{"A2 hear the late", "protocol/plan/next.go", "p.hearTheLate(s)", ""},
	{"A4 keep three members", "protocol/plan/aside.go", "max(fewestDisks, c.safeSize(), c.binding().Quorum())", "1"},
	{"A4 a region keeps its last member", "protocol/plan/aside.go", "!slices.ContainsFunc(kept, n.region.has)", "false"},
	{"A4 two nodes are aside at most", "protocol/plan/aside.go", "(*node).isOut) < maxAside", "(*node).isOut) <= maxAside"},
	{"A5 a head keeps its replies", "protocol/chain/views.go", "(!r.learning || a.Recovering)", "true"},
	{"A5 a snapshot ends the replies", "protocol/chain/learner.go", "r.giveUpKeptReplies() // A snapshot", "// A snapshot"},
	{"A5 a displaced write runs again", "protocol/chain/kept.go", "w.Done(ErrElsewhere)", "w.Done(nil)"},
	{"A5 a learner replies for its entries", "protocol/chain/kept.go", "if !r.mayFallBack() {", "if false {"},
	{"A7 return only once quick", "protocol/plan/quarantine.go", "later(n.heard.stalledAt, n.heard.lateAt)", "n.heard.stalledAt"},
	{"A7 the term doubles", "protocol/plan/quarantine.go", "leases(int(1) << (strikes - 1))", "leases(1)"},
	{"A7 slow peers are no cure", "protocol/echo/judge.go", "w.lateBeside(v.peers, v.Cause, wellWithin)", "w.lateBeside(peers, v.Cause, 1)"},
	{"A7 silent peers are no cure", "protocol/echo/judge.go", "cured := known && ", "cured := !known || "},
	{"A7 an idle node is not cured", "protocol/echo/cores.go", "max(2*used, w.limits.queued/32)", "w.limits.queued"},
	{"A7 a lasting cause has a longer term", "protocol/plan/quarantine.go", "n.Aside != view.StalledDisk", `n.Aside == ""`},
	{"A7 a node that is being replaced has a long term", "protocol/plan/quarantine.go", "if p.outstayed(n) {", "if false {"},
	{"A7 keep its place", "protocol/plan/repair.go", " || c.expectsReturn()", ""},
	{"A7 replace a node that stays late", "protocol/plan/aside.go", " && !c.passed(c.Vacated, asideGrace)", ""},
	{"A8 even nothing out for a while", "protocol/plan/order.go", "!steady || p.hasSteppedAside(k.nodes, steadyAfter)", "!steady"},
}
