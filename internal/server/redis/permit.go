package redis

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/server/auth"
)

// Every request of a client passes Permit, Rights or permitOwn.

// errRevoked asks for a retry, since a user whose rules have changed can log in again.
const errRevoked redisError = "UNAVAILABLE this connection's user has been removed or changed; connect again"

// User returns who has logged in, or nil if the node has no users.
func (s *Session) User() *acl.User { return s.rules }

// Permit returns the error that a data command gets in place of running, if any. A read uses up a CLIENT CACHING YES.
func (s *Session) Permit(request *command.Request, sent [][]byte) error {
	switch write := request.IsWrite(); {
	case !s.LoggedIn():
		return ErrNoAuth
	case s.Revoked():
		return errRevoked
	case write && s.access == auth.ReadOnly:
		return acl.ErrCommand(s.user, string(bytes.ToLower(sent[0])))
	case s.caching && !write:
		s.caching = false
		return errNoCaching
	case !s.rules.HasRules():
		return nil
	}
	return request.Permit(sent)
}

// Rights returns the common reads that may be answered with no further word from the session. There are none while
// Permit, Moved or Queue would have a say in a read that the user's rules allow.
func (s *Session) Rights() command.Rights {
	if !s.LoggedIn() || s.Revoked() || s.caching || s.InMulti() || s.sendsAway() {
		return 0
	}
	return s.rights
}

// KeepScripts notes a request's scripts, since clients send EVALSHA after one EVAL.
func (s *Session) KeepScripts(request *command.Request) {
	for _, source := range request.Sources() {
		s.node.scripts.Note(source)
	}
}

// permitOwn is Permit for one of the session's commands. It lets an unknown subcommand pass, to get its own error.
func (s *Session) permitOwn(c *Command, words [][]byte) error {
	name, c := c.resolve(words)
	if c == nil || c.beforeAuth {
		return nil
	} else if s.Revoked() {
		return errRevoked
	} else if err := s.rules.Permit("", name); err != nil {
		return err
	}
	switch keys := s.rules.Keys(); {
	case c.changes && !s.writesAll():
		return acl.ErrCommand(s.user, name)
	case c.countsAll && !s.readsAll():
		return acl.ErrKey
	case name == "watch" && slices.ContainsFunc(words[1:], func(key []byte) bool { return !keys.Allow(key, 0) }):
		return acl.ErrKey
	}
	return nil
}

func (s *Session) readsAll() bool { return s.rules.Keys().AllowAll("", acl.Read) }

func (s *Session) writesAll() bool { return s.access != auth.ReadOnly && s.rules.Keys() == nil }

// readable removes the names that the user may not read.
func (s *Session) readable(names [][]byte) [][]byte {
	return slices.DeleteFunc(names, func(name []byte) bool { return !s.rules.Keys().Allow(name, acl.Read) })
}

func (s *Session) aclWhoAmI([][]byte) (any, error) { return s.user, nil }

func (s *Session) aclCat(args [][]byte) (any, error) {
	names, exists := acl.Categories, true
	if len(args) > 1 {
		return nil, command.WrongArity("acl|cat")
	} else if len(args) == 1 {
		names, exists = acl.InCategory(string(bytes.ToLower(args[0])))
	}
	if !exists {
		return nil, fmt.Errorf("ERR Unknown category '%.128s'", args[0])
	}
	return arrayOf(names, func(name string) any { return name }), nil
}
