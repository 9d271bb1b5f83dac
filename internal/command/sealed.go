package command

import (
	"errors"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// A large tag is restored in many entries, and is sealed meanwhile (B3). The chain's gate keeps reads from it, and this file all that runs at the head.

// ErrTagSealed answers a request that would see such a tag, or change it.
var ErrTagSealed = errors.New("UNAVAILABLE a hash tag that this request could see is being restored from a backup")

func sealedTag(state kv.Reader) (kv.TagHash, bool) {
	if at := kv.RestorationOf(state); at.UnderWay() {
		return at.Tag()
	}
	return 0, false
}

// executeBeside is Execute while a tag is sealed. Not every kind of request lists all its keys, so it also watches what the request touches.
func (r *Request) executeBeside(tag kv.TagHash, state kv.Reader, turn kv.Turn, p Protocol, out []byte) (effects kv.Batch, reply []byte) {
	guard := &tagGuard{Reader: state, tag: tag, touched: slices.ContainsFunc(r.keys, tag.Has)}
	if !guard.touched {
		turn.Restoring = false
		effects, reply = r.Execute(guard, turn, p, out)
		for op := range effects.Ops() {
			guard.note(op.Key)
		}
	}
	if !guard.touched || turn.Budget.Spent() {
		return effects, reply
	}
	r.ForgetOutcome()
	if !r.IsDelivery() { // Deliveries keep no order, so those behind this one on its link may run.
		r.putOff = ErrTagSealed
	}
	return nil, AppendError(out, ErrTagSealed.Error())
}

// tagGuard notes whether any key of a tag is read.
type tagGuard struct {
	kv.Reader
	tag     kv.TagHash
	touched bool
}

func (g *tagGuard) note(key []byte) { g.touched = g.touched || g.tag.Has(key) }

func (g *tagGuard) Get(key, field []byte) ([]byte, bool) {
	g.note(key)
	return g.Reader.Get(key, field)
}

func (g *tagGuard) FirstByte(key, field []byte) (byte, bool) {
	g.note(key)
	return g.Reader.FirstByte(key, field)
}

func (g *tagGuard) Fields(key, from []byte, yield func(field, value []byte) bool) {
	g.note(key)
	g.Reader.Fields(key, from, yield)
}

func (g *tagGuard) Lost(key []byte) bool { return kv.IsLost(g.Reader, key) }
