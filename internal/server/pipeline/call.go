package pipeline

import (
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/server/backend"
)

// call is one request. If it cannot be answered at once, it is in the reply
// queue until its reply is sent, and in a lane until that reply is known.
type call struct {
	// While the call is in flight, these belong to the replica, link or disk reader that has it.
	words   [][]byte // they point into arena, since the connection's buffer moves on
	arena   []byte
	request command.Request
	meter   meter
	reply   []byte
	ticket  chain.Ticket
	source  source
	needs   int // the least size of its reply, once that has proved large
	err     error

	progress
}

// progress is the part of a call that is cleared when it is used again.
type progress struct {
	pipeline      *Pipeline
	protocol      command.Protocol
	write, direct bool
	number        uint64
	arrived       time.Duration
	size          int // what it adds to Pipeline.queued

	stage     stage
	reading   bool // it started as a local read
	following bool // it started as a read behind a write
	atDisk    bool
	replica   backend.Replica
	since     chain.Time    // see Arrived
	mendedBy  time.Duration // if its last read met damage: when to try again

	edit    func(reply []byte) []byte // see EditReply
	failure error                     // is its reply, if it is set
	behind  int                       // the bytes of output.waiting that follow its reply

	lane             *lane // nil once it has finished
	next, nextInLane *call
}

type stage uint8

const (
	held     stage = iota // not started
	inFlight              // a replica, a link or a disk reader will report on it
	reported              // its outcome is back, for settleFirst to act on
)

const (
	callOverhead = 1 << 10  // roughly what a call takes besides its words and reply
	wordOverhead = 24       // a slice header
	keptInCall   = 32 << 10 // A call that is larger is not used again.
)

var callPool = sync.Pool{New: func() any { return new(call) }}

func (c *call) parse(words [][]byte) error {
	size := 0
	for _, word := range words {
		size += len(word)
	}
	c.words, c.arena = c.words[:0], slices.Grow(c.arena[:0], size)
	for _, word := range words {
		start := len(c.arena)
		c.arena = append(c.arena, word...)
		c.words = append(c.words, slices.Clip(c.arena[start:]))
	}
	return c.request.Parse(c.words)
}

func (c *call) requestSize() int { return callOverhead + len(c.arena) + wordOverhead*len(c.words) }

func (c *call) grow(bytes int) {
	c.size += bytes
	c.pipeline.addQueued(bytes)
}

// recycle leaves a call alone if it was given up on, since its report is still to come.
func (c *call) recycle() {
	if c.stage != inFlight && cap(c.arena)+wordOverhead*cap(c.words)+cap(c.reply) <= keptInCall {
		c.progress, c.reply, c.err = progress{}, c.reply[:0], nil
		callPool.Put(c)
	}
}

func (c *call) deadline() time.Duration {
	if c.stage == held {
		return c.arrived + backend.StartWithin
	}
	return c.arrived + backend.AnswerWithin
}

// keep stores a reply that is to be reported, and counts it at once so that the next call sees how much waits.
func (c *call) keep(reply []byte) {
	c.reply = reply
	c.pipeline.addQueued(len(reply))
}

// These methods make a call a chain.Read. The replica calls Ready once a dirty read may go ahead.

func (c *call) Keys() [][]byte      { return c.request.Keys() }
func (c *call) Arrived() chain.Time { return c.since }

func (c *call) Ready(ticket chain.Ticket, err error) {
	c.ticket = ticket
	c.Done(err)
}

// These make it a chain.Write. The head calls Execute under its lock, and Done once the entry has committed.
// A read goes this way too, if it follows an unfinished write of its lane to the head.

func (c *call) Execute(state kv.Reader, turn kv.Turn) kv.Batch {
	if !c.write { // A write's reply has a small bound of its own.
		state = c.meter.over(state, c.pipeline, maxFollowing)
	}
	effects, reply := c.request.Execute(state, turn, c.protocol, c.reply)
	if c.meter.release(); c.meter.refused && !c.write {
		c.err = errTooLargeToFollow
		c.pipeline.largeReads.Store(true)
		return nil
	}
	if !c.mayKeep(reply) {
		effects, reply = nil, command.AppendError(nil, errSwamped.Error())
	}
	c.keep(reply)
	return effects
}

// Request lets the node see that a write is a TRANSFER, which it has to finish.
func (c *call) Request() *command.Request { return &c.request }

func (c *call) Done(err error) {
	if c.err != errTooLargeToFollow {
		c.err = err
	}
	c.pipeline.report(c)
}

// These make it a forward.Call, along with Done.

func (c *call) Words() [][]byte       { return c.words }
func (c *call) IsWrite() bool         { return c.write }
func (c *call) Reserve(size int) bool { return c.meter.cover(size) }
func (c *call) Release()              { c.meter.release() }

func (c *call) Deliver(reply []byte) {
	switch {
	case !c.meter.refused && c.mayKeep(reply):
		c.keep(append(c.reply, reply...))
		c.Done(nil)
	case c.write:
		c.Done(chain.ErrInDoubt)
	default:
		c.Done(errSwamped)
	}
}
