package chain_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// pairLink is a node as a chain.PairHost.
type pairLink struct {
	*node
	all map[string]*chain.Pairs
}

func (l pairLink) Send(to string, m chain.Message) {
	l.pending = append(l.pending, step{hold{l.name, to, "pair"}, l.world.node(to), func() { l.all[to].Receive(l.now, l.name, &m) }})
}

// startStrangers returns nodes that have counted many beats for other chains. Their replicas of this one have had no event yet.
func startStrangers(t *testing.T, names ...string) *world {
	w, all := start(t, new(datadriven.TestData)), map[string]*chain.Pairs{}
	w.settings.Format, w.settings.Replicas = format.Known.Newest, len(names)
	for _, name := range names {
		n := w.node(name)
		all[name] = chain.NewPairs(pairLink{n, all}, n.clock, n.NewIncarnation())
		config := chain.Config{Node: name, Settings: w.settings, Clock: n.clock, Pairs: all[name], Duties: func() []chain.Duty { return nil }}
		n.Replica = chain.New(config, n)
	}
	for w.now < time.Minute {
		w.now += chain.TickEvery
		for _, n := range w.nodes {
			n.tickClock()
			all[n.name].Tick(w.now)
		}
	}
	return w
}

func TestBeatsBeforeTwoNodesMetAreNoSilence(t *testing.T) { // L12, M2
	w := startStrangers(t, "a", "b", "c")
	w.issue([]string{"provisional", "a", "b", "c"})
	w.settle()
	for began := w.now; w.now < began+time.Second; w.wait(chain.TickEvery) {
		if silent := w.node("a").Report(w.now).Silent; len(silent) > 0 {
			t.Fatalf("after %v, a accuses %v, which have answered every ask", w.now-began, silent)
		}
	}
}

func TestAMateWhoseNodeAnswersNoAskOfThePairIsSilent(t *testing.T) {
	w := startStrangers(t, "a", "b", "c")
	w.issue([]string{"provisional", "a", "b", "c"})
	w.settle()
	w.node("c").paused = true
	w.wait(w.settings.Lease * 5 / 8)
	if silent := w.node("a").Report(w.now).Silent; len(silent) != 1 || silent[0] != "c" {
		t.Errorf("a accuses %v, want c", silent)
	}
}
