package pipeline

import (
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
)

const (
	// ClientMemory is the limit of the resp.Budget that all the node's connections share.
	ClientMemory = 256 << 20
	// A connection is not read while its calls and their replies hold MaxQueued
	// bytes, or MinQueued while the node is short of memory.
	MaxQueued = 16 << 20
	MinQueued = 32 << 10
	// Nobody knows a reply's size before its read has run, so a queue can outgrow its limit.
	// At swampedAt times the limit, reads whose replies would have to wait do not run.
	swampedAt = 4
	// Patience is how long a read may hold up the requests behind it, should its chain be in trouble.
	Patience = 20 * time.Millisecond
)

const (
	errGaveWay          chain.TryAgain = "the key was being written when its chain lost a member"
	errSwamped          chain.TryAgain = "overloaded: too many large replies wait to be read"
	errTooLargeToFollow chain.TryAgain = "a large read cannot run between writes of its slot"
)

// limits is what a pipeline's backpressure goes by.
type limits struct {
	queued atomic.Int64 // the bytes of all calls and waiting replies
	atDisk int          // calls that the disk readers have
	// hot is a lane whose reads wait between two standstills of the tail (R6). Most likely more follow.
	// Queueing one costs as much as running it, and the answer that is on its way will admit them all.
	// So they are left unparsed until it has come, and then run as clean reads do.
	hot      *lane
	heldBack bool
	// largeReads is set once a read has been too large to follow a write. No later one tries, and
	// later writes wait for it, so that it can start again.
	largeReads atomic.Bool
}

// Full reports whether the connection should leave its next request unread for now.
// If so, its task will be woken when that may have changed.
func (p *Pipeline) Full() bool {
	if p.hot != nil {
		if until := p.arrived + Patience; p.now < until {
			p.wakeBy(until)
			return true
		}
		p.hot = nil
	}
	queued := p.queued.Load()
	// Another node speaks for many clients, and one stalled chain's writes must not keep the rest unread.
	tooLarge := queued >= MinQueued && (p.shared.Budget.Short() || queued >= MaxQueued && !p.conn.FromNode)
	full := !p.Empty() && (tooLarge || p.atDisk >= diskReaders)
	if p.heldBack && !full {
		p.resume()
	}
	p.heldBack = full
	return full
}

// resume follows a time in which the client was not listened to, so its remaining requests'
// time starts afresh. Another node's clients were listened to, and stop waiting on time.
func (p *Pipeline) resume() {
	if p.now = p.node.Uptime(); !p.conn.FromNode {
		p.arrived = p.now
	}
}

// Queued returns the bytes that the pipeline holds. Any goroutine may call it, and the three below.
func (p *Pipeline) Queued() int64 { return p.queued.Load() }

// addQueued tells the budget only of whole steps of MinQueued, since all cores share that.
func (p *Pipeline) addQueued(bytes int) {
	after := p.queued.Add(int64(bytes))
	if change := (after/MinQueued - (after-int64(bytes))/MinQueued) * MinQueued; change != 0 {
		p.conn.Account.Add(change)
	}
}

func (p *Pipeline) swamped() bool {
	queued := p.queued.Load()
	return queued >= swampedAt*MaxQueued || queued >= swampedAt*MinQueued && p.shared.Budget.Short()
}

// mayKeep reports whether a reply that was made elsewhere may wait in the queue.
func (c *call) mayKeep(reply []byte) bool {
	size, queued := int64(len(reply)), c.pipeline.queued.Load()
	switch {
	case size <= callOverhead || queued+size <= swampedAt*MinQueued:
		return true
	case !c.write && queued >= swampedAt*MaxQueued:
		return false
	}
	return c.pipeline.conn.Account.HasRoom(size)
}
