package command

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A refusal's evidence is its key, and what the step found there. That is a player's data, so it is kept only in a receipt
// which that player's erasure empties (X1), and shown only to a user who may read it. A transfer's away half gives none,
// since its refusal is stored under another tag, in another chain.

const (
	evidenceMark  = `: key "`
	maxShownKey   = 128
	maxShownValue = 64
)

// refused is the error of a step whose condition does not hold. Its text has no evidence.
type refused struct{ reason, evidence string }

func (r refused) Error() string { return r.reason }

// refuse takes a kv key.
func refuse(number int, why string, key []byte, found result) refused {
	value := quoted(found.text, maxShownValue)
	switch found.kind {
	case resultNull:
		value = "nil"
	case resultInt:
		value = `"` + strconv.FormatInt(found.number, 10) + `"`
	}
	return refused{fmt.Sprintf("REFUSED step %d: %s", number, why), ": key " + quoted(key[keyPrefixLen:], maxShownKey) + ", found " + value}
}

// quoted returns printable ASCII, with dots after the closing quote if it has left some of the text out.
func quoted(text []byte, most int) string {
	if len(text) > most {
		return strconv.QuoteToASCII(string(text[:most])) + "..."
	}
	return strconv.QuoteToASCII(string(text))
}

// witness is a request whose refusal may have evidence.
type witness interface{ showsEvidenceTo(*acl.User) bool }

// explained adds a refusal's evidence to its text, if the request's user may see it.
func (x *execution) explained(w witness, err error) error {
	if r, is := err.(refused); is && (!x.user.HasRules() || w.showsEvidenceTo(x.user)) {
		return refused{reason: r.reason + r.evidence}
	}
	return err
}

// shown returns a stored reply as a repeat gets it. The repeat may come from a user who may read less than the first.
func (x *execution) shown(w witness, reply result) result {
	if reply.kind == resultError && x.user.HasRules() && !w.showsEvidenceTo(x.user) {
		reply.text, _ = cutEvidence(reply.text)
	}
	return reply
}

func cutEvidence(outcome []byte) (reason []byte, found bool) {
	if !bytes.HasPrefix(outcome, []byte("REFUSED step ")) {
		return outcome, false
	}
	reason, _, found = bytes.Cut(outcome, []byte(evidenceMark))
	return reason, found
}

func (t *txn) showsEvidenceTo(user *acl.User) bool {
	return !slices.ContainsFunc(t.steps, func(s step) bool { return s.isBlindGuard(user, "txn") })
}

func (t *transfer) showsEvidenceTo(user *acl.User) bool {
	blind := func(l leg) bool {
		return l.step.isBlindGuard(user, "transfer") || l.goods != nil && !user.Keys().Allow(l.name, acl.Read)
	}
	return !slices.ContainsFunc(t.home.legs, blind) && (t.twin == 0 || !slices.ContainsFunc(t.away.legs, blind))
}

// isBlindGuard reports whether the step is a REQUIRE whose read the user could not send without it, or whose keys it may not read.
func (s *step) isBlindGuard(user *acl.User, carrier string) bool {
	if !s.isGuard() {
		return false
	}
	read := step{call: s.call}
	return read.permit(user, "", s.name) != nil && read.permit(user, carrier, s.name) != nil ||
		slices.ContainsFunc(s.keys, func(key []byte) bool { return !user.Keys().Allow(key[keyPrefixLen:], acl.Read) })
}

// keepExplained stores a take's refusal that has evidence. Its receipt is like a TXN's, so that an erasure finds it.
func (x *execution) keepExplained(t *transfer, field []byte, refusal result) receipt {
	tag := view.TagOf(t.args[0])
	like := txn{claim: claimFor(t.receiptKey, markOfTag(tag)), tags: [][]byte{tag}}
	like.digest = t.digest
	stored := receipt(null.pack(refusal.pack(like.startReceipt(nil, x.state))))
	x.keep(t.receiptKey, use{stored, field})
	x.noteSpelling(t.receiptKey, t.args[1])
	x.listReceipt(&like)
	return stored
}

// explainsTransfer reports whether keepExplained has made the receipt. In a TXN's, nothing follows an error.
func (r receipt) explainsTransfer() bool {
	if !r.isTagged() || r.applied() {
		return false
	}
	_, _, outcome := r.parts()
	_, rest := unpack(outcome)
	return len(rest) > 0
}

// withoutEvidence returns the ordinary receipt of such a transfer, whose outcome outlasts an erasure.
func (r receipt) withoutEvidence() receipt {
	outcome := r.first()
	outcome.text, _ = cutEvidence(outcome.text)
	return transferReceipt(r[:digestLen], outcome, slices.Collect(r.owners())[0].field())
}

// sinceErasures returns the receipt without the evidence that a tombstone has struck out (X2).
func (r receipt) sinceErasures(state kv.Reader) receipt {
	if r.explainsTransfer() && r.isStruckOutIn(state) {
		return r.withoutEvidence()
	}
	return r
}
