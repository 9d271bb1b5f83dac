package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// gathering makes a lost chain whose own files end before it had all its slots (B8).
type gathering struct {
	// own are the slots that it has as far as those files go. The others come back as of the cut.
	own   view.Range
	parts []part
	// first are the chain's tenure and outbox.
	first   kv.Batch
	adopted map[transferName]*adoption
}

// part is what one chain had of the slots.
type part struct {
	command.Portion
	excerpt *command.Excerpt
	files   *source
}

// adoption is a transfer from the slots that was pending in another chain. That chain settled it before the slots moved (S2).
type adoption struct {
	command.Parcel
	number  command.Serial // in the restored outbox
	outcome []byte
}

// gather needs the excerpt of what the lost chain's own files have.
func (l *loss) gather(ctx context.Context) (*gathering, error) {
	g := &gathering{own: l.archivedSlots().Intersect(l.slots()), adopted: map[transferName]*adoption{}}
	districts := l.Settings.ChainsAtInit()
	outbox := command.NewReposting(view.Layout{{Chain: l.chain, Range: view.EvenSlots(0, 1)}}, districts)
	for _, parcel := range l.excerpt.Pending() { // The chain's own come first, and so keep their serials.
		if _, _, err := outbox.Add(parcel, nil); err != nil {
			return nil, err
		}
	}
	outbox.SkipTo(l.chain, command.LastSerial(l.excerpt.State()))
	if len(l.source.recentOf(l.chain)) > 0 { // They may end amid the transfers of one millisecond, whose serials other chains have had.
		outbox.SkipTo(l.chain, command.LastSerial(l.excerpt.State())+serialGap)
	}
	var portions []command.Portion
	if g.own == view.NoSlots {
		portions = l.portions(l.slots())
	} else {
		portions = append(portions, command.Portion{Chain: l.chain, Slots: g.own})
		if all := l.slots(); all.First < g.own.First {
			portions = append(l.portions(view.Range{First: all.First, Last: g.own.First - 1}), portions...)
		}
		if all := l.slots(); all.Last > g.own.Last {
			portions = append(portions, l.portions(view.Range{First: g.own.Last + 1, Last: all.Last})...)
		}
	}
	atCut := l.source.withoutRecent()
	for _, portion := range portions {
		portion.Districts = districts
		if portion.Slots == g.own {
			g.parts = append(g.parts, part{portion, l.excerpt, l.source})
			continue
		}
		excerpt, err := atCut.excerpt(ctx, l.cluster.Options, portion.Chain, nil)
		if err != nil {
			return nil, err
		}
		g.parts = append(g.parts, part{portion, excerpt, atCut})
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

// serialGap is more transfers than a chain takes in a millisecond, and fewer than the serials that it has for one.
const serialGap = 1 << 15

func (s *source) withoutRecent() *source {
	return &source{Manifest: s.Manifest, storage: s.storage, identities: s.identities, layouts: s.layouts}
}

// withoutLastCopy leaves out the entries that copy rows for an unfinished move. Those slots go back to the cut,
// and the inboxes that came with the copy would pass their later deliveries off as done.
func withoutLastCopy(entries []kv.Batch) []kv.Batch {
	whole := len(entries)
	for whole > 0 && !acquires(entries[whole-1]) {
		whole--
	}
	return append(entries[:whole], slices.DeleteFunc(entries[whole:], kv.CarriesRows)...)
}

// archivedSlots are those that the lost chain has at the end of its own files.
func (l *loss) archivedSlots() view.Range {
	archived := l.tenureOf(l.chain)
	for _, effects := range l.source.recentOf(l.chain) {
		archived.note(effects)
	}
	if !archived.any {
		return view.NoSlots
	}
	return archived.slots
}

// isFromCut reports whether a slot is one of those that the lost chain has gained since its files end.
func (l *loss) isFromCut(slot view.Slot) bool {
	return l.gathered != nil && l.slots().Has(slot) && !l.gathered.own.Has(slot)
}

// surveyOwn finds the transfers in the lost chain's recent changes that have a half in a slot from the cut.
func (l *loss) surveyOwn(ctx context.Context) error {
	since := command.NewExcerpt(nil)
	for _, effects := range l.source.recentOf(l.chain) {
		l.noteDropped(effects)
		if err := l.noteTransfer(ctx, l.chain, effects, since); err != nil {
			return err
		}
	}
	return nil
}

func (g *gathering) size(view.ChainID) (total int64) {
	for _, p := range g.parts {
		total += p.files.size(p.Chain)
	}
	return total
}

// chunks is a supply.
func (g *gathering) chunks(ctx context.Context, _ view.ChainID, use func(chunk) error) error {
	first := g.first
	for _, p := range g.parts {
		if err := p.files.install(ctx, first, []command.Portion{p.Portion}, use); err != nil {
			return err
		}
		first = nil
	}
	return nil
}

// parts returns where the restored chain's rows come from.
func (l *loss) parts() []part {
	if l.gathered != nil {
		return l.gathered.parts
	}
	return []part{{command.Portion{Chain: l.chain, Slots: l.slots()}, l.excerpt, l.source}}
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
		if err := l.miss(fmt.Errorf("chain %d is lost too, and slots have moved since the backup", other)); err != nil {
			return err
		}
	}
	adopted := l.gathered.adopted
	inOrder := func(a, b transferName) int {
		return cmp.Or(payeesFirst(adopted[a].Parcel, adopted[b].Parcel), a.compare(b))
	}
	for _, name := range slices.SortedFunc(maps.Keys(adopted), inOrder) {
		t := adopted[name]
		within := l.slots().Has(t.Away())
		if within && !l.keepsHalf(name, view.Range{First: t.Away(), Last: t.Away()}) {
			l.inner = append(l.inner, t.number)
			l.bindToVerdict(t.number, t.Parcel)
			continue
		}
		for _, p := range l.gathered.parts {
			if kept := p.excerpt.Outcome(name.home, name.number); kept != nil {
				t.outcome = kept
			}
		}
		if t.outcome == nil && within {
			outcome, err := l.outcomeAtCut(ctx, name, t.Away())
			if err != nil {
				return err
			}
			t.outcome = outcome
		} else if t.outcome == nil {
			answer, err := l.recall(ctx, name, t.Parcel)
			if err := l.miss(err); err != nil {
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
