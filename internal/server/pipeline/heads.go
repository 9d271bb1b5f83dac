package pipeline

// handover holds the calls that have started, and are for this node's heads. They go to those together, since a write
// mostly waits for memory, and the processor can wait for many places at once:
//
//  1. As each call starts, it asks for its replica, and for its keys' places in the cache's table.
//  2. Once the connection has no more input at hand, each asks for its items.
//  3. Each goes to its head, in the order in which they started (P1), or first to a disk reader.
//
// It is empty whenever the connection waits.
type handover struct{ calls []*call }

// maxHandover writes ask for about as much memory as the processor's nearest cache holds.
const maxHandover = 16

func (p *Pipeline) sendToHead(c *call) {
	c.replica.Expect(c.Keys())
	if c.Writes && !p.conn.FromNode && c.input.bytes <= keptInCall {
		p.conn.Task.NoteWrite()
	}
	if p.handover.calls = append(p.handover.calls, c); len(p.handover.calls) == maxHandover {
		p.handOver()
	}
}

// handOver gives the calls to their heads, by way of a disk reader if their keys are not in memory.
// A head runs one write at a time, so a wait for the disk there would be everyone's.
func (p *Pipeline) handOver() {
	calls := p.handover.calls
	for _, c := range calls {
		if c.lane != nil && !c.replica.Holds(c.Keys()) {
			p.sendToDisk(c)
			p.setAlarms(c.lane.First())
		}
	}
	for i, c := range calls {
		switch l := c.lane; {
		case l == nil: // Its lane has been dropped.
		case c.atDisk || len(l.unsent) > 0:
			l.unsent = append(l.unsent, c)
		default:
			c.replica.Write(c)
		}
		calls[i] = nil
	}
	p.handover.calls = calls[:0]
}

// sendFetched gives the head the calls that are back from the disk, and those that have waited behind them.
func (l *slotLane) sendFetched() {
	for len(l.unsent) > 0 && !l.unsent[0].atDisk {
		c := l.unsent[0]
		l.unsent = l.unsent[1:]
		c.replica.Write(c)
	}
}
