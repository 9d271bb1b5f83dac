package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

const (
	// A short rental lasts from half of shortTerm to one and a half. One in longEvery outlasts the run.
	shortTerm = time.Second
	longTerm  = 24 * time.Hour
	longEvery = 8
	// leastLeeway allows for rounding, and for the nodes' readings of clocks that are right.
	leastLeeway = 10 * time.Millisecond
)

// Rental is a key, or a hash's field, that was given a deadline, and what replicas showed of it afterwards.
type Rental struct {
	Chain view.ChainID `json:"chain"`
	Key   string       `json:"key"`
	Field string       `json:"field,omitempty"`
	// Earliest is when it may go at the soonest, and Due when its time is certainly up.
	Earliest Time     `json:"earliest"`
	Due      Time     `json:"due"`
	Glances  []Glance `json:"glances"` // in order; they do not overlap
	// Overdue says that it was due, and still there when the Probe stopped waiting.
	Overdue bool `json:"overdue,omitempty"`
}

// Glance is one replica's answer to whether a Rental exists.
type Glance struct {
	Node   string `json:"node"`
	Return Time   `json:"return"`
	There  bool   `json:"there"`
}

// renter takes out one rental after another, and watches each around its deadline.
func (p *Probe) renter(ctx context.Context, a *account) {
	for n := 0; rest(ctx, 8*a.pace, nil); n++ {
		long := n%longEvery == 0
		r := p.rent(ctx, a, long)
		if r == nil {
			continue
		}
		a.rentals = append(a.rentals, r)
		for pause := shortTerm / 4; !long && Now() < r.Due.Add(shortTerm/4) && rest(ctx, pause, nil); {
			route := a.currentRoute()
			p.glance(ctx, r, pick(slices.Concat(route.members, route.former)))
			if last := len(r.Glances) - 1; last >= 0 && !r.Glances[last].There {
				p.glance(ctx, r, pick(slices.Concat(route.members, route.former))) // at once, when another replica may lag
				break
			}
		}
	}
}

// rent returns nil unless the rental was granted.
func (p *Probe) rent(ctx context.Context, a *account, long bool) *Rental {
	term, id := shortTerm/2+rand.N(shortTerm), newRequest().ID
	if long {
		term = longTerm
	}
	r := &Rental{Chain: a.chain, Key: a.balanceKey + ":" + id}
	milliseconds := strconv.FormatInt(term.Milliseconds(), 10)
	steps := []string{"5", "SET", r.Key, "1", "PX", milliseconds}
	if rand.IntN(2) == 0 {
		r.Key, r.Field = a.balanceKey+":rentals", id
		steps = []string{"4", "HSET", r.Key, id, "1", "6", "HPEXPIRE", r.Key, milliseconds, "FIELDS", "1", id}
	}
	leeway := leastLeeway + 2*p.config.ClockError + p.config.Leeway
	r.Earliest = Now().Add(term - leeway)
	if _, outcome := p.ask(ctx, a, a.currentRoute().members[0], append([]string{"TXN", r.Key, id}, steps...)); outcome != OK {
		return nil
	}
	r.Due = Now().Add(term + leeway)
	return r
}

// glance records the node's answer, if it gives one. Without one, the rental is taken to be there.
func (p *Probe) glance(ctx context.Context, r *Rental, node string) (answered, there bool) {
	command := []string{"EXISTS", r.Key}
	if r.Field != "" {
		command = []string{"HEXISTS", r.Key, r.Field}
	}
	replies, outcome := p.ask(ctx, p.accounts[r.Chain], node, command)
	if outcome != OK {
		return false, true
	}
	r.Glances = append(r.Glances, Glance{node, Now(), replies[0] != "0"})
	return true, replies[0] != "0"
}

// auditRentals takes a last look at each, and waits for those that are due to go.
func (p *Probe) auditRentals(ctx context.Context, a *account) {
	for _, r := range a.rentals {
		due := Now() > r.Due
		for ; ctx.Err() == nil; rest(ctx, retryPause, nil) {
			answered, there := p.glance(ctx, r, pick(a.currentRoute().members))
			if r.Overdue = due && there; answered && !r.Overdue {
				break
			}
		}
	}
}

func checkRentals(findings *Findings, rentals []*Rental) {
	for _, r := range rentals {
		name := fmt.Sprintf("chain %d, %s %s", r.Chain, r.Key, r.Field)
		gone := slices.IndexFunc(r.Glances, func(g Glance) bool { return !g.There })
		findings.Claim(Recovers, "a key or field goes once its deadline has passed").Case(!r.Overdue, "%s was due at %v", name, r.Due)
		onTime := findings.Claim(Durable, "no key or field goes before its deadline")
		if gone < 0 {
			onTime.Case(true, "")
			continue
		}
		first := r.Glances[gone]
		onTime.Case(first.Return >= r.Earliest, "%s was gone at %s by %v, %v early", name, first.Node, first.Return, r.Earliest.Sub(first.Return))
		for _, g := range r.Glances[gone+1:] {
			findings.Claim(Linearizable, "once a replica has shown a key or field as expired, none shows it again").
				Case(!g.There, "%s was gone at %s by %v, and there at %s at %v", name, first.Node, first.Return, g.Node, g.Return)
		}
	}
}
