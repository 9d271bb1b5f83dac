package chain_test

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// A node refuses slow reads during a failover, so a drain must not pass for one.
func TestAMemberThatIsAboutToHandItsPromisesBackIsNoFailover(t *testing.T) {
	w := &world{settings: view.DefaultSettings()}
	w.settings.Chains, w.settings.Replicas, w.settings.Created = 1, 3, time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	w.issue([]string{"provisional", "a", "b", "c"})
	w.wait(w.settings.Lease)
	w.issue([]string{"a", "b", "c"})
	w.wait(w.settings.Lease)

	w.holds = []hold{{what: "hand-back"}}
	w.issue([]string{"a", "b"})
	w.wait(2 * chain.TickEvery)
	if w.node("a").Gate().FailingOver() {
		t.Error("a hand-back that is a moment late counts as a failover")
	}
	w.wait(w.settings.Lease / 4)
	if !w.node("a").Gate().FailingOver() {
		t.Error("one that does not come does not")
	}
}
