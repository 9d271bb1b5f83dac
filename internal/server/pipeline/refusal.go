package pipeline

import (
	"bytes"
	"errors"
	"hash/maphash"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/server/backend"
)

// A stock client sends a write that got TRYAGAIN or MOVED again by itself, after the rest of its pipeline. Had a later write on the
// slot passed it, the two would take effect in the wrong order. So those are refused too: the ones in its lane, and for a
// moment the ones that are yet to be read. A read that is refused does the same to the writes that have arrived.
//
// A read of a refused write's key would miss that write, so it is refused if it had arrived by then. A later one is served,
// since it may be another caller's on a shared connection, and reads go on while a chain takes no writes.

// refusal is what a client's pipeline remembers of a slot's first refused call.
type refusal struct {
	err    error
	at     time.Duration
	until  time.Duration // by the inputClock
	breaks uint64        // the inputClock's, as of the latest write that was refused
	digest uint64        // of the first refused write, whose repeat shows that the client has heard
	heard  bool          // that write has an ID, and has been sent again
	others bool          // more than that write has been refused
}

// refusedKey is why and when the latest write of a key was refused.
type refusedKey struct {
	err error
	at  time.Duration
}

const (
	// refusalLasts is time enough for the rest of a pipeline to arrive.
	refusalLasts = time.Second
	// longestRefusal is by the real clock, since the node may never catch up with a busy connection.
	longestRefusal = 5 * time.Second
	// farBehind is longer than the node takes to read an ordinary pipeline.
	farBehind = 20 * time.Millisecond
	// mostRefusedKeys is in bytes, with keyOverhead for each. Beyond it, they go to the overflow as the next batch begins.
	mostRefusedKeys, keyOverhead = 256 << 10, 48
)

// inputClock times a client's silences. It stands still from when the node leaves a connection unread until it has
// caught up, and amid a request, since what it reads meanwhile may have been sent at once.
type inputClock struct {
	now, arrived time.Duration
	stopped      bool
	stoodFor     time.Duration // since it last ran
	breaks       uint64        // rises whenever all that has come is parsed
}

// LeaveUnread must come before the connection waits for anything but input.
func (p *Pipeline) LeaveUnread() { p.input.stopped = true }

// CaughtUp must follow a read that has found the socket empty.
func (p *Pipeline) CaughtUp() {
	p.input.stopped = p.conn.HasInput()
	p.noteIdle()
}

// noteIdle forgets the last pipeline, if all that has been sent is answered.
func (p *Pipeline) noteIdle() {
	if p.conn.HasInput() || p.input.stopped {
		return
	}
	p.input.breaks++
	if p.front == nil {
		p.sinceIdle, p.refusedKeys, p.overflow, p.waitingClaims = 0, nil, overflow{}, nil
		if p.input.now >= p.refusingUntil {
			p.refusals = nil
		}
	}
}

var digestSeed = maphash.MakeSeed()

func (c *call) digest() uint64 { return maphash.Bytes(digestSeed, c.arena) }

// tryAgain returns the TRYAGAIN with which a call has finished, or nil.
func (c *call) tryAgain() error {
	if c.failure == nil && bytes.HasPrefix(c.reply, []byte("-TRYAGAIN ")) {
		return chain.TryAgain(bytes.TrimSpace(c.reply[len("-TRYAGAIN "):]))
	} else if _, is := errors.AsType[chain.TryAgain](c.failure); is || slices.Contains(laneRefusals, c.failure) {
		return c.failure
	}
	return nil
}

// Refuse answers the present request with a TRYAGAIN or MOVED, in place of Submit.
func (p *Pipeline) Refuse(request Request, err error) {
	c, lane := request.call, laneKey(p.note.ID, request.Slot())
	c.write = request.IsWrite()
	if c.write && p.refusalFor(c, lane) != nil { // The client will still send the first one again first.
		r := p.refusals[lane]
		r.err, r.until = err, max(r.until, p.restArrivesBy(c))
		p.refusals[lane], p.refusingUntil = r, max(p.refusingUntil, r.until)
	} else {
		p.noteRefused(c, err)
		p.remember(c, lane, err)
	}
	p.Fail(err)
}

// refuseBehind follows the end of a lane's first call.
func (p *Pipeline) refuseBehind(c *call) {
	l := c.lane
	if c.waitedForGoods && c.tryAgain() != nil {
		p.noClaimWaits = p.now + longestRefusal
	}
	if c.refusal != nil {
		// The first write that is refused behind a read starts the second. After a broken link it gets INDOUBT instead.
		if r, found := p.refusals[l.key]; found && r.digest == 0 && c.write && c.failure == c.refusal && c.failure != errPassed {
			p.remember(c, l.key, c.refusal)
		}
		return
	}
	err := c.tryAgain()
	if isRedirection(c.failure) && !p.conn.FromNode {
		err = c.failure
	}
	if err == nil {
		return
	}
	// A claim that waits for a refund must not stop a drop's other claims. Nor is it remembered beyond what has arrived,
	// since it may be retried for as long as another chain is down, and its own chain is whole.
	if c.failure == nil && c.awaitsRefund(c.reply) {
		p.noteRefused(c, err)
		behind := c.nextInLane
		for ; behind != nil && !behind.isOtherWrite(); behind = behind.nextInLane {
			if behind.refusal == nil && p.missesWrite(behind) != nil {
				behind.refusal = err
			}
		}
		p.refuseFrom(behind, err)
		p.noteClaim(l.key, err, behind != nil)
		return
	}
	p.noteRefused(c, err)
	if c.write || l.lastWrite > c.number {
		p.refuseFrom(c.nextInLane, err)
	}
	p.remember(c, l.key, err)
}

// refuseFrom dooms the writes of a lane from the given call on, and the reads that would miss them.
func (p *Pipeline) refuseFrom(c *call, err error) {
	for ; c != nil; c = c.nextInLane {
		c.lane.lastWrite = 0
		if c.write || p.missesWrite(c) != nil {
			c.refusal = err
			p.noteRefused(c, err)
			c.lane.fence.Store(true)
		}
	}
}

// waitingClaim is a transfer that has found its goods held.
type waitingClaim struct {
	err    error
	at     time.Duration // of the lane's first, or its retries would stop a busy connection's writes for good
	fenced bool          // another kind of write has been refused behind it, which no transfer may pass
}

// claimShouldWait reports whether a lane's first call has found its goods held, and is to be tried again rather than refused.
// That holds up the connection's other replies. So it is only for one that the node is far behind with, whose writes on the slot
// would be refused until it has caught up, and only if they are not being refused already.
// After a wait in vain none waits for a while, so a chain that is down takes no more than a tenth of the connection's time.
func (p *Pipeline) claimShouldWait(c *call) bool {
	if c.err != nil || !c.awaitsRefund(c.reply) || p.conn.FromNode || p.input.stoodFor < farBehind || p.now >= c.arrived+transferTakes {
		return false
	}
	for behind := c.nextInLane; behind != c.lane.held; behind = behind.nextInLane {
		if behind.mayHaveWritten() && !behind.awaitsRefund(behind.reply) { // It must not run again.
			return false
		}
	}
	_, refusing := p.waitingClaims[c.lane.key]
	return !refusing && c.refusal == nil && p.now >= p.noClaimWaits
}

func (p *Pipeline) noteClaim(lane uint64, err error, fenced bool) {
	if p.conn.FromNode {
		return
	}
	if p.waitingClaims == nil {
		p.waitingClaims = map[uint64]waitingClaim{}
	}
	claim, found := p.waitingClaims[lane]
	if !found {
		claim = waitingClaim{err: err, at: p.now}
	}
	claim.fenced = claim.fenced || fenced
	p.waitingClaims[lane] = claim
}

// passesClaim returns the error for a new write that had arrived along with a waiting claim, and must not pass it, or nil.
func (p *Pipeline) passesClaim(c *call, lane uint64) error {
	claim, found := p.waitingClaims[lane]
	if !found || !c.write || !c.isOtherWrite() && !claim.fenced || p.arrived > claim.at+longestRefusal {
		return nil
	}
	p.noteClaim(lane, claim.err, true)
	p.noteRefused(c, claim.err)
	return claim.err
}

var inEscrow = command.AppendError(nil, command.ErrInEscrow.Error())

// awaitsRefund reports whether the call is a transfer, and the reply says that others hold its goods.
func (c *call) awaitsRefund(reply []byte) bool {
	return c.request.IsTransfer() && bytes.Equal(reply, inEscrow)
}

func (c *call) isOtherWrite() bool { return c.write && !c.request.IsTransfer() }

func isRedirection(err error) bool {
	_, is := err.(backend.Redirection)
	return is
}

// remember has a call's refusal go to the rest of its pipeline's writes on the slot, which are yet to be parsed.
func (p *Pipeline) remember(c *call, lane uint64, err error) {
	until := p.restArrivesBy(c)
	if p.conn.FromNode || until < p.refusals[lane].until {
		return
	}
	if p.refusals == nil {
		p.refusals = map[uint64]refusal{}
	}
	r := refusal{err: err, at: p.now, until: until, breaks: p.input.breaks, others: c.nextInLane != nil}
	if c.write {
		r.digest = c.digest()
	}
	p.refusals[lane], p.refusingUntil = r, max(p.refusingUntil, until)
}

// restArrivesBy returns when the refusal of a call ends, by the inputClock.
func (p *Pipeline) restArrivesBy(c *call) time.Duration {
	if c.write && p.sinceIdle >= smallestPart {
		return p.input.now + refusalLasts
	}
	return p.input.now // A short pipeline has arrived whole.
}

// refusalFor returns the error for a new call that may have been sent along with a refused one, or nil.
func (p *Pipeline) refusalFor(c *call, lane uint64) error {
	r, found := p.refusals[lane]
	if found && !c.write && !c.direct && isRedirection(r.err) && !p.hasEnded(r) {
		return r.err // The head serves it instead. A direct one asks for this replica's answer.
	} else if !found || !c.write {
		return p.missesWrite(c)
	}
	// A pipeline may have the same plain write twice, so that is a repeat only after a break.
	// One with an ID always is, but must not take the rest of its pipeline past a write that has just been refused.
	same := p.arrived > r.at && c.digest() == r.digest
	r.heard = r.heard || same && c.request.HasID()
	repeat := p.input.breaks > r.breaks && (same || r.heard) || r.heard && !r.others
	if repeat || p.hasEnded(r) {
		delete(p.refusals, lane)
		return nil
	}
	r.breaks, r.others = p.input.breaks, true
	p.refusals[lane] = r
	p.noteRefused(c, r.err)
	return r.err
}

// hasEnded reports whether the present batch has come too late for a refusal. If it can, that ends between two pipelines.
func (p *Pipeline) hasEnded(r refusal) bool {
	tooOld := p.began > r.at+longestRefusal || p.arrived > max(r.at, p.began)+longestRefusal
	return tooOld || p.input.arrived > r.until
}

// noteRefused keeps the keys of a write. Another node does that for its own clients.
// Reads get a MOVED by their slot, in refusalFor.
func (p *Pipeline) noteRefused(c *call, err error) {
	if !c.write || p.conn.FromNode || isRedirection(err) {
		return
	}
	if p.refusedKeys == nil {
		p.refusedKeys, p.refusedSize = map[string]refusedKey{}, 0
	}
	p.refusedKeys[c.slotKey(someKey)] = refusedKey{err, p.now} // There are no more of these than of slots.
	for _, key := range c.changedKeys() {
		if _, found := p.refusedKeys[key]; !found {
			p.refusedSize += len(key) + keyOverhead
		}
		p.refusedKeys[key] = refusedKey{err, p.now}
	}
}

// A command on a whole tag names no key. So refusedKeys also says whether some key of a slot, or every one, has a refused write.
const someKey, everyKey = 0, 1

// slotKeyLen is less than any real key's.
const slotKeyLen = 3

func (c *call) slotKey(which byte) string {
	slot := c.request.Slot()
	return string([]byte{which, byte(slot >> 8), byte(slot)})
}

// changedKeys returns what a write may change, as keys of refusedKeys.
func (c *call) changedKeys() (keys []string) {
	for _, key := range c.request.NamedKeys() {
		keys = append(keys, string(key))
	}
	if c.request.IsTransfer() { // OUTCOME reads its receipt.
		keys = append(keys, c.request.TransferID())
	} else if c.Keys() == nil || c.request.Erases() {
		keys = append(keys, c.slotKey(everyKey))
	}
	return keys
}

// noteAdmitted forgets the keys of a write that may run. The reads of them now share its fate, in its lane.
func (p *Pipeline) noteAdmitted(c *call) {
	if !c.write || p.refusedKeys == nil {
		return
	}
	for _, key := range c.changedKeys() {
		delete(p.refusedKeys, key)
	}
}

// missesWrite returns the error of a refused write, if the call is a read of one of its keys.
func (p *Pipeline) missesWrite(c *call) error {
	if c.write || p.refusedKeys == nil {
		return nil
	}
	for _, key := range c.Keys() {
		if err := p.refusalOf(c, string(key)); err != nil {
			return err
		}
	}
	if c.Keys() == nil {
		return p.refusalOf(c, c.slotKey(someKey))
	}
	return p.refusalOf(c, c.slotKey(everyKey))
}

// refusalOf returns the error of a read's key, if it has one that still goes for the present batch.
func (p *Pipeline) refusalOf(c *call, key string) error {
	refused, found := p.refusedKeys[key]
	if !found {
		refused = p.overflow.find(c, key)
	}
	if p.arrived > refused.at+longestRefusal {
		return nil
	}
	return refused.err
}
