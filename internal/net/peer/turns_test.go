package peer

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

func TestChainsTakeTurnsAtAFullLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, heard := new(echo), make(chan string, 100)
		var mesh *Mesh
		fill := func() { mesh.Link("n1").Signal(signalOf(chain.Append, 2*fullBytes)) }
		mesh = NewMesh(t.Context(), Options{
			Network: network, Logger: slog.New(slog.DiscardHandler), Self: view.NodeInfo{Name: "n1"},
			Lookup: func(string) string { return "n1:7000" },
			Now:    func() chain.Time { return 0 },
			DeliverSignals: func(chain.Time, string, []chain.Signal) {
				time.Sleep(time.Second)
			},
			LinkMoved: func(id view.ChainID, turn bool) {
				heard <- fmt.Sprint(id, turn)
				if turn && id != 2 { // That chain's writes are small.
					fill()
				}
			},
		})
		network.mesh = mesh
		link := mesh.Link("n1")
		fill()
		mesh.Flush()
		synctest.Wait()
		fill() // The receiver is still busy with the first.
		mesh.Flush()
		synctest.Wait()
		if link.Excess() == 0 {
			t.Error("the link is not full")
		}
		for _, id := range []view.ChainID{1, 2, 1, 3, 4} {
			link.Await(id)
		}
		time.Sleep(10 * time.Second)
		var got []string
		for len(heard) > 0 {
			got = append(got, <-heard)
		}
		const want = "1 true, 2 false, 3 false, 4 false, 2 true, 3 true, 4 false, 4 true"
		if strings.Join(got, ", ") != want || link.Excess() != 0 {
			t.Errorf("the chains heard %q, and the excess is %d", got, link.Excess())
		}
		if mesh.Flooded(time.Minute) {
			t.Error("a node that received all that it sent counts as flooded")
		}
	})
}

func TestMarksPassAFullLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, marked := new(echo), make(chan struct{})
		network.mesh = NewMesh(t.Context(), Options{
			Network: network, Logger: slog.New(slog.DiscardHandler), Self: view.NodeInfo{Name: "n1"},
			Lookup: func(string) string { return "n1:7000" },
			Now:    func() chain.Time { return 0 },
			DeliverSignals: func(_ chain.Time, _ string, signals []chain.Signal) {
				if signals[0].Kind == chain.Mark {
					close(marked)
				}
				<-t.Context().Done()
			},
		})
		for _, kind := range []chain.Kind{chain.Append, chain.Append, chain.Mark} {
			network.mesh.Link("n1").Signal(signalOf(kind, 2*fullBytes))
			network.mesh.Flush()
			synctest.Wait()
		}
		<-marked
	})
}

func TestALinkThatCannotConnectKeepsNoChainWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, served := new(dying), make(chan bool)
		network.dead.Store(true)
		mesh := NewMesh(t.Context(), Options{
			Network: network, Logger: slog.New(slog.DiscardHandler),
			Lookup:    func(string) string { return "n2:7000" },
			Refused:   func(string) {},
			LinkMoved: func(_ view.ChainID, turn bool) { served <- turn },
		})
		link := mesh.Link("n2")
		link.Signal(signalOf(chain.Append, 2*fullBytes))
		link.Await(1)
		if turn := <-served; !turn || link.Excess() != 0 {
			t.Errorf("the turn is %v, and the excess %d", turn, link.Excess())
		}
	})
}

func TestAFloodIsFullLinksThatCarryMostlyOneWay(t *testing.T) {
	for _, test := range []struct {
		sent, received int64
		filled, want   bool
	}{{300, 100, true, true}, {300, 100, false, false}, {100, 100, true, false}} {
		mesh := NewMesh(t.Context(), Options{})
		mesh.traffic.sent.Store(test.sent)
		mesh.traffic.received.Store(test.received)
		mesh.traffic.filled.Store(test.filled)
		if mesh.Flooded(time.Second) != test.want || mesh.Flooded(2*time.Second) {
			t.Errorf("%+v is misjudged, or counts for two samples", test)
		}
	}
}
