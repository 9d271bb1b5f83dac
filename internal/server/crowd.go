package server

import (
	"bytes"
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
)

const (
	// crowdAt is how many reads in one batch must share an Await before the rest wait unparsed.
	crowdAt = 4
	// crowdPatience bounds the delay to the batch's other requests, should the chain be in trouble.
	crowdPatience = 20 * time.Millisecond
)

// crowd is a batch's reads of one hot key. Queueing a read as a call costs about as much
// as running it. So the connection stops parsing until their Await has reported, and then
// runs the rest on the spot with its ticket. They had all arrived before it was made (R3).
//
// It ends with the batch, or at a write, which a later read must see.
type crowd struct {
	leader  *call // until it has reported
	key     []byte
	replica Replica
	ticket  chain.Ticket // 0 until the leader is admitted
}

func (cr *crowd) reads(keys [][]byte) bool {
	return cr.key != nil && len(keys) == 1 && bytes.Equal(keys[0], cr.key)
}

// noteSharer counts a read that shares the leader's Await. If it is not the last
// in its lane, a write may be queued behind it.
func (c *conn) noteSharer(leader, sharer *call) {
	if leader.sharers++; leader.sharers == crowdAt && sharer.nextInLane == nil && len(leader.Keys()) == 1 {
		c.crowd = crowd{leader: leader, key: bytes.Clone(leader.Keys()[0]), replica: leader.replica}
	}
}

func (cr *crowd) noteReport(leader *call) {
	if leader == cr.leader {
		if cr.leader = nil; leader.err == nil {
			cr.ticket = leader.ticket
		}
	}
}

// waitForCrowd holds back c.request, if it is one of the crowd, until those before it have run.
func (c *conn) waitForCrowd() {
	if c.request.IsWrite() {
		c.crowd = crowd{}
	}
	if c.crowd.leader == nil || !c.crowd.reads(c.request.Keys()) {
		return
	}
	slot, limit := uint32(c.request.Slot()), c.arrived+crowdPatience
	waiting := func() bool {
		if c.lanes[slot] == nil || c.now >= limit {
			return false
		}
		c.wakeBy(limit)
		return true
	}
	if waiting() {
		c.waitWhile(waiting)
	}
}
