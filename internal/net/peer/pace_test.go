package peer

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

func TestEachPaceSendsEachMessageInItsTime(t *testing.T) {
	type step string
	const flush, turn, round step = "a flush", "the turn's end", "the round"
	for _, test := range []struct {
		kind chain.Kind
		star bool
		want [3]step // by Pace
	}{
		{chain.Append, true, [...]step{AtOnce: flush, ByTurn: turn, ByRound: round}},
		{chain.Append, false, [...]step{AtOnce: flush, ByTurn: flush, ByRound: round}},
		{chain.Mark, true, [...]step{AtOnce: flush, ByTurn: flush, ByRound: round}},
		{chain.Commit, true, [...]step{flush, flush, flush}},
		{chain.Question, false, [...]step{flush, flush, flush}},
	} {
		for pace, want := range test.want {
			synctest.Test(t, func(t *testing.T) {
				network, arrived, turnAskedFor := new(echo), make(chan struct{}, 2), false
				mesh := NewMesh(t.Context(), Options{
					Network: network, Logger: slog.New(slog.DiscardHandler), Self: view.NodeInfo{Name: "n1"},
					Lookup:         func(string) string { return "n1:7000" },
					Now:            func() chain.Time { return 0 },
					Deliver:        func(chain.Time, string, *chain.Message) { arrived <- struct{}{} },
					DeliverSignals: func(chain.Time, string, []chain.Signal) { arrived <- struct{}{} },
					AfterTurn:      func() { turnAskedFor = true },
				})
				network.mesh = mesh
				mesh.Send("n1", &chain.Message{Kind: chain.News}) // A link sends all that it has as it connects.
				mesh.Flush()
				<-arrived
				mesh.SetPace(Pace(pace))
				synctest.Wait()

				if test.star {
					mesh.Link("n1").Signal(signalOf(test.kind, 1))
				} else {
					mesh.Send("n1", &chain.Message{Kind: test.kind})
				}
				var got step
				try := func(s step, send func()) {
					send()
					synctest.Wait()
					if got == "" && len(arrived) > 0 {
						got = s
					}
				}
				try(flush, mesh.Flush)
				if turnAskedFor != (want == turn) {
					t.Errorf("%+v at pace %d: asking for the turn's end is %v", test, pace, turnAskedFor)
				}
				try(turn, mesh.EndTurn)
				try(round, mesh.FlushAll)
				if got != want {
					t.Errorf("%+v at pace %d left with %q", test, pace, got)
				}
			})
		}
	}
}
