package sim

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// link is a chain.Link. Where the world has fullLinks, some entries fill it for a while. Later entries
// then wait behind them, marks and commit points pass them, and the heads that share the link take turns (W7).
type link struct {
	from *replica
	to   string
}

// fullLinks is what the links of a world have done, if they fill at all.
type fullLinks struct{ passed, turns int }

func (r *replica) Link(name string) chain.Link { return link{r, name} }

// Excess counts a byte for each nanosecond that the link still needs.
func (l link) Excess() int { return int(max(l.from.drainsAt[l.to]-l.from.now, 0)) }

func (l link) Signal(s chain.Signal) {
	s.Entries = slices.Clone(s.Entries)
	r, wait := l.from, time.Duration(l.Excess())
	switch {
	case r.fullLinks == nil:
	case s.Kind == chain.Append && r.chance(0.2):
		wait += r.upTo(r.leases(0.1))
		r.drainsAt[l.to] = r.now + wait
	case s.Kind != chain.Append && wait > 0:
		r.fullLinks.passed++
		wait = 0
	}
	r.sendAfter(wait, l.to, s.Message(), &s)
}

// Await gives some turns while the link is still full, as a real one does when other traffic keeps it so.
func (l link) Await(id view.ChainID) {
	r := l.from
	r.after(r.upTo(r.leases(0.05)), func() {
		turn := l.Excess() == 0 || r.chance(0.25)
		if turn {
			r.fullLinks.turns++
		} else {
			l.Await(id)
		}
		r.logic.LinkMoved(r.time(), turn)
		r.inspect()
	})
}
