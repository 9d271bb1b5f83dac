package command

import (
	"encoding/binary"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// District is the slots that one chain had when the cluster was created, and has that chain's number. No move changes it.
type District uint16

// DistrictOf returns a slot's, in a cluster that was created with so many chains.
func DistrictOf(slot view.Slot, districts int) District {
	return District(view.EvenChain(slot, districts))
}

// Route is the transfers from one chain to one district, and has an inbox in each chain that serves some of that district.
// Its floor, outcomes and runs say nothing of where a slot lives. So they hold in any chain, and a move copies them whole (T8).
type Route struct {
	Origin   view.ChainID
	District District
	Holder   view.ChainID // the chain whose inbox is meant
}

// The second bytes of an inbox's three keys.
const (
	partOutcomes = 'i'
	partLabels   = 'p' // apart from the outcomes, which the restores of earlier releases read too
	partRuns     = 'f'
)

// route returns that of a delivery, in the chain whose turn it is.
func (t *transfer) route(turn *kv.Turn) Route {
	if turn.Chains == 0 {
		return Route{Origin: t.origin}
	}
	return Route{t.origin, DistrictOf(t.away.slot, turn.Chains), turn.Chain}
}

// key leaves out the district that has the holder's number, as every format has done.
func (r Route) key(part byte) []byte {
	if r.District == District(r.Holder) {
		return r.fullKey(part)[:4]
	}
	return r.fullKey(part)
}

func (r Route) fullKey(part byte) []byte {
	key := append(make([]byte, 0, 6), kv.SpaceChain, part)
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(key, uint16(r.Origin)), uint16(r.District))
}

// routeOfKey returns the route to whose inbox a key of the holder's belongs, if it does.
func routeOfKey(key []byte, holder view.ChainID) (Route, bool) {
	if len(key) < 4 || key[0] != kv.SpaceChain || key[1] != partOutcomes && key[1] != partLabels && key[1] != partRuns {
		return Route{}, false
	}
	r := Route{view.ChainID(binary.BigEndian.Uint16(key[2:])), District(holder), holder}
	if len(key) == 6 {
		r.District = District(binary.BigEndian.Uint16(key[4:]))
	}
	return r, true
}

// mergeInbox takes a row of another chain's inbox, or a change to one.
func (x *execution) mergeInbox(r Route, op kv.Op) {
	part := op.Key[1]
	op.Key = r.key(part)
	switch {
	case len(op.Field) > 0:
		x.draft.add(op)
	case part == partOutcomes && op.Kind == kv.Put:
		own, other := inboxHeaderOf(x.state, r), parseInboxHeader(op.Value)
		older, newer := own.newest, other.newest
		if older.end > newer.end {
			older, newer = newer, older
		}
		if older != (run{}) && older.first != newer.first {
			x.storeRun(r, older)
		}
		op.Value = inboxHeader{max(own.floor, other.floor), newer}.pack()
		x.draft.add(op)
	}
}
