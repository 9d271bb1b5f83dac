package acl

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/sys/glob"
)

// Access is what is done to a key, or what may be. A command that only asks whether something exists, or counts it, needs neither bit.
type Access uint8

const (
	Read Access = 1 << iota
	Write
	ReadWrite = Read | Write
)

var accessWords = [...]string{Read: "%R~", Write: "%W~", ReadWrite: "~"}

type pattern struct {
	access Access
	glob   []byte
	// prefix is the start of the glob that has no special character, and open says that only a star follows it.
	prefix string
	open   bool
}

func newPattern(access Access, text string) pattern {
	prefix := text[:strings.IndexAny(text+"*", `*?[\`)]
	return pattern{access, []byte(text), prefix, text == prefix+"*"}
}

func (p *pattern) matches(name []byte) bool {
	if len(name) < len(p.prefix) || string(name[:len(p.prefix)]) != p.prefix {
		return false
	} else if p.open {
		return true
	}
	matched, _ := glob.Match(p.glob, name)
	return matched
}

// endsInStar matches a glob whose last star is surely neither escaped nor inside brackets.
var endsInStar = regexp.MustCompile(`^([^\\[]|\\.|\[[^\\\]]*[^\\\]-]\])*\*$`)

// matchesAll reports whether the pattern matches every name that starts with the prefix.
func (p *pattern) matchesAll(prefix string) bool {
	return strings.HasPrefix(prefix, p.prefix) && (p.open || p.matches([]byte(prefix)) && endsInStar.Match(p.glob))
}

// covers may say no for two unlike patterns although the first matches all that the second does.
func (p *pattern) covers(other *pattern) bool {
	return p.open && strings.HasPrefix(other.prefix, p.prefix) || slices.Equal(p.glob, other.glob)
}

// Keys are those that a user may use. A nil *Keys may read and write every key.
type Keys struct {
	patterns []pattern
	text     string
}

// ParseKeys reads what String has returned.
func ParseKeys(text string) (*Keys, error) {
	k := new(Keys)
	for rule := range strings.FieldsSeq(text) {
		if err := k.add(rule); err != nil {
			return new(Keys), err
		}
	}
	return k.finish(), nil
}

// add takes a rule that starts with ~ or %.
func (k *Keys) add(rule string) error {
	letters, text, found := strings.Cut(rule, "~")
	access := map[string]Access{"": ReadWrite, "%R": Read, "%W": Write, "%RW": ReadWrite, "%WR": ReadWrite}[strings.ToUpper(letters)]
	if !found || access == 0 {
		return fmt.Errorf("a pattern must follow ~, %%R~, %%W~ or %%RW~")
	}
	if i := slices.IndexFunc(k.patterns, func(p pattern) bool { return string(p.glob) == text }); i >= 0 {
		k.patterns[i].access |= access
	} else {
		k.patterns = append(k.patterns, newPattern(access, text))
	}
	return nil
}

func (k *Keys) finish() *Keys {
	if k.AllowAll("", ReadWrite) {
		return nil
	}
	var rules []string
	for _, p := range k.patterns {
		rules = append(rules, accessWords[p.access]+string(p.glob))
	}
	k.text = strings.Join(rules, " ")
	return k
}

func (k *Keys) String() string {
	if k == nil {
		return "~*"
	}
	return k.text
}

// Allow reports whether one pattern gives all of the access to the key. As in Redis, two patterns do not add up.
func (k *Keys) Allow(name []byte, access Access) bool {
	return k == nil || k.anyPattern(func(p *pattern) bool { return p.access&access == access && p.matches(name) })
}

// AllowAll is Allow for every key that starts with the prefix.
func (k *Keys) AllowAll(prefix string, access Access) bool {
	return k == nil || k.anyPattern(func(p *pattern) bool {
		return p.access&access == access && p.matchesAll(prefix)
	})
}

// SeeAllOf reports whether whatever a user of the other keys has been told may be shown to a user of these.
func (k *Keys) SeeAllOf(other *Keys) bool {
	if k == nil || other == nil {
		return k.AllowAll("", Read)
	}
	return !other.anyPattern(func(theirs *pattern) bool {
		return !k.anyPattern(func(p *pattern) bool { return (p.access&Read != 0 || p.access == theirs.access) && p.covers(theirs) })
	})
}

func (k *Keys) anyPattern(is func(*pattern) bool) bool {
	for i := range k.patterns {
		if is(&k.patterns[i]) {
			return true
		}
	}
	return false
}
