package command

import (
	"bytes"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A request ID is unique only within its owner, so the feed names that too. A receipt has only the owner's hash.
// The name is nearly always in a key that the request has changed, and otherwise the entry gets a note of it.

// noteTag makes sure that the entry names the owner of a request's routing key.
func (x *execution) noteTag(routingKey []byte) {
	owner := ownerOf(routingKey)
	for i := range x.draft.ops {
		if bytes.Equal(ownerIn(x.draft.at(x.draft.ops[i].key)), owner) {
			return
		}
	}
	x.noteHome(routingKey)
}

// noteHome is for a stage of a transfer that leaves no receipt, so that no hash tells which of the entry's names is the owner.
func (x *execution) noteHome(routingKey []byte) {
	if name := shownOwner(routingKey); len(name) <= maxHomeKey {
		x.draft.add(kv.Op{Kind: kv.Delete, Key: tagNoteKey, Field: name})
	}
}

// ownerOf returns a key's tag, or else the whole key.
func ownerOf(name []byte) []byte {
	if tag := view.TagOf(name); tag != nil {
		return tag
	}
	return name
}

// ownerIn returns the owner that a kv key names, or nil.
func ownerIn(key []byte) []byte {
	switch key[0] {
	case kv.SpaceData:
		return ownerOf(key[keyPrefixLen:])
	case kv.SpaceIDList:
		return key[1:]
	}
	return nil
}

// shownOwner is ownerOf, with a tag in braces. Either form routes a request as the key does.
func shownOwner(name []byte) []byte {
	if tag := view.TagOf(name); tag != nil {
		return inBraces(tag)
	}
	return name
}

func inBraces(tag []byte) []byte { return slices.Concat([]byte("{"), tag, []byte("}")) }

// entryOwners are those that one entry names.
type entryOwners struct {
	noted, others map[mark][]byte
	lastNoted     []byte
}

func ownersIn(effects kv.Batch) entryOwners {
	o := entryOwners{noted: map[mark][]byte{}, others: map[mark][]byte{}}
	for op := range effects.Ops() {
		if bytes.Equal(op.Key, tagNoteKey) {
			o.noted[markOfKey(op.Field).owner()], o.lastNoted = op.Field, op.Field
		} else if name := ownerIn(op.Key); name == nil || o.others[markOfTag(name).owner()] != nil {
			continue
		} else if op.Key[0] == kv.SpaceData {
			o.others[markOfTag(name).owner()] = shownOwner(op.Key[keyPrefixLen:])
		} else {
			o.others[markOfTag(name).owner()] = inBraces(name)
		}
	}
	return o
}

// of returns nil if the entry does not say, as one of an earlier release may not.
func (o entryOwners) of(r request) []byte {
	if r.receipt == nil {
		return o.lastNoted
	}
	for _, names := range [...]map[mark][]byte{o.noted, o.others} {
		for m := range r.receipt.owners() {
			if name := names[m.owner()]; name != nil {
				return name
			}
		}
	}
	return nil
}

// FeedEntry is what the feed shows of a log entry to a reader who may see everything.
type FeedEntry struct {
	User     string
	Requests []FeedRequest
	Changes  [][]string // each a command, a key and arguments
}

// FeedRequest is a request ID, its owner, and what an entry made of it.
type FeedRequest struct{ ID, Tag, Outcome string }

// FeedEntryOf takes effects that are ValidRows.
func FeedEntryOf(effects kv.Batch) (e FeedEntry) {
	if MovesRows(effects) {
		return e
	}
	if !kv.IsRestoreStep(effects) {
		e.User = string(signature(effects.Signature()).user())
	}
	if requests := requestsIn(effects); len(requests) > 0 {
		owners := ownersIn(effects)
		for _, r := range requests {
			e.Requests = append(e.Requests, FeedRequest{string(r.id), string(owners.of(r)), string(r.outcome)})
		}
	}
	changes := changeList{afterEach: inWords(func(words [][]byte) {
		change := make([]string, len(words))
		for i, word := range words {
			change[i] = string(word)
		}
		e.Changes = append(e.Changes, change)
	})}
	inReplayOrder(effects, changes.add)
	changes.finish(0)
	return e
}

// IsErasing reports whether an entry's effects are those of a TAGERASE, even of one that leaves more for another.
func IsErasing(effects kv.Batch) bool {
	for op := range effects.Ops() {
		if op.Kind == kv.Put && op.Key[0] == kv.SpaceTombstone {
			return !MovesRows(effects) && !kv.IsRestoreStep(effects)
		}
	}
	return false
}

// CutEvidence parts a refusal from the key and the value that it shows, if it has those.
func CutEvidence(outcome string) (reason, evidence string) {
	before, _ := cutEvidence([]byte(outcome))
	return outcome[:len(before)], outcome[len(before):]
}
