package sim

import (
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/node/courier"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// Gifts are the transfers of the story of splits and merges (T8, S2). Their requests and deliveries go to every chain,
// and are repeated long afterwards, when their slots have moved.

type gift struct {
	id, from, to string
	payee        string // gets one coin, if there is one
	coins        int
	text         string
	done         bool // a client was told so
}

const (
	maxGifts   = 24
	firstCoins = 1000
)

var givers = []string{"{a}", "{b}", "{c}", "{d}"} // one in each quarter of the slots

func (m *moves) keepGiving() {
	if m.nemesis.over {
		return
	}
	m.after(m.upTo(300*ms), m.keepGiving)
	if len(m.gifts) == 0 || len(m.gifts) < maxGifts && m.chance(0.4) {
		pair := m.rand.Perm(len(givers))
		g := &gift{id: fmt.Sprint("gift", len(m.gifts)), from: givers[pair[0]], to: givers[pair[1]], coins: 1 + m.rand.IntN(30)}
		g.text = fmt.Sprintf("TRANSFER %[1]s %[3]s NOWAIT "+m.firstSteps(g.coins), g.from, g.to, g.id, g.coins)
		if m.hasPayees() {
			g.payee = givers[pair[2]]
			g.text += fmt.Sprintf(" 4 GIVE %s:coins %s:coins 1", g.from, g.payee)
		}
		m.gifts = append(m.gifts, g)
	}
	g := oneOf(m.world, m.gifts[len(m.gifts)-1], oneOf(m.world, m.gifts...))
	mint := fmt.Sprintf("TXN %s mint 3 INCRBY %[1]s:coins %d 3 INCRBY %[1]s:minted %d", g.from, firstCoins)
	m.sendToHeads(func() *command.Request { return parse(mint) }, func([]byte) {
		m.sendToHeads(func() *command.Request { return parse(g.text) }, func(reply []byte) { g.done = g.done || string(reply) == "+DONE\r\n" })
	})
}

// carryGifts stands in for a head's courier. It starts afresh each time, as a new head would.
func (m *moves) carryGifts(r *replica) {
	ticket, serving := r.logic.Gate().Admit([][]byte{}, chain.JustNow)
	if r.place() != 0 || !serving || !r.logic.Gate().Confirm(r.time(), ticket) {
		return
	}
	queue := courier.NewQueue(r.oracle.id, r.latest.Settings.ChainsAtInit())
	queue.ChainOf = r.latest.ChainOf
	for _, d := range queue.Start(r.stored().open()) {
		words := queue.Request(d)
		delivery := func() *command.Request {
			request := new(command.Request)
			if err := request.Parse(words); err != nil {
				panic(err)
			}
			return request
		}
		m.after(m.upTo(m.leases(5)), func() { m.sendToHeads(delivery, func([]byte) {}) })
		m.sendToHeads(delivery, func(reply []byte) {
			if settlement, err := d.Parcel.Settlement(reply); err == nil && r.node.replica(r.oracle.id) == r {
				r.giveTo(settlement, func([]byte) {})
			}
		})
	}
}

func (m *moves) sendToHeads(request func() *command.Request, answered func(reply []byte)) {
	for _, o := range m.chains {
		for _, r := range o.replicas {
			if r.place() == 0 {
				r.giveTo(request(), answered)
			}
		}
	}
}

func (r *replica) giveTo(request *command.Request, answered func(reply []byte)) {
	r.after(r.hop(), func() {
		r.logic.Write(r.time(), chain.TransferWrite{Write: &giftWrite{at: r, request: request, answered: answered}, At: request.Slot(), Begins: request.IsTransfer()})
		r.inspect()
	})
}

// giftWrite is a chain.Write.
type giftWrite struct {
	at       *replica
	request  *command.Request
	reply    []byte
	answered func([]byte)
}

func (w *giftWrite) Execute(state kv.Reader, turn kv.Turn) (effects kv.Batch) {
	effects, w.reply = w.request.Execute(state, turn, command.RESP2, nil)
	return effects
}

func (w *giftWrite) Done(err error) {
	if err == nil {
		w.at.world.after(w.at.hop(), func() { w.answered(w.reply) })
	}
}

// checkGifts follows the end of the moves. It waits for every transfer to be settled, and then counts each giver's coins.
func (m *moves) checkGifts() {
	unsettled := func(o *oracle) bool { return command.HasTransfersFrom(o.state, view.EvenSlots(0, 1)) }
	if !m.runUntil(resumeWithin, func() bool { return !slices.ContainsFunc(m.chains, unsettled) }) {
		m.fail(TransfersEnd, "chain %d still has one", slices.IndexFunc(m.chains, unsettled))
	}
	committed := func(format string, args ...any) int {
		request := parse(fmt.Sprintf(format, args...))
		owner := m.chains[m.manager.state.Layout().ChainOf(request.Slot())]
		return number(request.Read(owner.state, kv.Timestamp(0), command.RESP2, nil))
	}
	gained := map[string]int{}
	for _, g := range m.gifts {
		times := committed("HGET %s:marks %s", g.to, g.id)
		if times > 1 || g.done && times == 0 {
			m.fail(AtMostOnce, "%+v was delivered %d times", g, times)
		}
		gained[g.to] += times * g.coins
		gained[g.from] -= times * g.coins
		if g.payee != "" {
			gained[g.payee] += times
			gained[g.from] -= times
		}
	}
	for _, tag := range givers {
		if coins, minted := committed("GET %s:coins", tag), committed("GET %s:minted", tag); minted > firstCoins || coins != minted+gained[tag] {
			m.fail(AtMostOnce, "%s has %d coins, after minting %d and gaining %d", tag, coins, minted, gained[tag])
		}
	}
}
