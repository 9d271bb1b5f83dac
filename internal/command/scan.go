package command

import (
	"bytes"
	"errors"
	"math/bits"
	"slices"
	"strconv"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/glob"
)

// A cursor is the place (see layout.go) at which the next page starts. Places
// never change, and a page never ends between two names that share one. So a
// name that is there throughout a scan is returned exactly once, whichever
// replica serves each page, and no node remembers anything.
const (
	defaultPage = 10
	maxPage     = 1000
	maxPageSize = 4 << 20
	// maxHidden is how many keys a page passes over that its user may not read.
	maxHidden = 10_000
	// wholeCollection is the largest collection that is returned at once, whatever
	// COUNT says. Callers have come to rely on Redis doing so.
	wholeCollection = 128
)

// Scan is a parsed SCAN. It points into its arguments.
type Scan struct {
	// Cursor is where Page starts. The caller moves it on, from chain to chain.
	Cursor uint64
	// End, unless it is 0, is the cursor before which Page stops. A chain may hold rows beyond the slots that it serves.
	End uint64
	// Visible are the keys that its user may read, or nil for all.
	Visible *acl.Keys

	count    int
	pattern  []byte // nil for any
	typeName []byte // nil for any
	bare     bool   // NOVALUES or NOSCORES
}

// ParseScan parses a whole SCAN request. The error's text is the reply.
func ParseScan(args [][]byte) (Scan, error) {
	if len(args) < 2 {
		return Scan{}, WrongArity("scan")
	}
	cursor, err := strconv.ParseUint(string(args[1]), 10, 64)
	if err != nil || cursor>>keyHashBits >= view.SlotCount {
		return Scan{}, errCursor
	}
	s, err := parseScanOptions(args[2:], "type")
	s.Cursor = cursor
	return s, err
}

// parseScanOptions takes COUNT, MATCH, and the command's own option, if it has one: "type", "novalues" or "noscores".
func parseScanOptions(words [][]byte, own string) (Scan, error) {
	s := Scan{count: defaultPage}
	for len(words) > 0 {
		switch {
		case Is(words[0], "novalues") && own == "novalues", Is(words[0], "noscores") && own == "noscores":
			s.bare, words = true, words[1:]
			continue
		case Is(words[0], "novalues"):
			return s, errors.New("ERR NOVALUES option can only be used in HSCAN")
		case Is(words[0], "noscores"):
			return s, errors.New("ERR NOSCORES option can only be used in ZSCAN")
		case len(words) < 2:
			return s, errSyntax
		case len(words[1]) > MaxKey:
			return s, errFieldTooLong
		case Is(words[0], "count"):
			count, ok := parseInt(words[1])
			if !ok {
				return s, errNotInteger
			}
			if count < 1 {
				return s, errSyntax
			}
			s.count = int(min(count, maxPage))
		case Is(words[0], "match"):
			s.pattern = nonNil(words[1])
		case Is(words[0], "type") && own == "type":
			s.typeName = nonNil(words[1])
		default:
			return s, errSyntax
		}
		words = words[2:]
	}
	return s, nil
}

func nonNil(word []byte) []byte {
	if word == nil {
		return []byte{}
	}
	return word
}

// CursorAt returns the SCAN cursor that starts at the slot.
func CursorAt(slot view.Slot) uint64 { return uint64(slot) << keyHashBits }

// Slot returns the cursor's slot, and with that the chain whose state Page needs.
func (s Scan) Slot() view.Slot { return view.Slot(s.Cursor >> keyHashBits) }

// Page returns one chain's next keys, and the cursor after them, which is 0 at
// the end of that chain. It may read any key.
func (s Scan) Page(state kv.Reader) (names [][]byte, next uint64) {
	var keys [][]byte
	pager := pager{left: s.count}
	state.Keys(appendKeyPlace(nil, s.Cursor), func(key []byte) bool {
		switch place := keyPlace(key); {
		case s.End != 0 && place >= s.End:
			return false
		case !s.Visible.Allow(key[keyPrefixLen:], acl.Read):
			return pager.passOver(place)
		case !pager.admit(place):
			return false
		}
		if matched, _ := s.match(key[keyPrefixLen:], &pager); matched {
			keys = append(keys, bytes.Clone(key))
		}
		return true
	})
	for _, key := range keys {
		if s.typeName != nil {
			if h := parseKind(state.FirstByte(key, nil)); !h.exists() || !Is(s.typeName, h.keyType.String()) {
				continue
			}
		}
		names = append(names, key[keyPrefixLen:])
	}
	return names, pager.next
}

// match charges the page for a match, each of whose steps counts as a byte. It returns that work for execution.compute too.
func (s Scan) match(name []byte, page *pager) (matched bool, work int) {
	if s.pattern == nil {
		return true, 0
	}
	matched, steps := glob.Match(s.pattern, name)
	page.fill(steps)
	return matched, steps / 128
}

// AppendScan appends SCAN's reply.
func AppendScan(out []byte, next uint64, names [][]byte) []byte {
	out = appendScanHeader(out, next, len(names))
	for _, name := range names {
		out = AppendBulk(out, name)
	}
	return out
}

func appendScanHeader(out []byte, next uint64, items int) []byte {
	return AppendArray(AppendBulk(AppendArray(out, 2), strconv.FormatUint(next, 10)), items)
}

// scan appends the reply to HSCAN, SSCAN or ZSCAN. With its bareOption, that has only the names.
func (c collection) scan(out, cursor []byte, options [][]byte, show parts, bareOption string) []byte {
	from, err := strconv.ParseUint(string(cursor), 10, 64)
	if err != nil {
		c.x.fail(errCursor)
	}
	count := c.count()
	if count == 0 { // Redis does not look at the options then.
		return appendScanHeader(out, 0, 0)
	}
	s, err := parseScanOptions(options, bareOption)
	if err != nil {
		c.x.fail(err)
	} else if s.bare {
		show = onlyNames
	}
	if err != nil || from >= 1<<memberHashBits {
		return appendScanHeader(out, 0, 0)
	}
	pager := pager{left: s.count}
	if count <= wholeCollection {
		pager.left = count
	}
	start, items := len(out), 0
	c.x.state.Fields(c.key, appendMemberPlace(nil, c.keyType, from), func(field, value []byte) bool {
		if !pager.admit(memberPlace(field)) {
			return false
		}
		matched, work := s.match(field[memberPrefixLen:], &pager)
		if c.x.compute(work); matched {
			out = show.append(out, field, value)
			items++
		}
		c.x.countRead(len(field) + len(value))
		pager.fill(len(field) + len(value))
		return c.x.err == nil
	})
	if show != onlyNames {
		items *= 2
	}
	return slices.Insert(out, start, appendScanHeader(nil, pager.next, items)...)
}

// pager decides where a page ends.
type pager struct {
	left   int    // names that the page still has room for
	hidden int    // keys that it has passed over
	size   int    // its bytes so far
	last   uint64 // the place of the latest one
	next   uint64 // the next page's cursor, or 0 if there is none
}

// fill counts bytes toward the page's size.
func (p *pager) fill(bytes int) {
	if p.size += bytes; p.size > maxPageSize {
		p.left = 0
	}
}

// passOver is admit for a key that the user may not read, which takes no room. A place is a name's hash,
// so a page that ends at such a key gives the roundest cursor that lies after the key before.
func (p *pager) passOver(place uint64) bool {
	if p.hidden >= maxHidden && place != p.last {
		spare := bits.Len64(place^p.last) - 1
		p.next = place >> spare << spare
		return false
	}
	p.hidden, p.last = p.hidden+1, place
	return true
}

func (p *pager) admit(place uint64) bool {
	if p.left <= 0 && place != p.last {
		p.next = place
		return false
	}
	p.left, p.last = p.left-1, place
	return true
}
