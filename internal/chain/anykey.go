package chain

import "context"

// AwaitAnyKey has a replica admit a read of the whole chain, for a caller that can wait until ctx ends.
func AwaitAnyKey(ctx context.Context, replica interface{ Await(Read) }) (Ticket, error) {
	read := make(anyKeyRead, 1) // so that Ready does not block if the caller has given up
	replica.Await(read)
	select {
	case admission := <-read:
		return admission.ticket, admission.err
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}

type anyKeyRead chan admission

type admission struct {
	ticket Ticket
	err    error
}

func (anyKeyRead) Keys() [][]byte                   { return nil }
func (anyKeyRead) Arrived() Time                    { return JustNow }
func (r anyKeyRead) Ready(ticket Ticket, err error) { r <- admission{ticket, err} }
