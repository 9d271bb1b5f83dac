package history

// Market is the record of one Probe's transfers. It has a trader on each chain, who starts with
// openingCoins and openingGems, and buys gems from the others. Prices are large random numbers, so a
// trader's coins name the exact set of trades behind them.
type Market struct {
	Trades   []*Trade  `json:"trades"`
	Holdings []Holding `json:"holdings"` // from every replica, once all trades have ended
}

const (
	openingCoins = 1 << 60
	openingGems  = 3 // so few that sellers often lack them, and the buyer is refunded
)

// Trade is a TRANSFER of coins from the buyer, and of gems back. It also leaves a mark with the seller.
type Trade struct {
	ID     string `json:"id"`
	Buyer  int    `json:"buyer"` // a chain, as is the seller
	Seller int    `json:"seller"`
	Coins  int64  `json:"coins"`
	Gems   int64  `json:"gems"`
	// Outcomes has what came of each attempt, and of each time that OUTCOME was asked.
	Outcomes []Outcome `json:"outcomes"`
	Error    string    `json:"error,omitempty"` // the last
	// Unseen says that a replica of the seller's lacked the mark, just after the buyer was told OK.
	Unseen bool `json:"unseen,omitempty"`
}

// Pending is the outcome of a transfer that has begun and not ended.
const Pending Outcome = "pending"

// Holding is what one replica says that a trader has.
type Holding struct {
	Chain int              `json:"chain"`
	Node  string           `json:"node"`
	Coins int64            `json:"coins"`
	Gems  int64            `json:"gems"`
	Marks map[string]int64 `json:"marks"` // how often each trade was delivered here
}

// final returns the trade's first final outcome, or "".
func (t *Trade) final() Outcome {
	for _, o := range t.Outcomes {
		if o.Final() {
			return o
		}
	}
	return ""
}

// mayHaveBegun is false if every attempt certainly had no effect.
func (t *Trade) mayHaveBegun() bool {
	for _, o := range t.Outcomes {
		if !o.Void() {
			return true
		}
	}
	return false
}

// checkMarket holds what the traders have against what they were told.
func checkMarket(findings *Findings, m Market, chains int) {
	var (
		ends    = findings.Claim(Conserved, "every transfer that began has ended, also where its client left")
		steady  = findings.Claim(Conserved, "a transfer's outcome never changes")
		current = findings.Claim(Conserved, "once a transfer is done, the other chain's replicas show it")
		once    = findings.Claim(Conserved, "a transfer that is done was delivered once, and any other not at all")
		exact   = findings.Claim(Conserved, "each replica has exactly the coins and gems that those transfers leave")

		coins, gems = make([]int64, chains), make([]int64, chains)
		sales       = make([][]*Trade, chains)
		tally       = map[Outcome]int{}
	)
	for _, t := range m.Trades {
		final, ended := t.final(), false
		if t.mayHaveBegun() {
			ends.Case(final != "", "%+v", *t)
		}
		for _, o := range t.Outcomes {
			steady.Case(o != Unexpected && (!o.Final() || o == final) && (o != Pending || !ended), "%+v", *t)
			findings.roomy().Case(o != NoSpace, "%+v", *t)
			ended = ended || o.Final()
		}
		if final == OK {
			current.Case(!t.Unseen, "%+v", *t)
			coins[t.Buyer], coins[t.Seller] = coins[t.Buyer]-t.Coins, coins[t.Seller]+t.Coins
			gems[t.Buyer], gems[t.Seller] = gems[t.Buyer]+t.Gems, gems[t.Seller]-t.Gems
		}
		sales[t.Seller] = append(sales[t.Seller], t)
		tally[final]++
	}
	audited := map[int]bool{}
	for _, h := range m.Holdings {
		audited[h.Chain] = true
		for _, t := range sales[h.Chain] {
			once.Case(h.Marks[t.ID] == 1 && t.final() == OK || h.Marks[t.ID] == 0 && t.final() != OK, "%s has %d marks of %+v", h.Node, h.Marks[t.ID], *t)
		}
		wantCoins, wantGems := openingCoins+coins[h.Chain], openingGems+gems[h.Chain]
		exact.Case(h.Coins == wantCoins && h.Gems == wantGems && h.Gems >= 0,
			"on chain %d, %s has %d coins and %d gems, not %d and %d", h.Chain, h.Node, h.Coins, h.Gems, wantCoins, wantGems)
	}
	findings.Claim(Tested, "some transfers were done and some refunded, and every trader was audited").
		Case(tally[OK] > 0 && tally[Refused] > 0 && len(audited) == chains, "%v, and %d of %d were audited", tally, len(audited), chains)
}
