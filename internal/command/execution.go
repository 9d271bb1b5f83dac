package command

import (
	"math"
	"math/rand/v2"
	"sync"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/kv"
)

// execution is one run of a request.
//
// Its first error sticks. From then on reads find nothing and writes are
// dropped, and in the end the error replaces the reply and all effects. So a
// command is written as if nothing could fail, in the order of Redis's checks.
type execution struct {
	state           kv.Reader // with the draft laid over it, in a write
	err             error
	bytesRead       int
	spilled         int  // the bytes of the reply that the sink has had
	result          int  // the most memory that a result has taken while it was spilled
	torn            bool // see Request.Torn
	sink            Sink
	readLimit       int
	writeLimit      int      // see written
	work, workLimit int      // see doWork
	visits          int      // see gather.go
	needsClock      bool     // it had to set or check a deadline, and the time is in too much doubt for that
	overworked      bool     // visits has passed its limit, even if the execution then recovered
	turn            kv.Turn  // of a write, or of a read that has followed one to the head
	clock           kv.Clock // of any other read
	reading         bool     // It is a read that must show nothing overdue (E3).
	metOverdue      bool     // It has met a deadline that has surely passed.

	user      *acl.User // who has sent the request
	signature signature // for its effects

	draft     draft
	keysAdded int64    // less those removed
	spared    int      // see spare
	protocol  Protocol // of the TXN that is running

	source rand.PCG // see Request.seed
	random *rand.Rand

	scripting
	scripts *scriptHost // once one has run

	listing               listing
	field, value, outcome []byte // scratch
}

func newExecution() *execution {
	x := &execution{}
	x.listing.visit, x.random = x.visitMember, rand.New(&x.source)
	return x
}

func (x *execution) begin(state kv.Reader, turn kv.Turn, clock kv.Clock) {
	x.state, x.turn, x.clock, x.err, x.bytesRead = state, turn, clock, nil, 0
	x.readLimit, x.writeLimit, x.visits, x.overworked = maxRead, maxEffects, 0, false
	x.result, x.spared, x.reading, x.metOverdue = 0, 0, false, false
	x.work, x.workLimit, x.needsClock, x.scripting = 0, math.MaxInt, false, scripting{}
}

// now returns the chain's time, which is the same throughout a request.
func (x *execution) now() kv.Timestamp {
	if x.clock != nil {
		x.turn.Time, x.turn.Doubt = x.clock.TimeOfDay()
		x.clock = nil
	}
	return x.turn.Time
}

// writers saves each of the many Requests that wait for a commit from holding scratch space.
var writers = sync.Pool{New: func() any { return newExecution() }}

func beginWrite(state kv.Reader, turn kv.Turn) *execution {
	x := writers.Get().(*execution)
	x.begin(x.draft.over(state), turn, nil)
	return x
}

// finishWrite returns the effects. The execution must not be used again.
func (x *execution) finishWrite() kv.Batch {
	if x.keysAdded != 0 {
		x.storeSize()
		x.keysAdded = 0
	}
	effects := x.draft.take(x.signature)
	x.user, x.signature = nil, ""
	const maxPooled = 256 << 10
	if cap(x.draft.encoded)+cap(x.value)+cap(x.outcome) <= maxPooled {
		x.begin(x.draft.over(nil), kv.Turn{}, nil)
		writers.Put(x)
	}
	return effects
}

// runCall appends the reply to one command, and undoes that command if it fails.
func (x *execution) runCall(c call, p Protocol, out []byte) []byte {
	start, before := x.spilled+len(out), x.savepoint()
	if c.single != nil {
		out = c.single(x, c).encode(out, p)
	} else {
		out = c.list(x, c, p, out)
	}
	if x.err != nil {
		x.rollBack(before)
		return AppendError(x.cutBack(out, start), x.err.Error())
	}
	return out
}

func (x *execution) fail(err error) {
	if x.err == nil {
		x.err = err
	}
}

// savepoint is a moment in an execution, whose later changes can be undone.
type savepoint struct {
	ops       int
	keysAdded int64
	spared    int
}

func (x *execution) savepoint() savepoint { return savepoint{len(x.draft.ops), x.keysAdded, x.spared} }

func (x *execution) rollBack(to savepoint) {
	x.keysAdded, x.spared = to.keysAdded, to.spared
	if len(x.draft.ops) > to.ops {
		x.draft.truncate(to.ops)
		x.compute(to.ops)
	}
}

func (x *execution) get(key, field []byte) ([]byte, bool) {
	if x.err != nil {
		return nil, false
	}
	value, found := x.state.Get(key, field)
	x.countRead(len(value))
	return value, found
}

func (x *execution) countRead(size int) {
	x.spendOnField(size)
	if x.bytesRead += size; x.bytesRead > x.readLimit {
		x.fail(errReadsTooMuch)
	}
}

func (x *execution) change(kind kv.Kind, key, field, value []byte) {
	if x.err != nil {
		return
	}
	x.draft.add(kv.Op{Kind: kind, Key: key, Field: field, Value: value})
	x.spendOnField(len(key) + len(field) + len(value))
	if x.written() > x.writeLimit {
		x.fail(errWritesTooMuch)
	}
}

// written is how much of the draft counts toward the writeLimit.
func (x *execution) written() int { return x.draft.size() - x.spared }

// spare leaves so many bytes of the next change out of that count, as far as maxSpared goes.
func (x *execution) spare(bytes int) { x.spared = min(x.spared+bytes, maxSpared) }

// checkDraft follows each command of a TXN or an EXEC, whose reply has the given size so far.
func (x *execution) checkDraft(replySize int) {
	if x.written()+replySize > x.writeLimit {
		x.fail(errWritesTooMuch)
	}
	// Each listing of a key goes through all that the request has changed in it.
	x.compute(x.draft.overlay.Effort())
}

// integer parses an argument or a stored value, or else fails with err.
func (x *execution) integer(text []byte, err error) int64 {
	n, ok := parseInt(text)
	if !ok {
		x.fail(err)
	}
	return n
}

// sum adds, and fails on overflow.
func (x *execution) sum(a, b int64) int64 {
	if (a+b > a) != (b > 0) {
		x.fail(errOverflow)
	}
	return a + b
}
