// Package command says what a client's request means: state goes in, and
// effects and a reply come out. It does no I/O, and reads no clock. Only the
// random picks, such as SPOP and a script's, are not a function of their input: replicas get the effects.
//
// Commands behave as in Redis 7.2. docs/use/commands.md describes them for users,
// and layout.go shows how their data lies in kv.
package command

import (
	"math/rand/v2"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Request is a parsed command on one slot. The zero Request is ready for Parse,
// and reusing one saves every allocation. It must not be copied, and is not safe for concurrent use.
type Request struct {
	slot      view.Slot
	hasScript bool
	unbound   bool     // see Unbound
	excused   bool     // it has been put off for visiting too many members: see runWhenOverdue
	keys      [][]byte // kv keys, which point into arena
	arena     []byte
	tag       lastTag
	words     int
	user      *acl.User

	// seed decides all of the request's random draws. A run may be thrown away, as when its reply outgrows its room
	// or it needs the disk. If the next drew afresh, long members and cold ones would come up too seldom.
	seed uint64

	sources   [][]byte
	execution *execution
	sink      Sink

	body  body
	plain plain // the body, if the request is one command
	txn   txn   // the body, if the request is a TXN

	putOff  error
	overdue bool         // see Overdue
	sentBy  kv.Timestamp // see SentBy; 0 if it is not known
}

// call is a command with its arguments, the name left out.
type call struct {
	*spec
	args [][]byte
	keys [][]byte // the kv key of each argument that is a key
}

// key returns the kv key of a command that has only one.
func (c call) key() []byte { return c.keys[0] }

// maxKeptArena keeps one huge request from pinning memory for as long as its connection lives.
const maxKeptArena = 16 << 10

// Parse checks all that can be checked without the state. The error's text is
// the reply. args, which has at least the command's name, must stay unchanged
// for as long as the Request is used.
func (r *Request) Parse(args [][]byte) error {
	if cap(r.arena) > maxKeptArena {
		*r = Request{}
	}
	r.dropKeys()
	r.plain, r.txn.steps = plain{}, r.txn.steps[:0]

	r.words, r.body, r.sink, r.excused, r.seed = len(args), nil, nil, false, rand.Uint64()
	r.slot, r.sources, r.hasScript = 0, r.sources[:0], false // A script may have no key.
	r.user, r.unbound, r.sentBy = nil, false, 0
	size := 0
	for _, arg := range args {
		size += len(arg)
	}
	switch spec := lookup(args[0]); {
	case size > MaxRequest:
		return errRequestTooLarge
	case isFcallTxn(spec, args):
		return r.parseFcall(args[2:])
	case spec != nil:
		return r.parsePlain(spec, args[1:])
	case Is(args[0], "txn"):
		return r.parseTxn(args[1:])
	case Is(args[0], "transfer"):
		return r.parseTransfer(args[1:])
	case Is(args[0], "deliver"):
		return r.parseDeliver(args[1:])
	case Is(args[0], "outcome"):
		return r.parseOutcome(args[1:])
	case Is(args[0], GetCatalogName):
		return r.parseCatalog(&getCatalogSpec, args[1:])
	case Is(args[0], SetCatalogName):
		return r.parseCatalog(&setCatalogSpec, args[1:])
	case Is(args[0], WatchName):
		return r.parsePlain(&watchSpec, args[1:])
	case Is(args[0], lookName):
		return r.parsePlain(&lookSpec, args[1:])
	case Is(args[0], ExecName):
		return r.parseExec(args[1:])
	default:
		return unknown(args)
	}
}

func (r *Request) parseCall(s *spec, args [][]byte) (call, error) {
	if !s.takes(len(args)) {
		return call{}, WrongArity(s.name)
	} else if s.script {
		return r.parseScript(s, args)
	} else if s.streams {
		return r.parseXread(s, args)
	}
	first, lastKey := len(r.keys), -1
	for i, arg := range args {
		switch role := s.role(i); {
		case role == 'n':
			n, _ := parseInt(arg)
			if n < 1 || n >= int64(len(args)-i) {
				return call{}, s.badKeyCount(s.name, arg)
			}
			lastKey = i + int(n)
		case role == 'k' || i <= lastKey:
			if err := r.addKey(arg); err != nil {
				return call{}, err
			}
		case role == 'f' && len(arg) > MaxKey:
			return call{}, errFieldTooLong
		case len(arg) > MaxValue:
			return call{}, errValueTooLong
		}
	}
	return call{spec: s, args: args, keys: r.keys[first:]}, nil
}

// dropKeys comes before new words are parsed. They may lie where the last ones did, and so where the last tag points.
func (r *Request) dropKeys() { r.keys, r.arena, r.tag = r.keys[:0], r.arena[:0], lastTag{} }

// addKey adds a user's key. The request's first key decides its slot.
func (r *Request) addKey(name []byte) error {
	if len(name) > MaxKey {
		return errKeyTooLong
	}
	r.tag.moveTo(name)
	if len(r.keys) > 0 && r.tag.slot != r.slot {
		return errCrossSlot
	}
	if size := keyPrefixLen + len(name); cap(r.arena)-len(r.arena) < size {
		// The earlier keys point into the old arena, so growing it would keep every outgrown copy alive.
		r.arena = make([]byte, 0, max(size, min(2*cap(r.arena), 2*maxKeptArena)))
	}
	start := len(r.arena)
	r.slot, r.arena = r.tag.slot, r.tag.appendKey(r.arena, name)
	r.keys = append(r.keys, r.arena[start:])
	return nil
}

// Slot returns the slot of all the request's keys.
func (r *Request) Slot() view.Slot { return r.slot }

// IsWrite reports whether the request may change the state, and so belongs on the head.
func (r *Request) IsWrite() bool { return r.body.isWrite() }

// HasID reports whether the request is a TXN or a TRANSFER, which may be sent any number of times.
func (r *Request) HasID() bool { return r.isTxn() || r.asTransfer() != nil }

func (r *Request) isTxn() bool {
	_, is := r.body.(*txn)
	return is
}

// Keys returns the kv keys of the data that the request reads, a TXN's receipt
// included, or nil if it may read any. They are valid until the next Parse.
func (r *Request) Keys() [][]byte {
	if r.plain.spec != nil && r.plain.wholeTag {
		return nil
	}
	return r.keys
}

// Group returns that of the keys which a request takes if it is for a whole tag, and so has no Keys.
func (r *Request) Group() (_ kv.Group, ok bool) {
	if r.plain.spec == nil || !r.plain.wholeTag {
		return kv.Group{}, false
	}
	return kv.GroupOf(r.plain.key()), true
}

// Read runs a request that is not a write, and appends its reply to out.
// It may be called again, on a newer state.
func (r *Request) Read(state kv.Reader, clock kv.Clock, p Protocol, out []byte) []byte {
	if r.IsWrite() {
		panic("command: Read of a write")
	}
	return r.read(state, nil, clock, p, out)
}

// read has a turn if it has followed a write to the head, and otherwise a clock.
func (r *Request) read(state kv.Reader, turn *kv.Turn, clock kv.Clock, p Protocol, out []byte) []byte {
	if r.execution == nil {
		r.execution = newExecution()
	}
	x := r.execution
	x.begin(state, kv.Turn{}, clock)
	x.sink, x.spilled, x.torn, x.user, x.sentBy = r.sink, 0, false, r.user, r.sentBy
	x.source.Seed(r.seed, r.seed)
	if turn != nil {
		x.turn, x.workLimit = *turn, maxWork
	}
	var refusal error
	// A head knows whether anything is due. A read with no clock is the program's own, and sees all that is stored.
	if x.reading = clock != nil || x.turn.Overdue || x.turn.Doubt != (kv.Doubt{}); r.unbound {
		refusal = ErrUnbound
	} else if x.reading {
		refusal = x.anyOverdue(r)
	}
	if refusal != nil {
		out = AppendError(out, refusal.Error())
	} else {
		out = r.body.run(x, p, out)
	}
	r.overdue = x.metOverdue
	x.state, x.clock, x.turn.Watches = nil, nil, nil
	return out
}

// Execute runs any request, and appends its reply to out. The effects are the
// caller's to keep; there are none if the request changed nothing.
// If it spends the budget, it gives up early, with no effects and no reply.
func (r *Request) Execute(state kv.Reader, turn kv.Turn, p Protocol, out []byte) (effects kv.Batch, reply []byte) {
	r.putOff = nil
	if !turn.Budget.Take(r.words) {
		return nil, out
	}
	if r.unbound {
		r.putOff = ErrUnbound
		return nil, AppendError(out, ErrUnbound.Error())
	}
	kv.ChargeTo(state, turn.Budget)
	defer kv.ChargeTo(state, nil)
	if turn.Restoring && !r.isSettlement() { // No transfer from a sealed tag is pending.
		if tag, sealed := sealedTag(state); sealed {
			return r.executeBeside(tag, state, turn, p, out)
		}
	}
	if r.IsWrite() {
		effects, reply = r.write(state, turn, p, out)
	} else {
		effects, reply = r.readAtHead(state, turn, p, out)
	}
	if turn.Budget.Spent() {
		r.putOff = nil
		return nil, out
	}
	return effects, reply
}

func (r *Request) write(state kv.Reader, turn kv.Turn, p Protocol, out []byte) (effects kv.Batch, reply []byte) {
	x := beginWrite(state, turn)
	x.user = r.user
	if turn.Overdue || turn.Doubt != (kv.Doubt{}) {
		out = x.runAfterExpiry(r, p, out)
	} else {
		out = x.runWrite(r, p, out)
	}
	if x.err == ErrTransferPending && r.putOff == nil {
		r.putOff = x.err
	}
	if r.putOff == nil && !r.isWatch() { // Otherwise the effects are only expiry's.
		x.signature = r.signature()
	}
	return x.finishWrite(), out
}

func (x *execution) runWrite(r *Request, p Protocol, out []byte) []byte {
	x.work, x.workLimit = 0, maxWork
	x.source.Seed(r.seed, r.seed)
	if x.turn.FullMember != "" {
		return x.runWhenFull(r, x.turn.FullMember, p, out)
	}
	return r.body.run(x, p, out)
}
