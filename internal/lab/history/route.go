package history

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// route is where a chain is, and where it was.
type route struct {
	chain   view.ChainID // differs from the account's own once its slot has moved
	moved   bool         // it has, and CLUSTER SLOTS may have been behind the chain's number
	view    view.Number
	members []string // head first
	deposed []string // its last few heads before this one
	former  []string // its last few members that have left
}

const remembered = 2

func (r route) succeededBy(seen *Sight, members []string) route {
	remember := func(old, candidates, current []string) []string {
		gone := slices.DeleteFunc(slices.Concat(old, candidates), func(node string) bool { return slices.Contains(current, node) })
		return gone[max(0, len(gone)-remembered):]
	}
	return route{seen.Chain, r.moved || seen.Chain != r.chain, seen.View, members, remember(r.deposed, r.members[:1], members[:1]), remember(r.former, r.members, members)}
}

func (r route) isOverruledBy(seen *Sight) bool {
	return seen.Chain != r.chain || seen.View > r.view || r.moved && seen.View == r.view
}

// doubtRoute lets the next node that is asked overrule the route, if the head has disowned it.
func (a *account) doubtRoute(moved Op) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if moved.Node == a.route.members[0] || moved.Kind == Audit {
		a.route.view = 0
	}
}

// Look asks a node about every chain at once. A Sight is nil where the node knows no view.
func (p *Probe) Look(ctx context.Context, node string) ([]*Sight, error) {
	c, err := p.borrow(ctx, node)
	if err != nil {
		return nil, err
	}
	commands := make([][]string, len(p.accounts))
	for i, a := range p.accounts {
		commands[i] = a.viewCommand()
	}
	replies, err := c.do(commands...)
	sights := make([]*Sight, len(replies))
	for i, reply := range replies {
		sights[i] = parseSight(c, reply)
	}
	p.giveBack(node, c, err)
	return sights, err
}

// reroute learns from one node, chosen at random, of any view newer than ours.
func (p *Probe) reroute(ctx context.Context) {
	node := pick(p.config.Seeds)
	if rand.IntN(2) == 0 {
		node = pick(pick(p.accounts).currentRoute().members)
	}
	// The numbers come first, so that the members are at least as new.
	sights, err := p.Look(ctx, node)
	if err != nil {
		return
	}
	var members slotMembers
	for i, a := range p.accounts {
		if sights[i] == nil || !a.currentRoute().isOverruledBy(sights[i]) {
			continue
		}
		if members == nil {
			if members, err = p.askMembers(ctx, node); err != nil {
				return
			}
		}
		listed := members.of(view.SlotOf([]byte(a.tag)))
		a.mu.Lock()
		if a.route.isOverruledBy(sights[i]) && len(listed) > 0 {
			a.route = a.route.succeededBy(sights[i], listed)
		}
		a.mu.Unlock()
	}
}

// askEvenLayout returns the layout that `picket init` gives as many chains as the node knows of.
// CLUSTER SLOTS would not do, since it may list several chains as one.
func (p *Probe) askEvenLayout(ctx context.Context, node string) (view.Layout, error) {
	c, err := p.borrow(ctx, node)
	if err != nil {
		return nil, err
	}
	replies, err := c.do([]string{"INFO", "picket"})
	p.giveBack(node, c, err)
	if err != nil {
		return nil, err
	}
	_, field, _ := strings.Cut(fmt.Sprint(replies[0]), "picket_chains:")
	var chains int
	if _, err := fmt.Sscan(field, &chains); err != nil {
		return nil, fmt.Errorf("%s answered INFO with %v", node, replies[0])
	}
	return view.NewLayout(chains, func(id view.ChainID) (view.Range, bool) { return view.EvenSlots(id, chains), true }), nil
}

// slotMembers is a reply to CLUSTER SLOTS, in the order of its slots.
type slotMembers []rangeMembers

type rangeMembers struct {
	view.Range
	addrs []string // head first
}

// of returns nil for a slot that is not listed.
func (s slotMembers) of(slot view.Slot) []string {
	i, _ := slices.BinarySearchFunc(s, slot, func(r rangeMembers, slot view.Slot) int { return cmp.Compare(r.Last, slot) })
	if i == len(s) || !s[i].Has(slot) {
		return nil
	}
	return s[i].addrs
}

func (p *Probe) askMembers(ctx context.Context, node string) (slotMembers, error) {
	c, err := p.borrow(ctx, node)
	if err != nil {
		return nil, err
	}
	replies, err := c.do([]string{"CLUSTER", "SLOTS"})
	p.giveBack(node, c, err)
	if err != nil {
		return nil, err
	}
	ranges, _ := replies[0].([]any)
	var members slotMembers
	for _, item := range ranges {
		// Each is its first slot, its last, and then a host, port and ID for each member.
		parts, _ := item.([]any)
		var listed rangeMembers
		for i, part := range parts {
			if i == 0 {
				fmt.Sscan(fmt.Sprint(part), &listed.First)
			} else if i == 1 {
				fmt.Sscan(fmt.Sprint(part), &listed.Last)
			} else if place, _ := part.([]any); len(place) >= 2 {
				addr := net.JoinHostPort(fmt.Sprint(place[0]), fmt.Sprint(place[1]))
				if len(listed.addrs) > 0 {
					addr = (view.HeadPort - view.ReplicaPort).At(addr)
				}
				listed.addrs = append(listed.addrs, addr)
			}
		}
		members = append(members, listed)
	}
	if len(members) == 0 {
		return nil, fmt.Errorf("%s answered CLUSTER SLOTS with %v", node, replies[0])
	}
	return members, nil
}

func pick[T any](from []T) T { return from[rand.IntN(len(from))] }
