package command

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A request ID belongs to a hash tag, or to a whole key that has none: its owner (W10). A TXN spends its ID for
// every owner that it names, in a step or as its routing key. So the same steps are a repeat however they are routed,
// and other steps under the same routing key are caught too. A TRANSFER spends its ID for its home.
//
// All of a slot's uses of one ID share a kv key. The first has the empty field, and lists its owners. So a new ID,
// which nearly every request has, costs one lookup and one row. Each later use has a field for each of its owners.
// A receipt of an earlier release may list no owner, and then counts for the whole slot.

var (
	errReusedApplied = errors.New("IDREUSED applied, with other steps")
	errReusedRefused = errors.New("IDREUSED refused, with other steps")
	errReusedPending = errors.New("INDOUBT this request ID was used with other steps, by a transfer that is under way; send it again to learn how that ends")
)

// A mark is how a receipt lists an owner: the hash of its name, by which an erasure strikes the receipt out (X2).
// If erasing the owner is to leave the receipt alone, the hash is inverted, and so matches no tombstone.
type mark uint64

const markSize = 8

func markOfTag(name []byte) mark { return mark(xxhash.Sum64(name)) }

// markOfKey returns the inverted mark of a key's owner.
func markOfKey(name []byte) mark {
	if tag := view.TagOf(name); tag != nil {
		name = tag
	}
	return ^markOfTag(name)
}

// owner is the same for both of an owner's marks.
func (m mark) owner() mark { return min(m, ^m) }

func (m mark) field() []byte { return binary.BigEndian.AppendUint64(nil, uint64(m.owner())) }

// nthField counts from 0. An owner has several uses of one ID only if tenants share it: see scope.go.
func (m mark) nthField(n int) []byte {
	if n == 0 {
		return m.field()
	}
	return binary.BigEndian.AppendUint32(m.field(), uint32(n))
}

const maxUseField = markSize + 4

func compareOwners(a, b mark) int { return cmp.Compare(a.owner(), b.owner()) }

// claim is a request's use of an ID.
type claim struct {
	receiptKey []byte
	digest     digest // zero in a claim that only asks
	// lacksSource says that a step is an EVALSHA. The digest then matches no receipt, and the fingerprint stands in for it.
	lacksSource bool
	fingerprint mark
	// owners has each once. The first `fixed` are in order, and are those that every repeat has too.
	owners []mark
	fixed  int
	// twin, unless it is 0, is another owner from which the very same steps could have been sent.
	twin mark
	// The request names these: a user's key, and kv keys. They decide which tenants' uses of the ID concern it.
	routingKey []byte
	keys       [][]byte
}

func claimFor(receiptKey []byte, owner mark) claim {
	return claim{receiptKey: receiptKey, owners: []mark{owner}, fixed: 1}
}

// findOwners follows findTags and digestSteps.
func (t *txn) findOwners(routingKey []byte) {
	t.owners = t.owners[:0]
	for _, name := range t.tags {
		t.owners = append(t.owners, markOfTag(name))
	}
	for i := range t.steps {
		s := &t.steps[i]
		for _, key := range s.keys {
			if s.wholeTag || tagOf(key).name == nil {
				t.owners = append(t.owners, markOfKey(key[keyPrefixLen:]))
			}
		}
	}
	if len(t.owners) == 0 { // Steps that name no key are still a repeat under another routing key.
		t.owners = append(t.owners, ^markOfTag(t.digest[:]))
	}
	slices.SortStableFunc(t.owners, compareOwners)
	t.owners = slices.CompactFunc(t.owners, func(a, b mark) bool { return a.owner() == b.owner() })
	t.fixed = len(t.owners)
	routing := markOfKey(routingKey)
	if _, named := slices.BinarySearchFunc(t.owners, routing, compareOwners); !named {
		t.owners = append(t.owners, routing)
	}
}

// use is what a chain has of a claim.
type use struct {
	// receipt is nil if the ID is new to all of the claim's owners.
	receipt receipt
	// field is where the receipt is, or is to go.
	field []byte
}

// lookUp returns the claim's own use of its ID, or else one by any of its owners. That is a refusal only if all of theirs are,
// since any of them may have been the first attempt at the same order.
func (x *execution) lookUp(c *claim) use {
	first := x.useAt(c.receiptKey, nil)
	if first.receipt == nil || first.isOf(c) {
		return first
	}
	if c.twin != 0 {
		for later := range x.laterUses(c.receiptKey, c.twin, map[string]bool{}) {
			if later.isOf(c) {
				return later
			}
		}
	}
	refusal := x.useAt(c.receiptKey, c.turnedAwayField())
	decides := func(u use) bool {
		if u.isOf(c) {
			return true
		} else if !x.concerns(c, u) {
			return false
		} else if !u.receipt.isRefusal() {
			return true
		}
		refusal = u
		return false
	}
	read := map[string]bool{}
	for _, owners := range [...][]mark{c.owners[:c.fixed], c.owners[c.fixed:]} {
		if first.receipt.listsAny(owners) && decides(first) {
			return first
		}
		for _, owner := range owners {
			for later := range x.laterUses(c.receiptKey, owner, read) {
				if decides(later) {
					return later
				}
			}
		}
	}
	if refusal.receipt != nil {
		return refusal
	}
	if len(first.receipt.marks()) == 0 {
		return first
	}
	return use{field: x.freeField(c.receiptKey, c.owners[0])}
}

// laterUses yields an owner's uses of an ID, but for the slot's first. It notes their fields, and reads none that is noted already.
func (x *execution) laterUses(key []byte, owner mark, read map[string]bool) iter.Seq[use] {
	return func(yield func(use) bool) {
		for n := 0; ; n++ {
			field := owner.nthField(n)
			stored, found := x.state.Get(key, field)
			if x.spendOnField(0); !found {
				return
			} else if target := receipt(stored).pointsTo(); target != nil {
				field = target
			}
			if read[string(field)] {
				continue
			}
			read[string(field)] = true
			if u := x.useAt(key, field); u.receipt != nil && !yield(u) {
				return
			}
		}
	}
}

// freeField returns the place for an owner's next use of an ID.
func (x *execution) freeField(key []byte, owner mark) []byte {
	for n := 0; ; n++ {
		if _, taken := x.state.Get(key, owner.nthField(n)); !taken {
			return owner.nthField(n)
		}
	}
}

func (x *execution) useAt(key, field []byte) use {
	stored, found := x.state.Get(key, field)
	if found && receipt(stored).pointsTo() != nil {
		field = receipt(stored).pointsTo()
		stored, found = x.state.Get(key, field)
	}
	x.spendOnField(len(stored))
	if !found {
		return use{field: field}
	}
	return use{stored, field}
}

func (u use) isOf(c *claim) bool {
	if u.receipt != nil && c.lacksSource {
		return u.receipt.hasFingerprint(c.fingerprint)
	}
	return u.receipt != nil && c.digest != digest{} && u.receipt.digest() == c.digest
}

// keep stores a receipt. In a later use of its ID, the other owners' fields point to the one that has it.
func (x *execution) keep(key []byte, u use) {
	x.draft.add(kv.Op{Kind: kv.Put, Key: key, Field: u.field, Value: u.receipt})
	if u.field == nil {
		return
	}
	for owner := range u.receipt.owners() {
		if !bytes.HasPrefix(u.field, owner.field()) {
			x.point(key, owner, u)
		}
	}
}

// keepingSize is no less than what keep adds to the effects, apart from the receipt itself.
func (c *claim) keepingSize(u use) int {
	const overhead = 8 // an Op's kind and lengths
	if u.field == nil {
		return 0
	}
	return len(c.owners) * (overhead + len(c.receiptKey) + maxUseField + pointerSize)
}

// isRefusal is false for one that has been emptied, which may be the claim's own.
func (r receipt) isRefusal() bool {
	return !r.isEmptied() && !r.applied() && r.unknownOutcome() == nil
}

// unknownOutcome returns the stored error of a transfer that may or may not have moved goods, or else nil.
func (r receipt) unknownOutcome() error {
	switch first := r.first(); {
	case first.is(failure(errOutcomeLost)):
		return errOutcomeLost
	case first.kind == resultError && bytes.HasPrefix(first.text, []byte(blindSpotMark)):
		return errBlindSpot
	}
	return nil
}

// reused returns the error for a request whose ID has been used with other steps.
func (r receipt) reused() error {
	err := errReusedRefused
	switch first := r.first(); {
	case r.isOfTransfer() && first.is(outcomePending):
		return errReusedPending
	case r.unknownOutcome() != nil:
		return r.unknownOutcome()
	case r.applied():
		err = errReusedApplied
	}
	if len(r.marks()) == 0 {
		return fmt.Errorf("%w, under an earlier release, and perhaps by another hash tag of this slot", err)
	}
	return err
}

// isRepeat reports whether a request is answered by its ID alone.
func (x *execution) isRepeat(c *claim) bool {
	u := x.lookUp(c)
	return u.receipt != nil || expired(x.state, c.receiptKey)
}

// SpendAgain returns the effects that add rows to a restored chain. The receipts among them come from other chains,
// which cannot know whether the ID has other uses in its slot. So each is given its place here. A tenant's comes with its signature as the field.
func SpendAgain(state kv.Reader, turn kv.Turn, rows kv.Batch) (kv.Batch, error) {
	return restoreStep(state, turn, func(x *execution) {
		for op := range rows.Ops() {
			if isReceipt(op) {
				x.spendAgain(op.Key, op.Value, signature(op.Field).scope())
			} else {
				x.draft.add(op)
			}
		}
	})
}

func (x *execution) spendAgain(key []byte, r receipt, scope *acl.Keys) {
	if owners := slices.Collect(r.owners()); len(owners) > 0 {
		c := claimFor(key, owners[0])
		c.digest = r.digest()
		u := x.lookUp(&c)
		if u.receipt != nil && !u.isOf(&c) && len(u.receipt.marks()) == 0 {
			u = use{field: x.freeField(key, owners[0])}
		}
		if u.receipt == nil || u.isOf(&c) {
			x.keep(key, use{r, u.field})
			x.keepScope(key, u, scope)
		}
		return
	}
	// One with no owner is found only in the first place, so another that has taken that gives way.
	if first := x.useAt(key, nil); first.receipt != nil && first.receipt.digest() != r.digest() {
		if owners := slices.Collect(first.receipt.owners()); len(owners) > 0 {
			moved := use{bytes.Clone(first.receipt), x.freeField(key, owners[0])}
			x.keep(key, moved)
			if scope := x.scopeOf(key, first); scope != nil {
				x.keepScope(key, moved, scope)
				x.draft.add(kv.Op{Kind: kv.Delete, Key: key, Field: scopeField(nil)})
			}
		}
	}
	x.keep(key, use{receipt: r})
}
