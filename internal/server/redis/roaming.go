package redis

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/tallow-arcade/picket/internal/command"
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
	errHeadsChanged redisError = "ERR a chain may have changed heads during this scan, so a tour could miss its keys; start again from cursor 0"
	// roamingScansKept bounds what abandoned scans cost a connection.
	roamingScansKept = 64
)

// roamingScans has the slots that each scan under way on a connection has skipped, by its next cursor.
type roamingScans map[uint64][]view.Range

// skippedBefore returns what a scan may have skipped before it came to the cursor. If the connection has
// no record of it, as after a reconnect, that is every slot so far.
func (r roamingScans) skippedBefore(cursor uint64) []view.Range {
	if cursor == 0 {
		return nil
	} else if skipped, known := r[cursor]; known {
		return slices.Clone(skipped)
	}
	return []view.Range{{Last: command.Scan{Cursor: cursor}.Slot()}}
}

// advance moves a scan's record. Two scans that come to one cursor cannot be told apart, so they share what they skipped.
func (r roamingScans) advance(cursor, next uint64, skipped []view.Range) {
	delete(r, cursor)
	if len(r) >= roamingScansKept {
		clear(r)
	}
	if next != 0 {
		skipped = append(skipped, r[next]...)
		slices.SortFunc(skipped, func(a, b view.Range) int { return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(a.Last, b.Last)) })
		r[next] = slices.Compact(skipped)
	}
}

// roamingPage is page for such a tour. A chain may change heads once the cursor has skipped it, and then the last page fails.
// To go back would repeat keys, and a cursor has no room to say which.
func (s *Session) roamingPage(args [][]byte) (next uint64, names [][]byte, err error) {
	scan, err := command.ParseScan(append([][]byte{[]byte("scan")}, args...))
	if err != nil {
		return 0, nil, err
	}
	skipped := s.roamingScans.skippedBefore(scan.Cursor)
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
			delete(s.roamingScans, scan.Cursor)
			return 0, nil, errHeadsChanged
		}
	}
	if s.roamingScans == nil {
		s.roamingScans = roamingScans{}
	}
	s.roamingScans.advance(scan.Cursor, next, skipped)
	return next, names, nil
}

// handedOver takes in the chains that have lately changed heads.
func handedOver(m *view.Map) coverage {
	return coverageOf(m, func(id view.ChainID) bool { return len(m.Chain(id).FormerHeads) > 0 })
}
