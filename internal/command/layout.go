package command

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// How a chain's state lies in kv. All of this is part of the disk format.
//
//	kv key                        field                 value
//	'd' slot(2) hash(4) key       (empty)               's' the string
//	                              (empty)               'h' or 'm', count of members
//	                              'h' hash(3) field     the field's value
//	                              'm' hash(3) member    (empty)
//	                              (empty)               'l' count of entries, first's number(8), last ID(16)
//	                              'l' number(8)         a stream's entry: its ID(16), names and values
//	                              (empty)               'z' count of members, root's number, next page's, height
//	                              'z' hash(3) member    its score(8), made sortable
//	                              'p' page's number     a leaf's entries, or a branch's children's numbers and bounds: see rankingpages.go
//	                              'q' page's number     the count of entries under each of that branch's children
//	                              'a'                   the time(8) of its alarm: see deadlines.go
//	                              'b' time(8) member    (empty): its members' deadlines, in order
//	                              'd' [member]          the deadline(8) of the key, or of that member
//	'e'                           time(8) kv key        (empty): the schedule of alarms
//	'g' hash(8) of a tag          (empty)               the number of its latest erasure
//	'i' tag                       a request ID of 'r'   (empty)
//	'r' slot(2) request ID        (empty)               the receipt of its first use in the slot
//	                              owner(8)              that of a later one, by another hash tag: see claim.go
//	                              owner(8) count(4)     that of a further one, by another tenant of that tag
//	                              's' one of those      the key patterns of the tenant whose receipt that is: see scope.go
//	                              'a' digest(8)         a pointer to the receipt that has turned those steps away: see borrowed.go
//	't' UUIDv7(16) slot(2)        the same five
//	'c' 'c'                       (empty)               a stamp(8), and the kv key that the recount has got to (E5)
//	'c' 'e'                       a kv key and an item  how much of it pending transfers have taken
//	                              0 hash(16) part(1)    the serial of a pending part of a transfer with payees (T9)
//	'c' 'h'                       (empty)               the horizon (W6), and the later times of restored slots: see lostids.go
//	                              'e'                   count of erasures
//	                              'u'                   (empty): the chain has blind spots (B10)
//	                              'u' home(4) away(4)   (empty): one of them, as a range of home slots; the rest of the field is not read
//	'c' 'i' route                 (empty)               the floor(8) of the inbox for that route (T6), and see inboxHeader
//	                              serial(8) hash(8)     a delivery's outcome, and its request ID
//	'c' 'f' route                 serial(8)             the rest of a run that ends with this one (T7)
//	                              (empty)               the end(8) of the newest run that was deleted
//	'c' 'p' route                 serial(8) hash(8)     the label of a delivery in that inbox
//	'c' 'm'                       chain(2)              the label of the newest transfer to that chain
//	                              serial(8)             that of an unsettled one
//	'c' 'o'                       (empty)               the serial of the newest transfer
//	                              serial(8)             an unsettled one: the other slot(2), and its words
//	'c' 'k'                       first(2) last(2)      count of users' keys in that closed range: see closed.go
//	'c' 'n'                       (empty)               count of users' keys
//	'c' 'N'                       (empty)               what has been added to that count while it was lost
//	'c' 's'                       a UUIDv7's text       never stored: see noteSpelling
//	'c' 's' 'p'                   an ID and a word      never stored: see notePart
//	'c' 's' 't'                   a tag, or a key       never stored: see noteTag
//	'c' 's' 'w'                   a parcel's words      never stored: see noteSale
//	'c' 'd'                       digest, owner(8)      never stored: its removal gives those of a delivery which leaves no copy
//	'c' 'u'                       (empty)               never stored: its removal marks a refund that leaves no receipt
//	                              'f'                   never stored: its removal marks transfers that are forgotten (C9)
//	'c' 'w'                       's'                   in a sealed chain, the entry(16) at which its restore started over
//	'c' 'F'                       (empty)               that entry, after which the feed begins, once the chain is open
//	'c' 'r'                       (empty)               how far a restore has got: a kv.Restoration
//	'c' 'R'                       (empty)               the epoch(8) at which the chain was last restored after a loss
//
// A route is the home chain(2), and then the district(2) unless that has this chain's number: see route.go.
//
// The hashes give every key and member a place that fits in a number, which is
// all that a scan's cursor may be. A member's field starts with its key's type,
// so finding the member proves the type, and a hit takes one Get. Above, "member"
// is such a field whole. The type in a header has timedBit set once the key has had an alarm.
// The first half of a key's hash comes from its tag, if it has one, so a tag's keys lie together.
const (
	keyPrefixLen     = 1 + 2 + 4
	memberPrefixLen  = 1 + 3
	receiptPrefixLen = 1 + 2
	timeLen          = 8

	timedBit = 0x80
	// These come before every type, so that a listing of members meets none of them.
	fieldQueue    = 'b'
	fieldDeadline = 'd'
	// These come before typeSorted, likewise.
	fieldPage   = 'p'
	fieldCounts = 'q'
)

var (
	horizonKey     = kv.HorizonKey
	closedKey      = kv.ClosedKey
	escrowKey      = []byte{kv.SpaceChain, 'e'}
	labelsKey      = []byte{kv.SpaceChain, 'm'}
	recountKey     = []byte{kv.SpaceChain, 'c'}
	digestKey      = []byte{kv.SpaceChain, 'd'}
	refundKey      = []byte{kv.SpaceChain, 'u'}
	partNoteKey    = []byte{kv.SpaceChain, 's', 'p'}
	saleNoteKey    = []byte{kv.SpaceChain, 's', 'w'}
	tagNoteKey     = []byte{kv.SpaceChain, 's', 't'}
	outboxKey      = []byte{kv.SpaceChain, 'o'}
	restorationKey = []byte{kv.SpaceChain, 'r'}
	sizeKey        = []byte{kv.SpaceChain, 'n'}
	sizeChangeKey  = []byte{kv.SpaceChain, 'N'}
	spellingKey    = []byte{kv.SpaceChain, 's'}
	scheduleKey    = []byte{kv.SpaceExpiry}
	alarmField     = []byte{'a'}
	erasuresField  = []byte{'e'} // of horizonKey, which most TXNs read anyway
)

// A key's place has 46 bits, so that it survives clients that hold a cursor in a float.
const (
	keyHashBits = 32
	tagHashBits = 16
)

func appendKey(out []byte, slot view.Slot, name []byte) []byte {
	return appendTaggedKey(out, slot, view.TagOf(name), name)
}

func appendTaggedKey(out []byte, slot view.Slot, tag, name []byte) []byte {
	hashed := lastTag{name: tag, hash: xxhash.Sum64(tag), slot: slot}
	return hashed.appendKey(out, name)
}

// tagPlaces returns the range that holds all the keys with a tag.
func tagPlaces(slot view.Slot, tag []byte) (first, last uint64) {
	return placesOfTagHash(slot, xxhash.Sum64(tag))
}

func placesOfTagHash(slot view.Slot, hash uint64) (first, last uint64) {
	const nameHashBits = keyHashBits - tagHashBits
	first = CursorAt(slot) | hash>>(64-tagHashBits)<<nameHashBits
	return first, first + 1<<nameHashBits - 1
}

// Rekey returns rows with each user's key in its place. A backup of format 1 has them in others.
func Rekey(rows kv.Batch) kv.Batch {
	moved := make(kv.Batch, 0, len(rows))
	var key []byte
	for op := range rows.Ops() {
		if op.Key[0] == kv.SpaceData {
			name := op.Key[keyPrefixLen:]
			key = appendKey(key[:0], view.SlotOf(name), name)
			op.Key = key
		}
		moved.Add(op)
	}
	return moved
}

func appendIDListKey(out, tag []byte) []byte { return append(append(out, kv.SpaceIDList), tag...) }

func tombstoneKey(tagHash uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{kv.SpaceTombstone}, tagHash)
}

func appendKeyPlace(out []byte, place uint64) []byte {
	out = binary.BigEndian.AppendUint16(append(out, kv.SpaceData), uint16(place>>keyHashBits))
	return binary.BigEndian.AppendUint32(out, uint32(place))
}

func keyPlace(key []byte) uint64 {
	return uint64(binary.BigEndian.Uint16(key[1:]))<<keyHashBits | uint64(binary.BigEndian.Uint32(key[3:]))
}

const memberHashBits = 24

func appendMember(out []byte, t keyType, name []byte) []byte {
	return append(appendMemberPlace(out, t, xxhash.Sum64(name)>>(64-memberHashBits)), name...)
}

func appendMemberPlace(out []byte, t keyType, place uint64) []byte {
	return binary.BigEndian.AppendUint32(out, uint32(t)<<memberHashBits|uint32(place))
}

func memberPlace(field []byte) uint64 {
	return uint64(binary.BigEndian.Uint32(field) & (1<<memberHashBits - 1))
}
