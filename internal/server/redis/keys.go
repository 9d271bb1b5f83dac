package redis

import (
	"math"
	"math/rand/v2"
	"strconv"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/server/backend"
)

// A reply must fit the room that the budget has for a page, which is that of the largest value.
const errTooManyKeys redisError = "ERR KEYS would return more than 1 MiB or take more than 1.5 s; use SCAN"

// keys is a whole SCAN at once, so it covers the same chains.
func (s *Session) keys(args [][]byte) (any, error) {
	var all []byte
	covered := s.covered()
	for cursor, count := uint64(0), 0; len(all) <= command.MaxValue && s.node.Uptime() < s.deadline; {
		next, names, err := s.page(covered, number(cursor), []byte("match"), args[0], []byte("count"), []byte("1000"))
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			all = command.AppendBulk(all, name)
		}
		if cursor, count = next, count+len(names); cursor == 0 {
			return encoded(append(command.AppendArray(nil, count), all...)), nil
		}
	}
	return nil, errTooManyKeys
}

// randomKey returns one of the first keys that a scan of the chains which DBSIZE counts meets from a random cursor.
func (s *Session) randomKey([][]byte) (any, error) {
	cursor, wrapped := command.CursorAt(rand.N[view.Slot](view.SlotCount))|uint64(rand.Uint32()), false
	for s.node.Uptime() < s.deadline {
		m := s.node.Map()
		listed := coverageOf(m, func(id view.ChainID) bool { return s.lists(s.node.View(id)) })
		if share := m.Layout()[m.Layout().Index(command.Scan{Cursor: cursor}.Slot())]; !listed(share.Range) {
			cursor = command.CursorAt(share.First) // From there, a page skips to a listed chain.
		}
		next, names, err := s.page(listed, number(cursor))
		switch {
		case err != nil:
			return nil, err
		case len(names) > 0:
			return string(names[rand.N(len(names))]), nil
		case next == 0 && wrapped:
			return nil, nil
		}
		cursor, wrapped = next, wrapped || next == 0
	}
	return nil, backend.ErrReadLate
}

// wait has nothing to wait for but the connection's earlier writes, since a write is acknowledged only once
// every member has it on disk. It does not know which chains those went to, so it speaks for the shortest.
func (s *Session) wait(args [][]byte) (any, error) {
	for _, arg := range args {
		if _, err := strconv.ParseInt(string(arg), 10, 64); err != nil {
			return nil, errNotInteger
		}
	}
	if args[len(args)-1][0] == '-' {
		return nil, redisError("ERR timeout is negative")
	}
	members := math.MaxInt
	for _, share := range s.node.Layout() {
		members = min(members, len(s.node.View(share.Chain).Members))
	}
	replicas := max(0, members-1)
	if len(args) == 3 { // WAITAOF counts the master's disk first.
		return []any{1, replicas}, nil
	}
	return replicas, nil
}
