package manager

import (
	"fmt"
	"math"
	"time"

	"github.com/tallow-arcade/picket/internal/net/control"
)

// clockProblems reports the nodes that are in doubt of the time of day (E1).
func clockProblems(s *control.Status, add func(what, remedy string)) {
	var jump time.Duration // the longest
	for _, n := range s.Nodes {
		if math.Abs(n.ClockJump) > jump.Abs().Seconds() {
			jump = time.Duration(math.Round(n.ClockJump)) * time.Second
		}
	}
	if doubting := nodesThat(s, func(n control.NodeStatus) bool { return n.ClockDoubted }); len(doubting) > 0 {
		how := "disagree or have jumped" // The previous release says no more.
		if jump > 0 {
			how = fmt.Sprintf("have jumped ahead by %v, or the nodes were stopped for so long", jump)
		} else if jump < 0 {
			how = fmt.Sprintf("have jumped back by %v", -jump)
		}
		add(fmt.Sprintf("Most clocks %s, so %s (%s) expire nothing by the later time, and refuse requests that see a deadline between the two.",
			how, counted(len(doubting), "node"), abridge(doubting)),
			"Check the time of day on the nodes. If it is wrong, set it right. If they are right, run `picket clock accept`. The cluster waits for that, and then deletes what is due.")
	}
	if lone := nodesThat(s, func(n control.NodeStatus) bool { return n.LoneClock }); len(lone) > 0 {
		add(fmt.Sprintf("Chains headed by %s (%s) refuse writes with a lifetime, or count it from the later clock, and expire keys late or not at all: since the node started, too few of its peers' machines have shown it the same time.",
			counted(len(lone), "node"), abridge(lone)),
			"Start the nodes that share its chains. If they run, check the time of day on each. If the node must serve without them and its clock is right, run `picket clock accept`.")
	}
}
