package backup

import (
	"bytes"
	"encoding/json"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// Once a restore has listed a transfer, the operator puts its undone half right. If the other chain is then lost too, and goes back
// to before the transfer, neither has a trace of it but that TXN. So each restore leaves its list in the chain's feed, for the next.

// listedKey is never stored. Each removal of a field has one line of the list.
var listedKey = []byte{kv.SpaceChain, 'x'}

type listedTransfer struct {
	Home   view.ChainID   `json:"home"`
	Away   view.ChainID   `json:"away"`
	Number command.Serial `json:"number"`
	ID     []byte         `json:"id"`
	// Receipt is the row that spends the ID at home, if it was the away half that was undone.
	Receipt kv.Batch `json:"receipt,omitempty"`
}

// listHalf lists a transfer of which this restore undoes one half.
func (l *loss) listHalf(t listedTransfer, c Crossing) {
	name := transferName{t.Home, t.Number}
	if !l.listed[name] {
		t.ID = []byte(c.ID)
		line, _ := json.Marshal(t)
		l.receipts.Add(kv.Op{Kind: kv.Delete, Key: listedKey, Field: line})
	}
	l.list(name, c)
}

// noteListed takes a step of another chain's restore.
func (l *loss) noteListed(step kv.Batch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for op := range step.Ops() {
		var t listedTransfer
		if !bytes.Equal(op.Key, listedKey) || json.Unmarshal(op.Field, &t) != nil {
			continue
		}
		name := transferName{t.Home, t.Number}
		lacksTake := t.Home == l.chain && t.Number > command.LastSerial(l.excerpt.State())
		if lacksTake && !l.spent[name] {
			l.spent[name], l.receipts = true, append(l.receipts, t.Receipt...)
		}
		if lacksTake || t.Away == l.chain && !l.excerpt.HasDelivered(t.Home, t.Number) {
			l.list(name, Crossing{ID: string(t.ID), Undone: "both"})
		}
	}
}
