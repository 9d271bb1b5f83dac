package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// narrowHost is a node whose messages with entries can be held back as "large".
type narrowHost struct {
	*node
	all map[string]*chain.Pairs
}

func (h narrowHost) Send(to string, m chain.Message) {
	receiver, what := h.world.node(to), "small"
	if m.Entries = slices.Clone(m.Entries); len(m.Entries) > 0 {
		what = "large"
	}
	h.pending = append(h.pending, step{hold{h.name, to, what}, receiver, func() {
		if m.IsForPair() {
			h.all[to].Receive(h.now, h.name, &m)
		} else {
			receiver.Receive(h.now, h.name, &m)
		}
	}})
}

// startStalled returns the chain a, b, c, with a write that waits for what is held back.
func startStalled(t *testing.T, held hold) *world {
	w, all := start(t, new(datadriven.TestData)), map[string]*chain.Pairs{}
	w.settings.Format, w.settings.Replicas = format.Known.Newest, 3
	for _, name := range []string{"a", "b", "c"} {
		n := w.node(name)
		all[name] = chain.NewPairs(narrowHost{n, all}, n.clock, n.NewIncarnation())
		config := chain.Config{Node: name, Settings: w.settings, Clock: n.clock, Pairs: all[name], Duties: func() []chain.Duty { return nil }}
		n.Replica = chain.New(config, narrowHost{n, all})
	}
	w.issue([]string{"provisional", "a", "b", "c"})
	w.wait(2 * time.Second)
	w.issue([]string{"a", "b", "c"})
	w.wait(time.Second)
	w.holds = []hold{held}
	if err := w.node("a").request("SET k v"); err != nil {
		t.Fatal(err)
	}
	if w.wait(5 * time.Second); w.node("a").Status(w.now).Uncommitted == 0 {
		t.Fatalf("no write waits:\n%s", &w.out)
	}
	return w
}

func TestAMateThatNoEntryReachesIsSilent(t *testing.T) { // M10
	w := startStalled(t, hold{to: "c", what: "large"})
	for _, name := range []string{"a", "b"} {
		if n := w.node(name); !slices.Equal(n.Report(w.now).Silent, []string{"c"}) || !n.Status(w.now).Lease || n.Report(w.now).Writable {
			t.Errorf("%s reports %+v, and is %+v", name, n.Report(w.now), n.Status(w.now))
		}
	}
	w.holds = nil
	if w.wait(time.Second / 2); len(w.node("a").Report(w.now).Silent) > 0 {
		t.Error("c is still silent, though its link has mended")
	}
}

func TestAChainThatWaitsForADiskFindsNobodySilent(t *testing.T) { // M10
	w := startStalled(t, hold{from: "c", what: "disk"})
	for _, n := range w.nodes {
		if silent := n.Report(w.now).Silent; len(silent) > 0 {
			t.Errorf("%s accuses %v", n.name, silent)
		}
	}
}

func TestNoDistanceExcusesAnswersThatGiveNoLease(t *testing.T) { // M10
	for trip, accused := range map[time.Duration][]string{500 * time.Millisecond: nil, time.Second: {"c"}} {
		w := startABC(t)
		a := w.node("a")
		w.settings.Distance = view.Distance{Trip: trip}
		a.Configure(w.settings)
		w.holds = []hold{{from: "c", to: "a"}}
		var underWay [][]step
		for range 5 * time.Second / chain.TickEvery {
			w.wait(chain.TickEvery)
			if underWay, w.pending = append(underWay, w.pending), nil; len(underWay) > int(trip/chain.TickEvery) {
				for _, arrival := range underWay[0] {
					arrival.do()
				}
				underWay = underWay[1:]
			}
		}
		if silent := a.Report(w.now).Silent; !slices.Equal(silent, accused) || a.Status(w.now).Lease != (accused == nil) {
			t.Errorf("with a round trip of %v, a accuses %v, and is %+v", trip, silent, a.Status(w.now))
		}
	}
}
