// Package acl has Redis's rules for which keys and commands a user may use. It does no I/O. docs/run/security.md describes the rules.
package acl

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode"
)

// MaxRules bounds the text that goes with each request that a node forwards.
const MaxRules = 4 << 10

//lint:file-ignore ST1005 The texts are Valkey's.

// ErrKey is the reply to a request for a key that its user may not use.
var ErrKey = errors.New("NOPERM No permissions to access a key")

// User is who sends a request. A nil *User has no name, and may do everything. A User never changes.
type User struct {
	name, text string
	keys       *Keys
	commands   *commands // nil if it has no rules
}

// Unlimited returns a user with no rules.
func Unlimited(name string) *User { return &User{name: name, text: name} }

// Limited returns a user who may do nothing but what the rules allow, taken in order.
func Limited(name, rules string) (*User, error) {
	words := strings.Fields(rules)
	if len(words) == 0 {
		return nil, errors.New("there are no rules; an example is \"~shop:* +@all\"")
	} else if len(rules) > MaxRules {
		return nil, fmt.Errorf("a user's rules may take at most %d bytes", MaxRules)
	}
	u := &User{name: name, text: name + " " + strings.Join(words, " "), keys: new(Keys), commands: newCommands()}
	for _, rule := range words {
		if err := u.apply(rule); err != nil {
			return nil, fmt.Errorf("the rule %q is refused: %w", rule, err)
		}
	}
	u.keys = u.keys.finish()
	u.commands.finish()
	return u, nil
}

// parsed has users by their text. Rules take half a millisecond to read, and each delivery of a transfer's script brings them.
var parsed struct {
	sync.Mutex
	byText map[string]*User
}

// Parse reads what String has returned.
func Parse(text string) (*User, error) {
	const kept = 1024
	name, rules, limited := strings.Cut(text, " ")
	if !limited {
		return Unlimited(text), nil
	}
	parsed.Lock()
	u := parsed.byText[text]
	parsed.Unlock()
	if u != nil {
		return u, nil
	}
	u, err := Limited(name, rules)
	if err != nil {
		return nil, err
	}
	parsed.Lock()
	defer parsed.Unlock()
	if parsed.byText == nil || len(parsed.byText) == kept {
		parsed.byText = map[string]*User{}
	}
	parsed.byText[text] = u
	return u, nil
}

func (u *User) String() string { return u.text }

func (u *User) apply(rule string) error {
	switch word := strings.ToLower(rule); {
	case strings.ContainsFunc(rule, func(r rune) bool { return !unicode.IsGraphic(r) }):
		return errors.New("it has a character that does not show")
	case word[0] == '~' || word[0] == '%':
		if u.keys.AllowAll("", ReadWrite) && rule != "~*" {
			return errors.New("it would have no effect after ~* or allkeys")
		}
		return u.keys.add(rule)
	case word[0] == '+' || word[0] == '-':
		return u.commands.change(word[1:], word[0] == '+')
	case word == "allkeys":
		return u.keys.add("~*")
	case word == "resetkeys":
		u.keys = new(Keys)
		return nil
	case word == "allcommands" || word == "nocommands":
		return u.commands.change("@all", word == "allcommands")
	case word[0] == '&' || word == "allchannels" || word == "resetchannels":
		return errors.New("there are no channels in Picket")
	case word[0] == '(' || word == "clearselectors":
		return errors.New("selectors are not supported; make a second user")
	case strings.Contains("><#!", word[:1]) || slices.Contains([]string{"on", "off", "nopass", "resetpass", "reset"}, word):
		return errors.New("rules cover only keys and commands; each user has one password, and is on while its line is in the users file")
	}
	return errors.New("a rule starts with ~, %R~, %W~, + or -, or is allkeys, resetkeys, allcommands or nocommands")
}

// Name is empty for a nil User.
func (u *User) Name() string {
	if u == nil {
		return ""
	}
	return u.name
}

// HasRules reports whether there is anything to check.
func (u *User) HasRules() bool { return u != nil && u.commands != nil }

// Keys returns nil unless the user is a tenant: one who is kept to some keys.
func (u *User) Keys() *Keys {
	if u == nil {
		return nil
	}
	return u.keys
}

// Permit returns the reply that a command gets in place of running, if any. Its name is in lower case, as in "client|list".
// The carrier is "txn" or "transfer" for a step, and otherwise empty.
func (u *User) Permit(carrier, command string) error { return u.permit(carrier, command, false) }

// PermitRequire is Permit for the read in a REQUIRE.
func (u *User) PermitRequire(carrier, command string) error { return u.permit(carrier, command, true) }

func (u *User) permit(carrier, command string, required bool) error {
	switch {
	case !u.HasRules():
		return nil
	case !u.commands.allow(carrier, command, required):
		return ErrCommand(u.name, command)
	case slices.Contains(scans, command) && !u.commands.byName[command] && !u.keys.AllowAll("", Read):
		return fmt.Errorf("%w; it would tell how many keys others have, so it takes the rule +%s", ErrCommand(u.name, command), command)
	case command == "picket|feed" && !u.keys.knowTheirTags():
		return errFeedNeedsTags
	}
	return nil
}

// ErrCommand is the reply to a command that the user may not run.
func ErrCommand(user, command string) error {
	return fmt.Errorf("NOPERM User %s has no permissions to run the '%s' command", user, command)
}
