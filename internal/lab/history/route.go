package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"

	"github.com/tallow-arcade/picket/internal/view"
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
	var members map[view.Slot][]string
	for i, a := range p.accounts {
		if sights[i] == nil || !a.currentRoute().isOverruledBy(sights[i]) {
			continue
		}
		if members == nil {
			if members, err = p.askMembers(ctx, node); err != nil {
				return
			}
		}
		first := view.EvenSlots(a.chain, len(p.accounts)).First
		if r := a.currentRoute(); r.moved || sights[i].Chain != r.chain {
			for first = view.SlotOf([]byte(a.tag)); first > 0 && members[first] == nil; {
				first--
			}
		}
		a.mu.Lock()
		if a.route.isOverruledBy(sights[i]) && len(members[first]) > 0 {
			a.route = a.route.succeededBy(sights[i], members[first])
		}
		a.mu.Unlock()
	}
}

// askMembers returns each chain's members by its first slot, as CLUSTER SLOTS lists them.
func (p *Probe) askMembers(ctx context.Context, node string) (map[view.Slot][]string, error) {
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
	members := map[view.Slot][]string{}
	for _, item := range ranges {
		// Each is its first slot, its last, and then a host, port and ID for each member.
		parts, _ := item.([]any)
		var first view.Slot
		for i, part := range parts {
			if i == 0 {
				fmt.Sscan(fmt.Sprint(part), &first)
			} else if place, _ := part.([]any); len(place) >= 2 {
				addr := net.JoinHostPort(fmt.Sprint(place[0]), fmt.Sprint(place[1]))
				if len(members[first]) > 0 {
					addr = (view.HeadPort - view.ReplicaPort).At(addr)
				}
				members[first] = append(members[first], addr)
			}
		}
	}
	if len(members) == 0 {
		return nil, fmt.Errorf("%s answered CLUSTER SLOTS with %v", node, replies[0])
	}
	return members, nil
}

func pick[T any](from []T) T { return from[rand.IntN(len(from))] }
