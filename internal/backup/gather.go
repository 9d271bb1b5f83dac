package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// gathering makes a lost chain from a cut at which other chains had some of its slots (B8).
type gathering struct {
	source *source
	parts  []part
	// first are the chain's tenure and outbox.
	first   kv.Batch
	adopted map[transferName]*adoption
}

// part is what one chain had of the slots.
type part struct {
	command.Portion
	excerpt *command.Excerpt
}

// adoption is a transfer from the slots that was pending in another chain. That chain settled it before the slots moved (S2).
type adoption struct {
	command.Parcel
	number  command.Serial // in the restored outbox
	outcome []byte
}

// gather needs the excerpt of what the lost chain itself had at the cut.
func (l *loss) gather(ctx context.Context) (*gathering, error) {
	g := &gathering{source: l.source, adopted: map[transferName]*adoption{}}
	districts := l.Settings.ChainsAtInit()
	outbox := command.NewReposting(view.Layout{{Chain: l.chain, Range: view.EvenSlots(0, 1)}}, districts)
	for _, parcel := range l.excerpt.Pending() { // The chain's own come first, and so keep their serials.
		if _, _, err := outbox.Add(parcel, nil); err != nil {
			return nil, err
		}
	}
	outbox.SkipTo(l.chain, command.LastSerial(l.excerpt.State()))
	for _, portion := range l.portions(l.slots()) {
		portion.Districts = districts
		if portion.Chain == l.chain {
			g.parts = append(g.parts, part{portion, l.excerpt})
			continue
		}
		excerpt, err := l.source.excerpt(ctx, l.cluster.Options, portion.Chain, nil)
		if err != nil {
			return nil, err
		}
		g.parts = append(g.parts, part{portion, excerpt})
		for _, parcel := range excerpt.Pending() {
			if !portion.Slots.Has(parcel.Home()) {
				continue
			}
			_, number, err := outbox.Add(parcel, nil)
			if err != nil {
				return nil, err
			}
			g.adopted[transferName{portion.Chain, parcel.Serial()}] = &adoption{Parcel: parcel, number: number}
		}
	}
	g.first = append(outbox.Rows(l.chain), kv.MoveStep(view.Tenure{Slots: l.slots()}, nil)...)
	return g, nil
}

func (g *gathering) size(view.ChainID) (total int64) {
	for _, p := range g.parts {
		total += g.source.size(p.Chain)
	}
	return total
}

// chunks is a supply.
func (g *gathering) chunks(ctx context.Context, _ view.ChainID, use func(chunk) error) error {
	var portions []command.Portion
	for _, p := range g.parts {
		portions = append(portions, p.Portion)
	}
	return g.source.install(ctx, g.first, portions, use)
}

// parts returns where the restored chain's rows come from.
func (l *loss) parts() []part {
	if l.gathered != nil {
		return l.gathered.parts
	}
	return []part{{command.Portion{Chain: l.chain, Slots: l.slots()}, l.excerpt}}
}

func (l *loss) adoptionOf(name transferName) *adoption {
	if l.gathered == nil {
		return nil
	}
	return l.gathered.adopted[name]
}

// settleAdopted finds the outcomes of the adopted transfers. Another chain would take one for new under its new serial,
// so only those that are for the restored chain itself may stay pending.
func (l *loss) settleAdopted(ctx context.Context) error {
	if other := slices.Index(l.idle, true); other >= 0 { // That one's restore would look for this chain's halves in the wrong files.
		if err := l.tolerate(fmt.Errorf("chain %d is lost too, and slots have moved since the backup", other), l.cluster.Options); err != nil {
			return err
		}
	}
	adopted := l.gathered.adopted
	inOrder := func(a, b transferName) int {
		return cmp.Or(payeesFirst(adopted[a].Parcel, adopted[b].Parcel), a.compare(b))
	}
	for _, name := range slices.SortedFunc(maps.Keys(adopted), inOrder) {
		t := adopted[name]
		for _, p := range l.gathered.parts {
			if atCut := p.excerpt.Outcome(name.home, name.number); atCut != nil || p.Slots.Has(t.Away()) {
				t.outcome = atCut
			}
		}
		if t.outcome == nil && l.slots().Has(t.Away()) {
			l.inner = append(l.inner, t.number)
			l.bindToVerdict(t.number, t.Parcel)
			continue
		}
		if t.outcome == nil {
			answer, err := l.recall(ctx, name, t.Parcel)
			if err := l.tolerate(err, l.cluster.Options); err != nil {
				return err
			}
			t.outcome = answer.Outcome
		}
		l.outcomes[t.number] = t.outcome
		l.sales.noteVerdict(t.Parcel, t.outcome)
		if t.outcome == nil {
			l.endAndList(t.number, t.Parcel)
		}
	}
	return nil
}
