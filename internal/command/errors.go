package command

import (
	"errors"
	"fmt"
	"strings"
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
	// maxSpared is what a request may write beyond maxEffects: see spare. An entry must stay below snapshot.MaxChunkBytes, for a restore.
	maxSpared = 5 << 20
	// These two bind the commands that go through gather.go.
	maxVisits   = 1_000_000
	maxGathered = 4 << 20
	// maxWork, in the units of kv.Budget, binds all that a request does at the head, where the chain's other writes wait for it.
	// Only one that undoes much, or reads the same again and again, reaches it before another limit.
	maxWork = 4 << 20
)

// MaxWriteReply is about the largest reply that a write can have.
const MaxWriteReply = maxEffects

// An error's text goes to the client as it is. These are Redis's.
var (
	errWrongType      = errors.New("WRONGTYPE Operation against a key holding the wrong kind of value")
	errCrossSlot      = errors.New("CROSSSLOT Keys in request don't hash to the same slot")
	errSyntax         = errors.New("ERR syntax error")
	errNotInteger     = errors.New("ERR value is not an integer or out of range")
	errHashNotInteger = errors.New("ERR hash value is not an integer")
	errOverflow       = errors.New("ERR increment or decrement would overflow")
	errDecrement      = errors.New("ERR decrement would overflow")
	errCursor         = errors.New("ERR invalid cursor")

	errOffset           = errors.New("ERR offset is out of range")
	errOutOfRange       = errors.New("ERR value is out of range")
	errNotPositive      = errors.New("ERR value is out of range, must be positive")
	errCountRange       = errors.New("ERR value is out of range, value must between -9223372036854775807 and 9223372036854775807")
	errNotFloat         = errors.New("ERR value is not a valid float")
	errHashNotFloat     = errors.New("ERR hash value is not a float")
	errInfinite         = errors.New("ERR increment would produce NaN or Infinity")
	errInfiniteAmount   = errors.New("ERR value is NaN or Infinity")
	errNoKeys           = errors.New("ERR numkeys should be greater than 0")
	errTooFewKeys       = errors.New("ERR Number of keys can't be greater than number of args")
	errNegativeLimit    = errors.New("ERR LIMIT can't be negative")
	errNoSuchKey        = errors.New("ERR no such key")
	errSameObject       = errors.New("ERR source and destination objects are the same")
	errCopyToDatabase   = errors.New("ERR Copying to another database is not allowed in cluster mode")
	errMove             = errors.New("ERR MOVE is not allowed in cluster mode")
	errNotStrings       = errors.New("ERR The specified keys must contain string values")
	errLengthAndIndexes = errors.New("ERR If you want both the length and indexes, please just use IDX.")
)

// Redis's errors about streams, and in transactions.
//
//lint:file-ignore ST1005 The texts are Redis's.
var (
	errStreamID          = errors.New("ERR Invalid stream ID specified as stream command argument")
	errStreamIDZero      = errors.New("ERR The ID specified in XADD must be greater than 0-0")
	errStreamIDTooLow    = errors.New("ERR The ID specified in XADD is equal or smaller than the target stream top item")
	errStreamExhausted   = errors.New("ERR The stream has exhausted the last possible ID, unable to add more items")
	errRangeStart        = errors.New("ERR invalid start ID for the interval")
	errRangeEnd          = errors.New("ERR invalid end ID for the interval")
	errNegativeMaxLength = errors.New("ERR The MAXLEN argument must be >= 0.")
	errNegativeTrimLimit = errors.New("ERR The LIMIT argument must be >= 0.")
	errTwoStrategies     = errors.New("ERR syntax error, MAXLEN and MINID options at the same time are not compatible")
	errNoStrategy        = errors.New("ERR syntax error, XTRIM must be called with a trimming strategy")
	errLimitAlone        = errors.New("ERR syntax error, LIMIT cannot be used without specifying a trimming strategy")
	errLimitNotRough     = errors.New("ERR syntax error, LIMIT cannot be used without the special ~ option")

	// ErrNotInMulti is the reply to a command that cannot be queued.
	ErrNotInMulti = errors.New("ERR Command not allowed inside a transaction")
)

// Errors of Picket's own.
var (
	errKeyTooLong      = errors.New("ERR key exceeds maximum allowed size (1 KiB)")
	errFieldTooLong    = errors.New("ERR field, member or pattern exceeds maximum allowed size (1 KiB)")
	errValueTooLong    = errors.New("ERR string exceeds maximum allowed size (1 MiB)")
	errRequestTooLarge = errors.New("ERR request exceeds maximum allowed size (4 MiB)")
	errWritesTooMuch   = errors.New("ERR request would write more than 8 MiB; split it up")
	errReadsTooMuch    = errors.New("ERR request would read more than 128 MiB; split it up, or use HSCAN or SSCAN")
	errIDLength        = errors.New("ERR request ID must be 1 to 128 bytes")
	errIDExpired       = errors.New("IDEXPIRED this request ID is older than the request retention, so it may have been applied")

	errVisitsTooMany  = errors.New("ERR request would visit more than a million members; split it up")
	errTooMuchWork    = errors.New("ERR request would hold up its chain for too long; split it up")
	errGathersTooMuch = errors.New("ERR command would hold more than 4 MiB of members; ask for fewer")
	errEntryTooLong   = errors.New("ERR stream entry exceeds maximum allowed size (1 MiB)")
	errTooManyTxns    = errors.New("ERR a MULTI can have at most 4096 TXNs")
	errLCSTooLarge    = errors.New("ERR LCS takes strings whose lengths have a product of at most 1048576")
	errNotTracked     = errors.New("ERR Picket does not track when or how often a key is used")
)

// WrongArity returns Redis's error for a command with too few or too many arguments.
func WrongArity(name string) error {
	return fmt.Errorf("ERR wrong number of arguments for '%s' command", name)
}

// UnknownSubcommand returns Redis's error for one.
func UnknownSubcommand(name string, sub []byte) error {
	return fmt.Errorf("ERR unknown subcommand '%.128s'. Try %s HELP.", sub, strings.ToUpper(name))
}

// ErrUnknown matches Parse's error for a command that is not in the Table.
var ErrUnknown = errors.New("unknown command")

// unknownError is worded only on demand, since each PING, MULTI and EXEC gets one before its session takes it.
type unknownError struct{ words [][]byte }

// unknown keeps the words, so the error is valid only for as long as they are.
func unknown(words [][]byte) error { return &unknownError{words} }

func (*unknownError) Is(target error) bool { return target == ErrUnknown }

// Error quotes as much of the request as Redis does, unless it can say what Picket lacks.
func (e *unknownError) Error() string {
	const most = 128
	name := e.words[0]
	if missing, found := absent[strings.ToLower(string(clip(name, most)))]; found {
		return fmt.Sprintf("ERR unknown command '%s': Picket has no %s", name, missing)
	}
	var quoted []byte
	for _, arg := range e.words[1:] {
		if len(quoted) >= most {
			break
		}
		quoted = fmt.Appendf(quoted, "'%s' ", clip(arg, most-len(quoted)))
	}
	return fmt.Sprintf("ERR unknown command '%s', with args beginning with: %s", clip(name, most), quoted)
}

func clip(word []byte, most int) []byte { return word[:min(len(word), most)] }
