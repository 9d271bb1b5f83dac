package flow

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// In either shape and at any length, each member but the head has one feeder, and the tail's mark is the slowest disk's.
func TestTheTailsMarkIsTheLeastThatAnyMemberHasSynced(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 1000 {
		v := &view.View{Number: 1, Star: round%2 == 0, Members: make([]view.Member, 1+random.IntN(9))}
		flows, synced := make([]Flow, len(v.Members)), make([]view.Seq, len(v.Members))
		for place := range flows {
			v.Members[place].Incarnation, synced[place] = view.Incarnation(place+1), view.Seq(random.IntN(20))
		}
		for place := range flows {
			flows[place].Start(v, place, 0)
		}
		fed := 0
		for place := range flows {
			from, self := &flows[place], v.Members[place].Incarnation
			for mate, end := from.Fed(); mate < end; mate++ {
				if to := &flows[from.Incarnation(mate)-1]; to.IsFeeder(to.Find(self)) {
					fed++
				}
			}
			from.Pass(from.Durable(synced[place]))
			for later := place + 1; later < len(flows); later++ { // A mark that goes astray must not count.
				to := &flows[later]
				foreseen := to.DurableWith(synced[later], self, from.Mark())
				if to.Gather(to.Find(self), from.Mark()); to.Durable(synced[later]) != foreseen {
					t.Fatalf("%+v foresaw the mark %d", to, foreseen)
				}
			}
		}
		if tail := &flows[len(flows)-1]; !tail.IsTail() || tail.Mark() != slices.Min(synced) || fed != len(flows)-1 {
			t.Fatalf("star=%t, synced %v: the tail's mark is %d, and %d members are fed", v.Star, synced, tail.Mark(), fed)
		}
	}
}
