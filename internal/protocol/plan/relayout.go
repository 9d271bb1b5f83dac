package plan

import (
	"cmp"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// relayout is a rebuild's account of who has which slots (M5). It starts from the newest map that a node remembers,
// and brings that up to the chains' own tenures.
//
// It rests on one fact. A move's epoch is above those of both its chains, so each owner of a slot has held it at later
// epochs than the one before. Of all the chains that claim a slot, the one with the latest epoch therefore has it.
// A move that neither chain has seen end stays open, and S7 ends it as after any restart.
type relayout struct {
	settings   *view.Settings
	tenures    []*view.Tenure // by chain
	remembered []view.Holding
	holdings   []view.Holding
	known      []view.Epoch // the latest at which the map or the chain's own tenure gives its slots
	claims     []claim
	winners    []claim // by slot
	// ceilings are the moves that a chain's record has missed. Neither chain of a move has slots above those that move.
	ceilings map[view.ChainID][]view.Move
	// overtaken are the chains whose merges are undone, since the sources have served those slots again.
	overtaken view.Chains
}

// claim says that a chain had some slots at an epoch.
type claim struct {
	view.Share
	epoch view.Epoch
}

// nobody stands for a chain that has left no trace.
const nobody view.ChainID = view.MaxChainIDs

// newRelayout has a holding for each chain that is remembered or held, or that a tenure names.
func newRelayout(settings *view.Settings, remembered []view.Holding, tenures []*view.Tenure) *relayout {
	ids := max(len(remembered), len(tenures), settings.ChainsAtInit())
	for _, t := range tenures {
		if t != nil {
			ids = max(ids, int(t.Move.From)+1, int(t.Move.To)+1)
		}
	}
	return &relayout{settings: settings, tenures: padded(tenures, ids), remembered: padded(remembered, ids), holdings: padded(remembered, ids),
		ceilings: map[view.ChainID][]view.Move{}}
}

func padded[T any](list []T, size int) []T { return slices.Concat(list, make([]T, size-len(list))) }

// catchUp reports whether any tenure knew better than the map.
func (r *relayout) catchUp() (changed bool) {
	for id, t := range r.tenures {
		if t != nil && r.outdates(view.ChainID(id), t) {
			r.holdings[id], changed = r.holdingOf(view.ChainID(id), t), true
		}
		r.known = append(r.known, r.holdings[id].Epoch)
	}
	if changed {
		r.gatherClaims()
		r.pairMoves()
		r.shapeClaims()
		r.award()
		r.reviewPromises()
	}
	return changed
}

func (r *relayout) slotsOf(id view.ChainID, h view.Holding) view.Range {
	return slotsIn(h, id, r.settings)
}

// outdates reports whether a tenure is of a later decision than the chain's holding, or of another with the same epoch.
func (r *relayout) outdates(id view.ChainID, t *view.Tenure) bool {
	h := r.holdings[id]
	otherMove := inMove(t) && t.Epoch() == h.Epoch && (h.Move == nil || *h.Move != t.Move)
	return t.Epoch() > h.Epoch || otherMove || exceeds(t, h.Epoch, r.slotsOf(id, h))
}

// holdingOf returns the managers' record as it was when the chain wrote this tenure.
func (r *relayout) holdingOf(id view.ChainID, t *view.Tenure) view.Holding {
	h := view.Holding{Slots: new(staying(t)), Epoch: t.Epoch(), Splits: r.holdings[id].Splits, Era: r.holdings[id].Era}
	if inMove(t) {
		h.Move = &t.Move
	}
	return h
}

// gaveAway reports whether a chain was the source of its latest move, and has let the slots go.
func gaveAway(id view.ChainID, t *view.Tenure) bool {
	return t != nil && t.Move.Epoch != 0 && t.Move.From == id &&
		(t.Stage == view.Released || t.Settled == t.Move.Epoch+1 && t.Slots.Intersect(t.Move.Slots) == view.NoSlots)
}

func (r *relayout) note(id view.ChainID, slots view.Range, epoch view.Epoch) {
	if slots != view.NoSlots {
		r.claims = append(r.claims, claim{view.Share{Chain: id, Range: slots}, epoch})
	}
}

func (r *relayout) gatherClaims() {
	for i, h := range r.holdings {
		id, t := view.ChainID(i), r.tenures[i]
		if slots := r.slotsOf(id, h); t != nil && t.Epoch() == h.Epoch {
			r.note(id, slots.Intersect(staying(t)), t.Settled)
			r.note(id, slots, 0) // An earlier rebuild may have guessed the rest, while the chain was lost.
		} else {
			r.note(id, slots, h.Epoch)
		}
	}
	for id, t := range r.tenures {
		if t != nil && t.Move.Epoch != 0 {
			r.claimForPartner(view.ChainID(id), t)
		}
	}
}

// claimForPartner notes what a tenure shows of the other chain of its move, whose own disks may be lost or old.
func (r *relayout) claimForPartner(id view.ChainID, t *view.Tenure) {
	move, partner := t.Move, t.Move.From
	if partner == id {
		partner = move.To
	}
	if r.splitIntoNamesake(id, t) {
		if gaveAway(id, t) {
			r.note(nobody, move.Slots, move.Epoch)
		}
		return
	}
	h := r.holdings[partner]
	if gaveAway(id, t) && !inMove(t) && h.Epoch <= t.Settled {
		r.note(partner, move.Slots, t.Settled)
	}
	if h.Epoch >= move.Epoch {
		return
	}
	r.ceilings[partner] = append(r.ceilings[partner], move)
	if partner == move.From && !inMove(t) && t.Slots.Intersect(move.Slots) == view.NoSlots { // It was called off.
		r.note(partner, move.Slots, move.Epoch)
	}
	// One of the two has the slots just below those that move, and keeps them.
	isUpper := t.Slots == view.NoSlots || t.Slots.First == move.Slots.First
	if below := move.Slots.First - 1; isUpper && move.Slots.First > 0 {
		r.note(partner, view.Range{First: below, Last: below}, move.Epoch)
	}
}

// pairMoves has the two chains of each move agree on whether it has ended, and claims the slots of those that some chain has not seen end.
func (r *relayout) pairMoves() {
	var open []view.Move
	for _, h := range r.holdings {
		if h.Move != nil {
			open = append(open, *h.Move)
		}
	}
	for _, t := range r.tenures {
		if t != nil && t.Move.Epoch != 0 && t.Settled > t.Move.Epoch {
			r.end(t.Move)
		}
	}
	slices.SortStableFunc(open, func(a, b view.Move) int { return cmp.Compare(b.Epoch, a.Epoch) })
	for _, move := range open {
		source, target := &r.holdings[move.From], &r.holdings[move.To]
		if max(source.Epoch, target.Epoch) == move.Epoch {
			source.Move, source.Epoch, target.Move, target.Epoch = &move, move.Epoch, &move, move.Epoch
			r.note(move.From, move.Slots, move.Epoch)
			continue
		}
		owner := r.ownerAfter(move)
		if r.neverJoined(move) {
			owner = move.From
		} else if r.known[owner] > move.Epoch+1 { // It claims them itself, unless it has passed them on.
			owner = nobody
		}
		r.note(owner, move.Slots, move.Epoch)
		r.end(move)
	}
}

// ownerAfter returns who has the slots of a move that has ended, unless a later claim says otherwise.
// A chain that has seen the end makes such a claim if they are its own.
func (r *relayout) ownerAfter(move view.Move) view.ChainID {
	switch t := r.tenures[move.From]; {
	case gaveAway(move.From, t) && t.Move == move, r.known[move.From] > move.Epoch:
		return move.To
	case r.known[move.To] > move.Epoch:
		return move.From
	case r.slotsOf(move.To, r.holdings[move.To]) == view.NoSlots: // Both are lost or old, and a guess must retire neither.
		return move.To
	}
	return move.From
}

// end has both chains of a move settle it, unless they have got as far.
func (r *relayout) end(move view.Move) {
	for _, id := range []view.ChainID{move.From, move.To} {
		if h := &r.holdings[id]; h.Epoch <= move.Epoch {
			h.Epoch, h.Move, h.Cancel = move.Epoch+1, nil, false
		}
	}
}

// shapeClaims uses that a chain has one range, and keeps its first slot for life.
func (r *relayout) shapeClaims() {
	firsts := slices.Repeat([]view.Slot{view.SlotCount}, int(nobody)+1)
	for _, c := range r.claims {
		firsts[c.Chain] = min(firsts[c.Chain], c.First)
	}
	for i := range r.claims {
		c := &r.claims[i]
		if c.Chain != nobody {
			c.First = firsts[c.Chain]
		}
		for _, move := range r.ceilings[c.Chain] {
			if c.epoch < move.Epoch {
				c.Last = min(c.Last, move.Slots.Last)
			}
		}
	}
}

// award gives each slot to the chain with the latest claim. Slots whose owner has left no trace get a chain of their own,
// which is lost: they stay closed until a disk or a backup brings them.
func (r *relayout) award() {
	r.winners = slices.Repeat([]claim{{Share: view.Share{Chain: nobody}}}, view.SlotCount)
	slices.SortStableFunc(r.claims, func(a, b claim) int { return cmp.Compare(a.epoch, b.epoch) })
	for _, c := range r.claims {
		for slot := c.First; slot <= c.Last; slot++ {
			r.winners[slot] = c
		}
	}
	won := slices.Repeat([]view.Range{view.NoSlots}, len(r.holdings))
	for first, end := 0, 0; first < view.SlotCount; first = end {
		for end < view.SlotCount && r.winners[end].Chain == r.winners[first].Chain {
			end++
		}
		run := view.Range{First: view.Slot(first), Last: view.Slot(end - 1)}
		if id := r.winners[first].Chain; id != nobody && won[id] == view.NoSlots {
			won[id] = run
		} else {
			r.holdings = append(r.holdings, view.Holding{Slots: &run, Epoch: 1}) // Any chain that has acquired them has a later epoch.
			for slot := first; slot < end; slot++ {
				r.winners[slot].Chain = nobody
			}
		}
	}
	for id, slots := range won {
		if move := r.holdings[id].Move; move != nil && !r.fits(*move, won[move.From], won[move.To]) { // Both chains are lost or old.
			r.end(*move)
		}
		r.give(view.ChainID(id), slots)
	}
	r.tenures, r.remembered = padded(r.tenures, len(r.holdings)), padded(r.remembered, len(r.holdings))
}

// fits reports whether a move can be under way between chains that have these slots.
func (r *relayout) fits(move view.Move, source, target view.Range) bool {
	isNew := target == view.NoSlots && r.slotsOf(move.To, r.holdings[move.To]) == view.NoSlots && int(move.To) >= r.settings.ChainsAtInit()
	return within(move.Slots, source) && source.Last == move.Slots.Last && (isNew || target != view.NoSlots && target.Last+1 == move.Slots.First)
}

func (r *relayout) give(id view.ChainID, slots view.Range) {
	h, t := &r.holdings[id], r.tenures[id]
	claimed, last := r.slotsOf(id, *h), r.slotsOf(id, r.remembered[id])
	if !within(claimed, slots) && h.Move == nil && h.Epoch == r.tenureOf(id).Epoch() { // Its disks are old, and it must stop serving what has left it (S6).
		h.Epoch++
	}
	if gaveAway(id, t) {
		last = t.Move.Slots
	}
	switch {
	case slots != view.NoSlots:
		h.Slots, h.Awaits, h.Retired, h.Gone = &slots, nil, false, false
		if last.Last > slots.Last && h.Move == nil {
			h.Splits = h.Splits.With(view.Move{Epoch: h.Epoch - 1, Slots: view.Range{First: slots.Last + 1, Last: last.Last}})
		}
	case h.Move != nil:
		h.Slots, h.Awaits, h.Retired, h.Gone = nil, &view.Share{Chain: h.Move.From, Range: h.Move.Slots}, false, false
	case h.Retired:
	case last != view.NoSlots:
		h.Slots, h.Awaits, h.Retired = &last, nil, true
	case h.Slots != nil || h.Epoch > r.remembered[id].Epoch:
		h.Slots, h.Awaits, h.Retired = nil, nil, true
		if t == nil { // If it was born after all, its disks must be ahead of the map (M4).
			h.Epoch = r.known[id]
		}
	}
}

// reviewPromises calls off the splits that no longer fit their sources, and has a source keep the rows that its target has yet to acquire (S7).
func (r *relayout) reviewPromises() {
	for i, t := range r.tenures {
		id, h := view.ChainID(i), &r.holdings[i]
		if a := h.Awaits; a != nil && h.Move == nil && r.holdings[a.Chain].Epoch != r.remembered[a.Chain].Epoch {
			h.Awaits, h.Retired = nil, true
		}
		if !gaveAway(id, t) || h.Epoch != t.Move.Epoch+1 {
			continue
		}
		target, took := &r.holdings[t.Move.To], r.tenures[t.Move.To]
		if target.Epoch == h.Epoch && (took == nil || !within(t.Move.Slots, took.Slots)) {
			h.Owed = view.Release{To: t.Move.To, Freeze: t.Freeze}
			target.Owed = h.Owed
		}
	}
}

// dispossesses reports whether a chain loses slots that both its log and the nodes' map gave it. It may have taken writes for those.
func (r *relayout) dispossesses(id view.ChainID) bool {
	return slices.Contains(r.overtaken, id) || !within(r.served(id), r.slotsOf(id, r.holdings[id]))
}

func (r *relayout) served(id view.ChainID) view.Range {
	t := r.tenureOf(id)
	served := staying(t)
	if was := r.remembered[id]; was.Epoch > t.Settled {
		served = served.Intersect(r.slotsOf(id, was))
	}
	return served
}

func (r *relayout) tenureOf(id view.ChainID) *view.Tenure {
	return cmp.Or(r.tenures[id], new(view.FirstTenure(id, r.settings.ChainsAtInit())))
}
