package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/protocol/timeofday"
	"github.com/tallow-arcade/picket/internal/sys/leaseclock"
)

// actAcceptTime gives a node the operator's word for the time of day, as the one of its Clocks (E1). It names no chain.
const actAcceptTime action = "accept-time"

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

func acceptTime(clock *timeofday.Clock, r request) error {
	if len(r.Clocks) != 1 {
		return errors.New("the request names no time")
	}
	if !clock.Accept(r.Clocks[0].Sub(time.Unix(0, 0))) {
		return final(fmt.Errorf("its clocks show %s", clock.Read().Shown(leaseclock.Now()).UTC().Format(time.RFC3339)))
	}
	return nil
}
