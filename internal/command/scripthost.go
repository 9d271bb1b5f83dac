package command

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/tallow-arcade/picket/internal/command/script"
	"github.com/tallow-arcade/picket/internal/model/kv"
)

const (
	// stepsPerUnit of a script take as long as a unit of kv.Budget. A whole chain.EventBudget is half of script.LongAfter.
	stepsPerUnit = 64
	// A script is charged these for each field that its commands look up or change, and each member that they only pass over.
	stepsPerField, stepsPerVisit = 16, 4
	// briefSteps take under a millisecond.
	briefSteps = 16 << 10
)

//lint:file-ignore ST1005 The texts are Redis's.
var (
	errWriteInReadOnly  = errors.New("ERR Write commands are not allowed from read-only scripts.")
	errNotInScript      = errors.New("ERR This Redis command is not allowed from script")
	errUndeclaredKey    = errors.New("ERR Script attempted to access a key that is not in KEYS, and shares no {hash tag} with one that is")
	errUndeclaredRead   = errors.New("ERR Script attempted to access a key that is not in KEYS, which a read-only script cannot")
	errNoCommandToCheck = errors.New("ERR Invalid command passed to redis.acl_check_cmd()")
	errCallReadsMuch    = script.Limit("ERR a script's command would read more than 8 MiB; use HSCAN or SSCAN")
)

// scriptHost runs a script's commands within its request's execution.
type scriptHost struct {
	x       *execution
	script  call
	carrier string // see runScript
	stopped error  // what it has ended the script with
	// These index the script's keys, if a search of them will not do.
	declared, tags map[string]bool

	parser        Request
	reply, result []byte
}

// Spend counts a script's steps like any other work, so a long one leaves the replica's lock, or the event loop.
func (h *scriptHost) Spend(steps int) error {
	x := h.x
	x.doWork(1 + steps/stepsPerUnit)
	if x.stepsHeard += steps; x.stepsHeard > briefSteps {
		x.takeLong()
	}
	h.stopped = x.err
	return x.err
}

// Call gives the script a command's own error, and undoes that command. An error about the request as a whole ends the script.
func (h *scriptHost) Call(words [][]byte, resp3 bool) (reply []byte, steps int, err error) {
	x, p := h.x, RESP2
	if resp3 {
		p = RESP3
	}
	c, err := h.parse(words)
	if isLimit(err) {
		h.stopped = err
		return nil, 0, err
	} else if err != nil {
		h.reply = AppendError(h.reply[:0], err.Error())
		return h.reply, 0, nil
	}
	work, visits := x.work, x.visits
	x.doWork(len(words))
	if c.write {
		x.scriptAdds = x.scriptAdds || c.mayAddData(x.turn.Exhausted)
		h.reply = x.runCall(c, p, h.reply[:0])
	} else if h.reply = x.readAmongWrites(c, p, h.reply[:0]); x.err == errWritesTooMuch {
		x.err = errCallReadsMuch
	}
	if x.needsClock {
		x.fail(ErrMayBeDue)
	}
	if !isLimit(x.err) && !x.needsClock && !x.metDue {
		x.err = nil
	}
	x.checkDraft(0)
	h.stopped = x.err
	work, visits = x.work-work, x.visits-visits
	return h.reply, stepsPerField*max(work-visits, 0) + stepsPerVisit*visits, x.err
}

// scriptOnlySpecs are commands of the session that scripts use too.
var scriptOnlySpecs = []spec{
	{name: "time", list: timeOfDay},
	{name: "ping", single: func(*execution, call) result { return result{kind: resultStatus, text: []byte("PONG")} }},
	{name: "echo", args: "v", single: func(_ *execution, c call) result { return bulk(c.args[0]) }},
}

// timeOfDay waits out a doubt of the time. Scripts refill energy and end rentals by it, so neither end of the interval is safe (E3).
func timeOfDay(x *execution, _ call, _ Protocol, out []byte) []byte {
	now := int64(x.now())
	// A narrower interval is that of clocks a few seconds apart. One with no start is a short chain's, whose clocks agree.
	jumped := int64(x.turn.Doubt.Span) >= kv.SmallestJump.Milliseconds() && x.turn.Earliest() > 0
	x.needsClock = x.needsClock || jumped || x.turn.Doubt.Bound != kv.Firm
	return AppendBulk(AppendBulk(AppendArray(out, 2), strconv.FormatInt(now/1000, 10)), strconv.FormatInt(now%1000*1000+x.turn.Micros, 10))
}

func lookupInScript(name []byte) *spec {
	s := lookup(name)
	for i := 0; s == nil && i < len(scriptOnlySpecs); i++ {
		if Is(name, scriptOnlySpecs[i].name) {
			s = &scriptOnlySpecs[i]
		}
	}
	return s
}

// Permits knows only the commands that a script can run.
func (h *scriptHost) Permits(words [][]byte) (bool, error) {
	s := lookupInScript(words[0])
	if s == nil || s.script || s.wholeTag {
		return false, errNoCommandToCheck
	}
	c, err := h.parseAs(s, words)
	if isLimit(err) {
		return false, script.Limit(err.Error())
	}
	return err == nil && h.permit(c) == nil, err
}

func (h *scriptHost) parseAs(s *spec, words [][]byte) (call, error) {
	h.parser.dropKeys()
	return h.parser.parseCall(s, words[1:])
}

func (h *scriptHost) parse(words [][]byte) (c call, err error) {
	s := lookupInScript(words[0])
	switch {
	case s == nil && MayQueue(words[0]), s != nil && (s.script || s.wholeTag):
		return c, errNotInScript
	case s == nil:
		return c, fmt.Errorf("ERR Unknown Redis command called from script: %w", unknown(words[:1]))
	case s.write && !h.script.write:
		return c, errWriteInReadOnly
	}
	if c, err = h.parseAs(s, words); err != nil {
		return c, err
	}
	if err := h.permit(c); err != nil {
		return c, err
	}
	for _, key := range c.keys {
		if err := h.admit(key); err != nil {
			return c, err
		}
	}
	return c, nil
}

// admit lets a script use the keys that it has declared. One that runs at the head may use all of their hash tags too,
// since there every key is current. A replica vouches only for the keys that it was asked about (R1).
func (h *scriptHost) admit(key []byte) error {
	const few = 8
	keys := h.script.keys
	if slices.ContainsFunc(keys[:min(len(keys), few)], func(declared []byte) bool { return bytes.Equal(declared, key) }) {
		return nil
	}
	if h.declared == nil {
		h.declared, h.tags = map[string]bool{}, map[string]bool{}
		for _, declared := range keys {
			h.declared[string(declared)], h.tags[string(tagOf(declared).name)] = true, true
		}
	}
	switch tag := tagOf(key).name; {
	case h.declared[string(key)]:
	case !h.script.write:
		return errUndeclaredRead
	case tag == nil || !h.tags[string(tag)]:
		return errUndeclaredKey
	default:
		h.x.usedUndeclared = true
		h.x.checkUndeclared(key)
	}
	return nil
}

// checkUndeclared stops a script that is about to see something which may be due, in a key that expiry could not know of beforehand (E4).
func (x *execution) checkUndeclared(key []byte) {
	if !x.turn.Overdue && x.turn.Doubt == (kv.Doubt{}) || slices.ContainsFunc(x.undeclared, func(known []byte) bool { return bytes.Equal(known, key) }) {
		return
	}
	if alarm := x.getTime(key, alarmField); alarm != noDeadline && alarm <= x.turn.Latest() {
		x.undeclared, x.metDue = append(x.undeclared, bytes.Clone(key)), true
		x.metUndecided = alarm > x.turn.Earliest()
		x.fail(ErrStillExpiring)
	}
}

// mayStartOver reports whether a request that checkUndeclared has stopped has cost little enough to be run again at once.
func (x *execution) mayStartOver() bool {
	const mostTries = 32
	return len(x.undeclared) <= mostTries && x.scriptSteps < script.MaxSteps/mostTries && x.work < maxWork/mostTries
}

// startOver undoes all but what the execution has learned of undeclared keys.
func (x *execution) startOver() {
	x.rollBack(savepoint{})
	undeclared := x.undeclared
	x.begin(x.state, x.turn, nil)
	x.undeclared = undeclared
}

// scripting is what an execution knows of its request's scripts.
type scripting struct {
	inScript    bool // The replies of commands are for the script, and must not be spilled.
	scriptSteps int
	sources     sourceBudget
	stepsHeard  int  // by Spend
	scriptAdds  bool // one has run a command that a nearly full disk refuses
	// usedUndeclared says that one of the present TXN has used a key that is not in its KEYS.
	usedUndeclared bool
	// undeclared has the keys that checkUndeclared has stopped at, and metDue says that it has stopped this try.
	undeclared [][]byte
	metDue     bool
	// metUndecided says that the last of those keys only may be due, so the head is not about to delete it.
	metUndecided bool
}
