package backup

import (
	"bytes"
	"encoding/json"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Once a restore has listed a transfer, the operator puts its undone half right. If the other chain is then lost too, and goes back
// to before the transfer, neither has a trace of it but that TXN. If it keeps its half, it may still lose that TXN.
// So each restore leaves its list in the chain's feed, for the next.

// listedKey is never stored. Each removal of a field has one line of the list.
var listedKey = []byte{kv.SpaceChain, 'x'}

type listedTransfer struct {
	Home   view.ChainID   `json:"home"`
	Away   view.ChainID   `json:"away"`
	Number command.Serial `json:"number"`
	ID     []byte         `json:"id"`
	// Slot is that of the away half, if it is known.
	Slot *view.Slot `json:"slot,omitempty"`
	// HomeSlot and Undone, which is a Crossing's, serve a chain that has got either slot since. Format 8's lines have neither.
	HomeSlot *view.Slot `json:"home_slot,omitempty"`
	Undone   string     `json:"undone,omitempty"`
	// Receipt is the row that spends the ID at home.
	Receipt kv.Batch `json:"receipt,omitempty"`
	// Ended says that its home has kept its half, and has ended it with no outcome.
	Ended bool `json:"ended,omitempty"`
	// Sale names the transfer's other parts.
	Sale command.Sale `json:"sale,omitzero"`
}

// undoneHalf is a transfer, and what a restore has listed as [Crossing.Undone] of it.
type undoneHalf struct {
	name transferName
	half string
}

// listHalf lists a transfer, and leaves that in the feed.
func (l *loss) listHalf(t listedTransfer, c Crossing) {
	name := transferName{t.Home, t.Number}
	if !l.listed[name] {
		t.ID, t.Undone = []byte(c.ID), c.Undone
		line, _ := json.Marshal(t)
		l.receipts.Add(kv.Op{Kind: kv.Delete, Key: listedKey, Field: line})
		if len(t.Sale.Parts) > 0 && (c.Undone == "home" || c.Undone == "both") && t.HomeSlot != nil && l.slots().Has(*t.HomeSlot) {
			l.sales.later = append(l.sales.later, t)
		}
	}
	l.list(name, c)
}

// undoesOtherHalf takes a line of another lost chain's list.
func (l *loss) undoesOtherHalf(t listedTransfer) bool {
	name := transferName{t.Home, t.Number}
	switch {
	case t.Undone == "home" && t.Slot != nil:
		return l.loses(*t.Slot) && !l.keepsHalf(name, view.Range{First: *t.Slot, Last: *t.Slot})
	case t.Undone == "away" && t.HomeSlot != nil:
		return l.loses(*t.HomeSlot) && l.adoptionOf(name) == nil && l.lacksTake(name, *t.HomeSlot)
	}
	return false
}

// listBoth is for a transfer of which neither half stands. Its ID stays spent, since a further payee may have been paid.
func (l *loss) listBoth(t listedTransfer) {
	name := transferName{t.Home, t.Number}
	if t.HomeSlot != nil && l.slots().Has(*t.HomeSlot) && !l.spent[name] {
		l.spent[name], l.receipts = true, append(l.receipts, t.Receipt...)
	}
	l.undone[undoneHalf{name, "both"}] = true
	l.listHalf(t, Crossing{ID: string(t.ID), Undone: "both"})
}

// endAndList is for a transfer in the restored outbox that is to be neither paid nor refunded.
func (l *loss) endAndList(number command.Serial, parcel command.Parcel) {
	l.outcomes[number] = nil
	t := listedTransfer{Home: l.chain, Away: l.now.ChainOf(parcel.Away()), Number: number, Ended: true}
	l.listHalf(t, Crossing{ID: parcel.ID(), Undone: "outcome", Steps: parcel.Steps()})
}

// noteListed takes a step of another chain's restore.
func (l *loss) noteListed(step kv.Batch) {
	l.noteLines(l.noteStep(step), false)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, t := range linesIn(step) {
		l.undone[undoneHalf{transferName{t.Home, t.Number}, t.Undone}] = true
	}
	for _, half := range undoneIn(step) {
		l.undone[half] = true
	}
}

func linesIn(step kv.Batch) (lines []listedTransfer) {
	for op := range step.Ops() {
		var t listedTransfer
		if bytes.Equal(op.Key, listedKey) && json.Unmarshal(op.Field, &t) == nil {
			lines = append(lines, t)
		}
	}
	return lines
}

// noteStep takes the outcomes in such a step, and returns its lines that concern this chain.
func (l *loss) noteStep(step kv.Batch) (lines []listedTransfer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.noteRemembered(step)
	for _, t := range linesIn(step) {
		if t.Undone != "away" && t.Slot != nil && l.loses(*t.Slot) { // That slot has moved here.
			t.Away = l.chain
		}
		if t.Home != l.chain && t.Undone != "home" && t.HomeSlot != nil && l.loses(*t.HomeSlot) {
			l.inherited.lines = append(l.inherited.lines, t)
		}
		if t.Home == l.chain || t.Away == l.chain {
			lines = append(lines, t)
		}
	}
	return lines
}

// noteLines lists those. An attempt that was dropped has undone nothing, but may be the last to know of a half that this chain has lost.
func (l *loss) noteLines(lines []listedTransfer, dropped bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, t := range lines {
		name := transferName{t.Home, t.Number}
		away := l.slots()
		if t.Slot != nil {
			away = view.Range{First: *t.Slot, Last: *t.Slot}
		}
		lacksTake := t.Home == l.chain && (t.HomeSlot == nil || l.slots().Has(*t.HomeSlot)) && t.Number > command.LastSerial(l.excerpt.State())
		if lacksTake && !l.spent[name] {
			l.spent[name], l.receipts = true, append(l.receipts, t.Receipt...)
		}
		// The other chain may be lost again, and its list with it. Of a half that this one keeps, it then learns as it did before.
		switch {
		case lacksTake || t.Away == l.chain && !t.Ended && !l.keepsHalf(name, away):
			l.listHalf(t, Crossing{ID: string(t.ID), Undone: "both"})
		case dropped:
		case t.Ended:
			l.listHalf(t, Crossing{ID: string(t.ID), Undone: "remedy"})
		default:
			l.list(name, Crossing{ID: string(t.ID), Undone: "remedy"})
		}
	}
}

// noteRemembered takes the outcomes that such a step has put back in the other chain's inbox. That soon forgets them, and has no other record.
func (l *loss) noteRemembered(step kv.Batch) {
	rows := command.NewExcerpt(nil)
	rows.Apply(step)
	command.ScanOutbox(l.excerpt.State(), 0, func(number command.Serial, _ view.Slot) bool {
		if outcome := rows.Outcome(l.chain, number); outcome != nil {
			l.outcomes[number] = outcome
		}
		return true
	})
}
