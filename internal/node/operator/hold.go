package operator

import (
	"fmt"
	"net"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/protocol/timeofday"
)

// maxHold is well below the time after which a held write would fail.
const maxHold = 500 * time.Millisecond

// logEnds calls a method on each of a node's heads, even after one has failed.
func logEnds(ids []view.ChainID, replicaOf func(view.ChainID) Replica, method func(Replica) (view.Position, error)) (answer Reply, failure error) {
	for _, id := range ids {
		end, err := view.Position{}, chain.ErrElsewhere
		if head := replicaOf(id); head != nil {
			end, err = method(head)
		}
		if answer.Positions = append(answer.Positions, end); err != nil {
			failure = fmt.Errorf("chain %d: %w", id, err)
		}
	}
	return answer, failure
}

// hold answers ActHold, and the ActRelease that follows it.
func hold(conn net.Conn, r Request, clock *timeofday.Clock, replicaOf func(view.ChainID) Replica) error {
	var timers []*time.Timer
	until := time.Now().Add(min(r.Hold, maxHold))
	held, refused := logEnds(r.Chains, replicaOf, func(head Replica) (view.Position, error) {
		end, err := head.HoldLog()
		// Each has a timer of its own, so that a replica whose lock is busy keeps no other from going on.
		timers = append(timers, time.AfterFunc(time.Until(until), func() { head.ReleaseLog() }))
		return end, err
	})
	err := respond(conn, held, refused)
	if err == nil && refused == nil {
		err = peer.ReadJSON(conn, new(Request))
	}
	released, lost := logEnds(r.Chains, replicaOf, Replica.ReleaseLog)
	for _, timer := range timers {
		timer.Stop()
	}
	if err != nil || refused != nil {
		return err
	}
	released.Time = rangeOf(clock)
	return respond(conn, released, lost)
}
