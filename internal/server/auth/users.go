// Package auth knows who may connect to a node, and checks their passwords.
package auth

import (
	"context"
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"unicode"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/sys/textfile"
)

// Access is what a user may do.
type Access string

const (
	ReadOnly  Access = "read-only"
	ReadWrite Access = "read-write"
	// ByRules has a word of its own, so that a line which has lost its end does not allow everything.
	ByRules Access = "rules"
)

const (
	hashScheme = "pbkdf2-sha256"
	hashRounds = 600_000 // OWASP's figure for this scheme
)

// Users is who may connect. AUTH with a password alone means the user "default".
type Users struct {
	path string

	mu     sync.Mutex
	byName map[string]*User
}

// User is one line of the file.
type User struct {
	Access Access
	ACL    *acl.User
	// Valid ends when a reload finds the line changed or gone.
	Valid  context.Context
	revoke context.CancelFunc

	line   string
	rounds int
	salt   []byte
	hash   []byte
	// known is a fast digest of the password once it has been seen, so that a
	// thousand hosts cost one slow hash. It never leaves memory.
	known atomic.Pointer[[]byte]
}

// UserLine returns the line of a users file for one user, with a fresh salt and no newline.
func UserLine(name string, access Access, password string) (string, error) {
	if name == "" || name[0] == '#' || strings.ContainsFunc(name, unicode.IsSpace) {
		return "", fmt.Errorf("the user name %q must be one word that does not start with #", name)
	}
	if password == "" {
		return "", errors.New("the password is empty")
	}
	if err := access.check(); err != nil {
		return "", err
	}
	salt := make([]byte, 16)
	rand.Read(salt)
	hash, err := pbkdf2.Key(sha256.New, password, salt, hashRounds, sha256.Size)
	return fmt.Sprintf("%s %s %s:%d:%x:%x", name, access, hashScheme, hashRounds, salt, hash), err
}

// RulesLine is UserLine for a user who may do only what Redis's ACL rules allow.
func RulesLine(name, rules, password string) (string, error) {
	rules = strings.Join(strings.Fields(rules), " ")
	if _, err := acl.Limited(name, rules); err != nil {
		return "", err
	}
	line, err := UserLine(name, ByRules, password)
	return line + " " + rules, err
}

func (a Access) check() error {
	if a != ReadOnly && a != ReadWrite && a != ByRules {
		return fmt.Errorf("the access %q must be %s or %s, or else %s", a, ReadOnly, ReadWrite, ByRules)
	}
	return nil
}

// LoadUsers reads a file of UserLines. Blank lines, and those that start with #, are ignored.
func LoadUsers(path string) (*Users, error) {
	users := &Users{path: path}
	if err := users.Reload(); err != nil {
		return nil, err
	}
	return users, nil
}

// Reload reads the file again, and changes nothing if that fails.
func (us *Users) Reload() error {
	fresh, err := readUsers(us.path)
	if err != nil {
		return fmt.Errorf("the users file cannot be used: %w; make its lines with `picket user`", err)
	}
	us.mu.Lock()
	defer us.mu.Unlock()
	for name, old := range us.byName {
		if fresh[name] != nil && fresh[name].line == old.line {
			fresh[name] = old
		} else {
			old.revoke()
		}
	}
	us.byName = fresh
	return nil
}

func readUsers(path string) (map[string]*User, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	byName := map[string]*User{}
	for i, line := range strings.Split(string(text), "\n") {
		if fields := strings.Fields(line); len(fields) > 0 && fields[0][0] != '#' {
			if err := addUser(byName, fields); err != nil {
				return nil, fmt.Errorf("%s:%d: %w", path, i+1, err)
			}
		}
	}
	if len(byName) == 0 {
		return nil, fmt.Errorf("%s names no user, so no client could connect", path)
	}
	return byName, nil
}

func addUser(byName map[string]*User, fields []string) error {
	malformed := errors.New("want NAME ACCESS " + hashScheme + ":ROUNDS:SALT:HASH, and then rules only if ACCESS is `rules`")
	if len(fields) < 3 || len(fields) > 3 && Access(fields[1]) != ByRules {
		return malformed
	}
	name, access, parts := fields[0], Access(fields[1]), strings.Split(fields[2], ":")
	if len(parts) != 4 || parts[0] != hashScheme {
		return malformed
	}
	rounds, badRounds := strconv.Atoi(parts[1])
	salt, badSalt := hex.DecodeString(parts[2])
	hash, badHash := hex.DecodeString(parts[3])
	if errors.Join(badRounds, badSalt, badHash) != nil || rounds < 1 || len(hash) != sha256.Size {
		return malformed
	}
	if byName[name] != nil {
		return fmt.Errorf("the user %s is named twice", name)
	}
	u := &User{Access: access, ACL: acl.Unlimited(name), line: strings.Join(fields, " "), rounds: rounds, salt: salt, hash: hash}
	if access == ByRules {
		var err error
		if u.ACL, err = acl.Limited(name, strings.Join(fields[3:], " ")); err != nil {
			return err
		}
	}
	u.Valid, u.revoke = context.WithCancel(context.Background())
	byName[name] = u
	return access.check()
}

// find returns the user of that name, or else one that no password fits.
func (us *Users) find(name string) *User {
	us.mu.Lock()
	defer us.mu.Unlock()
	if u := us.byName[name]; u != nil {
		return u
	}
	return &User{rounds: hashRounds} // It fails as slowly as a real one, which keeps the names secret.
}

// authenticate reports whether the password is the user's.
// How long it takes gives the answer away, so only Logins may call it.
func (u *User) authenticate(password string) bool {
	mac := hmac.New(sha256.New, u.salt)
	mac.Write([]byte(password))
	digest := mac.Sum(nil)
	if u.knows(digest) {
		return true
	}
	hash, err := pbkdf2.Key(sha256.New, password, u.salt, u.rounds, sha256.Size)
	if err != nil || !hmac.Equal(hash, u.hash) {
		return false
	}
	u.known.Store(&digest)
	return true
}

func (u *User) knows(digest []byte) bool {
	known := u.known.Load()
	return known != nil && hmac.Equal(*known, digest)
}
