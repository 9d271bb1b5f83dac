package history

import (
	"strings"
	"testing"
)

func TestMarketCheckFindsEachFault(t *testing.T) {
	for claim, spoil := range map[string]func(*Market){
		"":                          func(*Market) {},
		"every transfer that began": func(m *Market) { m.Trades[2].Outcomes = []Outcome{Pending} },
		"a transfer's outcome":      func(m *Market) { m.Trades[1].Outcomes = []Outcome{Refused, OK} },
		"once a transfer is done":   func(m *Market) { m.Trades[0].Unseen = true },
		"a transfer that is done":   func(m *Market) { m.Holdings[1].Marks["void"] = 1 },
		"each replica has exactly":  func(m *Market) { m.Holdings[0].Coins -= 20 }, // a refund that never came
		"some transfers were done":  func(m *Market) { m.Holdings = m.Holdings[1:] },
	} {
		m := Market{
			Trades: []*Trade{
				{ID: "done", Seller: 1, Coins: 10, Gems: 1, Outcomes: []Outcome{InDoubt, Pending, OK, OK}},
				{ID: "refused", Seller: 1, Coins: 20, Gems: 4, Outcomes: []Outcome{Refused}},
				{ID: "void", Seller: 1, Coins: 40, Gems: 1, Outcomes: []Outcome{TryAgain}},
			},
			Holdings: []Holding{
				{Coins: openingCoins - 10, Gems: openingGems + 1},
				{Chain: 1, Coins: openingCoins + 10, Gems: openingGems - 1, Marks: map[string]int64{"done": 1}},
			},
		}
		spoil(&m)
		var findings Findings
		checkMarket(&findings, m, 2)
		for _, f := range findings {
			if spoiled := claim != "" && strings.HasPrefix(f.Claim, claim); f.Holds() == spoiled {
				t.Errorf("spoiling %q: %q holds: %t", claim, f.Claim, f.Holds())
			}
		}
	}
}
