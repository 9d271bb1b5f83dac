package client

import (
	"context"
	"errors"
	"strings"
)

// LoadFunctions stores a Lua library in the cluster, in place of any of the same name. That takes about a second.
// Its first line names it, as in "#!lua name=shop". One call loads it at most once, so its retries never undo
// a later load. After [ErrInDoubt], call it again if this is still the code that should run.
func (c *Client) LoadFunctions(ctx context.Context, source string) error {
	for attempt := 1; ; attempt++ {
		err := c.loadOnce(ctx, source)
		mayStartOver := errors.Is(err, ErrUnavailable) || isStaleTicket(err)
		if !mayStartOver || ctx.Err() != nil && errors.Is(err, ctx.Err()) {
			return err
		}
		pause(ctx, attempt)
	}
}

// loadOnce sends every attempt with one ticket, which the first to be applied voids, as does any other edit of the library.
func (c *Client) loadOnce(ctx context.Context, source string) error {
	ticket, err := c.do(ctx, troubledRead, "", "FUNCTION", "LOAD", "TICKET")
	knowsNoTickets := errors.Is(err, ErrInvalid)
	if err == nil {
		_, err = c.do(ctx, longWrite, "", "FUNCTION", "LOAD", "TICKET", Reply{ticket}.String(), source)
		knowsNoTickets = isInvalid(err, "Unknown option")
	}
	if knowsNoTickets { // A node has yet to be upgraded, so there can be only one attempt.
		_, err = c.doUpTo(ctx, 1, longWrite, "", []string{"FUNCTION", "LOAD", "REPLACE", source})
	}
	return err
}

func isStaleTicket(err error) bool { return isInvalid(err, "STALE ") }

// isInvalid reports whether an error is ErrInvalid, and the server's words start so.
func isInvalid(err error, start string) bool {
	return errors.Is(err, ErrInvalid) && strings.HasPrefix(err.Error(), ErrInvalid.Error()+": "+start)
}

// FCall is [Txn.Eval] for a loaded function. A repeat gets its first reply, even if the function has been replaced.
func (t *Txn) FCall(function string, keys []string, args ...string) *Txn {
	return t.step(scriptCall("FCALL", function, keys, args))
}

// FCallRO is [Client.EvalRO] for a loaded function that has the flag no-writes.
func (c *Client) FCallRO(ctx context.Context, function string, keys []string, args ...string) (Reply, error) {
	return c.readScript(ctx, "FCALL_RO", function, keys, args)
}
