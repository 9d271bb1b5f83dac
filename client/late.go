package client

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// This file is what the client does about a reply that is late, long before it would call the node silent:
// it nudges the connection, and sends a read to a second member. journal/late-replies.md has the figures.

const (
	// A reply is late after lateFactor times the median, and lateMargin more. So when all nodes are slow, none is late.
	lateFactor = 3
	lateMargin = 2 * time.Millisecond
	// firstMedian errs on the patient side. Each sample then moves the median by an eighth.
	firstMedian  = 10 * time.Millisecond
	sampledOneIn = 4

	// maxNudges may be unanswered on a link. They fit in the room that maxUnanswered leaves.
	maxNudges = 8

	// A second read costs as much as readsPerHedge others earn, and the client saves up for savedHedges at most.
	// Those cover a node that stands still until it has been found slow, and bound what an overload is made worse by.
	readsPerHedge = 10
	savedHedges   = 1000
)

// pace follows the median time that one kind of request takes. Races may lose a sample.
type pace struct{ median atomic.Int64 }

func (p *pace) usual() time.Duration {
	if median := p.median.Load(); median != 0 {
		return time.Duration(median)
	}
	return firstMedian
}

func (p *pace) lateAfter() time.Duration { return lateFactor*p.usual() + lateMargin }

func (p *pace) note(took time.Duration) {
	median := p.usual()
	if took > median {
		p.median.Store(int64(median + median/8))
	} else {
		p.median.Store(int64(max(median-median/9, time.Microsecond)))
	}
}

// paceOf returns nil for the kinds that may take any time.
func (ls *links) paceOf(k kind) *pace {
	if int(k) < len(ls.paces) {
		return &ls.paces[k]
	}
	return nil
}

// nudge sends a PING behind a late request. If that request or its reply was the last packet and was lost, TCP would
// wait 200 ms before it sent it again. A later packet that does arrive shows the gap at once, in either direction.
func (l *link) nudge() {
	last, now := l.nudgedAt.Load(), int64(time.Since(started))
	if !l.isDialed() || l.err != nil || l.nudges.Load() >= maxNudges || now-last < int64(lateMargin) || !l.nudgedAt.CompareAndSwap(last, now) {
		return
	}
	l.nudges.Add(1)
	go func() {
		defer l.nudges.Add(-1)
		l.conn.Do(context.Background(), l.conn.B().Ping().Build()) // It ends with the link, if not before.
	}()
}

// hedgeBudget counts in reads. Its zero value is full.
type hedgeBudget struct{ owed atomic.Int64 }

// earn writes nothing while the budget is full, so that calm reads share no changing memory.
func (b *hedgeBudget) earn() {
	if b.owed.Load() > 0 {
		b.owed.Add(-1)
	}
}

func (b *hedgeBudget) spend() bool {
	if b.owed.Add(readsPerHedge) <= savedHedges*readsPerHedge {
		return true
	}
	b.owed.Add(-readsPerHedge)
	return false
}

// overtaken ends an attempt whose read another member has answered.
type overtaken struct{ reply rueidis.RedisMessage }

func (overtaken) Error() string { return "another member has answered" }

// hedge sends a late read to a second member. Every replica is current, so either reply will do.
// If the second would wait too, as for a key that is being written, the first is left to finish.
func (c *Client) hedge(slot view.Slot, late *node, words []string, end context.CancelCauseFunc) {
	second := c.secondMember(slot, late)
	if second == nil || !c.hedges.spend() {
		return
	}
	reply, err := c.links.send(c.links.closing, linkID{second.Addr, quickRead}, words, routed{c, second})
	if err == nil {
		end(overtaken{reply})
	}
}

// secondMember keeps to the late one's region, and prefers a member that is connected already, and then one in this zone.
func (c *Client) secondMember(slot view.Slot, late *node) (best *node) {
	members, bestScore := c.router.Members(slot), -1
	for i, first := 0, rand.Int(); i < len(members); i++ {
		n, score := members[(first%len(members)+i)%len(members)], 0
		if n == late || n.Down() || n.Region != late.Region {
			continue
		}
		if c.links.connected(linkID{n.Addr, quickRead}) {
			score += 2
		}
		if n.Zone == late.Zone {
			score++
		}
		if score > bestScore {
			best, bestScore = n, score
		}
	}
	return best
}

// finishTiming stands in for a timed read that was overtaken, or its node would never be found slow.
// Replies keep their order, so that to a PING comes no sooner.
func (c *Client) finishTiming(n *node) {
	_, err := c.links.send(c.links.closing, linkID{n.Addr, quickRead}, []string{"PING"}, routed{c, n})
	n.StopTiming(err == nil)
}

// hedged is the watcher of a read's first try.
type hedged struct {
	routed
	slot  view.Slot
	words []string
}

func (h hedged) late(end context.CancelCauseFunc) { go h.client.hedge(h.slot, h.node, h.words, end) }
