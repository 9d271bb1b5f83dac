package view

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
)

// MaxChainIDs is how many chains a cluster can make in its life, since the managers use no ID twice. The store takes an ID's top bit.
const MaxChainIDs = 1 << 15

// Range is the slots from First to Last, with both.
type Range struct {
	First Slot `json:"first"`
	Last  Slot `json:"last"`
}

// Has reports whether the slot is in the range.
func (r Range) Has(s Slot) bool { return r.First <= s && s <= r.Last }

// Len returns the number of slots.
func (r Range) Len() int { return int(r.Last) - int(r.First) + 1 }

func (r Range) String() string { return fmt.Sprintf("%d-%d", r.First, r.Last) }

// NoSlots is the empty Range.
var NoSlots = Range{First: 1, Last: 0}

// Intersect returns the slots that are in both ranges.
func (r Range) Intersect(o Range) Range {
	if both := (Range{max(r.First, o.First), min(r.Last, o.Last)}); both.Len() > 0 {
		return both
	}
	return NoSlots
}

// Join returns the slots of two ranges that touch. The first may be empty.
func (r Range) Join(o Range) Range {
	if r == NoSlots {
		return o
	}
	return Range{min(r.First, o.First), max(r.Last, o.Last)}
}

// Span returns the least range that has the slots of both. Either may be empty.
func (r Range) Span(o Range) Range {
	if o == NoSlots {
		return r
	}
	return r.Join(o)
}

// Without returns what is left once one end of the range is taken away.
func (r Range) Without(end Range) Range {
	switch end = r.Intersect(end); {
	case end == NoSlots:
		return r
	case end == r:
		return NoSlots
	case end.First == r.First:
		return Range{end.Last + 1, r.Last}
	}
	return Range{r.First, end.First - 1}
}

// Share is a chain and its slots.
type Share struct {
	Chain ChainID `json:"chain"`
	Range
}

// Layout lists the chains that have slots, in the order of their slots. It is empty before `picket init`, and otherwise has every slot once.
type Layout []Share

// NewLayout asks for the slots of each of so many IDs.
func NewLayout(ids int, slotsOf func(ChainID) (Range, bool)) Layout {
	layout := make(Layout, 0, ids)
	for id := range ChainID(ids) {
		if slots, ok := slotsOf(id); ok {
			layout = append(layout, Share{id, slots})
		}
	}
	slices.SortFunc(layout, func(a, b Share) int { return cmp.Compare(a.First, b.First) })
	return layout
}

// Index returns the place of the share that has the slot.
func (l Layout) Index(slot Slot) int {
	i, _ := slices.BinarySearchFunc(l, slot, func(s Share, slot Slot) int { return cmp.Compare(s.Last, slot) })
	return i
}

// ChainOf returns the chain that has the slot.
func (l Layout) ChainOf(slot Slot) ChainID { return l[l.Index(slot)].Chain }

// EvenChain returns the chain that has the slot when a cluster is created with so many.
func EvenChain(slot Slot, chains int) ChainID { return ChainID(int(slot) * chains / SlotCount) }

// EvenSlots returns the slots that a chain has when a cluster is created with so many.
func EvenSlots(id ChainID, chains int) Range {
	start := func(chain int) int { return (chain*SlotCount + chains - 1) / chains }
	return Range{First: Slot(start(int(id))), Last: Slot(start(int(id)+1) - 1)}
}

// Holding is the managers' record of a chain's slots. The zero Holding is that of a chain which no move has
// touched: one that `picket init` made has its even share, and a later one has nothing yet.
type Holding struct {
	Slots *Range `json:"slots,omitempty"`
	// Move is the one that the chain is in, if any, and Epoch that of the last decision about its slots.
	Move  *Move `json:"move,omitempty"`
	Epoch Epoch `json:"epoch,omitempty"`
	// Cancel asks both chains to call the move off, if they still can.
	Cancel bool `json:"cancel,omitempty"`
	// Owed is set in both chains of a move that ended between its release and Acquire, until the target shows that it has the slots' rows.
	Owed Release `json:"owed,omitzero"`
	// Splits tell which of its slots it has been without, and when.
	Splits *Splits `json:"splits,omitempty"`
	// Awaits is set while a new chain waits for its first slots. It names the chain that has them.
	Awaits *Share `json:"awaits,omitempty"`
	// Retired says that the chain has no slots, and will get none. Slots are then its last. Its members stay for a while, to serve its feed.
	Retired bool `json:"retired,omitempty"`
	// Gone says that it has no members any more either. Its gaps stay, for the copies that have yet to return (C9).
	Gone bool `json:"gone,omitempty"`
	// Era is set in a chain that was made after a rebuild, from format 11 on. Its own views are all above this number,
	// and those of any chain that the rebuild missed are below. So every position in a log says which of the two it is of (M12).
	Era Number `json:"era,omitempty"`
}

// Predates reports whether a log that ends here is of a namesake: an earlier chain with the same ID, which a rebuild missed (M12).
// The restore of a lost chain begins its log in view 0, which is of no era.
func (p Position) Predates(era Number) bool { return 0 < p.View && p.View < era }

// MayBeMissed reports whether the chain has gone with no move on record, as an ID has that a split passed over.
// A rebuild may have missed such a chain, and the next may bring it back (M5).
func (h Holding) MayBeMissed() bool { return h.Gone && h.Slots == nil && h.Epoch == 0 }

// Range returns the chain's slots, if it has any.
func (h Holding) Range(id ChainID, s *Settings) (Range, bool) {
	switch {
	case h.Retired:
	case h.Slots != nil:
		return *h.Slots, true
	case int(id) < s.ChainsAtInit():
		return EvenSlots(id, s.ChainsAtInit()), true
	}
	return Range{}, false
}

// SlotsOf returns a chain's slots, if it has any.
func (m *Map) SlotsOf(id ChainID) (Range, bool) {
	if int(id) >= len(m.Chains) {
		return Range{}, false
	}
	return m.Chains[id].outline.Range(id, &m.Settings)
}

// HeirsAreWhole reports whether every chain that has any of a retired chain's last slots is whole, and serves.
func (m *Map) HeirsAreWhole(id ChainID) bool {
	last := m.Chains[id].outline.Slots
	if last == nil {
		return true
	}
	layout := m.Layout()
	return !slices.ContainsFunc(layout[layout.Index(last.First):layout.Index(last.Last)+1], func(heir Share) bool {
		a := m.Chain(heir.Chain)
		return !a.Whole || a.Halted
	})
}

// slotIndex is a layout, and a table that spares each request a search of it. With an entry for each slot, that would not stay in the processor's cache.
type slotIndex struct {
	layout Layout
	// A run is neighbouring slots of one chain.
	starts [SlotCount / 64]uint64 // a bit for the first slot of each run
	before [SlotCount / 64]uint16 // how many bits the earlier words have
	chains []ChainID              // by run
}

// Index makes Layout and ChainOf cheap. It is the last step in building a map. The map before, which may be nil, lends its table if that still holds.
func (m *Map) Index(before *Map) {
	if before != nil && before.index != nil && len(before.released) == 0 && m.SameOutlines(before) {
		m.index = before.index
		return
	}
	layout := NewLayout(len(m.Chains), m.SlotsOf)
	m.index = &slotIndex{layout: layout}
	var table slotTable
	for _, share := range layout {
		table.route(share.Range, share.Chain)
	}
	for _, move := range m.released {
		if int(move.To) < len(m.Chains) && len(m.Chain(move.To).View.Members) > 0 { // If not, the source's members will name its head.
			table.route(move.Slots, move.To)
		}
	}
	m.index.fill(&table)
}

func (x *slotIndex) fill(table *slotTable) {
	for slot, id := range table {
		if slot%64 == 0 {
			x.before[slot/64] = uint16(len(x.chains))
		}
		if slot == 0 || id != table[slot-1] {
			x.starts[slot/64] |= 1 << (slot % 64)
			x.chains = append(x.chains, id)
		}
	}
}

func (x *slotIndex) chainOf(slot Slot) ChainID {
	return x.chains[int(x.before[slot/64])+bits.OnesCount64(x.starts[slot/64]<<(63-slot%64))-1]
}

type slotTable [SlotCount]ChainID

func (t *slotTable) route(slots Range, to ChainID) {
	for slot := slots.First; slot <= slots.Last; slot++ {
		t[slot] = to
	}
}

// Layout returns the chains' slots. The caller must not change it.
func (m *Map) Layout() Layout {
	if m.index != nil {
		return m.index.layout
	}
	return NewLayout(len(m.Chains), m.SlotsOf)
}

// ChainOf returns the chain that has the slot. That is a hint: while slots move, only a chain's own state says what it serves.
func (m *Map) ChainOf(slot Slot) ChainID {
	if m.index != nil {
		return m.index.chainOf(slot % SlotCount)
	}
	return m.Layout().ChainOf(slot)
}
