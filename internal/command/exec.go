package command

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/command/script"
	"github.com/tallow-arcade/picket/internal/model/kv"
)

// A connection's session keeps its MULTI and its WATCHes. It makes one of these requests
// of each WATCH and each EXEC, which can then be routed and forwarded like any other:
//
//	PICKET.WATCH key...                                            replies with a version
//	PICKET.EXEC <w> (<key> <version>){w} [<n> <word>{n}]...        replies as EXEC does
//
// A version is the end of the head's log, and kv.Watches knows whether a key has changed since (W9).
const (
	WatchName = "picket.watch"
	ExecName  = "picket.exec"
)

// watchSpec is a write, so that it runs on the head, and is answered only once its version has committed (W4).
var watchSpec = spec{name: "watch", args: "k", more: "k", write: true, single: watch}

func watch(x *execution, c call) result {
	last := x.turn.Watches.VersionOf(x.turn.Position) - 1
	for _, key := range c.keys {
		x.turn.Watches.Add(key, last)
	}
	if x.draft.size() > 0 { // It has found a key expired. That was before the WATCH, and must not trip it.
		last++
	}
	return integer(int64(last + x.versionBase()))
}

// versionBase keeps each chain's versions far from any other's, so that a WATCH from before a move aborts its EXEC.
func (x *execution) versionBase() kv.Version {
	return kv.Version(uint64(x.turn.Chain) * 0x9e3779b97f4a7c15 >> 2)
}

// transaction is a parsed PICKET.EXEC.
type transaction struct {
	watched  [][]byte
	versions []kv.Version // of the watched keys
	queued   []queued
	txns     int
	write    bool
}

// queued is a command, or else a TXN.
type queued struct {
	call
	txn *Request
}

func (q queued) changesData() bool { return q.txn != nil || q.write }

// ChangesData is IsWrite, but does not count a WATCH, which goes to the head only for its version.
func (r *Request) ChangesData() bool {
	if t, is := r.body.(*transaction); is {
		return slices.ContainsFunc(t.queued, queued.changesData)
	}
	return r.IsWrite() && !r.isWatch()
}

// maxQueuedTxns bounds an EXEC's memory, since a parsed TXN is many times the size of its words.
const maxQueuedTxns = 4096

// parseExec parses what follows the name.
func (r *Request) parseExec(words [][]byte) error {
	if len(words) == 0 {
		return WrongArity(ExecName)
	}
	watched, ok := parseInt(words[0])
	if words = words[1:]; !ok || watched < 0 || watched > int64(len(words)/2) || len(words) == 0 {
		return errSyntax
	}
	t := &transaction{write: watched > 0}
	for range watched {
		version, ok := parseInt(words[1])
		if !ok || version < 0 {
			return errSyntax
		}
		if err := r.addKey(words[0]); err != nil {
			return err
		}
		t.versions, words = append(t.versions, kv.Version(version)), words[2:]
	}
	t.watched = r.keys
	for len(words) > 0 {
		command, rest, err := cutStep(words)
		if err != nil {
			return err
		}
		q, err := r.parseQueued(t, command)
		if err != nil {
			return err
		}
		t.queued, words = append(t.queued, q), rest
		t.write = t.write || q.changesData()
	}
	r.body = t
	return nil
}

func (r *Request) parseQueued(t *transaction, words [][]byte) (q queued, err error) {
	if !MayQueue(words[0]) {
		return q, ErrNotInMulti
	} else if s := lookup(words[0]); s != nil && !isFcallTxn(s, words) {
		q.call, err = r.parseCall(s, words[1:])
		return q, err
	}
	if t.txns++; t.txns > maxQueuedTxns {
		return q, errTooManyTxns
	}
	q.txn = new(Request)
	if err := q.txn.Parse(words); err != nil {
		return q, err
	} else if q.txn.Erases() {
		return q, ErrNotInMulti
	} else if len(r.keys) > 0 && q.txn.slot != r.slot {
		return q, errCrossSlot
	}
	r.hasScript = r.hasScript || q.txn.hasScript
	r.unbound = r.unbound || q.txn.unbound
	r.slot, r.keys = q.txn.slot, append(r.keys, q.txn.keys...)
	return q, nil
}

// MayQueue reports whether a command that Parse knows may be part of an EXEC.
func MayQueue(name []byte) bool {
	s := lookup(name)
	return s != nil && !s.wholeTag || Is(name, "txn")
}

// Erases reports whether the request is a TXN of TAGERASE. That may not be part of an EXEC either, whose other TXNs it would hide from the feed.
func (r *Request) Erases() bool { return len(r.txn.steps) == 1 && r.txn.steps[0].wholeTag }

func (t *transaction) isWrite() bool { return t.write }

// run appends the reply to an EXEC. As in Redis, a command that fails does not stop the others.
// But the limits on a request bind them all together, and beyond one of those nothing is applied.
func (t *transaction) run(x *execution, p Protocol, out []byte) []byte {
	for i, version := range t.versions {
		version -= x.versionBase()
		if version >= x.turn.Watches.VersionOf(x.turn.Position) { // It is not of this log.
			return AppendNullArray(out, p)
		}
		// All that the draft can hold so far is the removal of what has just been found expired.
		if !x.turn.Watches.Unchanged(t.watched[i], version) || x.draft.indexed().Touches(t.watched[i]) {
			return AppendNullArray(out, p)
		}
	}
	if err := t.lacksCode(x); err == ErrNoScript {
		return AppendError(out, abortedBy(err))
	} else if err != nil {
		return AppendError(out, OfAttempt(err).Error())
	}
	start, before := x.spilled+len(out), x.savepoint()
	out = AppendArray(out, len(t.queued))
	if !t.write { // A stream claims its memory at its first piece, which may come before any but the first command has run.
		for _, q := range t.queued[1:] {
			x.holdResult(q.largestResult())
		}
	}
	for _, q := range t.queued {
		switch {
		case q.txn != nil:
			out = q.txn.body.run(x, p, out)
		case t.write && !q.write:
			out = x.readAmongWrites(q.call, p, out)
		default:
			out = x.spill(x.runCall(q.call, p, out))
		}
		// An EXEC that only reads has nothing to undo, and a part of its reply may have been sent.
		if !isLimit(x.err) || !t.write && (x.err == errGathersTooMuch || x.err == errLCSTooLarge || isOverflow(x.err)) {
			x.err = nil
		}
		if t.write {
			x.checkDraft(len(out) - start)
		}
		if x.err != nil {
			x.rollBack(before)
			return AppendError(x.cutBack(out, start), abortedBy(x.err))
		}
	}
	return out
}

func abortedBy(err error) string {
	return fmt.Sprintf("EXECABORT Transaction discarded because of: %v", err)
}

// lacksCode returns the error that fails a whole EXEC if it needs an unknown script, or libraries that do not fit in it.
// A TXN whose ID has been used needs neither.
func (t *transaction) lacksCode(x *execution) error {
	for _, q := range t.queued {
		var err error
		if q.txn == nil {
			err = q.unrunnable()
		} else if err = q.txn.txn.unrunnable(); err != nil && x.needsNoCode(&q.txn.txn) {
			continue
		}
		if errors.Is(err, ErrNoScript) || errors.Is(err, errRequestTooLarge) {
			return err
		}
	}
	return nil
}

func (x *execution) needsNoCode(t *txn) bool {
	return x.isRepeat(&t.claim) && (!t.lacksSource || x.lookUp(&t.claim).isOf(&t.claim))
}

// readAmongWrites stops a large read early, since the reply to a write is whole in memory.
func (x *execution) readAmongWrites(c call, p Protocol, out []byte) []byte {
	x.readLimit = min(maxRead, x.bytesRead+maxEffects)
	if out = x.runCall(c, p, out); x.err == errReadsTooMuch && x.readLimit < maxRead {
		x.err = errWritesTooMuch
	}
	x.readLimit = maxRead
	return out
}

func isLimit(err error) bool {
	switch err {
	case errOverBudget, errWritesTooMuch, errReadsTooMuch, errVisitsTooMany, errTooMuchWork, errSinkClosed, errTooManySources,
		errKeyTooLong, errFieldTooLong, errValueTooLong, errEntryTooLong, errGathersTooMuch, errLCSTooLarge:
		return true
	}
	_, ofScript := err.(script.Limit)
	return ofScript || isOverflow(err)
}

func isOverflow(err error) bool {
	_, is := err.(script.Overflow)
	return is
}
