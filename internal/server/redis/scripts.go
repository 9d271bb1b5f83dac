package redis

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/command/script"
)

// WithSources returns a request with an EVAL in place of each EVALSHA. With an error, it returns the request as it was.
func (s *Session) WithSources(words [][]byte) ([][]byte, error) {
	replaced := slices.Clone(words)
	if err := command.WithSources(replaced, s.node.scripts.Find); err != nil {
		return words, err
	}
	return replaced, nil
}

func (s *Session) scriptLoad(args [][]byte) (any, error) {
	if err := script.Check(args[0]); err != nil {
		return nil, err
	}
	s.node.scripts.Load(args[0])
	return script.SHA(args[0]), nil
}

func (s *Session) scriptExists(names [][]byte) (any, error) {
	return arrayOf(names, func(name []byte) any {
		if _, found := s.node.scripts.Find(name); found {
			return 1
		}
		return 0
	}), nil
}

func (s *Session) scriptFlush(args [][]byte) (any, error) {
	if !isFlushMode(args) {
		return nil, redisError("ERR SCRIPT FLUSH only support SYNC|ASYNC option")
	}
	s.node.scripts.Flush()
	return ok, nil
}

func isFlushMode(args [][]byte) bool {
	return len(args) == 0 || len(args) == 1 && (command.Is(args[0], "sync") || command.Is(args[0], "async"))
}

// scriptKill has nothing to do, since every script ends by itself.
func (s *Session) scriptKill([][]byte) (any, error) {
	return nil, redisError("NOTBUSY No scripts in execution right now.")
}
