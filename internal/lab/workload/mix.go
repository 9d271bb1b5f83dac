package workload

import (
	"math"
	"math/rand/v2"
	"sort"
	"time"
)

// popularity draws this part's players by Zipf's law over the players of all
// parts. The standard library's Zipf needs an exponent above 1.
type popularity struct {
	cumulative []float64
	share      float64 // of all traffic, that goes to this part's players
	shift      time.Duration
}

func newPopularity(c Config) popularity {
	p := popularity{shift: c.HotShift}
	var mine, all float64
	for rank := range c.activePlayers() {
		weight := math.Pow(float64(rank+1), -c.Zipf)
		all += weight
		if rank%c.Parts == c.Part {
			mine += weight
			p.cumulative = append(p.cumulative, mine)
		}
	}
	p.share = mine / all
	return p
}

// player returns an index into the part's players.
func (p popularity) player(random *rand.Rand, now time.Duration) int {
	n := len(p.cumulative)
	rank := sort.SearchFloat64s(p.cumulative, random.Float64()*p.cumulative[n-1])
	if p.shift == 0 {
		return rank
	}
	_, turn := math.Modf(float64(now/p.shift) * math.Phi) // far from every recent hot set
	return (rank + int(turn*float64(n))) % n
}

// choose decides who does what next. It leaves no trace, so the operation may still be dropped.
func (w *Workload) choose(op *Op, random *rand.Rand, due time.Duration) {
	p := &w.players[w.draw.player(random, due)]
	*op = Op{Player: p, due: due}
	percent := random.IntN(100)
	saves := len(p.saves) > 0 // without any, the wallet gets their share
	if random.Float64()*(w.config.ReadsPerWrite+1) >= 1 {
		switch {
		case percent < 35 || percent >= 35+25+20+12 && !saves:
			op.Kind = ReadWallet
		case percent < 35+25:
			op.Kind, op.Entitlement = ReadEntitlement, random.IntN(len(p.entitlements))
		case percent < 35+25+20:
			op.Kind, op.Item = ReadItem, random.IntN(len(p.items))
		case percent < 35+25+20+12:
			op.Kind = ReadInventory
		default:
			op.Kind, op.Save = ReadSave, random.IntN(len(p.saves))
		}
		return
	}
	// Players earn a little more than they spend (200 coins a write against 175), so declines stay rare.
	switch {
	case percent < 70:
		op.Kind, op.Amount = Purchase, 10+random.Int64N(481)
		op.Item, op.Entitlement = random.IntN(len(p.items)), random.IntN(len(p.entitlements))
	case percent < 70+20 || !saves:
		op.Kind, op.Amount = Credit, 500+random.Int64N(1001)
	default:
		op.Kind, op.Save = WriteSave, random.IntN(len(p.saves))
	}
	op.twice = random.IntN(100) < w.config.RepeatPercent
}

// claim finds a WriteSave a save that is not being written. If its own is, someone
// else saves in its place. If many are, as when some chains refuse writes, the
// player gets a credit instead, so that the chain is sent a write all the same.
func (w *Workload) claim(op *Op, random *rand.Rand) {
	const tries = 8
	if op.Kind != WriteSave {
		return
	}
	first := op.Player
	for range tries {
		var ok bool
		if op.version, ok = op.Player.claimSave(op.Save); ok {
			return
		}
		op.Player = &w.players[w.draw.player(random, op.due)]
		op.Save = random.IntN(len(op.Player.saves))
	}
	*op = Op{Player: first, Kind: Credit, Amount: 500, due: op.due, sent: op.sent, twice: op.twice}
}
