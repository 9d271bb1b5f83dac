package store

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// players makes the effects and reads that the store workload causes on one
// node, with keys and fields shaped like those of package command.
type players struct {
	*rand.Rand
	count, chains int
	items         []int // in each player's inventory
	blob          []byte
	requests      uint64
	key, field    []byte
}

const (
	wallet = iota
	inventory
	entitlements
	firstSave

	entitlementsEach = 12
)

func newPlayers(count, chains, medianItems int) *players {
	p := &players{Rand: rand.New(rand.NewPCG(1, 2)), count: count, chains: chains, blob: noise(0, 1<<20)}
	for range count {
		p.items = append(p.items, 1+int(float64(medianItems)*min(math.Exp(p.NormFloat64()), 33)))
	}
	p.Rand = rand.New(rand.NewPCG(rand.Uint64(), 0))
	return p
}

// draw follows Zipf 0.8, by its continuous approximation. Other players are popular every 10 s.
func (p *players) draw(now time.Time) int {
	x := 1 + p.Float64()*(math.Pow(float64(p.count+1), 0.2)-1)
	return (int(x*x*x*x*x) + int(now.Unix()/10%1000)*618_033) % p.count
}

func (p *players) chain(player int) view.ChainID { return view.ChainID(player % p.chains) }

func (p *players) keyOf(player, kind int) []byte {
	p.key = binary.BigEndian.AppendUint16(append(p.key[:0], kv.SpaceData), uint16(player*40503)>>2)
	p.key = binary.BigEndian.AppendUint32(p.key, uint32(player*8+kind)*2654435761)
	p.key = strconv.AppendInt(append(p.key, "{p:"...), int64(player), 10)
	p.key = append(p.key, [...]string{"}:wallet", "}:inventory", "}:entitlements", "}:save:0", "}:save:1", "}:save:2", "}:save:3", "}:save:4"}[kind]...)
	return p.key
}

func (p *players) member(n int) []byte {
	p.field = binary.BigEndian.AppendUint32(p.field[:0], 'h'<<24|uint32(n)*2654435761>>8)
	p.field = strconv.AppendInt(append(p.field, "item-"...), int64(n), 10)
	return p.field
}

func (p *players) bytes(n int) []byte { return p.blob[p.IntN(len(p.blob)-n):][:n] }

func saves(player int) int { return 4 + player%2 }

func (p *players) put(b *kv.Batch, player, kind int, field []byte, size int) {
	b.Add(kv.Op{Kind: kv.Put, Key: p.keyOf(player, kind), Field: field, Value: p.bytes(size)})
}

func (p *players) create(player int) (b kv.Batch) {
	p.put(&b, player, wallet, nil, 8)
	p.put(&b, player, inventory, nil, 2)
	for i := range p.items[player] {
		p.put(&b, player, inventory, p.member(i), 2)
	}
	p.put(&b, player, entitlements, nil, 2)
	for i := range entitlementsEach {
		p.put(&b, player, entitlements, p.member(i), 0)
	}
	for i := range saves(player) {
		p.put(&b, player, firstSave+i, nil, *saveFlag)
	}
	return b
}

// write returns a purchase, a credit or a save, and the key of its request ID.
func (p *players) write(player int) (b kv.Batch, request []byte) {
	switch kind := p.IntN(10); {
	case kind < 7:
		b = make(kv.Batch, 0, 256)
		p.put(&b, player, wallet, nil, 8)
		p.put(&b, player, inventory, p.member(p.IntN(p.items[player])), 2)
		p.put(&b, player, entitlements, p.member(p.IntN(entitlementsEach)), 0)
	case kind < 9:
		b = make(kv.Batch, 0, 128)
		p.put(&b, player, wallet, nil, 8)
	default:
		b = make(kv.Batch, 0, 200+*saveFlag)
		p.put(&b, player, firstSave+p.IntN(saves(player)), nil, *saveFlag)
	}
	p.requests++
	p.key = append(binary.BigEndian.AppendUint64(append(p.key[:0], kv.SpaceTimed), p.requests), p.bytes(10)...)
	b.Add(kv.Op{Kind: kv.Put, Key: p.key, Value: p.bytes(30)})
	return b, p.key
}

// read does one read of the mix, and reports whether it found what must be there.
func (p *players) read(r kv.Reader, player int) (found bool) {
	switch kind := p.IntN(100); {
	case kind < 35:
		_, found = r.Get(p.keyOf(player, wallet), nil)
	case kind < 60:
		_, found = r.Get(p.keyOf(player, entitlements), p.member(p.IntN(entitlementsEach)))
	case kind < 80:
		_, found = r.Get(p.keyOf(player, inventory), p.member(p.IntN(p.items[player])))
	case kind < 92:
		n := 0 // a larger inventory is read a page at a time
		r.Fields(p.keyOf(player, inventory), nil, func(_, _ []byte) bool { n++; return n <= 2000 })
		found = n == 1+min(p.items[player], 2000)
	default:
		_, found = r.Get(p.keyOf(player, firstSave+p.IntN(saves(player))), nil)
	}
	return found
}
