package client

import (
	"errors"
	"fmt"
	"strings"

	"github.com/redis/rueidis"
)

// What became of a call. When its context ends first, the error is
// [ErrUnavailable] or [ErrInDoubt], and also matches the context's error.
var (
	// ErrNotFound says that a read found no such key or field.
	ErrNotFound = errors.New("picket: not found")
	// ErrRefused says that a condition did not hold, so nothing was applied.
	// That is final: the same Txn gets the same answer. See [RefusedError].
	ErrRefused = errors.New("picket: refused")
	// ErrHeld is an [ErrRefused] of a Transfer that lacked only goods which other transfers hold, and may yet give back.
	// So they are not sold out, and a Transfer with a new ID may get them.
	ErrHeld = errors.New("picket: goods held by other transfers")
	// ErrUnavailable says that this call certainly applied nothing. It says
	// nothing about an earlier call with the same Txn.
	ErrUnavailable = errors.New("picket: unavailable")
	// ErrInDoubt says that a Txn may or may not have been applied.
	// Commit it again, with the same ID, to find out.
	ErrInDoubt = errors.New("picket: in doubt")
	// ErrPending says that a Transfer is under way. Picket will finish it.
	ErrPending = errors.New("picket: transfer pending")
	// ErrIDReused says that the hash tag has used the request ID before, with other steps. This call applied
	// nothing, but that first one may have: see [ErrFirstApplied]. [Client.TxnOutcome] gives its replies.
	ErrIDReused = errors.New("picket: request ID reused")
	// ErrFirstApplied and ErrFirstRefused come with [ErrIDReused] and [ErrIDErased], and say what became of the ID's first use.
	// After ErrFirstApplied the order is paid, and a new ID would charge for it again. ErrIDReused has neither if that use
	// may have been another hash tag's, as only one that format 8 stored can.
	ErrFirstApplied = errors.New("applied")
	ErrFirstRefused = errors.New("refused")
	// ErrIDExpired says that the request ID is too old for the cluster to tell
	// whether it was applied. This call did not apply it.
	ErrIDExpired = errors.New("picket: request ID expired")
	// ErrNoSpace says that a disk is nearly full, so this call did not apply a Txn that adds data.
	// The same Txn can be committed again once there is room.
	ErrNoSpace = errors.New("picket: no space")
	// ErrIDErased says that the request ID was used before, and its reply has been erased with its
	// keys: see [Client.EraseTag]. This call applied nothing.
	ErrIDErased = errors.New("picket: request ID erased")
	// ErrFellOff says that no replica still has the changes after a [Cursor].
	ErrFellOff = errors.New("picket: fell off the change feed")
	// ErrBadCursor says that a [Cursor] is of another chain, or of another cluster.
	ErrBadCursor = errors.New("picket: bad cursor")
	// ErrWrongType says that a key holds another type than the command needs.
	ErrWrongType = errors.New("picket: wrong type")
	// ErrCrossSlot says that the keys of one request do not share a {hash tag}.
	ErrCrossSlot = errors.New("picket: keys in different slots")
	// ErrDenied says that the password is wrong, or the user may not do this.
	ErrDenied = errors.New("picket: access denied")
	// ErrInvalid says that the request cannot be run as it is: it is malformed
	// or too large, or a number overflows or is not one. Nothing was applied.
	ErrInvalid = errors.New("picket: invalid request")
	// ErrClosed says that the Client is closed, and that this call applied nothing.
	ErrClosed = errors.New("picket: client closed")
)

// RefusedError says which condition of a Txn did not hold. It matches [ErrRefused].
type RefusedError struct {
	Step   int    // the index of the step, counting from 0 like the replies; -1 if a restore has lost which of a Transfer's it was
	Reason string // the server's words
	// Key is the step's key, and Found what it found there: "" for nothing. They are cut to 128 and 64 bytes. Both are empty
	// if the server does not say: for a Transfer's other half, and if the user may not read the key.
	Key, Found string

	ofScript bool // Reason is a script's own text, and proves nothing
}

func (e *RefusedError) Error() string { return fmt.Sprintf("%v: %s", ErrRefused, e.Reason) }
func (e *RefusedError) Unwrap() error { return ErrRefused }

// Is matches [ErrHeld]. It goes by the reason, since an outcome that format 8 stored has the word REFUSED.
func (e *RefusedError) Is(target error) bool {
	reason, _, _ := strings.Cut(e.Reason, evidenceMark)
	return target == ErrHeld && !e.ofScript && strings.Contains(reason, "may yet be refunded")
}

// evidenceMark comes before a refusal's key and value, which are users' text.
const evidenceMark = ": key "

// endsWithStep reports whether the number of a refusal's step follows its reason, as with HELD and a script's REFUSED.
func endsWithStep(text string) bool {
	return strings.Contains(text, "(TXN step ") && strings.HasSuffix(text, ")")
}

// stepIn returns the number of a refusal's step, or 0. The server puts it after a script's words, and before a user's key and value.
func stepIn(text string) (number int) {
	if endsWithStep(text) {
		text = text[strings.LastIndex(text, "step "):]
	}
	fmt.Sscanf(text, "step %d", &number)
	return number
}

// withFirstUse explains err by the server's text, which starts with what became of the ID's first use.
func withFirstUse(err error, text string) error {
	for _, first := range []error{ErrFirstApplied, ErrFirstRefused} {
		if rest, found := strings.CutPrefix(text, first.Error()); found {
			return fmt.Errorf("%w: %w%s", err, first, rest)
		}
	}
	return fmt.Errorf("%w: %s", err, text)
}

// failure is what one failed attempt means.
type failure struct {
	retry          bool
	movedTo        string
	mayHaveApplied bool

	// If there is to be no retry:
	err     error
	outcome bool // err is the request's own outcome, which ends any earlier doubt
}

// unsentError marks a failure to connect: the request never left.
type unsentError struct{ error }

func (e unsentError) Unwrap() error { return e.error }

// attemptOnly ends an error that is not the outcome of its request ID, whatever else it says.
const attemptOnly = "(this attempt only)"

func judge(err error) failure {
	f := judgeWords(err)
	f.outcome = f.outcome && !strings.HasSuffix(err.Error(), attemptOnly)
	return f
}

func judgeWords(err error) failure {
	if errors.Is(err, ErrClosed) {
		return failure{err: ErrClosed}
	}
	_, unsent := err.(unsentError)
	reply, answered := errors.AsType[*rueidis.RedisError](err)
	if !answered {
		return failure{retry: true, mayHaveApplied: !unsent}
	}

	prefix, text, _ := strings.Cut(reply.Error(), " ")
	explained := func(err error) error { return fmt.Errorf("%w: %s", err, text) }
	switch prefix {
	case "UNAVAILABLE", "CLUSTERDOWN", "CLUSTERDOWN:":
		return failure{retry: true}
	case "MOVED":
		addr, _ := reply.IsMoved()
		return failure{retry: true, movedTo: addr}
	case "INDOUBT":
		return failure{retry: true, mayHaveApplied: true}
	case "REFUSED", "HELD":
		refusal := &RefusedError{Reason: text, Step: stepIn(text) - 1} // The server counts from 1.
		if refusal.ofScript = prefix == "REFUSED" && endsWithStep(text); refusal.ofScript {
			return failure{err: refusal, outcome: true}
		}
		_, evidence, _ := strings.Cut(text, evidenceMark)
		if n, _ := fmt.Sscanf(evidence, "%q, found %q", &refusal.Key, &refusal.Found); n == 1 {
			fmt.Sscanf(evidence, "%q..., found %q", &refusal.Key, &refusal.Found)
		}
		return failure{err: refusal, outcome: true}
	case "IDREUSED":
		if strings.Contains(text, "another hash tag") { // Its first word may then be of another player's order.
			return failure{err: explained(ErrIDReused), outcome: true}
		}
		return failure{err: withFirstUse(ErrIDReused, text), outcome: true}
	case "IDERASED":
		return failure{err: withFirstUse(ErrIDErased, text), outcome: strings.HasPrefix(text, "refused")} // If applied, then maybe by this call.
	case "FELLOFF":
		return failure{err: explained(ErrFellOff)}
	case "BADCURSOR":
		return failure{err: explained(ErrBadCursor)}
	case "WRONGTYPE":
		return failure{err: explained(ErrWrongType), outcome: true}
	case "CROSSSLOT":
		return failure{err: explained(ErrCrossSlot), outcome: true}
	case "NOSPACE":
		return failure{err: explained(ErrNoSpace)}
	case "IDEXPIRED":
		return failure{err: explained(ErrIDExpired)}
	case "NOAUTH", "NOPERM", "WRONGPASS":
		return failure{err: explained(ErrDenied)}
	}
	if unsent { // The node turned the connection away, perhaps for having too many.
		return failure{retry: true}
	}
	// rueidis has dropped the prefix ERR. Only an error that names a step is sure to be the request's own outcome.
	// Any other may be this node's word on this attempt, and says nothing of an earlier one.
	return failure{err: fmt.Errorf("%w: %s", ErrInvalid, reply.Error()), outcome: strings.Contains(reply.Error(), "(TXN step ")}
}
