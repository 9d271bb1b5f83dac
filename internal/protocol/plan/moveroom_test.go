package plan

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

const megabyte = 1 << 20

// cramped has chains of 100 MB, any two of which share a node.
func cramped(t *testing.T, chains int, room int64) *cluster {
	c := growable(t, chains)
	c.usage = func(id view.ChainID) view.ChainUsage { return view.ChainUsage{Bytes: 100 * megabyte} }
	c.setRoom(room)
	c.run(2 * time.Second)
	return c
}

func (c *cluster) setRoom(room int64) {
	for _, n := range c.nodes {
		n.room = room
	}
}

// goingOn counts the moves that are ordered, and not called off.
func (c *cluster) goingOn() int {
	return len(without(c.state.Moves(), func(m view.Move) bool {
		return m.Epoch == 0 || c.state.Chains[m.From].Cancel && c.state.Chains[m.To].Cancel
	}))
}

// cancelMoves has the sources log the Cancel that they are asked for.
func (c *cluster) cancelMoves() {
	p := survey(c.state, c.seen, c.now)
	for _, move := range c.state.Moves() {
		if source := p.chains[move.From]; source.Cancel {
			source.members[0].says.Tenure = &view.Tenure{Move: move, Stage: view.Cancelled, Slots: source.slots()}
		}
	}
	c.apply(round(c.state, c.seen, c.now))
}

func TestS10AMoveWaitsForRoom(t *testing.T) {
	for name, chains := range map[string]int{"split": 3, "merge": 1} {
		c := cramped(t, 2, 60*megabyte)
		c.askFor(chains)
		if c.run(5 * time.Second); c.goingOn() != 0 {
			t.Errorf("a %s that does not fit is ordered", name)
		}
		if c.state.Chains[0].Shortage.Node+c.state.Chains[1].Shortage.Node == "" {
			t.Errorf("nothing says why the %s waits", name)
		}
		c.setRoom(200 * megabyte)
		if c.run(5 * time.Second); c.goingOn() != 1 {
			t.Errorf("a %s that fits is not ordered", name)
		}
	}
}

func TestS10MovesDoNotCountOnTheSameRoom(t *testing.T) {
	c := cramped(t, 2, 120*megabyte)
	c.askFor(4)
	if c.run(5 * time.Second); c.goingOn() != 1 {
		t.Errorf("the moves are %+v", c.state.Moves())
	}
}

func TestS10AMoveThatFillsADiskIsCalledOffAndPutOff(t *testing.T) {
	c := cramped(t, 1, 200*megabyte)
	c.askFor(2)
	c.run(time.Second)
	for _, wait := range []leases{retryMoveAfter, 2 * retryMoveAfter} {
		if c.goingOn() != 1 {
			t.Fatal("the move is not ordered")
		}
		c.setRoom(view.NoRoom)
		if c.run(2 * step); c.goingOn() != 0 {
			t.Fatal("it goes on")
		}
		c.cancelMoves()
		c.setRoom(200 * megabyte)
		if c.run((wait - 1).of(c.state.Settings.Lease)); c.goingOn() != 0 {
			t.Fatal("it starts again too soon")
		}
		c.run(3 * c.state.Settings.Lease)
	}
}

func TestS10OnlyTheMovesThatAreNoLongerWantedAreCalledOff(t *testing.T) {
	for _, test := range []struct{ first, then, left int }{{8, 4, 0}, {8, 7, 3}, {8, 9, 4}, {2, 4, 0}, {2, 3, 1}, {2, 1, 2}} {
		c := growable(t, 4)
		c.askFor(test.first)
		c.run(2 * time.Second)
		c.askFor(test.then)
		for range 2 {
			if c.run(2 * time.Second); c.goingOn() != test.left {
				t.Errorf("%+v: %d moves go on", test, c.goingOn())
			}
			c.cancelMoves()
		}
		c.finishMoves()
	}
}
