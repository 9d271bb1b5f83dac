package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Player is one player's keys, and the record of every write to them.
type Player struct {
	// Tag starts each of the player's keys, and puts them all in Slot.
	Tag  string
	Slot view.Slot

	number int // among the players of all parts
	chain  int
	// What the player starts with: the first so many of each catalogue.
	opening                       int64
	ownedItems, ownedEntitlements int

	credits, debits money
	units           tally   // all items together
	items           []tally // the catalogue: a little more than the player starts with
	entitlements    []tally // how often each was granted
	saves           []tally // versions
}

// A tally only grows in the store, so the store's value lies between what was
// acknowledged before a read was sent and what was sent before it returned.
// A declined write is taken out of sent again.
type tally struct{ sent, acked atomic.Int32 }

// money is a tally of coins.
type money struct{ sent, acked atomic.Int64 }

// newPlayers returns this part's players, and after them the collectors, if any.
func newPlayers(c Config, store Store) []Player {
	const (
		inventorySpread   = 1.0 // one player in 4,400 reaches 2,000 items from a median of 60
		entitlementMedian = 12
		entitlementSpread = 0.5
	)
	count := (c.Players - c.Part + c.Parts - 1) / c.Parts
	if c.Job == Collectors {
		count += collectors
	}
	players := make([]Player, count)
	random := rand.New(rand.NewPCG(c.Seed, uint64(c.Part)))
	for i := range players {
		p := &players[i]
		p.number = i*c.Parts + c.Part
		p.setTag(fmt.Sprintf("{p%x:%d}", c.Seed, p.number), store)
		// The suffix is random since a slot is a CRC: counting up would favour some of the allowed slots.
		for !c.mayHave(p, store) {
			p.setTag(fmt.Sprintf("{p%x:%d.%x}", c.Seed, p.number, random.Uint32()), store)
		}
		p.opening = 1000 + random.Int64N(19_000)
		p.ownedItems = min(logNormal(c.InventoryMedian, inventorySpread, p.number, math.Phi), c.InventoryMax)
		p.ownedEntitlements = logNormal(entitlementMedian, entitlementSpread, p.number, math.Sqrt2)
		// Purchases stay within the catalogue, so no run is long enough to change the sizes much.
		catalogue := min(p.ownedItems+p.ownedItems/50+1, c.InventoryMax)
		if p.number >= c.Players {
			p.ownedItems = collectorItems + (p.number-c.Players)*collectorStep
			catalogue = p.ownedItems + p.ownedItems/50
		}
		p.items = make([]tally, catalogue)
		p.entitlements = make([]tally, p.ownedEntitlements+1)
		if c.SaveBytes > 0 {
			p.saves = make([]tally, 4+p.number%2)
		}
	}
	return players
}

func (p *Player) setTag(tag string, store Store) {
	p.Tag, p.Slot = tag, view.SlotOf([]byte(tag))
	p.chain = store.ChainOf(p.Slot)
}

func (c *Config) mayHave(p *Player, store Store) bool {
	if c.OwnCell {
		hasIt := func(run view.Range) bool { return run.Has(p.Slot) }
		return c.owns(slices.IndexFunc(c.Cells, func(runs []view.Range) bool { return slices.ContainsFunc(runs, hasIt) }), len(c.Cells))
	}
	return !c.OwnChains || c.owns(p.chain, store.Chains())
}

// owns deals the chains, or the cells, out among the parts. If there are fewer chains than parts, parts share one.
func (c Config) owns(chain, chains int) bool {
	owners := min(c.Parts, chains)
	return chain%owners == c.Part%owners
}

// logNormal returns a size for the nth player. It steps through the quantiles by
// an irrational stride rather than at random: the most popular player alone is
// 3% of the traffic, and its luck would otherwise set one run apart from the next.
func logNormal(median int, spread float64, n int, stride float64) int {
	_, quantile := math.Modf(0.5 + float64(n)*stride)
	deviations := math.Sqrt2 * math.Erfinv(2*quantile-1)
	return max(1, int(math.Round(float64(median)*math.Exp(spread*deviations))))
}

// enrolment lists the writes that make the player.
func (p *Player) enrolment() []*Op {
	const itemsPerWrite = 1000
	ops := []*Op{{Kind: Enrol, Player: p, Amount: p.opening, Count: p.ownedEntitlements}}
	for first := 0; first < p.ownedItems; first += itemsPerWrite {
		ops = append(ops, &Op{Kind: Stock, Player: p, Item: first, Count: min(itemsPerWrite, p.ownedItems-first)})
	}
	for save := range p.saves {
		version, _ := p.claimSave(save)
		ops = append(ops, &Op{Kind: WriteSave, Player: p, Save: save, version: version})
	}
	return ops
}

// audit lists the reads that cover all of the player's data. With no write in
// flight, each tally has only one value left, and the usual checks are exact.
func (p *Player) audit() []*Op {
	ops := []*Op{{Kind: ReadWallet, Player: p}, {Kind: ReadInventory, Player: p}, {Kind: ReadEntitlements, Player: p}}
	for save := range p.saves {
		ops = append(ops, &Op{Kind: ReadSave, Player: p, Save: save})
	}
	return ops
}

// claimSave returns the next version of a save, unless a write of it is open.
// Two open writes could land in either order, and its version would not be a tally.
func (p *Player) claimSave(save int) (version int32, ok bool) {
	last := p.saves[save].acked.Load()
	return last + 1, p.saves[save].sent.CompareAndSwap(last, last+1)
}
