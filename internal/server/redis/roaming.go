package redis

import (
	"cmp"
	"maps"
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

// roamingScans has the scans that are under way on a connection, by their next cursor.
type roamingScans map[uint64]scansAtCursor

// scansAtCursor cannot be told apart, so they share what they have skipped.
type scansAtCursor struct {
	count   int
	skipped []view.Range
}

// skippedBefore returns what a scan may have skipped before it came to the cursor. If the connection has
// no record of it, as after a reconnect, that is every slot so far.
func (r roamingScans) skippedBefore(cursor uint64) []view.Range {
	if cursor == 0 {
		return nil
	} else if scans, known := r[cursor]; known {
		return slices.Clone(scans.skipped)
	}
	return []view.Range{{Last: command.Scan{Cursor: cursor}.Slot()}}
}

// leave notes that one scan has gone on from the cursor.
func (r roamingScans) leave(cursor uint64) {
	if scans := r[cursor]; scans.count > 1 {
		r[cursor] = scansAtCursor{scans.count - 1, scans.skipped}
	} else {
		delete(r, cursor)
	}
}

// arrive notes that one scan has been given the cursor.
func (r roamingScans) arrive(cursor uint64, skipped []view.Range) {
	if len(r) >= roamingScansKept {
		clear(r)
	}
	skipped = append(skipped, r[cursor].skipped...)
	slices.SortFunc(skipped, func(a, b view.Range) int { return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(a.Last, b.Last)) })
	r[cursor] = scansAtCursor{r[cursor].count + 1, slices.Compact(skipped)}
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
	if s.roamingScans == nil {
		s.roamingScans = roamingScans{}
	}
	s.roamingScans.leave(scan.Cursor)
	if next != 0 {
		s.roamingScans.arrive(next, skipped)
	} else if len(skipped) > 0 {
		s.confirmMap()
		if handed = handedOver(s.node.Map()); slices.ContainsFunc(skipped, handed) {
			// An abandoned scan's record would fail each new one that passes its cursor.
			maps.DeleteFunc(s.roamingScans, func(_ uint64, scans scansAtCursor) bool { return slices.ContainsFunc(scans.skipped, handed) })
			return 0, nil, errHeadsChanged
		}
	}
	return next, names, nil
}

// handedOver takes in the chains that have lately changed heads.
func handedOver(m *view.Map) coverage {
	return coverageOf(m, func(id view.ChainID) bool { return len(m.Chain(id).FormerHeads) > 0 })
}
