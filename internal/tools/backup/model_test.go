package backup_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "of the random restores")
	seeds     = flag.Uint64("seeds", 5, "how many random restores to try")
)

// payment gives each of its payees the same sum.
type payment struct {
	id, payer string
	payees    []string
	sum       int64
}

func (p payment) transfer() *client.Transfer {
	transfer := client.NewTransferWithID(p.payer, p.id)
	for _, payee := range p.payees {
		transfer.Give(p.payer, payee, p.sum)
	}
	return transfer
}

// market is a shop, and a model of it in which nothing is ever lost.
type market struct {
	*shop
	random   *rand.Rand
	coins    map[string]int64
	payments []payment
	chains   int
}

func (m *market) pay() {
	for range 25 {
		wallets := slices.Sorted(maps.Keys(m.coins))
		m.random.Shuffle(len(wallets), func(i, j int) { wallets[i], wallets[j] = wallets[j], wallets[i] })
		p := payment{fmt.Sprint("payment-", len(m.payments)), wallets[0], wallets[1 : 2+m.random.IntN(3)], 1 + m.random.Int64N(1000)}
		must(m.t, m.store.Transfer(clustertest.Context(m.t), p.transfer()))
		m.payments = append(m.payments, p)
		for _, payee := range p.payees {
			m.coins[p.payer] -= p.sum
			m.coins[payee] += p.sum
		}
	}
}

// payAndMove splits or merges chains up to so many times, with payments before and after each.
func (m *market) payAndMove(most int) {
	m.pay()
	for range m.random.IntN(most + 1) {
		m.chains = 1 + (m.chains+m.random.IntN(2))%3
		m.t.Log("the layout becomes", m.reshape(m.chains, func() {}).Layout())
		m.pay()
	}
}

// loseAnyChain passes over a chain whose nodes hold the only copies of a retired chain's feed, since that would be two losses.
func (m *market) loseAnyChain() view.Share {
	m.awaitOwnNodes()
	status := m.reshape(m.chains, func() {})
	for _, i := range m.random.Perm(m.chains) {
		share := status.Layout()[i]
		elsewhere := func(node string) bool { return !slices.Contains(status.Chain(share.Chain).Members, node) }
		if !slices.ContainsFunc(status.Slotless, func(retired control.ChainStatus) bool { return !slices.ContainsFunc(retired.Members, elsewhere) }) {
			m.loseOnly(share.Chain)
			return share
		}
	}
	m.t.Fatal("no chain can be lost alone")
	return view.Share{}
}

// compensate makes each listed half and part again, as an operator would from the shop's own records.
func (m *market) compensate(mended *backup.Mended, restored view.Range) {
	add := func(wallet string, sum int64) {
		m.commit(client.NewTxnWithID(fmt.Sprint("remedy-", m.random.Uint64())).IncrBy(wallet, sum))
	}
	recordOf := func(id string) payment {
		return m.payments[slices.IndexFunc(m.payments, func(p payment) bool { return p.id == id })]
	}
	paid := map[string]bool{}
	payOne := func(p payment, matches func(payee string, slot view.Slot) bool) {
		i := slices.IndexFunc(p.payees, func(payee string) bool { return !paid[p.id+payee] && matches(payee, view.SlotOf([]byte(payee))) })
		if i < 0 {
			m.t.Fatalf("%+v has a line for no payee", p)
		}
		paid[p.id+p.payees[i]] = true
		add(p.payees[i], p.sum)
	}
	for _, part := range mended.Unpaid {
		p := recordOf(part.ID)
		add(p.payer, -p.sum)
		payOne(p, func(_ string, slot view.Slot) bool { return slot == part.Slot })
	}
	for _, c := range mended.Crossings {
		switch p := recordOf(c.ID); c.Undone {
		case "home":
			add(p.payer, -p.sum)
		case "away":
			payOne(p, func(payee string, slot view.Slot) bool {
				return restored.Has(slot) && (c.Steps == "" || strings.Contains(c.Steps, payee))
			})
		default:
			m.t.Errorf("it lists %+v", c)
		}
	}
}

// expectFeedRebuilds compares a restored chain's wallets with what its feed leaves them as.
func (m *market) expectFeedRebuilds(restored view.Share, mayRefuse bool) {
	cursors, err := m.store.Cursors(clustertest.Context(m.t), client.Newest)
	must(m.t, err)
	cursors = slices.Repeat([]client.Cursor{client.End}, len(cursors))
	cursors[restored.Chain] = client.Oldest
	fed, caughtUp := map[string]string{}, errors.New("caught up")
	err = m.store.Follow(clustertest.Context(m.t), cursors, func(page client.Page) error {
		if page.Chain != int(restored.Chain) {
			return nil
		}
		for _, entry := range page.Entries {
			for _, change := range entry.Changes {
				if _, isWallet := m.coins[change.Key]; isWallet && change.Command == "SET" {
					fed[change.Key] = change.Args[0]
				}
			}
		}
		if page.Behind == 0 {
			return caughtUp
		}
		return nil
	})
	want := map[string]string{}
	for wallet, coins := range m.coins {
		if restored.Has(view.SlotOf([]byte(wallet))) {
			want[wallet] = fmt.Sprint(coins)
		}
	}
	if refused := mayRefuse && errors.Is(err, client.ErrBadCursor); !refused && !(errors.Is(err, caughtUp) && maps.Equal(fed, want)) {
		m.t.Errorf("the feed leaves %v, and not %v: %v", fed, want, err)
	}
}

// B4, B8, B9 and B11. Once just the listed lines are put right and every request is repeated, it is as if nothing had been lost.
//
//ci:long
func TestMoneyAddsUpAfterRandomMovesAndALoss(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			firstChains := 1 + random.IntN(3)
			const nodes = 7 // Each chain that is ever made gets its own.
			m := &market{shop: start(t, unreplicated(nodes, firstChains)), random: random, coins: map[string]int64{}, chains: firstChains}
			for player := range 24 {
				m.coins[key(player, "coins")] = 1_000_000
				m.commit(client.NewTxn().Set(key(player, "coins"), "1000000"))
			}
			m.payAndMove(1)
			dir := t.TempDir()
			if random.IntN(3) == 0 {
				dir = m.backUp()
				t.Log("a backup is taken")
			} else {
				a := m.startRounds(m.options(), dir)
				m.pay()
				for _, share := range m.reshape(m.chains, func() {}).Layout() {
					m.awaitRound(dir, share.Chain, "{any}")
				}
				a.stop()
				t.Log("an archive ends with recent changes")
			}
			m.payAndMove(2)

			doomed := m.loseAnyChain()
			mended, err := backup.RestoreChain(clustertest.Context(t), m.options(), dir, doomed.Chain, nil)
			must(t, err)
			t.Log("the restore of", doomed, "lists", len(mended.Crossings), "halves and", len(mended.Unpaid), "unpaid parts")
			m.compensate(mended, doomed.Range)
			for _, p := range m.payments {
				must(t, m.store.Transfer(clustertest.Context(t), p.transfer()))
			}
			for wallet, coins := range m.coins {
				m.expectNumber(wallet, coins)
			}
			m.expectFeedRebuilds(doomed, int(doomed.Chain) >= firstChains)
		})
	}
}
