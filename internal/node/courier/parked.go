package courier

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
)

// parking has the payees' parts that wait for their transfer's first part to be settled (T9). They take no place in
// a window, or a chain that is down would hold up all transfers to a payee, such as the house, whose chain is well.
type parking struct {
	behind map[command.Serial][]parked // by the first part
	// left are first parts that are no longer in the queue. A state that was opened just before may still have them.
	left []command.Serial
}

type parked struct {
	lane   *lane
	number command.Serial
}

func (q *Queue) park(l *lane, number, first command.Serial) {
	if q.behind == nil {
		q.behind = map[command.Serial][]parked{}
	}
	l.parked, q.behind[first] = with(l.parked, number), append(q.behind[first], parked{l, number})
	if !slices.ContainsFunc(q.lanes, func(l *lane) bool { return has(l.started, first) || has(l.waiting, first) }) {
		q.leave(first)
	}
}

// leave takes each transfer that goes out of the queue.
func (p *parking) leave(number command.Serial) {
	if p.behind[number] != nil {
		p.left = append(p.left, number)
	}
}

// unpark queues the parts that have got their verdict.
func (p *parking) unpark(state kv.Reader) {
	p.left = slices.DeleteFunc(p.left, func(first command.Serial) bool {
		if command.IsUnsettled(state, first) {
			return false
		}
		for _, next := range p.behind[first] {
			next.lane.parked, next.lane.waiting = without(next.lane.parked, next.number), with(next.lane.waiting, next.number)
		}
		delete(p.behind, first)
		return true
	})
}

// These three take a list that ascends.

func has(list []command.Serial, number command.Serial) bool {
	_, found := slices.BinarySearch(list, number)
	return found
}

func with(list []command.Serial, number command.Serial) []command.Serial {
	place, _ := slices.BinarySearch(list, number)
	return slices.Insert(list, place, number)
}

// without moves the list's front, since transfers leave roughly in order.
func without(list []command.Serial, number command.Serial) []command.Serial {
	place, found := slices.BinarySearch(list, number)
	if !found {
		return list
	}
	copy(list[1:], list[:place])
	return list[1:]
}
