package node

import (
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/net/monitor"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/sys/leaseclock"
)

func now() chain.Time { return leaseclock.Now() }

// standstill is none if the clock could not time one (R6).
func standstill() chain.Standstill {
	if leaseclock.Coarse() {
		return chain.Standstill{}
	}
	return chain.DefaultStandstill
}

// readTimeOfDay shows the node's clock the time of day beside the lease clock. A thread that
// is held up between the two readings would set them apart, so it then reads again.
func (n *node) readTimeOfDay() {
	for {
		before, day := now(), time.Duration(time.Now().UnixNano())
		if after := now(); after-before < time.Millisecond {
			if n.ClockSkew != nil {
				day += n.ClockSkew()
			}
			n.clock.Tick(after, day)
			return
		}
	}
}

func (r *replica) TimeOfDay() (kv.Timestamp, kv.Doubt) { return r.node.clock.Read().At(now()) }

var _ kv.RoughClock = (*replica)(nil)

// RoughTimeOfDay needs no system call.
func (r *replica) RoughTimeOfDay() kv.Timestamp {
	at, _ := r.node.clock.Read().At(leaseclock.NoEarlierThanNow())
	return at
}

// watchClock reports whether a jump is in doubt (E1), and logs when that begins and ends.
func (n *node) watchClock(before bool) (doubted bool) {
	status := n.clock.Read().Status
	switch doubted = status.Jump != 0; {
	case doubted && !before:
		n.Logger.Error("most clocks are far from the time that was trusted, so deadlines between the two are held; if the clocks are right, run `picket clock accept`",
			"jump", status.Jump.Round(time.Second), "needs_operator", status.NeedsOperator)
	case before && !doubted:
		n.Logger.Info("the time of day is no longer in doubt")
	}
	return doubted
}

func (n *node) measureClock(m monitor.Metrics) {
	status := n.clock.Read().Status
	m.Gauge("clock_jump_seconds", "How far most clocks have jumped from the time that the node trusts, while it doubts that.", status.Jump.Seconds())
	m.Gauge("clock_error_seconds", "How far this machine's time of day is ahead of the time that the node trusts.", status.Error.Seconds())
	m.Flag("clock_unconfirmed", "Whether the node has no time to trust, for lack of other clocks that agree.", status.Unconfirmed)
}
