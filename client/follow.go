package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

const (
	// followBlock is how long a node may say nothing to a follower, which cannot tell a quiet stream from a dead link meanwhile.
	followBlock = 5 * time.Second
	followCount = "100"
)

// XFollow hands over each line of a stream, such as a player's ledger, once and in order, as soon as it has committed.
// It starts after the line with the given ID, or at the stream's start if that is "". It misses no line that has not
// been trimmed, whatever nodes fail. It goes on until its context ends or handle fails, and returns that error.
//
// Each call has a connection of its own. To follow all players, use the change feed.
func (c *Client) XFollow(ctx context.Context, key, after string, handle func(Line) error) error {
	own := newLinks(c.links.options) // A read that waits holds up all else on its connection.
	own.timeout += followBlock
	own.cluster.Store(c.links.cluster.Load())
	defer own.close()
	defer context.AfterFunc(c.links.closing, own.close)()

	slot := view.SlotOf([]byte(key))
	n, _ := c.pick(read, slot, "", "")
	for failures := 0; pause(ctx, failures); {
		words := []string{"XREAD", "COUNT", followCount, "BLOCK", decimal(followBlock.Milliseconds()), "STREAMS", key, cmp.Or(after, "0")}
		reply, err := own.send(ctx, linkID{n.Addr, read}, words, routed{c, n})
		if err != nil {
			failure := judge(err)
			if !failure.retry {
				return failure.err
			}
			failures++
			own.hangUp(linkID{n.Addr, read})
			c.router.Refresh()
			n, _ = c.pick(read, slot, n.Addr, failure.movedTo)
			continue
		}
		failures = 0
		if reply.IsNil() {
			continue
		}
		streams, err := reply.AsXReadSlices()
		if err != nil {
			return fmt.Errorf("%w: XREAD %s: %v", ErrInvalid, key, err)
		}
		for _, line := range linesOf(streams[key]) {
			if err := handle(line); err != nil {
				return err
			}
			after = line.ID
		}
	}
	return ctx.Err()
}

// hangUp closes a link, if it is open.
func (ls *links) hangUp(id linkID) {
	ls.mu.RLock()
	l := ls.open[id]
	ls.mu.RUnlock()
	if l != nil {
		ls.drop(id, l)
	}
}
