package backup_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// B4 and B10. If the lists are whole, putting them right and repeating every request is as if nothing had been lost.
// If they cannot be, no repeat reaches the chain that was not lost.
//
//ci:long
func TestMoneyAddsUpAfterTwoChainsAreLostAtOnce(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 2))
			firstChains := 2 + random.IntN(2)
			m := &market{shop: start(t, unreplicated(3, firstChains)), random: random, coins: map[string]int64{}, chains: firstChains}
			for player := range 24 {
				m.coins[key(player, "coins")] = 1_000_000
				m.commit(client.NewTxn().Set(key(player, "coins"), "1000000"))
			}
			m.pay()
			dir, splitsLate := t.TempDir(), random.IntN(2) == 0
			if !splitsLate {
				m.reshape(3, func() {})
			}
			if random.IntN(3) == 0 {
				dir = m.backUp()
			} else {
				a := m.startRounds(m.options(), dir)
				m.pay()
				m.awaitRound(dir, 0, "{any}") // The chains' recent changes may end at different payments.
				m.pay()
				a.stop()
			}
			m.pay()
			layout := m.reshape(3, func() {}).Layout()
			m.pay()

			spared := layout[random.IntN(3)]
			var doomed []view.ChainID
			for _, share := range layout {
				if share != spared {
					doomed = append(doomed, share.Chain)
				}
			}
			m.loseOnly(doomed...)
			options := m.options()
			options.Parallel = 2
			all, err := backup.RestoreChains(clustertest.Context(t), options, dir, doomed, nil)
			if options.Partial = err != nil && splitsLate && firstChains == 2 && strings.Contains(err.Error(), "give --partial"); options.Partial {
				all, err = backup.RestoreChains(clustertest.Context(t), options, dir, doomed, nil)
			}
			must(t, err)
			for _, mended := range all {
				t.Log("chain", mended.Chain, "lists", len(mended.Crossings), "halves and", len(mended.Unpaid), "unpaid parts, and lacks:", mended.Unlisted)
				if (mended.Unlisted != nil) != options.Partial && strings.Contains(fmt.Sprint(all[0].Unlisted, all[1].Unlisted), "slots have moved") {
					t.Errorf("the list of chain %d passes for whole, though the other chain has lost more than it knows", mended.Chain)
				}
				if !options.Partial {
					m.compensate(mended, layout[slices.IndexFunc(layout, func(s view.Share) bool { return s.Chain == mended.Chain })].Range)
				}
			}
			want := map[string]int64{}
			for wallet, coins := range m.coins {
				if !options.Partial || spared.Has(view.SlotOf([]byte(wallet))) {
					want[wallet] = coins
				}
			}
			for _, p := range m.payments {
				if err := m.store.Transfer(clustertest.Context(t), p.transfer()); !options.Partial || !errors.Is(err, client.ErrIDExpired) {
					must(t, err)
				}
			}
			for wallet, coins := range want {
				m.expectNumber(wallet, coins)
			}
		})
	}
}
