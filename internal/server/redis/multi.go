package redis

import (
	"bytes"
	"errors"
	"slices"
	"strconv"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/resp"
)

// ErrSubmitted says that the command has become a data request, whose reply will stand for its own.
var ErrSubmitted = errors.New("the command has been submitted")

const (
	errExecAbort      redisError     = "EXECABORT Transaction discarded because of previous errors."
	errUnwatched      redisError     = "EXECABORT Transaction discarded because a WATCH on this connection has failed."
	errMultiTooLarge  redisError     = "ERR transaction exceeds maximum allowed size (4 MiB)"
	errTooManyWatches redisError     = "ERR a connection can watch at most 4096 keys"
	errWatchLost      chain.TryAgain = "the chain's head did not answer the WATCH"

	maxWatched = kv.WatchesKept / 2
	// wordOverhead covers a word's slice header here, and its framing if the EXEC is forwarded.
	wordOverhead = 24
)

// transaction is all that lasts until the next EXEC, DISCARD or UNWATCH. Only the session knows of it:
// other nodes see a WATCH and an EXEC as one request each (see command.ExecName), on links that all clients share.
type transaction struct {
	watched  map[string][]byte // each key's version, once the head has answered
	awaiting int               // WATCHes that have not been answered
	begun    bool              // one has been submitted
	lost     lostWatches

	open   bool // MULTI has been sent
	failed bool // and a command has been refused since
	// slot is that of the queued commands' keys, if they have any. With several slots the EXEC cannot run.
	slot    view.Slot
	hasKeys bool
	// words has the queued data commands, each after its word count.
	words [][]byte
	// replies has an item for each queued command: nil for one of those, or else the session's own reply.
	replies [][]byte

	size, ownSize int // of all that, and of the session's own replies
}

func (s *Session) transaction() *transaction {
	if s.txn == nil {
		s.txn = &transaction{}
	}
	return s.txn
}

// Retained returns the bytes that the session holds for an EXEC to come. It is above 0 from MULTI on.
func (s *Session) Retained() int {
	if s.txn == nil {
		return 0
	}
	return wordOverhead + s.txn.size
}

// grow makes room for more of the transaction.
func (s *Session) grow(words ...[]byte) error {
	t, size := s.txn, s.txn.size
	for _, word := range words {
		size += len(word) + wordOverhead
	}
	if size > command.MaxRequest {
		return errMultiTooLarge
	}
	t.size = size
	return nil
}

// InMulti reports whether data commands should go to Queue rather than run.
func (s *Session) InMulti() bool { return s.txn != nil && s.txn.open }

// Refused must follow the refusal of any request, so that a transaction never runs without one of its commands.
func (s *Session) Refused() {
	if s.InMulti() {
		s.txn.failed = true
	}
}

// NotParsed must precede the refusal of a request that never reaches its command, such as one that is too large.
func (s *Session) NotParsed(name []byte) {
	if command.Is(name, "watch") && !s.InMulti() {
		s.transaction().lost.addUnknown()
	}
}

// Queue adds a data command to the transaction, and appends its reply for now.
// Its words are those that were sent, with any scripts' sources in place of their names.
func (s *Session) Queue(request *command.Request, sent, words [][]byte, out []byte) ([]byte, error) {
	if !command.MayQueue(words[0]) {
		return nil, command.ErrNotInMulti
	}
	queued := append([][]byte{number(len(words))}, words...)
	if err := s.grow(queued...); err != nil {
		return nil, err
	}
	for i, word := range words {
		if bytes.Equal(word, sent[i]) { // Any other is a script's source or its command, which never change.
			queued[1+i] = bytes.Clone(word)
		}
	}
	s.txn.words = append(s.txn.words, queued...)
	s.txn.replies = append(s.txn.replies, nil)
	if len(request.Keys()) > 0 {
		s.txn.slot, s.txn.hasKeys = request.Slot(), true
	}
	return command.AppendSimple(out, "QUEUED"), nil
}

// queueOwn runs one of the session's commands at once, and keeps its reply for EXEC.
// That will do only for a command that changes nothing and reads no data.
func (s *Session) queueOwn(c *Command, words [][]byte) (any, error) {
	if c.inMulti != queued {
		return nil, command.ErrNotInMulti
	}
	reply, err := s.runNow(c, words)
	if err != nil {
		reply = err
	}
	own := encode(nil, s.Protocol, reply)
	if err := s.grow(own); err != nil {
		return nil, err
	}
	s.txn.replies, s.txn.ownSize = append(s.txn.replies, own), s.txn.ownSize+len(own)+wordOverhead
	return status("QUEUED"), nil
}

func number[N int | uint64](n N) []byte { return strconv.AppendUint(nil, uint64(n), 10) }

func (s *Session) multi([][]byte) (any, error) {
	if s.InMulti() {
		return redisError("ERR MULTI calls can not be nested"), nil // As a reply and not a refusal, it leaves the transaction as it was.
	}
	s.transaction().open = true
	return ok, nil
}

func (s *Session) discard([][]byte) (any, error) {
	if !s.InMulti() {
		return nil, redisError("ERR DISCARD without MULTI")
	}
	s.txn = nil
	return ok, nil
}

func (s *Session) unwatch([][]byte) (any, error) {
	if !s.InMulti() {
		s.txn = nil
	}
	return ok, nil
}

func (s *Session) watch(keys [][]byte) (any, error) {
	if s.InMulti() {
		return redisError("ERR WATCH inside MULTI is not allowed"), nil
	}
	t := s.transaction()
	slot := view.SlotOf(keys[0])
	oneSlot := !slices.ContainsFunc(keys, func(key []byte) bool { return view.SlotOf(key) != slot })
	err := s.submitWatch(t, slot, keys)
	if !oneSlot {
		t.lost.addUnknown()
	} else if err != ErrSubmitted {
		t.lost.add(slot)
	}
	return nil, err
}

func (s *Session) submitWatch(t *transaction, slot view.Slot, keys [][]byte) (err error) {
	if err := s.refuseWatch(); err != nil {
		return err
	}
	if s.node.Chains() == 0 {
		return backend.ErrNoMap
	}
	if t.watched == nil {
		t.watched = map[string][]byte{}
	}
	var added []string // A key that is watched already keeps its version.
	defer func() {
		if err != ErrSubmitted {
			t.forget(added)
		}
	}()
	for _, key := range keys {
		if _, found := t.watched[string(key)]; found {
			continue
		} else if len(t.watched) == maxWatched {
			return errTooManyWatches
		} else if err := s.grow(key, []byte(longestVersion)); err != nil {
			return err
		}
		t.watched[string(key)], added = nil, append(added, string(key))
	}
	t.awaiting++
	err = s.conn.Submit(append([][]byte{[]byte(command.WatchName)}, keys...), func(reply []byte) []byte {
		t.awaiting--
		version, ok := bytes.CutPrefix(reply, []byte(":"))
		if !ok {
			t.lost.add(slot)
			t.forget(added)
		}
		if bytes.HasPrefix(reply, []byte("-INDOUBT")) {
			return command.AppendError(nil, errWatchLost.Error())
		} else if !ok {
			return reply
		}
		version = bytes.Clone(bytes.TrimSpace(version))
		for _, key := range added {
			t.watched[key] = version
		}
		return command.AppendSimple(nil, "OK")
	}, 0)
	if err != nil {
		t.awaiting--
		return err
	}
	t.begun = true
	return ErrSubmitted
}

const longestVersion = "9223372036854775807"

// forget drops the keys of a WATCH that has failed.
func (t *transaction) forget(keys []string) {
	for _, key := range keys {
		delete(t.watched, key)
		t.size -= len(key) + len(longestVersion) + 2*wordOverhead
	}
}

// watching reports whether the next EXEC rests on a WATCH.
func (s *Session) watching() bool { return s.txn != nil && s.txn.begun }

// awaitsWatch reports whether an EXEC would have to wait for a version.
func (s *Session) awaitsWatch() bool { return s.InMulti() && s.txn.awaiting > 0 }

func (t *transaction) mayRestOnLostWatch() bool {
	return t.lost.any() && (!t.hasKeys || t.lost.mayGuard(t.slot))
}

func (s *Session) exec([][]byte) (any, error) {
	if !s.InMulti() {
		return nil, redisError("ERR EXEC without MULTI")
	}
	t := s.txn
	s.txn = nil
	switch {
	case t.failed:
		return nil, errExecAbort
	case t.mayRestOnLostWatch() && len(t.watched) > 0: // Its caller watches, and so knows to start again.
		return encoded(command.AppendNullArray(nil, s.Protocol)), nil
	case t.mayRestOnLostWatch(): // Its caller may be another, which would overlook a nil.
		return nil, errUnwatched
	case len(t.words) == 0 && len(t.watched) == 0: // It has no slot to go to.
		return arrayOf(t.replies, func(own []byte) any { return encoded(own) }), nil
	}
	words := [][]byte{[]byte(command.ExecName), number(len(t.watched))}
	for key, version := range t.watched {
		words = append(words, []byte(key), version)
	}
	if err := s.conn.Submit(append(words, t.words...), t.editor(s.Protocol), t.ownSize); err != nil {
		return nil, err
	}
	return nil, ErrSubmitted
}

// editor returns what makes the client's reply of the chain's, or nil if they are the same.
func (t *transaction) editor(p command.Protocol) func([]byte) []byte {
	var addOwn func([]byte) []byte
	if slices.ContainsFunc(t.replies, func(own []byte) bool { return own != nil }) {
		addOwn = resp.NewSplicer(t.replies).Splice
	}
	if len(t.watched) == 0 {
		return addOwn
	}
	return func(reply []byte) []byte { // With a WATCH it is a write, whose reply is whole.
		// The WATCH has ended, so a retry has to start from it. On MOVED ioredis would send only MULTI to EXEC again, by itself.
		if _, refused := resp.CutRefusal(reply); refused || bytes.HasPrefix(reply, []byte("-MOVED")) {
			return command.AppendNullArray(nil, p)
		} else if addOwn != nil {
			return addOwn(reply)
		}
		return reply
	}
}
