package backup

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// acceptsAtOnce lets a large cluster accept a time within moments.
const acceptsAtOnce = 64

// AcceptTime tells every node that is up what time it is, so that it ends any doubt of clocks which show that time.
// It returns how many go by that time now, and an error for each of the others.
func AcceptTime(ctx context.Context, options Options, now func() time.Time) (accepted int, failures []error, err error) {
	c, err := connect(ctx, options)
	if err != nil {
		return 0, nil, err
	}
	defer c.close()
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(acceptsAtOnce)
	for _, node := range c.status.Load().Nodes {
		if !node.Up {
			continue // If it restarts, or leaves its chains, it takes the others' time. If not, status reports it when it is back.
		}
		group.Go(func() error {
			_, err := c.ask(ctx, node.Name, request{Action: actAcceptTime, Clocks: []time.Time{now()}})
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures = append(failures, err)
			} else {
				accepted++
			}
			return nil
		})
	}
	group.Wait()
	return accepted, failures, ctx.Err()
}
