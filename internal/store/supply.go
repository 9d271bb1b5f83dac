package store

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/engine"
)

// Need is what a damaged store asks of a peer: a run of entries if Last is set, and otherwise a Gap or a span of keys.
type Need struct {
	Chain view.ChainID
	// Last is the last entry that is needed, and After the one before the first.
	Last  view.Position
	After view.Seq

	Keys engine.Span
	// OneField narrows Keys, which is then one key, to its Field.
	OneField bool
	Field    []byte
	// Ref, if set, is that of the Field's value, which the peer may then also take from its log.
	Ref blob.Ref
	// Split lets the peer stop amid a large key. See Supply.Rest.
	Split bool
	// Only, if set, are the parts of Keys that are needed, each one key. An earlier release supplies the keys between them too.
	Only engine.Spans
	// PastHoles lets the peer go on past its own damage. See Supply.Lost.
	PastHoles bool

	Gap engine.Gap
}

// Supply is as much of a Need as the peer can read, within about maxSupplyBytes.
type Supply struct {
	// Entries run back from Need.Last. Tip is where the peer's log ends, and Lacking says that damage has taken some of it.
	Entries []kv.Entry
	Tip     view.Position
	Lacking bool
	// Committed and Reach are those of lineage.Peer.
	Committed view.Seq
	Reach     view.Position
	// If there are no Entries, Wanted has the references of the peer's bad values. Searching says that it has yet to find them all.
	Wanted    []kv.Op
	Searching bool

	// Puts are all the fields of Keys just after the entry At. Keys starts where those of the Need do, and may be empty.
	Keys engine.Span
	Puts kv.Batch
	At   view.Position
	// DamageEnds is where the peer's own damage ends, if that is what has ended Keys.
	DamageEnds []byte
	// Lost are the parts of Keys that Puts leave out, since they are damaged here too. Only Need.Only and Need.PastHoles allow any.
	Lost engine.Spans
	// Gap narrows Keys, which is then one key, to the first part of the Need's.
	Gap engine.Gap
	// Rest, if set, is what Puts leave out of the last key of Keys.
	Rest *engine.Gap

	// Logged is a value that matches Need.Ref, from the peer's state or an entry that it has not applied.
	Logged []byte

	from string // the peer, as the asker notes it
}

func (s Supply) state() *kv.Memory {
	state := kv.NewMemory()
	state.Apply(s.Puts)
	return state
}

const (
	maxSupplyBytes = 1 << 20
	// maxSupplyTime ends an answer long before the asker gives up, though each key or hole may take a seek.
	maxSupplyTime = 500 * time.Millisecond
)

// Supply answers a peer's Need. Any replica may, in a view or not, and however damaged
// itself: its state is committed, and an entry's position says what it holds (D2).
func (s *Store) Supply(need Need) Supply {
	c := s.Chain(need.Chain)
	switch {
	case need.Last.Seq > 0:
		return c.supplyEntries(need)
	case len(need.Gap.Key) > 0:
		return c.supplyGap(need.Gap)
	case len(need.Keys.From) > 0:
		if need.OneField && blob.IsRef(need.Ref) {
			if value := c.heldValues()(need.Keys.From, need.Field, need.Ref); value != nil {
				return Supply{Logged: value}
			}
		}
		return c.supplyKeys(need)
	}
	return Supply{}
}

// place names a field.
type place struct{ key, field string }

// heldValues returns a function that finds a field's value here, if it matches another store's reference. It reads the entries that have
// not been applied, once: a node that died just after a write has the value only there, and applies nothing while it is no member.
func (c *Chain) heldValues() func(key, field []byte, ref blob.Ref) []byte {
	logged := sync.OnceValue(c.unappliedValues)
	return func(key, field []byte, ref blob.Ref) []byte {
		// The log comes first, since its entries may be applied meanwhile.
		values := logged()[place{string(key), string(field)}]
		if i := slices.IndexFunc(values, ref.Matches); i >= 0 {
			return values[i]
		} else if value := c.readField(key, field); ref.Matches(value) {
			return value
		}
		return nil
	}
}

// unappliedValues returns the large values of the entries that have not been applied, as far as those can be read.
func (c *Chain) unappliedValues() map[place][][]byte {
	values := map[place][][]byte{}
	for seq, tip := c.Applied()+1, c.log.Tip().Seq; seq <= tip; seq++ {
		e, _ := c.log.Find(seq)
		for op := range e.Effects.Ops() {
			if at := (place{string(op.Key), string(op.Field)}); op.Kind == kv.Put && blob.Wanted(op) {
				values[at] = append(values[at], op.Value)
			}
		}
	}
	return values
}

func (c *Chain) supplyEntries(need Need) Supply {
	supply := Supply{Lacking: c.Lacking(), Tip: c.log.Tip()}
	for want, size := need.Last, 0; want.Seq > need.After && size < maxSupplyBytes; {
		e, found := c.log.Find(want.Seq)
		if !found || e.Position != want {
			break
		}
		supply.Entries, want, size = append(supply.Entries, e), e.Prev(), size+e.Size()
	}
	if len(supply.Entries) == 0 {
		supply.Committed, supply.Reach = c.testimony()
		supply.Searching = c.store.damage.unlocated.Load()
		for _, v := range c.badValues() {
			supply.Wanted = append(supply.Wanted, kv.Op{Key: v.key, Field: v.field, Value: v.ref})
		}
	}
	return supply
}

func (c *Chain) supplyKeys(need Need) Supply {
	state := c.pin()
	defer state.close()
	if state.uneven {
		return Supply{}
	} else if need.PastHoles {
		return c.supplyPastHoles(state, need)
	} else if len(need.Only) == 0 {
		return c.supplySpan(state, need)
	}
	supply, began := Supply{Keys: need.Keys, At: state.at, Tip: c.log.Tip()}, time.Now()
	for i, key := range need.Only {
		if i > 0 && (len(supply.Puts) >= maxSupplyBytes || c.store.since(began) > maxSupplyTime) {
			supply.Keys = need.Keys.Before(key.From)
			break
		}
		part := c.supplySpan(state, Need{Keys: key, Split: need.Split})
		if part.Keys.IsEmpty() && part.DamageEnds != nil {
			supply.Lost = append(supply.Lost, key)
		} else if part.Keys.IsEmpty() || part.Rest != nil {
			supply.Keys = need.Keys.Before(key.From)
			break
		} else {
			supply.Puts = append(supply.Puts, part.Puts...)
		}
	}
	return supply
}

// supplyPastHoles names many holes in one answer. A lost table can leave a million, with a question's round trip for each.
func (c *Chain) supplyPastHoles(state *pinned, need Need) Supply {
	supply, began := c.supplySpan(state, need), time.Now()
	for size := len(supply.Puts); supply.DamageEnds != nil && size < maxSupplyBytes && c.store.since(began) < maxSupplyTime; {
		lost := need.Keys.Before(supply.DamageEnds)
		if !supply.Keys.IsEmpty() {
			lost.From = supply.Keys.To
		}
		rest := engine.Span{From: lost.To, To: need.Keys.To}
		if lost.IsEmpty() || rest.IsEmpty() {
			break
		}
		part := c.supplySpan(state, Need{Keys: rest, Split: need.Split})
		if part.Keys.IsEmpty() && part.DamageEnds == nil {
			break
		}
		supply.Lost, supply.Puts = append(supply.Lost, lost), append(supply.Puts, part.Puts...)
		supply.Keys.To, supply.DamageEnds, supply.Rest = lost.To, part.DamageEnds, part.Rest
		if !part.Keys.IsEmpty() {
			supply.Keys.To = part.Keys.To
		}
		size += len(part.Puts) + len(lost.From) + len(lost.To)
	}
	return supply
}

func (c *Chain) supplySpan(state *pinned, need Need) Supply {
	supply := Supply{Keys: need.Keys, At: state.at, Tip: c.log.Tip()}
	key, keyStart := need.Keys.From, 0 // the one that is being added, and where its fields start
	var bad error
	next, err := state.tables.FieldsBefore(need.Keys.To, kv.Op{Key: key, Field: need.Field}, func(op kv.Op) bool {
		if !need.Keys.Has(op.Key) || need.OneField && !bytes.Equal(op.Field, need.Field) {
			return false
		}
		if !bytes.Equal(op.Key, key) {
			if len(supply.Puts) >= maxSupplyBytes {
				return false
			}
			key, keyStart = bytes.Clone(op.Key), len(supply.Puts)
		} else if need.Split && len(supply.Puts)-keyStart >= maxSupplyBytes && engine.HasRecord(key) {
			supply.Rest = &engine.Gap{Key: key, From: bytes.Clone(op.Field)}
			return false
		}
		if ref := blob.Ref(op.Value); blob.IsRef(ref) {
			op.Value = make([]byte, ref.Size())
			bad = c.readValue(op.Value, op.Key, op.Field, ref)
		}
		supply.Puts.Add(op)
		return bad == nil
	})
	switch hole, isHole := errors.AsType[engine.Hole](err); {
	case supply.Rest != nil && err == nil:
		supply.Keys = need.Keys.Before(engine.SpanOf(key).To)
	case supply.Rest != nil:
		return Supply{}
	case isHole && need.OneField && hole.Gap != nil && !hole.Gap.Has(need.Field):
	case isHole:
		if supply.Keys, supply.DamageEnds = need.Keys.Before(hole.From), hole.To; hole.Has(key) {
			supply.Puts = supply.Puts[:keyStart] // the fields before its Gap
		}
	case err != nil || bad != nil:
		if supply.Keys, supply.Puts = need.Keys.Before(key), supply.Puts[:keyStart]; bad != nil {
			supply.DamageEnds = engine.SpanOf(key).To
		}
	case next.Key != nil && !need.OneField:
		supply.Keys = need.Keys.Before(next.Key)
	}
	return supply
}

func (c *Chain) supplyGap(gap engine.Gap) Supply {
	state := c.pin()
	defer state.close()
	if state.uneven {
		return Supply{}
	}
	supply := Supply{Keys: engine.SpanOf(gap.Key), Gap: gap, At: state.at, Tip: c.log.Tip()}
	wanted := func(op kv.Op) bool { return bytes.Equal(op.Key, gap.Key) && gap.Has(op.Field) }
	next, err := state.tables.Fields(kv.Op{Key: gap.Key, Field: gap.From}, func(op kv.Op) bool {
		if !wanted(op) || len(supply.Puts) >= maxSupplyBytes {
			return false
		}
		if ref := blob.Ref(op.Value); blob.IsRef(ref) {
			if op.Value = make([]byte, ref.Size()); c.readValue(op.Value, op.Key, op.Field, ref) != nil {
				return false
			}
		}
		supply.Puts.Add(op)
		return true
	})
	switch hole, isHole := errors.AsType[engine.Hole](err); {
	case isHole && !hole.Has(gap.Key):
	case isHole && hole.Gap != nil && bytes.Compare(hole.Gap.From, gap.From) > 0:
		next = kv.Op{Key: gap.Key, Field: hole.Gap.From}
	case err != nil:
		return Supply{}
	}
	if !wanted(next) {
		return supply
	} else if bytes.Equal(next.Field, gap.From) {
		return Supply{}
	}
	supply.Gap.To = next.Field
	return supply
}
