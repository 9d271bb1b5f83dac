package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

type oneChain struct{ Store }

func (oneChain) ChainOf(view.Slot) int { return 0 }

func unloaded(c Config) *Workload {
	return &Workload{config: c, players: newPlayers(c, oneChain{}), draw: newPopularity(c), saves: newSaveMaker(c)}
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > want*tolerance {
		t.Errorf("%s is %g, want %g", what, got, want)
	}
}

func TestPlayersAreAsDocumented(t *testing.T) {
	w := unloaded(DefaultConfig())
	var inventories, catalogues, entitlements []int
	var saves, saveBytes float64
	for i := range w.players {
		p := &w.players[i]
		inventories, catalogues = append(inventories, p.ownedItems), append(catalogues, len(p.items))
		entitlements = append(entitlements, p.ownedEntitlements)
		for save := range p.saves {
			_, body := w.saves.make(p, save, 1)
			saves, saveBytes = saves+1, saveBytes+float64(saveHeaderBytes+len(body))
		}
	}
	median := func(sizes []int) float64 { return float64(slices.Sorted(slices.Values(sizes))[len(sizes)/2]) }
	near(t, "the median inventory", median(inventories), 60, 0)
	near(t, "the median inventory once all is bought", median(catalogues), 60, 0.04)
	near(t, "the largest inventory once all is bought", float64(slices.Max(catalogues)), 2000, 0)
	near(t, "the median entitlement set", median(entitlements), 12, 0)
	near(t, "saves per player", saves/20_000, 4.5, 0)
	near(t, "the mean save", saveBytes/saves, 10_500, 0.01)
}

func TestMixIsAsDocumented(t *testing.T) {
	const draws = 1_000_000
	w, random := unloaded(DefaultConfig()), rand.New(rand.NewPCG(1, 2))
	shares := map[Kind]float64{}
	var op Op
	var twice, first float64
	for range draws {
		w.choose(&op, random, 0)
		shares[op.Kind] += 1.0 / draws
		if op.twice {
			twice += 1.0 / draws
		}
		if op.Player.number == 0 {
			first += 1.0 / draws
		}
	}
	const read, write = 24.0 / 25, 1.0 / 25
	for kind, want := range map[Kind]float64{
		ReadWallet: 0.35 * read, ReadEntitlement: 0.25 * read, ReadItem: 0.20 * read, ReadInventory: 0.12 * read, ReadSave: 0.08 * read,
		Purchase: 0.70 * write, Credit: 0.20 * write, WriteSave: 0.10 * write,
	} {
		near(t, "the share of each "+kind.String(), shares[kind], want, 0.04)
	}
	near(t, "the share sent twice", twice, 0.01*write, 0.15)
	near(t, "the most popular player's share", first, 1/31.8, 0.02) // 31.8 is the sum of n^-0.8 up to 20,000
}

func TestPartsShareTheTraffic(t *testing.T) {
	c := DefaultConfig()
	c.Parts = 7
	var sum float64
	for c.Part = range c.Parts {
		sum += newPopularity(c).share
	}
	near(t, "the parts' shares together", sum, 1, 1e-9)
}

func TestHotSetMoves(t *testing.T) {
	c := DefaultConfig()
	c.Zipf, c.HotShift = 50, time.Second // one player gets everything
	draw, random := newPopularity(c), rand.New(rand.NewPCG(1, 2))
	if first, same, next := draw.player(random, 0), draw.player(random, time.Second-1), draw.player(random, time.Second); first != same || first == next {
		t.Errorf("the hot player went from %d to %d within a period, and to %d after it", first, same, next)
	}
}

func TestIdlePlayersGetNoTraffic(t *testing.T) {
	c := DefaultConfig()
	c.Players, c.IdlePercent, c.HotShift = 1000, 90, time.Second
	draw, random, seen := newPopularity(c), rand.New(rand.NewPCG(1, 2)), map[int]bool{}
	for i := range time.Duration(100_000) {
		seen[draw.player(random, i*time.Millisecond)] = true
	}
	if len(seen) != 100 {
		t.Errorf("%d of 1000 players are active", len(seen))
	}
}
