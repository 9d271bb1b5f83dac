package command

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sort"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// ranking keeps a sorted set's entries in order, and counts them: it is a B+ tree whose branches know how many
// entries lie under each child. An entry is a sortable score and then a member, so entries compare bytewise.
//
// Each page is a value under a number (see layout.go), so nothing here scans. A scan would have to pass the tombstones that
// pops and rising scores leave, and in a write would sort all of the key's pending changes. journal/sorted-sets.md has the figures.
//
// A ranking lasts for one command. It unpacks the pages that it edits, and flush writes those that have changed.
// Counts and ranges go through the pages as they are stored, so they must not come between an edit and flush.
type ranking struct {
	x        *execution
	key      []byte
	root     subtree // its count is the sorted set's
	height   int     // the levels of branches above the leaves
	nextPage uint64  // numbers are not used again
}

// subtree is what a branch knows of one child.
type subtree struct {
	number uint64
	count  int
	page   *page // nil until it is needed
}

// page is a leaf, which has entries, or a branch, which has a bound for each child.
// A child's entries are at least its bound, and below the next child's. The first bound is empty.
type page struct {
	items    [][]byte  // the entries or the bounds, in order
	children []subtree // nil in a leaf
	// A branch's counts change with every write beneath it, and its bounds seldom, so the two are stored apart.
	itemsChanged, countsChanged bool
	storedCounts                []byte
}

// A write logs a whole leaf, so leaves are small. A branch stays within the 1 KiB that the store keeps
// beside its key, unless its bounds are so long that the tree would then grow tall.
const (
	maxLeafBytes   = 512
	maxLeafEntries = maxLeafBytes / scoreLen
	maxBranchBytes = 1000
	maxChildren    = 64
	minChildren    = 4
	maxHeight      = 32 // It takes more than minChildren^31 entries to reach that.
)

var errBrokenRanking = errors.New("ERR a part of this sorted set has been lost to damage; restore the key, or delete it")

// openRanking takes the header of a sorted set, or of a missing key.
func (x *execution) openRanking(key []byte, h header) ranking {
	r := ranking{x: x, key: key, nextPage: 1}
	if !h.exists() {
		r.root.page = &page{}
		return r
	}
	body := unpacker{rest: h.body}
	r.root.count, r.root.number, r.nextPage = int(body.number()), body.number(), body.number()
	height := body.number()
	if body.broken || height > maxHeight {
		x.fail(errBrokenRanking)
	} else {
		r.height = int(height)
	}
	return r
}

// headerBody is what openRanking reads.
func (r *ranking) headerBody() []byte {
	body := make([]byte, 0, 16)
	for _, n := range [...]uint64{uint64(r.root.count), r.root.number, r.nextPage, uint64(r.height)} {
		body = binary.AppendUvarint(body, n)
	}
	return body
}

// field is valid until the execution next needs one.
func (r *ranking) field(kind byte, number uint64) []byte {
	r.x.field = binary.AppendUvarint(append(r.x.field[:0], kind), number)
	return r.x.field
}

// read returns the page at the top of a subtree, whose level is 0 if that is a leaf. It returns nil once the execution has failed.
func (r *ranking) read(t *subtree, level int) *page {
	if r.x.err != nil {
		return nil
	} else if t.page != nil {
		return t.page
	}
	p := &page{}
	if level == 0 {
		p.items = r.readLeaf(*t)
	} else {
		p.items, p.children = make([][]byte, 0, maxChildren), make([]subtree, 0, maxChildren)
		r.eachInBranch(*t, func(child subtree, bound []byte) bool {
			p.items, p.children = append(p.items, bound), append(p.children, child)
			return true
		})
		p.storedCounts = appendCounts(make([]byte, 0, 3*len(p.children)), p)
	}
	if r.x.err != nil {
		return nil
	}
	return p
}

// load is read for a page that the command may need again, or change.
func (r *ranking) load(t *subtree, level int) *page {
	t.page = r.read(t, level)
	return t.page
}

// childFor returns the child of a branch under which an entry belongs.
func (p *page) childFor(entry []byte) int {
	return sort.Search(len(p.items)-1, func(i int) bool { return bytes.Compare(p.items[i+1], entry) > 0 })
}

// countBelow returns how many entries are less than the limit, which need not be an entry.
func (r *ranking) countBelow(limit []byte) (count int) {
	t := r.root
	if t.count == 0 {
		return 0
	}
	for range r.height {
		var last subtree
		r.eachInBranch(t, func(child subtree, bound []byte) bool {
			if bytes.Compare(bound, limit) > 0 {
				return false
			}
			count, last = count+last.count, child
			return true
		})
		t = last
	}
	r.eachInLeaf(t, func(entry []byte) {
		if bytes.Compare(entry, limit) < 0 {
			count++
		}
	})
	if r.x.err != nil {
		return 0
	}
	return count
}

// span is the ranks from first up to, and not including, end.
type span struct{ first, end int }

func (s span) size() int { return max(0, s.end-s.first) }

// each yields the entries that have these ranks, until the execution fails. It holds on to no page, so it can stream any number.
func (r *ranking) each(ranks span, reversed bool, yield func(entry []byte)) {
	if ranks.size() > 0 {
		r.eachUnder(r.root, r.height, ranks, reversed, yield)
	}
}

// eachUnder takes ranks that count from the subtree's first entry.
func (r *ranking) eachUnder(t subtree, level int, ranks span, reversed bool, yield func(entry []byte)) {
	if level == 0 {
		entries := r.readLeaf(t)
		if r.x.err != nil {
			return
		}
		entries = entries[max(ranks.first, 0):min(ranks.end, t.count)]
		if reversed {
			slices.Reverse(entries)
		}
		for i := 0; i < len(entries) && r.x.err == nil; i++ {
			r.x.doWork(1)
			yield(entries[i])
		}
		return
	}
	type part struct {
		child subtree
		ranks span
	}
	parts, first := make([]part, 0, 4), 0
	r.eachInBranch(t, func(child subtree, _ []byte) bool {
		if first+child.count > ranks.first {
			parts = append(parts, part{child, span{ranks.first - first, ranks.end - first}})
		}
		first += child.count
		return first < ranks.end
	})
	if reversed {
		slices.Reverse(parts)
	}
	for _, p := range parts {
		r.eachUnder(p.child, level-1, p.ranks, reversed, yield)
	}
}

// insert adds an entry that is not there, and keeps it.
func (r *ranking) insert(entry []byte) { r.edit(entry, +1) }

// delete removes an entry that is there.
func (r *ranking) delete(entry []byte) { r.edit(entry, -1) }

func (r *ranking) edit(entry []byte, by int) {
	r.editUnder(&r.root, r.height, entry, by)
	for r.x.err == nil && r.root.page.isTooLarge() {
		top := &page{items: [][]byte{nil}, children: []subtree{r.root}}
		r.root, r.height = r.newSubtree(top), r.height+1
		r.split(top, 0)
	}
	for r.x.err == nil && r.height > 0 && len(r.root.page.children) == 1 {
		r.free(r.root.number, r.height)
		r.root, r.height = r.root.page.children[0], r.height-1
	}
}

// editUnder leaves each page within its bounds, but for the subtree's top one, which only its parent can split or merge.
func (r *ranking) editUnder(t *subtree, level int, entry []byte, by int) {
	p := r.load(t, level)
	if p == nil {
		return
	}
	t.count += by
	if level == 0 {
		p.itemsChanged = true
		switch i, found := slices.BinarySearchFunc(p.items, entry, bytes.Compare); {
		case found != (by < 0):
			r.x.fail(errBrokenRanking)
		case found:
			p.items = slices.Delete(p.items, i, i+1)
		default:
			p.items = slices.Insert(p.items, i, entry)
		}
		return
	}
	p.countsChanged = true
	i := p.childFor(entry)
	r.editUnder(&p.children[i], level-1, entry, by)
	if r.x.err == nil && by < 0 && p.children[i].page.isTooSmall() && len(p.children) > 1 {
		i = min(i, len(p.children)-2)
		r.merge(p, i, level-1)
	}
	r.split(p, i) // Even a deletion may need that: it can lengthen a bound.
}

// size is at least what a branch's items take when they are stored, and about what a leaf's would if they shared nothing.
func (p *page) size() (bytes int) {
	const perItem, perChild = 2, 4
	for _, item := range p.items {
		bytes += len(item)
	}
	return bytes + perItem*len(p.items) + perChild*len(p.children)
}

func (p *page) isTooLarge() bool {
	if p.children == nil {
		return len(p.items) > 1 && p.size() > maxLeafBytes
	}
	return len(p.children) > maxChildren || len(p.children) >= 2*minChildren && p.size() > maxBranchBytes
}

func (p *page) isTooSmall() bool {
	if p.children == nil {
		return p.size() < maxLeafBytes/4
	}
	return len(p.children) < minChildren || len(p.children) < maxChildren/4 && p.size() < maxBranchBytes/4
}

// split halves a branch's i'th child, which is loaded, until no part is too large.
func (r *ranking) split(parent *page, i int) {
	left := parent.children[i].page
	if r.x.err != nil || !left.isTooLarge() {
		return
	}
	half := len(left.items) / 2
	right, bound := &page{items: slices.Clone(left.items[half:])}, left.items[half]
	if left.children == nil {
		bound = shortestBound(left.items[half-1], bound)
	} else {
		right.items[0], right.children, left.children = nil, slices.Clone(left.children[half:]), left.children[:half]
	}
	left.items = left.items[:half]
	sibling := r.newSubtree(right)
	parent.children[i].count -= sibling.count
	parent.items, parent.children = slices.Insert(parent.items, i+1, bound), slices.Insert(parent.children, i+1, sibling)
	left.reshaped()
	parent.reshaped()
	r.split(parent, i+1)
	r.split(parent, i)
}

// shortestBound returns the shortest start of above that is greater than below.
func shortestBound(below, above []byte) []byte {
	return above[:sharedStart(below, above[:len(above)-1])+1]
}

// merge has a branch's i'th child, which is at the given level, take in the next.
func (r *ranking) merge(parent *page, i, level int) {
	left, right := r.load(&parent.children[i], level), r.load(&parent.children[i+1], level)
	if r.x.err != nil {
		return
	}
	if level > 0 {
		right.items[0] = parent.items[i+1]
	}
	left.items, left.children = append(left.items, right.items...), append(left.children, right.children...)
	parent.children[i].count += parent.children[i+1].count
	r.free(parent.children[i+1].number, level)
	parent.items, parent.children = slices.Delete(parent.items, i+1, i+2), slices.Delete(parent.children, i+1, i+2)
	left.reshaped()
	parent.reshaped()
}

func (p *page) reshaped() { p.itemsChanged, p.countsChanged = true, p.children != nil }

func (r *ranking) newSubtree(p *page) subtree {
	t := subtree{number: r.nextPage, page: p}
	r.nextPage++
	if p.children == nil {
		t.count = len(p.items)
	}
	for _, child := range p.children {
		t.count += child.count
	}
	p.reshaped()
	return t
}

func (r *ranking) free(number uint64, level int) {
	r.x.change(kv.Delete, r.key, r.field(fieldPage, number), nil)
	if level > 0 {
		r.x.change(kv.Delete, r.key, r.field(fieldCounts, number), nil)
	}
}

// flush writes the pages that have changed. A ranking with no entry has no page.
func (r *ranking) flush() {
	if r.root.count > 0 {
		r.flushUnder(&r.root)
	} else if r.root.page != nil && r.root.page.itemsChanged {
		r.free(r.root.number, r.height)
	}
}

func (r *ranking) flushUnder(t *subtree) {
	x, p := r.x, t.page
	if p == nil || x.err != nil {
		return
	}
	if p.itemsChanged {
		if p.children == nil {
			x.value = appendLeaf(x.value[:0], p.items)
		} else {
			x.value = appendBounds(x.value[:0], p)
		}
		x.change(kv.Put, r.key, r.field(fieldPage, t.number), x.value)
	}
	if p.countsChanged {
		x.value = appendCounts(x.value[:0], p)
		// A score that moves within one child leaves the counts as they were.
		if !bytes.Equal(p.storedCounts, x.value) {
			x.change(kv.Put, r.key, r.field(fieldCounts, t.number), x.value)
		}
	}
	for i := range p.children {
		r.flushUnder(&p.children[i])
	}
}
