package command

import (
	"errors"
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/kv"
)

// Two tenants may share a hash tag, as t1:{p:1} and t2:{p:1} do, and neither may spend the other's request IDs or read its replies.
// So a tenant's receipt has a scope: the key patterns that its user had (W10). Another user finds the ID used only if its request names a key
// which the scope may write. That goes by keys, so it outlasts a new user name or new rules. The same steps are always a repeat.

var (
	errOthersID = OfAttempt(errors.New("NOPERM No permissions to access a key: this request ID has been used by a user with other keys, so its outcome is not shown"))
	// errHiddenRepeat has the one word that means "perhaps applied, and a retry will not tell".
	errHiddenRepeat = errors.New("IDEXPIRED this request has run before, and may have been applied; its script may have used keys that this user may not read, so its outcome is not shown")
)

// scopeField holds the scope of the receipt in another field.
func scopeField(field []byte) []byte { return append([]byte{'s'}, field...) }

func (r receipt) isScope() bool { return r[digestLen] == receiptScope }

// scopeOf returns nil for the receipt of a user who had every key.
func (x *execution) scopeOf(key []byte, u use) *acl.Keys {
	stored, found := x.state.Get(key, scopeField(u.field))
	if !found {
		return nil
	}
	x.spendOnField(len(stored))
	scope, _ := acl.ParseKeys(string(stored[digestLen+1:])) // It was made by Keys.String.
	return scope
}

func (x *execution) keepScope(key []byte, u use, scope *acl.Keys) {
	if scope != nil {
		x.draft.add(kv.Op{Kind: kv.Put, Key: key, Field: scopeField(u.field), Value: append(append(make([]byte, digestLen), receiptScope), scope.String()...)})
	}
}

// scopeSize is no less than what a scope and a signature add to the effects of a request with an ID.
func (x *execution) scopeSize(c *claim) int {
	const overhead = 48 // kinds and lengths, the field, and the value's start
	if x.user.Keys() == nil {
		return 0
	}
	return overhead + len(c.receiptKey) + 2*len(x.user.Keys().String())
}

// concerns reports whether a use of the claim's ID with other steps has spent the ID for the claim.
func (x *execution) concerns(c *claim, u use) bool {
	scope := x.scopeOf(c.receiptKey, u)
	return scope == nil || c.namesWritable(scope) || scope.String() == x.user.Keys().String()
}

func (c *claim) namesWritable(scope *acl.Keys) bool {
	return c.routingKey != nil && scope.Allow(c.routingKey, acl.Write) ||
		slices.ContainsFunc(c.keys, func(key []byte) bool { return scope.Allow(key[keyPrefixLen:], acl.Write) })
}

// hides reports whether a receipt may tell of keys that the present user may not read.
func (x *execution) hides(key []byte, u use) bool {
	return x.user.Keys() != nil && !x.user.Keys().SeeAllOf(x.scopeOf(key, u))
}

// signature is what an entry says of who made it: a user's name, and if it has a tenant's request ID, a space and the scope.
type signature string

func (r *Request) signature() signature {
	if t := r.asTransfer(); t != nil && t.internal {
		return t.signature
	} else if r.user.Keys() != nil && (r.HasID() || r.hasQueuedTxns()) {
		return scopedSignature(r.user)
	}
	return signature(r.user.Name())
}

func (r *Request) hasQueuedTxns() bool {
	t, is := r.body.(*transaction)
	return is && t.txns > 0
}

func scopedSignature(user *acl.User) signature {
	if user.Keys() == nil {
		return signature(user.Name())
	}
	return signature(user.Name() + " " + user.Keys().String())
}

func (s signature) user() string {
	name, _, _ := strings.Cut(string(s), " ")
	return name
}

func (s signature) scope() *acl.Keys {
	_, text, scoped := strings.Cut(string(s), " ")
	if !scoped {
		return nil
	}
	scope, _ := acl.ParseKeys(text) // It was made by Keys.String.
	return scope
}

// ifScoped returns nil unless the signature is a tenant's.
func (s signature) ifScoped() []byte {
	if s.user() == string(s) {
		return nil
	}
	return []byte(s)
}

// sender is what a transfer's later stages know of its user.
type sender struct {
	signature signature
	rules     string // as acl.Parse takes them; empty unless a script has to be checked against them
}

// senderMark starts a word between a parcel's request ID and its steps. The word has the signature, and any rules on a second line.
const senderMark = "@"

func (s sender) insertIn(args [][]byte) [][]byte {
	if s == (sender{}) {
		return args
	}
	word := []byte(senderMark + s.signature)
	if s.rules != "" {
		word = append(append(word, '\n'), s.rules...)
	}
	return slices.Concat(args[:2], [][]byte{word}, args[2:])
}

func cutSender(args [][]byte) (sender, [][]byte) {
	if len(args) < 3 || len(args[2]) == 0 || args[2][0] != senderMark[0] {
		return sender{}, args
	}
	signed, rules, _ := strings.Cut(string(args[2][1:]), "\n")
	return sender{signature(signed), rules}, slices.Concat(args[:2], args[3:])
}
