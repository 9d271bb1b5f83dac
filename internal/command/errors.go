package command

import (
	"errors"
	"fmt"
)

// Limits on what a client sends.
const (
	MaxKey     = 1 << 10 // also a hash's field and a set's member
	MaxValue   = 1 << 20
	MaxRequest = 4 << 20
	MaxID      = 128
)

// Limits on what a request does. Its size does not bound these: every Op repeats
// its key, APPEND rewrites its value, and MGET may name one key many times.
const (
	maxEffects = 8 << 20
	maxRead    = 128 << 20
)

// Errors whose texts are Redis's.
var (
	errWrongType      = wireError("WRONGTYPE Operation against a key holding the wrong kind of value")
	errCrossSlot      = wireError("CROSSSLOT Keys in request don't hash to the same slot")
	errSyntax         = wireError("ERR syntax error")
	errNotInteger     = wireError("ERR value is not an integer or out of range")
	errHashNotInteger = wireError("ERR hash value is not an integer")
	errOverflow       = wireError("ERR increment or decrement would overflow")
	errDecrement      = wireError("ERR decrement would overflow")
	errCursor         = wireError("ERR invalid cursor")
	errNoFunction     = wireError("ERR Function not found")
)

// Errors of Picket's own.
var (
	errKeyTooLong      = wireError("ERR key exceeds maximum allowed size (1 KiB)")
	errFieldTooLong    = wireError("ERR field, member or pattern exceeds maximum allowed size (1 KiB)")
	errValueTooLong    = wireError("ERR string exceeds maximum allowed size (1 MiB)")
	errRequestTooLarge = wireError("ERR request exceeds maximum allowed size (4 MiB)")
	errWritesTooMuch   = wireError("ERR request would write more than 8 MiB; split it up")
	errReadsTooMuch    = wireError("ERR request would read more than 128 MiB; split it up, or use HSCAN or SSCAN")
	errNoExpiry        = wireError("ERR syntax error: keys do not expire in Picket")
	errIDLength        = wireError("ERR request ID must be 1 to 128 bytes")
	errIDReused        = wireError("IDREUSED this request ID was used with other steps")
	errIDExpired       = wireError("IDEXPIRED this request ID is older than the request retention, so it may have been applied")
)

// wireError is an error whose text goes to the client as it is.
type wireError string

func (e wireError) Error() string { return string(e) }

func errorf(format string, args ...any) error { return wireError(fmt.Sprintf(format, args...)) }

// WrongArity returns Redis's error for a command with too few or too many arguments.
func WrongArity(name string) error {
	return errorf("ERR wrong number of arguments for '%s' command", name)
}

// ErrUnknown matches Parse's error for a command that is not in the Table.
var ErrUnknown = errors.New("unknown command")

type unknownError struct{ wireError }

func (unknownError) Is(target error) bool { return target == ErrUnknown }

// unknown quotes as much of the request as Redis does.
func unknown(args [][]byte) error {
	const most = 128
	var quoted []byte
	for _, arg := range args[1:] {
		if len(quoted) >= most {
			break
		}
		quoted = fmt.Appendf(quoted, "'%s' ", clip(arg, most-len(quoted)))
	}
	text := fmt.Sprintf("ERR unknown command '%s', with args beginning with: %s", clip(args[0], most), quoted)
	return unknownError{wireError(text)}
}

func clip(word []byte, most int) []byte { return word[:min(len(word), most)] }
