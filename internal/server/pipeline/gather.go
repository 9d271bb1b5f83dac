package pipeline

import (
	"sync"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/server/resp"
)

// gathering holds reads that follow each other in the input, and have not begun.
//
// Most of a read's time goes on waiting for memory, and the processor can wait for many places at once. So all take each step together:
//
//  1. Each asks for its key's place in the cache's table, and for its gate.
//  2. Each asks for its item.
//  3. Each is admitted, and runs where its item lies, straight into the output.
//  4. One reading of the clock confirms them all (R1).
//
// They run in the order in which they came, and before any later request starts, so no client can tell (P1).
// One that cannot be answered at once is queued like a write.
type gathering struct {
	calls       [maxGathered]*call // those from next to count wait, and the others are spare, or nil
	next, count int
	bytes       int
	due         bool // it takes no more
	fetched     bool
	scratch     command.Scratch
}

const (
	// maxGathered reads ask for about as much memory as the processor's nearest cache holds.
	maxGathered = 32
	// maxUnconfirmed bytes of replies are made between two looks at the connection's limits.
	maxUnconfirmed = 16 << 10
)

var gatherings = sync.Pool{New: func() any { return new(gathering) }}

// MayGather reports whether the present request may join the gathered reads. Whether one that another node has sent
// behind others may run depends on those (P3). One of many words must be counted before its claim ends, at the next request.
func (p *Pipeline) MayGather(request Request) bool {
	return !request.IsWrite() && !p.note.Behind && len(request.call.words) <= resp.FewWords
}

// gathering borrows one if need be, until the next Flush.
func (p *Pipeline) gathering() *gathering {
	if p.gathered == nil {
		p.gathered = gatherings.Get().(*gathering)
	}
	return p.gathered
}

// gather takes the present request, which is a read.
func (p *Pipeline) gather(c *call) {
	g := p.gathering()
	g.calls[g.count], p.spare = c, g.calls[g.count]
	g.count++
	g.bytes += c.requestSize()
	g.due = g.count == maxGathered || g.bytes >= 2*minQueue || !p.hasRoom(g.bytes) // All may have to be queued.
}

// HasReads reports whether any reads have been gathered. They must be answered before the connection waits for input.
func (p *Pipeline) HasReads() bool { return p.gathered != nil && p.gathered.count > 0 }

// ReadsDue reports whether the gathered reads must be answered before the next Parse.
func (p *Pipeline) ReadsDue() bool { return p.gathered != nil && p.gathered.due }

// AnswerReads answers or queues at least one of the gathered reads, and as a rule all.
func (p *Pipeline) AnswerReads() {
	g := p.gathered
	if !g.fetched {
		p.fetch(g.calls[:g.count])
		g.due, g.fetched = true, true
	}
	count, stuck := p.answerAtOnce(g.calls[g.next:g.count])
	if g.skip(count); stuck {
		p.queueFirstRead()
	}
}

func (p *Pipeline) fetch(reads []*call) {
	for _, c := range reads {
		if c.replica = p.node.Replica(c.chain); c.replica != nil {
			c.aim()
		}
	}
	for _, c := range reads {
		if c.aimed {
			c.glance.Fetch()
		}
	}
}

// skip passes so many reads, which have been dealt with.
func (g *gathering) skip(reads int) {
	if g.next += reads; g.next == g.count {
		g.next, g.count, g.bytes, g.due, g.fetched = 0, 0, 0, false, false
	}
}

func (p *Pipeline) queueFirstRead() {
	g := p.gathered
	c := g.calls[g.next]
	if !c.noWait {
		g.calls[g.next] = nil
	}
	g.skip(1)
	p.queue(c)
}

// FinishReads answers the gathered reads as far as the limits allow, and reports whether those allow another request too.
func (p *Pipeline) FinishReads() bool {
	for p.HasReads() {
		if p.AnswerReads(); p.Full() || p.SliceUsed() {
			return false
		}
	}
	return true
}

// endGathering comes before any other request takes its place in the order. If the limits hold reads back, it queues them.
func (p *Pipeline) endGathering() {
	for p.FinishReads(); p.HasReads(); {
		p.queueFirstRead()
	}
}

// releaseGathering keeps only the reads that wait, so that an idle connection holds nothing.
func (p *Pipeline) releaseGathering() {
	if g := p.gathered; p.HasReads() {
		for i, c := range g.calls {
			if c != nil && (i < g.next || i >= g.count) {
				c.recycle()
				g.calls[i] = nil
			}
		}
	} else if g != nil {
		gatherings.Put(g)
		p.gathered = nil
	}
}

// answerAtOnce answers so many of the first reads, and says whether it stopped at one that has to wait.
func (p *Pipeline) answerAtOnce(reads []*call) (count int, stuck bool) {
	out := p.destination()
	start := out.Len()
	var ends [maxGathered]int
	for ; count < len(reads) && out.Len()-start < maxUnconfirmed; count++ {
		c := reads[count]
		// A read must not pass the calls in its lane.
		if stuck = c.replica == nil || p.lanes[c.laneKey] != nil || !p.admitAtOnce(c); stuck {
			break
		}
		label := p.label(out.AvailableBuffer(), p.number+uint64(count))
		reply := c.readMemory(&p.gathered.scratch, label)
		if stuck = c.step != unconfirmed; stuck {
			break
		}
		out.Write(reply)
		ends[count] = out.Len()
	}
	if count == 0 {
		return 0, stuck
	}

	now, end := p.node.NoEarlierThanNow(), start
	for i, c := range reads[:count] {
		if !c.replica.ConfirmAt(now, c.ticket) {
			out.Truncate(end)
			count, stuck = i, true
			break
		}
		p.count(out.Bytes()[end:ends[i]], false)
		p.meter(c, ends[i]-end, out.Bytes()[end] == '-')
		end = ends[i]
	}
	p.number += uint64(count)
	p.added(end - start)
	return count, stuck
}
