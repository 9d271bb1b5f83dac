package command

import (
	"cmp"
	"errors"
	"fmt"
)

// txn is a parsed TXN.
type txn struct {
	claim
	id    []byte
	steps []step
	tags  [][]byte // the hash tags of the steps' keys
}

// step is a command or a script, or else a read with a condition on its reply.
type step struct {
	call
	require condition
}

func (s *step) isGuard() bool { return s.require.op != "" }

// keepsAnyReply reports whether the step is a script or a read. Its reply, which goes into the receipt, may be of any kind and size.
func (s *step) keepsAnyReply() bool { return s.script || !s.write && !s.isGuard() }

// parseFcall parses what follows "txn" in: FCALL txn 1 key request-id steps...
func (r *Request) parseFcall(args [][]byte) error {
	switch {
	case len(args) == 0:
		return WrongArity("fcall")
	case !Is(args[0], "1"):
		return errors.New("ERR txn takes exactly one key: FCALL txn 1 <key> <request-id> <steps>")
	}
	return r.parseTxn(args[1:])
}

// parseTxn parses what follows the name in: TXN key request-id steps...
func (r *Request) parseTxn(args [][]byte) error {
	if len(args) < 4 {
		return WrongArity("txn")
	}
	key, id, words := args[0], args[1], args[2:]
	if err := r.addKey(key); err != nil {
		return err
	}
	if len(id) == 0 || len(id) > MaxID {
		return errIDLength
	}
	// The key is never read. In its place the TXN reads its receipt:
	// the outcome that is stored under the request ID, from which a retry gets the same reply.
	r.arena = appendReceiptKey(r.arena[:0], r.slot, id)
	r.keys[0], r.txn.receiptKey, r.txn.id = r.arena, r.arena, id

	erases := false
	for len(words) > 0 {
		number := len(r.txn.steps) + 1
		first, rest, err := cutStep(words)
		if err != nil {
			return inStep(number, err)
		}
		r.txn.steps = append(r.txn.steps, step{})
		s := &r.txn.steps[number-1]
		if err := r.parseStep(s, first); err != nil {
			return inStep(number, err)
		}
		words, erases = rest, erases || s.wholeTag
	}
	r.body = &r.txn
	r.txn.digest = r.digestSteps(call.asSent)
	r.fingerprintSteps()
	r.txn.routingKey, r.txn.keys = key, r.keys[1:]
	if t := &r.txn; r.tag.isOnly() && len(t.keys) > 0 && !erases { // It is one player's, as nearly all are.
		t.tags, t.owners, t.fixed = append(t.tags[:0], r.tag.name), append(t.owners[:0], mark(r.tag.hash)), 1
		return nil
	}
	if err := r.txn.findTags(); err != nil {
		return err
	}
	r.txn.findOwners(key)
	return nil
}

// cutStep takes a word count, and that many words, off the front.
func cutStep(words [][]byte) (step, rest [][]byte, err error) {
	n, ok := parseInt(words[0])
	if !ok || n < 1 || n >= int64(len(words)) {
		return nil, nil, fmt.Errorf("ERR expected a word count and that many words, not '%s'", clip(words[0], 32))
	}
	return words[1 : 1+n], words[1+n:], nil
}

func (r *Request) parseStep(s *step, words [][]byte) (err error) {
	required := Is(words[0], "require")
	if required {
		if len(words) < 4 {
			return WrongArity("require")
		}
		if s.require, err = parseCondition(words[1], words[2]); err != nil {
			return err
		}
		words = words[3:]
	}
	switch spec := lookupStep(words[0]); {
	case required && (spec == nil || spec.write || spec.single == nil):
		return fmt.Errorf("ERR REQUIRE needs a read command that returns one value, not '%s'", clip(words[0], 32))
	case spec == nil || spec.wholeTag && !spec.write:
		return fmt.Errorf("ERR a step must be a command on keys, a script or REQUIRE, not '%s'", clip(words[0], 32))
	default:
		s.call, err = r.parseCall(spec, words[1:])
		return err
	}
}

// inStep keeps the error's start, which is what clients match on. Steps count from 1.
func inStep(number int, err error) error { return fmt.Errorf("%w (TXN step %d)", err, number) }

func (t *txn) hasScript() bool {
	for i := range t.steps {
		if t.steps[i].script {
			return true
		}
	}
	return false
}

func (t *txn) isWrite() bool { return true }

func (t *txn) run(x *execution, p Protocol, out []byte) []byte { return x.runTxn(t, p, out) }

// runTxn appends the reply to a TXN, which it runs only if its ID is new.
func (x *execution) runTxn(t *txn, p Protocol, out []byte) []byte {
	// The horizon comes first, so the answer does not depend on whether the
	// store has got round to forgetting (W6).
	if expired(x.state, t.receiptKey) {
		return AppendError(out, errIDExpired.Error())
	}
	u := x.lookUp(&t.claim)
	seen := u.receipt != nil
	if !seen {
		if err := t.unrunnable(); err != nil {
			return AppendError(out, OfAttempt(err).Error())
		}
		x.protocol = p
		u.receipt = x.runSteps(t, t.keepingSize(u)+t.listingSize()+x.scopeSize(&t.claim))
		// A transfer passes, so it must not spend the ID. And with too many tags, not even a refusal can be listed.
		if x.err == ErrTransferPending {
			return AppendError(out, x.err.Error())
		} else if u.receipt == nil {
			return AppendError(out, OfAttempt(x.err).Error())
		}
		x.keep(t.receiptKey, u)
		x.keepScope(t.receiptKey, u, x.user.Keys())
		x.noteSpelling(t.receiptKey, t.id)
		x.listReceipt(t)
		x.noteTag(t.routingKey)
	} else if err := x.inPlaceOfReply(t, u); err != nil {
		return AppendError(out, err.Error())
	}
	return x.shown(t, u.receipt.reply()).encode(out, p)
}

// inPlaceOfReply returns the error for a TXN whose ID has been used, unless it is to get the stored reply.
func (x *execution) inPlaceOfReply(t *txn, u use) error {
	same, erased := u.isOf(&t.claim), u.receipt.erased(x.state)
	switch hidden := x.hides(t.receiptKey, u); {
	case t.lacksSource && !same && erased == nil: // Only the source can tell, since a receipt may have no fingerprint.
		return OfAttempt(ErrNoScript)
	case hidden && same && t.hasScript() && !u.receipt.keptToItsKeys(): // Other steps tell only of the keys that they name.
		return errHiddenRepeat
	case hidden && !same:
		return errOthersID
	case same:
		return erased
	}
	return cmp.Or(x.turnAway(t, u), erased, u.receipt.reused())
}

// runSteps leaves the effects of all the steps in the draft, or of none. It leaves room for the rows that list
// the receipt, and returns nil if that would not fit.
func (x *execution) runSteps(t *txn, listing int) receipt {
	before := x.savepoint()
	x.outcome = t.startReceipt(x.outcome[:0], x.state)
	start := len(x.outcome)
	if x.written()+start+listing > x.writeLimit {
		x.fail(errWritesTooMuch)
		return nil
	}
	x.writeLimit -= listing
	x.usedUndeclared = false
	for i := range t.steps {
		if err := x.runStep(i+1, &t.steps[i]); err != nil {
			x.rollBack(before)
			x.outcome = failure(x.explained(t, err)).pack(x.outcome[:start])
			break
		}
	}
	x.writeLimit += listing
	if x.usedUndeclared {
		copy(x.outcome[start-scriptNoteSize:], appendScriptNote(nil, t.fingerprint, true))
	}
	return x.outcome
}

func (x *execution) runStep(number int, s *step) error {
	var reply result
	switch {
	case s.script:
		reply = x.runScript(s.call, "txn")
	case s.single != nil:
		reply = s.single(x, s.call)
	default: // The reply keeps the shape that it has in the protocol of the first to ask.
		if encoded := x.readAmongWrites(s.call, x.protocol, nil); x.err == nil {
			reply, _ = parseReply(encoded)
		}
	}
	if s.isGuard() {
		if !s.require.holds(x, reply) && x.err == nil {
			return s.refusal(number, reply)
		}
		reply = okay
	}
	x.outcome = reply.pack(x.outcome)
	if x.checkDraft(len(x.outcome)); x.err != nil {
		return s.failure(number, x.err)
	}
	return nil
}
