package wire

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/near"
)

// numberChains takes each range for a chain, though a large cluster lists neighbours with the same nodes as one. It also checks that every slot has one.
func (s *Store) numberChains(ranges []near.Range) error {
	slices.SortFunc(ranges, func(a, b near.Range) int { return cmp.Compare(a.First, b.First) })
	var slot view.Slot
	for chain, r := range ranges {
		for ; r.First <= slot && slot <= r.Last; slot++ {
			s.chainOf[slot] = uint16(chain)
		}
	}
	if slot < view.SlotCount {
		return fmt.Errorf("no node serves slot %d", slot)
	}
	s.chains = len(ranges)
	return nil
}

var errLayout = errors.New("its reply to CLUSTER SLOTS is malformed")

func (s *Store) askLayout(ctx context.Context, addr string) ([]near.Range, error) {
	return s.pages.Fetch(func() ([]near.Range, error) {
		reply, err := s.ask(ctx, addr, "CLUSTER", "SLOTS")
		if err != nil {
			return nil, err
		}
		return s.parseRanges(reply)
	}, func(digests string) (string, []near.Range, error) {
		reply, _ := s.ask(ctx, addr, "PICKET", "SLOTS", digests)
		if len(reply.elements) != 2 {
			return "", nil, near.ErrNoPages
		}
		ranges, err := s.parseRanges(reply.elements[1])
		return reply.elements[0].text, ranges, err
	})
}

func (s *Store) parseRanges(reply tree) ([]near.Range, error) {
	var ranges []near.Range
	for _, row := range reply.elements {
		if len(row.elements) < 3 {
			return nil, errLayout
		}
		first, last := row.elements[0].number, row.elements[1].number
		if first < 0 || last < first || last >= view.SlotCount {
			return nil, errLayout
		}
		r := near.Range{First: view.Slot(first), Last: view.Slot(last)}
		for i, member := range row.elements[2:] {
			if len(member.elements) < 2 {
				return nil, errLayout
			}
			host, port := member.elements[0].text, int(member.elements[1].number)
			if i > 0 && !s.isRedis() {
				port -= int(view.ReplicaPort) // either port serves all, so one connection will do
			}
			r.Members = append(r.Members, near.Member{Addr: net.JoinHostPort(host, strconv.Itoa(port)), Zone: zoneOf(member)})
		}
		ranges = append(ranges, r)
	}
	return ranges, nil
}

// zoneOf looks among the names and values that may follow a node's ID.
func zoneOf(member tree) string {
	if len(member.elements) > 3 {
		for pair := range slices.Chunk(member.elements[3].elements, 2) {
			if len(pair) == 2 && pair[0].text == "availability-zone" {
				return pair[1].text
			}
		}
	}
	return ""
}
