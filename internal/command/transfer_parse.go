package command

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// These bounds keep a refund far below every limit on what a request does (T5).
const (
	maxTransferSteps = 64
	maxTransferSize  = 64 << 10
	// maxHomeKey leaves room for the name of the key beside it (see place).
	maxHomeKey = MaxKey - 2*MaxID
)

var (
	errTransferTooLarge = errors.New("ERR a TRANSFER has at most 64 steps and 64 KiB")
	errNoHomeTag        = errors.New("ERR a TRANSFER's key needs a {hash tag}")
	errNothingAway      = errors.New("ERR a TRANSFER needs a step on a key with another hash tag than its own; within one tag, use TXN")
	errGiveSides        = errors.New("ERR exactly one of the two keys must have the hash tag of the TRANSFER's key; within one tag, use TXN")
	errGiveAmount       = errors.New("ERR the amount must be a positive integer")
	errHomeKeyTooLong   = errors.New("ERR key exceeds maximum allowed size (768 bytes in a TRANSFER)")
	errHomeWrite        = errors.New("ERR a refund could not undo this write; under the TRANSFER's own hash tag, only XADD, SPEND and HSPEND may be steps")
	errThirdSlot        = errors.New("CROSSSLOT a TRANSFER's keys may have its own hash tag, and be in one other slot; any further slot may only receive, from the home")
)

// transfer is a parsed TRANSFER. It runs in three stages, each a write of its own, and each parses it anew.
type transfer struct {
	claim
	args   [][]byte // the key, the request ID and the steps
	sender          // of its first stage, for the others
	gives  bool     // some step moves goods between two tags
	// home has the keys under the TRANSFER's own hash tag, and away the others. Going by the tag
	// rather than the slot means that two players who happen to share a slot are no special case.
	home, away half
	payees     []*half
	part       // In the later stages, home and away have only this part's legs.

	stage func(*execution, *transfer) result
	here  *half // the one that the stage runs
	waits bool  // for take
	found finding
	// These are for deliver and settle, which are internal.
	internal      bool
	number, floor Serial
	label         label
	origin        view.ChainID
	outcome       result
	patient       bool      // see Patient
	mayGiveUp     bool      // it is a courier's delivery, which a doubt of the time may end (T3)
	lacking       *leg      // see Request.HeldGoods
	paidBeside    bool      // see Request.PaidBeside
	scriptUser    *acl.User // whose rules bind a delivery's scripts

	chainOf func(view.Slot) view.ChainID // see Request.Aim
}

// finding is what a run of take or settle has learned of its transfer.
type finding uint8

const (
	nothingFound finding = iota
	stillPending
	ended
)

// half is the part of a transfer that touches one slot.
type half struct {
	Request // holds the slot and the keys
	legs    []leg
}

// leg is what one step does in one half. Either it is a step as in a TXN, or goods leave or enter a key.
type leg struct {
	number int
	part   int // of a home leg: see payees.go
	step   step

	goods     *goods
	leaving   bool
	name, key []byte // as the user and as kv have it
}

// parseTransfer parses what follows the name in: TRANSFER key request-id [NOWAIT] steps...
// NOWAIT answers after one commit in place of three: in 1.3 ms against 3.2 (journal/switches.md). It is off
// since its reply does not give the outcome. It is for gifts and payouts in bulk, whose sender can ask later.
func (r *Request) parseTransfer(args [][]byte) error {
	waits := len(args) < 3 || !Is(args[2], "nowait")
	if !waits {
		args = append(args[:2:2], args[3:]...)
	}
	t, err := newUnsigned(args)
	if err == nil {
		t.waits = waits
		r.stage(t, (*execution).take, &t.home)
		r.hasScript, r.unbound, r.sources = t.away.hasScript, t.away.unbound, append(r.sources, t.away.sources...)
	}
	return err
}

// stage makes the request one stage of a transfer.
func (r *Request) stage(t *transfer, run func(*execution, *transfer) result, h *half) {
	t.stage, t.here, r.body, r.slot, r.keys = run, h, t, h.slot, append(r.keys[:0], h.keys...)
}

// newTransfer parses a parcel's words, and returns its part of the transfer.
func newTransfer(words [][]byte) (*transfer, error) {
	t, own, err := newWhole(words)
	if err != nil {
		return nil, err
	} else if own.index > len(t.payees) {
		return nil, errSyntax
	}
	return t.only(own), nil
}

func newWhole(words [][]byte) (*transfer, part, error) {
	own, signed := cutPart(words)
	by, args := cutSender(signed)
	t, err := newUnsigned(args)
	if err == nil {
		t.sender = by
	}
	return t, own, err
}

// newUnsigned parses a client's words, which cannot say whose they are.
func newUnsigned(args [][]byte) (*transfer, error) {
	if len(args) < 4 {
		return nil, WrongArity("transfer")
	}
	key, id, words := args[0], args[1], args[2:]
	switch {
	case view.TagOf(key) == nil:
		return nil, errNoHomeTag
	case len(id) == 0 || len(id) > MaxID:
		return nil, errIDLength
	}
	t := &transfer{args: args, claim: claimFor(appendReceiptKey(nil, view.SlotOf(key), id), markOfKey(key))}
	// The digest is of these bytes, which are part of the disk format. No TXN's start like this.
	const prefix = "transfer"
	digested := append(make([]byte, 0, 512), prefix...)
	room := maxTransferSize + len(prefix) - packedSize(args[:2])
	for number := 1; len(words) > 0; number++ {
		if number > maxTransferSteps {
			return nil, errTransferTooLarge
		}
		step, rest, err := cutStep(words)
		var parsed call
		if err == nil {
			if kind := goodsKindOf(step[0]); kind != nil {
				err = t.parseGive(number, kind, step[1:])
			} else {
				parsed, err = t.parseStep(number, step)
			}
		}
		if errors.Is(err, errCrossSlot) {
			err = errThirdSlot
		}
		if err != nil {
			return nil, inStep(number, err)
		}
		if parsed.isScript() {
			digested = packScript(digested, parsed)
		} else {
			digested = packWords(digested, words[:1+len(step)])
		}
		if len(digested) > room {
			return nil, errTransferTooLarge
		}
		words = rest
	}
	if len(t.away.keys) == 0 {
		return nil, errNothingAway
	}
	if !t.gives { // Its steps need not name its home. The same steps from another tag of the slot are another request.
		digested = packWords(digested, [][]byte{view.TagOf(key)})
	}
	sum := sha256.Sum256(digested)
	t.digest = digest(sum[:])
	if len(t.home.keys) == 0 { // Whatever goes by a request's keys must find the home.
		if err := t.home.addKey(key); err != nil {
			return nil, err
		}
	}
	if err := t.assignParts(); err != nil {
		return nil, err
	}
	t.routingKey, t.keys = key, t.home.keys
	return t, nil
}

func (t *transfer) isHome(name []byte) bool {
	return bytes.Equal(view.TagOf(name), view.TagOf(t.args[0]))
}

func (t *transfer) halfOf(name []byte) *half {
	if t.isHome(name) {
		return &t.home
	}
	return t.elsewhere(name)
}

func (t *transfer) parseStep(number int, words [][]byte) (call, error) {
	var s step
	err := new(Request).parseStep(&s, words) // only to learn its key
	switch {
	case err != nil:
		return call{}, err
	case s.script && !t.areAway(s.keys):
		return call{}, errScriptKeys
	case len(s.keys) == 0 || s.wholeTag || !s.script && s.keepsAnyReply():
		return call{}, fmt.Errorf("ERR '%s' cannot be a step of a TRANSFER", s.name)
	}
	h := t.halfOf(s.key()[keyPrefixLen:])
	if h == &t.home && s.write && s.name != "xadd" {
		return call{}, errHomeWrite
	}
	s = step{}
	err = h.parseStep(&s, words)
	h.legs = append(h.legs, leg{number: number, step: s})
	return s.call, err
}

func (t *transfer) parseGive(number int, kind *goodsKind, args [][]byte) error {
	g, err := kind.parse(args)
	if err != nil {
		return err
	}
	if kind.keys == 2 && t.isHome(args[0]) == t.isHome(args[1]) {
		return errGiveSides
	}
	t.gives = t.gives || kind.keys == 2
	for i, name := range args[:kind.keys] {
		h := t.halfOf(name)
		if h == &t.home && len(name) > maxHomeKey {
			return errHomeKeyTooLong
		}
		if err := h.addKey(name); err != nil {
			return err
		}
		if h == &t.away && view.SlotOf(name) == view.SlotOf(t.args[0]) { // A repeat may have this tag for its home.
			t.twin = markOfKey(name)
		}
		h.legs = append(h.legs, leg{number: number, goods: g, leaving: i == 0, name: name, key: h.keys[len(h.keys)-1]})
	}
	return nil
}

func packWords(out []byte, words [][]byte) []byte {
	for _, word := range words {
		out = append(binary.AppendUvarint(out, uint64(len(word))), word...)
	}
	return out
}

func packedSize(words [][]byte) (size int) {
	var length [binary.MaxVarintLen64]byte
	for _, word := range words {
		size += binary.PutUvarint(length[:], uint64(len(word))) + len(word)
	}
	return size
}

// unpackWords returns none if the bytes did not come from packWords.
func unpackWords(packed []byte) (words [][]byte) {
	for len(packed) > 0 {
		size, n := binary.Uvarint(packed)
		if n <= 0 || size > uint64(len(packed)-n) {
			return nil
		}
		words, packed = append(words, packed[n:][:size:size]), packed[n:][size:]
	}
	return words
}
