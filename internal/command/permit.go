package command

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/command/acl"
)

// A user's rules are checked by the node that the client has reached, before the request starts. Only what the words do not
// show is left for the run: a script's commands (scripthost.go), a tag's keys (tags.go, erase.go) and kept replies (scope.go).

// SetUser follows Parse, and says who has sent the request.
func (r *Request) SetUser(user *acl.User) { r.user = user }

// User returns who has sent the request, or nil if the cluster has no users.
func (r *Request) User() *acl.User { return r.user }

// Permit returns the reply that the request gets in place of running, if its user's rules forbid it.
// It takes the words as the client sent them, before WithSources.
func (r *Request) Permit(sent [][]byte) error {
	if !r.user.HasRules() {
		return nil
	}
	return r.body.permit(r.user, sent)
}

// permit checks a command that was sent under the given name. With no carrier, it stands by itself.
func (s step) permit(user *acl.User, carrier, name string) error {
	c, permit := s.call, user.Permit
	if s.isGuard() {
		permit = user.PermitRequire
	}
	first, others := acl.Needs(name)
	switch name {
	case "object", "memory":
		name += "|" + string(bytes.ToLower(clip(c.args[0], 32)))
	case "set":
		if slices.ContainsFunc(c.args[2:], func(option []byte) bool { return Is(option, "get") }) {
			first |= acl.Read
		}
	}
	if err := permit(carrier, name); err != nil {
		return err
	}
	if name == "xadd" && trims(c) && permit(carrier, "xtrim") != nil {
		return fmt.Errorf("%w, which MAXLEN and MINID in XADD need", acl.ErrCommand(user.Name(), "xtrim"))
	}
	for _, key := range c.keys {
		if err := permitKey(user, key[keyPrefixLen:], first); err != nil {
			return err
		}
		first = others
	}
	if c.wholeTag && c.write && tagOf(c.key()).name != nil && !ownsTag(user.Keys(), tagOf(c.key()).name, acl.ReadWrite) {
		return errSharedTag
	}
	return nil
}

var errSharedTag = errors.New("NOPERM No permissions to access a key: an erasure takes all that has the hash tag, " +
	"so its user needs a pattern that covers {tag}*, and to write each of the tag's keys")

// ownsTag reports whether the keys include the tag itself. Tenants with other prefixes may share a tag, and none of them owns it.
func ownsTag(keys *acl.Keys, tag []byte, access acl.Access) bool {
	return keys == nil || keys.AllowAll("{"+string(tag)+"}", access)
}

func permitKey(user *acl.User, name []byte, access acl.Access) error {
	if !user.Keys().Allow(name, access) {
		return acl.ErrKey
	}
	return nil
}

// sentAs returns the command's name, which for a script may have been EVALSHA.
func (c call) sentAs(word []byte) string {
	if c.script {
		return lookup(word).name
	}
	return c.name
}

func (c *plain) permit(user *acl.User, sent [][]byte) error {
	switch c.spec {
	case &outcomeSpec: // Its kv keys are not the user's.
		return cmp.Or(user.Permit("", c.name), permitKey(user, c.args[0], acl.Read))
	case &watchSpec:
		return user.Permit("", WatchName)
	}
	return step{call: c.call}.permit(user, "", c.sentAs(sent[0]))
}

// permit allows no PICKET.EXEC. A session checks each command as it is queued, and then makes the request itself.
func (t *transaction) permit(user *acl.User, _ [][]byte) error { return user.Permit("", ExecName) }

func (t *txn) permit(user *acl.User, sent [][]byte) error {
	if Is(sent[0], "fcall") {
		if err := user.Permit("", "fcall"); err != nil {
			return err
		}
	}
	routing := acl.Write // It spends an ID. But clients route by the first step's key, which they may only be reading.
	if t.namesWritable(user.Keys()) {
		routing = 0
	}
	err := cmp.Or(user.Permit("", "txn"), permitKey(user, t.routingKey, routing))
	words := stepWords(sent)
	for i := 0; err == nil && i < len(t.steps); i++ {
		s := &t.steps[i]
		err = s.permit(user, "txn", s.sentAs(words[1]))
		_, words, _ = cutStep(words)
	}
	return err
}

// permit checks both halves, and the payees. Once the goods are taken, the transfer ends whatever becomes of its user.
func (t *transfer) permit(user *acl.User, sent [][]byte) error {
	err := cmp.Or(user.Permit("", "transfer"), permitKey(user, t.routingKey, acl.Write))
	paid := slices.Clip(t.home.legs)
	for _, h := range t.payees {
		paid = append(paid, h.legs...)
	}
	for _, legs := range [...][]leg{paid, t.away.legs} {
		for i := 0; err == nil && i < len(legs); i++ {
			err = legs[i].permit(user, sent)
		}
	}
	for i := 0; err == nil && i < len(paid); i++ {
		err = paid[i].permitUnclaimed(user.Keys())
	}
	return err
}

var errUnclaimedKey = errors.New("NOPERM No permissions to access a key: a transfer may have to put goods in KEY:unclaimed:ID, " +
	"so its user needs a pattern that covers KEY:unclaimed:* for each key that it changes at home or for a further payee")

// permitUnclaimed checks the keys that a settlement may make beside a home leg's. A settlement cannot fail (T5), and adds
// a number to a name that is taken. So the user must have every such name before the transfer starts.
func (l *leg) permitUnclaimed(keys *acl.Keys) error {
	name := l.name
	if keys == nil || l.goods == nil && !l.isLine() {
		return nil
	} else if l.isLine() {
		name = l.step.args[0]
	}
	beside := string(name) + ":unclaimed:"
	if !keys.AllowAll(beside, acl.Write) || keys.Allow(name, acl.Read) && !keys.AllowAll(beside, acl.Read) {
		return errUnclaimedKey
	}
	return nil
}

func (l *leg) permit(user *acl.User, sent [][]byte) error {
	if l.step.isScript() {
		words := stepWords(sent)
		for range l.number - 1 {
			_, words, _ = cutStep(words)
		}
		return l.step.permit(user, "transfer", l.step.sentAs(words[1]))
	} else if l.goods == nil {
		return l.step.permit(user, "transfer", l.step.name)
	}
	access, entering := acl.Needs(l.goods.name)
	if !l.leaving {
		access = entering
	}
	return cmp.Or(user.Permit("transfer", l.goods.name), permitKey(user, l.name, access))
}

// permit checks a script's command, in Valkey's words. In a script that is a step, it counts as a step.
func (h *scriptHost) permit(c call) error {
	if !h.x.user.HasRules() {
		return nil
	} else if err := (step{call: c}).permit(h.x.user, h.carrier, c.name); err != nil {
		return errors.New("ERR ACL failure in script:" + strings.TrimPrefix(err.Error(), "NOPERM"))
	}
	return nil
}
