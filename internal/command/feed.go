package command

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/google/uuid"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A feed's cursor is the position of the last entry that the reader has had. A committed entry has the same
// position on every replica, for good. So any member can go on from any cursor, and none remembers a reader (F1).
const (
	defaultFeedPage = 1000
	// A page ends after the entry that takes it past this size.
	feedPageBytes = 256 << 10
)

var (
	// ErrFellOff says that the entry after the cursor is not in this History. Another replica's may have it.
	ErrFellOff = errors.New("FELLOFF the changes after this cursor are no longer kept (see --feed-retention and --feed-size); " +
		"to go on without them, read from OLDEST")
	// ErrBadCursor says that no replica will ever know the cursor.
	ErrBadCursor = errors.New("BADCURSOR this cursor is not from this chain's history: it may be of another chain, " +
		"or of the cluster from before a restore")

	// ErrNoSuchChain is for an ID that the cluster has not given out.
	ErrNoSuchChain = errors.New("ERR no such chain; they are numbered from 0, and PICKET CHAINS says how many there are")
)

// Feed is a parsed request for a page of a chain's change feed.
type Feed struct {
	Chain view.ChainID
	// FromOldest says that the request has no cursor, and each replica would start at its own oldest entry.
	FromOldest bool
	// Life is for the caller to set.
	Life Life

	from string // the word that stands for a cursor, if any
	// start finds the position to read from.
	start      func(kv.History) view.Position
	count      int
	raw, moves bool
	users      bool
	tags       bool
	nextMove   bool
	details    bool
	keys       *acl.Keys // that the reader may see
	// stamp is in each cursor, and ties it to one chain of one cluster.
	stamp uint32
}

// FeedStamp returns the number that ends each cursor of one chain of one cluster.
func FeedStamp(cluster string, id view.ChainID) uint32 {
	return uint32(xxhash.Sum64(binary.BigEndian.AppendUint16([]byte(cluster), uint16(id))))
}

// ParseFeed parses what follows the name in: PICKET FEED chain OLDEST|NEWEST|cursor [COUNT n] [MOVES] [NEXTMOVE [DETAILS]] [RAW] [USERS] [TAGS] [KEYS patterns]
// There must be at least the first two words.
func ParseFeed(args [][]byte, cluster view.Settings) (Feed, error) {
	id, ok := parseInt(args[0])
	if !ok || id < 0 || id >= view.MaxChainIDs || cluster.FirstChains == 0 && id >= int64(cluster.Chains) {
		return Feed{}, ErrNoSuchChain
	}
	f := Feed{Chain: view.ChainID(id), count: defaultFeedPage}
	f.stamp = FeedStamp(cluster.Cluster, f.Chain)
	switch cursor := args[1]; {
	case Is(cursor, "oldest"):
		f.from, f.start, f.FromOldest = "OLDEST", kv.History.Oldest, true
	case Is(cursor, "newest"):
		f.from, f.start = "NEWEST", kv.History.Newest
	case Is(cursor, "first") && id >= int64(cluster.ChainsAtInit()):
		f.from, f.start = firstCursor, func(kv.History) view.Position { return view.Position{} }
	case Is(cursor, "end"):
		f.from = endCursor
	default:
		at := CursorPosition(cursor)
		if f.cursor(at) != string(cursor) {
			return Feed{}, ErrBadCursor
		}
		f.start = func(kv.History) view.Position { return at }
	}
	for options := args[2:]; len(options) > 0; options = options[1:] {
		switch {
		case Is(options[0], "raw"):
			f.raw = true
		case Is(options[0], "moves"):
			f.moves = true
		case Is(options[0], "nextmove"):
			f.nextMove = true
		case Is(options[0], "details") && f.nextMove:
			f.details = true
		case Is(options[0], "users"):
			f.users = true
		case Is(options[0], "tags"):
			f.tags = true
		case Is(options[0], "keys") && len(options) > 1 && len(options[1]) <= acl.MaxRules && f.keys == nil:
			options = options[1:]
			var err error
			if f.keys, err = acl.ParseKeys(string(options[0])); err != nil {
				return Feed{}, errSyntax
			}
		case Is(options[0], "count") && len(options) > 1:
			options = options[1:]
			count, ok := parseInt(options[0])
			if !ok || count < 0 {
				return Feed{}, errNotInteger
			}
			f.count = int(count)
		default:
			return Feed{}, errSyntax
		}
	}
	if f.raw && f.keys != nil {
		return Feed{}, acl.ErrKey
	}
	return f, nil
}

// FeedOf returns ParseFeed's arguments for a reader who may see only some keys. No later option can widen them.
func FeedOf(keys *acl.Keys, args [][]byte) [][]byte {
	if keys.AllowAll("", acl.Read) {
		return args
	}
	return slices.Concat(args[:2], [][]byte{[]byte("keys"), []byte(keys.String())}, args[2:])
}

func (f Feed) cursor(at view.Position) string { return FeedCursor(at, f.stamp) }

// FeedCursor returns the cursor just after an entry. It takes the chain's FeedStamp.
func FeedCursor(at view.Position, stamp uint32) string {
	return fmt.Sprintf("%d-%d-%08x", at.View, at.Seq, stamp)
}

// CursorPosition returns the position that a cursor starts with.
func CursorPosition(cursor []byte) (at view.Position) {
	fmt.Sscanf(string(clip(cursor, 64)), "%d-%d-", &at.View, &at.Seq)
	return at
}

// Page appends the reply: the next cursor, the entries up to it, and how many more the chain has logged.
// The History must have every entry that had committed when the request arrived.
func (f Feed) Page(history kv.History, out []byte) ([]byte, error) {
	if page, answered, err := f.PageOfNoHistory(out); answered {
		return page, err
	}
	from := f.start(history)
	if from.Seq < f.Life.Born.Seq && !f.raw { // The rows that it copied are no changes, and may well have left the feed.
		from = f.Life.Born
	}
	newest := history.Newest()
	if from.Seq >= newest.Seq && from != newest {
		return out, ErrBadCursor
	}
	if f.nextMove {
		return f.lookAhead(history, from, newest, out)
	}
	start, at, shown, bytesRead := len(out), from, 0, 0
	var entries []kv.Entry
	var begins handOver
	for at.Seq < newest.Seq && shown < f.count && bytesRead < feedPageBytes {
		if len(entries) == 0 {
			entries = history.Entries(at.Seq + 1)
		}
		if len(entries) == 0 && at == from {
			return out, ErrFellOff
		} else if len(entries) == 0 {
			break
		}
		e := entries[0]
		if e.Prev() != at {
			return out[:start], ErrBadCursor
		}
		if h, is := handOverIn(e.Effects); is && at != from {
			break
		} else if is && !f.moves {
			return out[:start], ErrResharded
		} else if is {
			begins = h
		}
		if extended, any := f.appendEntry(out, e); any {
			out, shown = extended, shown+1
		}
		at, entries, bytesRead = e.Position, entries[1:], bytesRead+e.Size()
	}
	next := f.cursor(at)
	if f.Life.Retired && at == newest {
		next = endCursor
	}
	out = slices.Insert(out, start, f.appendHeader(nil, next, shown)...)
	return f.appendFooter(out, newest.Seq-at.Seq, begins), nil
}

// appendEntry appends an entry's cursor, time, requests and changes, and reports whether it has
// any of the last two. A raw entry has its effects as well, as the log holds them, and always counts. Its user comes last.
func (f Feed) appendEntry(out []byte, e kv.Entry) (_ []byte, any bool) {
	parts := 4 + int(boolean(f.raw).number+boolean(f.users).number)
	out = AppendInt(AppendBulk(AppendArray(out, parts), f.cursor(e.Position)), int64(e.Time))
	shown := e.Effects
	if MovesRows(shown) {
		shown = nil
	}
	var by signature
	if (f.users || f.keys != nil) && !kv.IsRestoreStep(shown) {
		by = signature(shown.Signature())
	}
	requests := requestsIn(shown)
	if f.tags && len(requests) > 0 {
		owners := ownersIn(shown)
		for i, r := range requests {
			requests[i].tag = owners.of(r)
		}
	}
	if f.keys != nil {
		var whole bool
		shown, whole = readableChanges(shown, f.keys)
		if !f.keys.SeeAllOf(by.scope()) {
			if !whole {
				requests = nil
			}
			for i, r := range requests {
				requests[i].outcome = r.outcomeForOthers()
				if !f.keys.Allow(r.tag, acl.Read) && (view.TagOf(r.tag) == nil || !f.keys.MayReadInTag(view.TagOf(r.tag))) {
					requests[i].tag = nil // It is the home of another tenant's transfer.
				}
			}
		}
	}
	out = AppendArray(out, len(requests))
	for _, r := range requests {
		out = AppendBulk(AppendBulk(AppendArray(out, 2+int(boolean(f.tags).number)), r.id), r.outcome)
		if f.tags {
			out = AppendBulk(out, r.tag)
		}
	}
	changes := changeList{out: out}
	inReplayOrder(shown, changes.add)
	if out = changes.finish(len(out)); f.raw {
		out = AppendBulk(out, []byte(e.Effects))
	}
	if f.users {
		out = AppendBulk(out, by.user())
	}
	return out, f.raw || len(requests) > 0 || changes.count > 0
}

// outcomeForOthers is for a reader who may not see all that the request's user could. A step's error
// may be a script's, which can quote any key, and a refund shows it beside changes to quite other keys.
func (r request) outcomeForOthers() []byte {
	reason, _ := cutEvidence(r.outcome)
	stage := ""
	if r.receipt == nil {
		stage = undelivered
	}
	step := bytes.LastIndex(reason, []byte(" (TXN step "))
	if step < 0 || bytes.HasPrefix(reason, []byte(stage+"HELD ")) { // No script can say that.
		return reason
	}
	return append([]byte(stage+"REFUSED for a reason that this user may not read"), reason[step:]...)
}

// readableChanges returns the Ops that a tenant may see. whole says that it has some, and that the entry changes no other key.
func readableChanges(effects kv.Batch, keys *acl.Keys) (readable kv.Batch, whole bool) {
	whole = true
	for op := range effects.Ops() {
		switch {
		case op.Key[0] == kv.SpaceIDList && op.Kind == kv.Clear && keys.MayReadInTag(op.Key[1:]): // It shows as the tag's erasure.
			readable.Add(op)
		case op.Key[0] == kv.SpaceData && keys.Allow(op.Key[keyPrefixLen:], acl.Read):
			readable.Add(op)
		case op.Key[0] == kv.SpaceData:
			whole = false
		}
	}
	return readable, whole && readable != nil
}

// request is a request ID, and what an entry made of it: OK, an error, or the state of a transfer.
type request struct {
	id, outcome []byte
	receipt     receipt // nil for a stage of a transfer that leaves none under the ID
	tag         []byte  // left to the caller: see entryOwners
}

// noteSpelling follows a receipt, whose key has only the bytes of a UUIDv7. If that was sent with capitals,
// it puts its text in the entry for the feed, as the removal of something that was never there.
func (x *execution) noteSpelling(receiptKey, id []byte) {
	if receiptKey[0] == kv.SpaceTimed && hasCapitals(id) {
		x.draft.add(kv.Op{Kind: kv.Delete, Key: spellingKey, Field: id})
	}
}

// hasCapitals takes a UUID, whose other characters all have the bit of lower case.
func hasCapitals(id []byte) bool {
	const lowerCase = 0x20202020
	all := uint32(lowerCase)
	for ; len(id) >= 4; id = id[4:] {
		all &= binary.LittleEndian.Uint32(id)
	}
	return all != lowerCase
}

// requestsIn finds the requests by the receipts that they left. Only an EXEC can have several.
func requestsIn(effects kv.Batch) (requests []request) {
	if kv.IsRestoreStep(effects) { // Its receipts are of requests that another cluster ran.
		return nil
	}
	for op := range effects.Ops() {
		switch stored := receipt(op.Value); {
		case bytes.Equal(op.Key, spellingKey) && len(requests) > 0:
			requests[len(requests)-1].id = op.Field
		case bytes.Equal(op.Key, partNoteKey):
			words := unpackWords(op.Field)
			return []request{{id: words[0], outcome: words[1]}}
		case op.Kind != kv.Put:
		case op.Key[0] == kv.SpaceTombstone: // The receipts before it are old ones, which an erasure has rewritten.
			requests = nil
		case isInbox(op.Key) && len(op.Field) > 0:
			return []request{deliveryIn(op.Value)} // A delivery's receipt is under no client's ID.
		case !isReceipt(op):
		case op.Key[0] == kv.SpaceReceipt && !stored.isEmptied():
			requests = append(requests, request{id: op.Key[receiptPrefixLen:], outcome: stored.summary(), receipt: stored})
		case op.Key[0] == kv.SpaceTimed:
			requests = append(requests, request{id: []byte(uuid.UUID(op.Key[1:]).String()), outcome: stored.summary(), receipt: stored})
		}
	}
	return requests
}

const undelivered = "UNDELIVERED "

// deliveryIn has words of its own for the outcome, since the settlement will show under the same ID.
func deliveryIn(inboxed []byte) request {
	outcome, id := unpack(inboxed)
	if outcome.is(outcomeDone) {
		return request{id: id, outcome: []byte("DELIVERED")}
	}
	return request{id: id, outcome: append([]byte(undelivered), outcome.text...)}
}

func (r receipt) summary() []byte {
	if first := r.first(); first.kind == resultError || r.isOfTransfer() {
		return first.text
	}
	return []byte("OK")
}
