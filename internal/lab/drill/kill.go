package drill

import (
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/net/control"
)

var kill = Drill{
	Name:    "kill",
	Summary: "SIGKILL a node, then two at once, then a node together with the leading manager",
	script: func(r *run) {
		killAndRestart(r, "one node", group{r.anyNode()})
		killAndRestart(r, "two nodes", r.shuffled(r.nodes())[:2])
		killAndRestart(r, "a node and the leader", group{r.anyNode(), r.leader()})
	},
}

func killAndRestart(r *run, title string, victims group) {
	before, began := r.status(), history.Now()
	r.kill(victims...)
	r.figure("Writes resume after killing "+title, "%v", r.awaitWrites(history.Now()))
	after := r.awaitRemoval(victims...)
	untouched := chainsWhere(after, func(c control.ChainStatus) bool { return c.View == before.Chains[c.ID].View })
	r.expectService(r.claim(history.Recovers, "the chains that lose no member serve with no error"), untouched, began)

	r.awaitWhole()
	r.note("spare nodes have taken the empty places")
	r.start(victims...)
	r.settle()
}
