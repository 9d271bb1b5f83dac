package redis

import (
	"slices"
	"strconv"
	"strings"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// A roaming tour takes each next master from the client's newest map. It never comes to a head that has left the map, whose
// chains may have passed to masters that it has been to. So every master also gives it each chain that has lately changed heads.

// roams reports whether the client's tours do. Before release 5, node-redis had no tour.
func (s *Session) roams() bool {
	major, _, _ := strings.Cut(s.libraryVersion, ".")
	release, _ := strconv.Atoi(major)
	return strings.HasPrefix(s.library, "node-redis") && release >= 5
}

const (
	errHeadsChanged redisError = "ERR a chain changed heads during this scan, so a tour could miss its keys; start again from cursor 0"
	// roamingScansKept bounds what abandoned scans cost a connection.
	roamingScansKept = 64
)

// roamingScan is a scan that is under way.
type roamingScan struct {
	cursor  uint64
	skipped []view.Range
}

// roamingPage is page for such a tour. A chain may change heads once the cursor has skipped it, and then the last page fails.
// To go back would repeat keys, and a cursor has no room to say which.
func (s *Session) roamingPage(args [][]byte) (next uint64, names [][]byte, err error) {
	cursor, _ := strconv.ParseUint(string(args[0]), 10, 64) // page refuses a bad one.
	var skipped []view.Range
	place := -1
	for i, scan := range s.roamingScans {
		if scan.cursor == cursor { // The latest counts, since the others may have been abandoned.
			place, skipped = i, scan.skipped
		}
	}
	handed, own := handedOver(s.node.Map()), s.covered()
	next, names, err = s.page(func(slots view.Range) bool {
		if handed(slots) || own(slots) {
			return true
		}
		skipped = append(skipped, slots)
		return false
	}, args...)
	if err != nil {
		return 0, nil, err
	}
	if next == 0 && len(skipped) > 0 {
		s.confirmMap()
		if slices.ContainsFunc(skipped, handedOver(s.node.Map())) {
			return 0, nil, errHeadsChanged
		}
	}
	if place >= 0 {
		s.roamingScans = slices.Delete(s.roamingScans, place, place+1)
	}
	if next != 0 {
		s.roamingScans = append(s.roamingScans, roamingScan{next, skipped})
		s.roamingScans = s.roamingScans[max(0, len(s.roamingScans)-roamingScansKept):]
	}
	return next, names, nil
}

// handedOver takes in the chains that have lately changed heads.
func handedOver(m *view.Map) coverage {
	return coverageOf(m, func(id view.ChainID) bool { return len(m.Chain(id).FormerHeads) > 0 })
}
