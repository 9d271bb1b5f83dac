package chain

import (
	"context"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// Awaiter is a replica, as its readers see it.
type Awaiter interface{ Await(Read) }

// AwaitAnyKey has a replica admit a read of the whole chain, for a caller that can wait until ctx ends.
func AwaitAnyKey(ctx context.Context, replica Awaiter) (Ticket, error) {
	read := newAnyKeyRead()
	replica.Await(read)
	return read.wait(ctx)
}

// AwaitScan is AwaitAnyKey for a caller that needs every committed change, but not the newest position in the log.
// An entry that has no effects, such as a marker, may thus be in doubt without holding it up.
func AwaitScan(ctx context.Context, replica Awaiter) (Ticket, error) {
	read := scanRead{newAnyKeyRead()}
	replica.Await(read)
	return read.wait(ctx)
}

type anyKeyRead chan admission

type scanRead struct{ anyKeyRead }

type admission struct {
	ticket Ticket
	err    error
}

func newAnyKeyRead() anyKeyRead {
	return make(anyKeyRead, 1) // so that Ready does not block if the caller has given up
}

func (anyKeyRead) Keys() [][]byte                   { return nil }
func (anyKeyRead) Arrived() Time                    { return JustNow }
func (r anyKeyRead) Ready(ticket Ticket, err error) { r <- admission{ticket, err} }

func (r anyKeyRead) wait(ctx context.Context) (Ticket, error) {
	select {
	case admission := <-r:
		return admission.ticket, admission.err
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}

// groupOf returns the group that has all the keys of a read, if that cannot name them but knows it.
func groupOf(read Read) (_ kv.Group, ok bool) {
	if read, ok := read.(interface{ Group() (kv.Group, bool) }); ok {
		return read.Group()
	}
	return kv.Group{}, false
}

// seesOnlyKeys reports whether nothing but entries' effects can change what a read returns.
func seesOnlyKeys(read Read) bool {
	_, isScan := read.(scanRead)
	_, hasGroup := groupOf(read)
	return isScan || hasGroup || read.Keys() != nil
}
