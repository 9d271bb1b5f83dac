package redis

import (
	"slices"
	"strconv"
	"strings"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/view"
)

// A roaming tour takes each next master from the client's newest map. It never comes to a head that has left the map, whose
// chains may have passed to masters that it has been to. So every master also gives it each chain that has lately changed heads.

// roams reports whether the client's tours do. Before release 5, node-redis had no tour, and took a cursor for a float.
func (s *Session) roams() bool {
	major, _, _ := strings.Cut(s.libraryVersion, ".")
	release, _ := strconv.Atoi(major)
	return strings.HasPrefix(s.library, "node-redis") && release >= 5
}

// roamingPage is page for such a tour. A chain may change heads once the cursor is past it. So the cursor's
// high bits count the slots that had done so at its start, and it starts again if there are more at its end.
func (s *Session) roamingPage(args [][]byte) (next uint64, names [][]byte, err error) {
	span := command.CursorAt(view.SlotCount)
	cursor, err := strconv.ParseUint(string(args[0]), 10, 64)
	if err != nil || cursor/span > view.SlotCount {
		return s.page(s.covered(), args...) // for its error
	}
	counted := cursor / span
	if cursor == 0 {
		counted = slotsHandedOver(s.node.Map())
	}
	m, own := s.node.Map(), s.covered()
	handedOver := coverageOf(m, func(id view.ChainID) bool { return len(m.Chain(id).FormerHeads) > 0 })
	covers := func(slots view.Range) bool { return handedOver(slots) || own(slots) }
	next, names, err = s.page(covers, slices.Concat([][]byte{number(cursor % span)}, args[1:])...)
	if err != nil || next != 0 {
		return counted*span + next, names, err
	}
	s.confirmMap()
	if now := slotsHandedOver(s.node.Map()); now > counted {
		next = now * span
	}
	return next, names, nil
}

func slotsHandedOver(m *view.Map) (count uint64) {
	for _, share := range m.Layout() {
		if len(m.Chain(share.Chain).FormerHeads) > 0 {
			count += uint64(share.Last-share.First) + 1
		}
	}
	return count
}
