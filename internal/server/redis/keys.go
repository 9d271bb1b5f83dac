package redis

import (
	"bytes"
	"math"
	"math/rand/v2"
	"strconv"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/resp"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/view"
)

// maxKeysReply fits the room that the budget has for a page.
const maxKeysReply = 1 << 20

const errTooManyKeys redisError = "ERR KEYS would return more than 1 MiB or take more than 1.5 s; use SCAN"

// page runs one SCAN, and returns the next cursor and each name as a reply.
func (s *Session) page(cursor uint64, options ...[]byte) (next uint64, names [][]byte, err error) {
	out := s.out
	defer func() { s.out = out }()
	s.out = nil
	if err := s.scan(append([][]byte{strconv.AppendUint(nil, cursor, 10)}, options...)); err != nil {
		return 0, nil, err
	}
	lines := bytes.SplitN(s.out, []byte("\r\n"), 5) // *2, $length, the cursor, *count, the names
	for rest := lines[4]; len(rest) > 0; {
		var name []byte
		name, rest = resp.CutReply(rest)
		names = append(names, name)
	}
	next, err = strconv.ParseUint(string(lines[2]), 10, 64)
	return next, names, err
}

// keys is a whole SCAN at once, so it covers the same chains.
func (s *Session) keys(args [][]byte) error {
	var all []byte
	for cursor, count := uint64(0), 0; len(all) <= maxKeysReply && s.node.Uptime() < s.deadline; {
		next, names, err := s.page(cursor, []byte("match"), args[0], []byte("count"), []byte("1000"))
		if err != nil {
			return err
		}
		if cursor, count, all = next, count+len(names), append(all, bytes.Join(names, nil)...); cursor == 0 {
			s.out = append(command.AppendArray(s.out, count), all...)
			return nil
		}
	}
	return errTooManyKeys
}

// randomKey returns one of the first keys that a SCAN meets from a random cursor.
func (s *Session) randomKey([][]byte) error {
	cursor, wrapped := command.CursorAt(rand.N[view.Slot](view.SlotCount))|uint64(rand.Uint32()), false
	for chains := s.node.Chains(); s.node.Uptime() < s.deadline; {
		if id := (command.Scan{Cursor: cursor}).Slot().Chain(chains); !s.lists(s.node.View(id)) {
			first, _ := id.Slots(chains)
			cursor = command.CursorAt(first) // From a chain's start, SCAN skips to one that it covers.
		}
		next, names, err := s.page(cursor)
		switch {
		case err != nil:
			return err
		case len(names) > 0:
			s.out = append(s.out, names[rand.N(len(names))]...)
			return nil
		case next == 0 && wrapped:
			s.out = command.AppendNull(s.out, s.Protocol)
			return nil
		}
		cursor, wrapped = next, wrapped || next == 0
	}
	return backend.ErrReadLate
}

// wait has nothing to wait for but the connection's earlier writes, since a write is acknowledged only once
// every member has it on disk. It does not know which chains those went to, so it speaks for the shortest.
func (s *Session) wait(args [][]byte) error {
	for _, arg := range args {
		if _, err := strconv.ParseInt(string(arg), 10, 64); err != nil {
			return errNotInteger
		}
	}
	if args[len(args)-1][0] == '-' {
		return redisError("ERR timeout is negative")
	} else if s.node.Chains() == 0 {
		return backend.ErrNoMap
	}
	members := math.MaxInt
	for id := range view.ChainID(s.node.Chains()) {
		members = min(members, len(s.node.View(id).Members))
	}
	if len(args) == 3 { // WAITAOF counts the master's disk first.
		s.out = command.AppendInt(command.AppendArray(s.out, 2), 1)
	}
	s.out = command.AppendInt(s.out, int64(max(0, members-1)))
	return nil
}
