package sim

func init() {
	const lane, stops, moved = "server/lane/lane.go", "server/lane/stops.go", "server/lane/moved.go"
	edits = append(edits, []edit{
		{"P1 one route at a time", lane, "l.held == l.first || route == l.route", "true"},
		{"P1 a write waits for the reads before it", lane, "c.Writes && l.started[Read] > 0", "false"},
		{"P1 a read follows a write", lane, "l.started[Write] > 0", "false"},
		{"P1 a read waits for one that has followed a write", lane, "l.started[Follow] > 0", "false"},
		{"P2 start again only if no write has passed", lane, "l.applied > 0", "false"},
		{"P2 a write in doubt may have passed", lane, "c.Writes && (state == Done || state == InDoubt)", "c.Writes && state == Done"},
		{"P2 start again only once all have reported", lane, "case l.running > 0:", "case false:"},
		{"P2 a write that is given up is in doubt", lane, "state == Running && c.Writes", "false"},
		{"P3 the head heeds the fence", lane, "return c.fence.Load()", "return false"},
		{"P3 fence behind a call that is to run again", lane, "outcome == Again || ", ""},
		{"P3 fence behind a call that is turned away", lane, " || outcome == Elsewhere", ""},
		{"P3 lift the fence for a new start", lane, "l.fence.Store(false)", ""},
		{"P3 stop the calls that are on their way", stops, "return !s.newer[key] && !s.older[key]", "return true"},
		{"P4 a refusal has a word that no library retries", "protocol/chain/request.go", `"UNAVAILABLE " + string(t)`, `"TRYAGAIN " + string(t)`},
		{"P4 only a stopping node says MOVED", moved, "if !stopping {", "if false {"},
		{"P4 MOVED stays", moved, "earlier != nil {", "false {"},
		{"P4 MOVED stays when the head comes back", moved, "earlier != nil {", "earlier != nil && command.Redirect != nil {"},
		{"P4 MOVED stays for a client with no map", moved, "earlier != nil {", "earlier != nil && (command.Redirect == nil || command.ByMap) {"},
		{"P4 MOVED goes on naming one node", moved, "return earlier", "return map[bool]error{true: earlier, false: command.Redirect}[command.Redirect == nil]"},
		{"P5 no write starts behind a missed deadline", lane, "c.next = nil //", "if c.Deadline != nil {\n*c.Deadline = Deadline{}\n}\nc.next = nil //"},
	}...)
}
