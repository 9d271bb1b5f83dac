package plan

import "github.com/tallow-arcade/picket/internal/model/view"

// A move makes a second copy of its rows. It goes on only while every member of its target has room for that (S10).

const (
	// A copy also passes through the log and the feed, so a move starts only with its size to spare, up to mostSpareRoom.
	// One that is under way needs none, and so is not called off for what it has itself written.
	mostSpareRoom = 1 << 30
	mostMoveTries = 9
)

// A move that has run out of room waits for retryMoveAfter, doubled for each further try up to mostMoveTries.
const retryMoveAfter leases = 15

// bookings has the bytes that the moves of one round have yet to put on each node.
type bookings map[*node]int64

// lacking returns a member of the target that cannot take so many bytes more, or nil.
func (b bookings) lacking(target *draft, bytes int64) *node {
	for _, m := range target.members {
		if !m.node.hasRoomFor(b[m.node] + bytes) {
			return m.node
		}
	}
	return nil
}

func (b bookings) add(target *draft, bytes int64) {
	for _, m := range target.members {
		b[m.node] += bytes
	}
}

func (n *node) tellsRoom() bool { return n.reached && n.heard.report.Room != 0 }

// hasRoomFor is true of a node that does not tell.
func (n *node) hasRoomFor(bytes int64) bool {
	return !n.tellsRoom() || !n.full() && n.heard.report.Room >= bytes
}

func withSpare(bytes int64) int64 { return bytes + min(bytes, mostSpareRoom) }

// bytesOf supposes that the chain's keys are spread evenly over its slots, unless a copy has shown otherwise.
func (c *draft) bytesOf(slots view.Range) int64 {
	even := c.weight.Bytes * int64(slots.Len()) / int64(max(c.slots().Len(), 1))
	return max(even, min(2*c.Shortage.Copied, c.weight.Bytes))
}

// reviewRoom calls off the moves whose remaining rows no longer fit, and returns the bookings of the others.
func (p *planner) reviewRoom() bookings {
	booked := bookings{}
	for _, target := range p.chains {
		if !target.isTarget() || target.Cancel {
			continue
		}
		source, stage := p.chains[target.Move.From], target.stageOf(*target.Move)
		if stage != view.Idle && stage != view.Copying {
			continue
		}
		var copied int64
		if stage == view.Copying {
			copied = target.members[0].says.Moved
		}
		left := max(source.bytesOf(target.Move.Slots)-copied, 0)
		needed := left
		if copied == 0 { // The disks may have much of a copy that no head has told of.
			needed = 0
		}
		if short := booked.lacking(target, needed); short != nil {
			source.Shortage = Shortage{Node: short.Name, Tries: source.Shortage.Tries + 1, At: p.now, Copied: max(copied, source.Shortage.Copied)}
			p.callOff(*target.Move)
		} else {
			booked.add(target, left)
		}
	}
	return booked
}

// orderIfItFits orders a move, or else records which node lacks the room. It reports whether it has ordered it.
func (p *planner) orderIfItFits(source, target *draft, slots view.Range, booked bookings) bool {
	was, bytes := source.Shortage, source.bytesOf(slots)
	unweighed := source.weight.Bytes == 0 && source.members[0].node.tellsRoom()
	if unweighed || was.Tries > 0 && !p.passed(was.At, retryMoveAfter*leases(int(1)<<(min(was.Tries, mostMoveTries)-1))) {
		return false
	}
	if short := booked.lacking(target, withSpare(bytes)); short != nil {
		if short.Name != was.Node {
			source.Shortage.Node, source.changed = short.Name, true
		}
		return false
	}
	source.Shortage.Node = ""
	booked.add(target, bytes)
	p.orderMove(source, target, slots)
	return true
}

func (c *draft) forgetShortage() {
	if c.Shortage != (Shortage{}) {
		c.Shortage, c.changed = Shortage{}, true
	}
}

// couldPlace reports whether enough nodes have room for a new chain that is to take so many bytes.
func (p *planner) couldPlace(bytes int64) bool {
	roomy := without(p.nodes, func(n *node) bool { return !n.usable() || !n.hasRoomFor(withSpare(bytes)) })
	return len(roomy) >= p.settings.Replicas
}
