package redis

import (
	"bytes"
	"fmt"
	"strconv"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/command/script"
	"github.com/tallow-arcade/picket/internal/server/auth"
	"github.com/tallow-arcade/picket/internal/sys/glob"
)

const errCodeIsShared redisError = "NOPERM all users share the functions, so only one who may read every key may see their code"

// PermitSubmitted is Permit for a WATCH or an EXEC, as it is about to run. Rules go by the names of commands and keys, and were
// checked as those were sent, by the same user. But whether an FCALL writes depends on the library that it is bound to now.
func (s *Session) PermitSubmitted(request *command.Request) error {
	if s.access == auth.ReadOnly && request.ChangesData() {
		return acl.ErrCommand(s.user, "fcall")
	}
	return nil
}

func (s *Session) functionLoad(args [][]byte) (any, error) {
	options, source := args[:len(args)-1], args[len(args)-1]
	if len(args) == 1 && command.Is(args[0], "ticket") {
		ticket, err := s.node.Functions.Ticket()
		return int64(ticket), err
	} else if len(options) == 2 && command.Is(options[0], "ticket") {
		return s.functionLoadOnce(options[1], source)
	}
	for _, option := range options {
		if !command.Is(option, "replace") {
			return nil, fmt.Errorf("ERR Unknown option given: %.128s", option)
		}
	}
	library, err := script.ReadLibrary(source)
	if err != nil {
		return nil, err
	}
	return library.Name, s.node.Functions.Load(library, len(options) > 0)
}

func (s *Session) functionLoadOnce(word, source []byte) (any, error) {
	ticket, err := strconv.ParseUint(string(word), 10, 64)
	if err != nil {
		return nil, errNotInteger
	}
	library, err := script.ReadLibrary(source)
	if err != nil {
		return nil, err
	}
	return library.Name, s.node.Functions.LoadOnce(library, ticket)
}

func (s *Session) functionDelete(args [][]byte) (any, error) {
	return ok, s.node.Functions.Delete(string(args[0]))
}

func (s *Session) functionFlush(args [][]byte) (any, error) {
	if !isFlushMode(args) {
		return nil, redisError("ERR FUNCTION FLUSH only supports SYNC|ASYNC option")
	}
	return ok, s.node.Functions.Flush()
}

func (s *Session) functionList(args [][]byte) (any, error) {
	withCode, pattern := false, []byte("*")
	for ; len(args) > 0; args = args[1:] {
		switch {
		case command.Is(args[0], "withcode"):
			withCode = true
		case !command.Is(args[0], "libraryname"):
			return nil, fmt.Errorf("ERR Unknown argument %.128s", args[0])
		case len(args) == 1:
			return nil, redisError("ERR library name argument was not given")
		case len(args[1]) > command.MaxKey:
			return nil, redisError("ERR the pattern is longer than a key may be")
		default:
			pattern, args = bytes.ToLower(args[1]), args[1:]
		}
	}
	if withCode && !s.readsAll() {
		return nil, errCodeIsShared
	}
	catalog, err := s.node.Functions.Current()
	if err != nil {
		return nil, err
	}
	libraries := []any{}
	for _, library := range catalog.Libraries {
		if matched, _ := glob.Match(pattern, bytes.ToLower([]byte(library.Name))); !matched {
			continue
		}
		shown := pairs{"library_name", library.Name, "engine", "LUA", "functions", arrayOf(library.Functions, describeFunction)}
		if withCode {
			shown = append(shown, "library_code", string(library.Source))
		}
		libraries = append(libraries, shown)
	}
	return libraries, nil
}

func describeFunction(f script.Function) any {
	var description any
	if f.Description != nil {
		description = string(f.Description)
	}
	flags := set(arrayOf(f.Flags, func(flag string) any { return status(flag) }))
	return pairs{"name", f.Name, "description", description, "flags", flags}
}
