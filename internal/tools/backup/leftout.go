package backup

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A restore that takes slots back to the cut undoes halves that other chains' logs still show. A lost chain that it leaves out
// will read those logs later, and must not list the halves as standing. So the restore leaves their names in its feed.

// undoneKey is never stored. Each removal of a field has one undoneNote.
var undoneKey = []byte{kv.SpaceChain, 'x', 'u'}

type undoneNote struct {
	Home   view.ChainID   `json:"home"`
	Number command.Serial `json:"number"`
	Half   string         `json:"half"`
}

// noteUndone takes an entry of any chain, and that chain's outbox from the cut up to the entry.
func (l *loss) noteUndone(by view.ChainID, effects kv.Batch, since *command.Excerpt) {
	var note undoneNote
	if d, found := command.DeliveryIn(effects); found && len(d.Keys) > 0 {
		slot := view.SlotOf([]byte(d.Keys[0]))
		if l.undoes(by, slot) && !l.keepsHalf(transferName{d.Origin, d.Number}, view.Range{First: slot, Last: slot}) {
			note = undoneNote{d.Origin, d.Number, "away"}
		}
	} else if s, found := command.SettlementIn(effects); found {
		parcel, isAfterCut := command.ParcelIn(since.State(), s.Number)
		if isAfterCut && l.undoes(by, parcel.Home()) && l.adoptionOf(transferName{by, s.Number}) == nil {
			note = undoneNote{by, s.Number, "home"}
		}
	}
	if note.Half != "" {
		line, _ := json.Marshal(note)
		l.mu.Lock()
		defer l.mu.Unlock()
		l.undoneNotes.Add(kv.Op{Kind: kv.Delete, Key: undoneKey, Field: line})
	}
}

// notesForLeftOut returns nothing unless some chain will need them.
func (l *loss) notesForLeftOut() kv.Batch {
	if slices.ContainsFunc(chainsBelow(len(l.idle)), l.isLeftOut) {
		return l.undoneNotes
	}
	return nil
}

// undoneIn returns the halves that a step of another chain's restore has noted.
func undoneIn(step kv.Batch) (halves []undoneHalf) {
	for op := range step.Ops() {
		var note undoneNote
		if bytes.Equal(op.Key, undoneKey) && json.Unmarshal(op.Field, &note) == nil {
			halves = append(halves, undoneHalf{transferName{note.Home, note.Number}, note.Half})
		}
	}
	return halves
}
