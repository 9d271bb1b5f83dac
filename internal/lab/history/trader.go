package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// tradePace is how many of an account's writes come to one of its trades, which is three entries.
const tradePace = 4

// A trader's keys name the Probe, since those of one run share their accounts and not their traders.
func (p *Probe) traderKey(chain int, what string) string {
	return p.accounts[chain].tag + ":" + p.name + ":" + what
}

// openTraders gives each trader its opening goods.
func (p *Probe) openTraders(ctx context.Context) {
	p.eachAccount(func(a *account) {
		coins, items := p.traderKey(int(a.chain), "coins"), p.traderKey(int(a.chain), "items")
		p.insistOn(ctx, a, 0, []string{"TXN", coins, "open:" + coins,
			"3", "SET", coins, strconv.Itoa(openingCoins), "4", "HSET", items, "gem", strconv.Itoa(openingGems)})
	})
}

// trader buys gems. Half of its transfers it starts and walks away from, as a game server does that crashes.
func (p *Probe) trader(ctx context.Context, a *account) {
	for rest(ctx, tradePace*p.config.Pace, nil) {
		request, others := newRequest(), len(p.accounts)-1
		t := &Trade{ID: request.ID, Buyer: int(a.chain), Seller: (int(a.chain) + 1 + rand.IntN(others)) % len(p.accounts),
			Coins: max(request.Amount, -request.Amount), Gems: 1 + rand.Int64N(openingGems+1)}
		p.mu.Lock()
		p.market.Trades = append(p.market.Trades, t)
		p.mu.Unlock()

		p.namesake(ctx, a, t.ID)
		waits := rand.IntN(2) == 0
		for try := 0; try == 0 || waits && try < 3 && t.final() == "" && rest(ctx, retryPause, nil); try++ {
			t.note(p.ask(ctx, a, a.currentRoute().members[0], p.transferCommand(t, waits)))
		}
		if t.final() == OK {
			seller := p.accounts[t.Seller]
			replies, outcome := p.ask(ctx, seller, pick(seller.currentRoute().members), []string{"HGET", p.traderKey(t.Seller, "marks"), t.ID})
			t.Unseen = outcome == OK && replies[0] == nil
		}
	}
}

func (p *Probe) transferCommand(t *Trade, waits bool) []string {
	words := []string{"TRANSFER", p.traderKey(t.Buyer, "coins"), t.ID}
	if !waits {
		words = append(words, "NOWAIT")
	}
	// The mark comes first, so that a refusal has something to undo.
	return append(words, "4", "HINCRBY", p.traderKey(t.Seller, "marks"), t.ID, "1",
		"4", "GIVE", p.traderKey(t.Buyer, "coins"), p.traderKey(t.Seller, "coins"), strconv.FormatInt(t.Coins, 10),
		"5", "HGIVE", p.traderKey(t.Seller, "items"), p.traderKey(t.Buyer, "items"), "gem", strconv.FormatInt(t.Gems, 10))
}

// note takes the reply to a TRANSFER, or one to OUTCOME that is not nil.
func (t *Trade) note(replies []any, outcome Outcome) {
	if outcome == OK && replies[0] == "PENDING" {
		outcome = Pending
	} else if outcome == OK && replies[0] != "DONE" {
		outcome = Unexpected
	}
	if outcome != OK && len(replies) > 0 {
		t.Error = fmt.Sprint(replies[0])
	}
	t.Outcomes = append(t.Outcomes, outcome)
}

// ask sends commands to one node. The outcome is that of the first which fails.
func (p *Probe) ask(ctx context.Context, a *account, node string, commands ...[]string) ([]any, Outcome) {
	c, err := p.borrow(ctx, node)
	if err != nil {
		return nil, Unsent
	}
	replies, err := c.do(commands...)
	if p.giveBack(node, c, err); err != nil {
		return nil, Unanswered
	}
	for _, reply := range replies {
		if text, failed := reply.(errorReply); failed {
			prefix, _, _ := strings.Cut(string(text), " ")
			outcome, known := outcomeOfError[prefix]
			if !known {
				outcome = Unexpected
			} else if outcome == Moved {
				a.doubtRoute(Op{Kind: Audit})
			}
			return replies, outcome
		}
	}
	return replies, OK
}

// insistOn is insist for commands that are not recorded as Ops.
func (p *Probe) insistOn(ctx context.Context, a *account, place int, commands ...[]string) (replies []any, outcome Outcome) {
	for {
		members := a.currentRoute().members
		replies, outcome = p.ask(ctx, a, members[min(place, len(members)-1)], commands...)
		if outcome.Final() || outcome == Unexpected || !rest(ctx, retryPause, nil) {
			return replies, outcome
		}
	}
}

// closeMarket learns how every trade ended, and then what each trader has. It only asks, so that the store
// has to finish the trades by itself. Just those that it has never heard of are sent again, since they may yet arrive.
func (p *Probe) closeMarket(ctx context.Context) {
	byBuyer := make([][]*Trade, len(p.accounts))
	for _, t := range p.market.Trades {
		if t.mayHaveBegun() {
			byBuyer[t.Buyer] = append(byBuyer[t.Buyer], t)
		}
	}
	p.eachAccount(func(a *account) {
		for _, t := range byBuyer[a.chain] {
			for pending := true; pending; {
				replies, outcome := p.insistOn(ctx, a, rand.IntN(len(a.currentRoute().members)), []string{"OUTCOME", a.tag, t.ID})
				if outcome == OK && replies[0] == nil && t.final() == "" && !slices.Contains(t.Outcomes, Pending) {
					replies, outcome = p.insistOn(ctx, a, 0, p.transferCommand(t, false))
				}
				t.note(replies, outcome)
				pending = t.Outcomes[len(t.Outcomes)-1] == Pending && rest(ctx, retryPause, nil)
			}
		}
	})
	p.eachAccount(func(a *account) {
		chain := int(a.chain)
		for place, node := range a.currentRoute().members {
			replies, outcome := p.insistOn(ctx, a, place, []string{"GET", p.traderKey(chain, "coins")},
				[]string{"HGET", p.traderKey(chain, "items"), "gem"}, []string{"HGETALL", p.traderKey(chain, "marks")})
			if outcome != OK {
				continue
			}
			number := func(reply any) int64 { n, _ := strconv.ParseInt(fmt.Sprint(reply), 10, 64); return n }
			h := Holding{Chain: chain, Node: node, Coins: number(replies[0]), Gems: number(replies[1]), Marks: map[string]int64{}}
			for id, times := range fields(replies[2]) {
				h.Marks[id] = number(times)
			}
			p.mu.Lock()
			p.market.Holdings = append(p.market.Holdings, h)
			p.mu.Unlock()
		}
	})
}
