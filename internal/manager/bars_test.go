package manager

import (
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/arbiter"
)

// The simulator cannot show this part of L6, since its leader knows at once when it is deposed.
func TestOnlyALeaderWithAMajorityBriefsAnArbiter(t *testing.T) {
	c := newCluster(t, 3, 4)
	c.init()
	brief := func(manager string) error {
		request := control.BriefingRequest{From: view.Arbiter{Name: "n1"}}
		return c.admin.Call(c.ctx(), c.peers[manager], control.BriefingPath, request, new(arbiter.Briefing))
	}
	leader := c.leader()
	c.check(brief(leader))
	if brief(c.managers(leader)[0]) == nil {
		t.Error("a follower briefed an arbiter")
	}
	c.cutOff(leader, true)
	if brief(leader) == nil {
		t.Error("a leader that had just been cut off briefed an arbiter")
	}
}
