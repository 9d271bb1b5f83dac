package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/node/operator"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Comparison is what Verify found in one chain.
type Comparison = operator.Comparison

// Verify compares each chain's replicas at one commit point, while they serve.
// A chain that cannot be compared does not keep it from the others.
func Verify(ctx context.Context, options Options) ([]Comparison, error) {
	c, err := connect(ctx, options)
	if err != nil {
		return nil, err
	}
	defer c.close()
	found := make([]Comparison, c.ids()) // by chain, until the end
	err = c.stage(ctx, "comparing", chainsIn(c.layout), func(ctx context.Context, id view.ChainID) error {
		found[id] = operator.Compare(ctx, compared{c}, id)
		return ctx.Err()
	})
	// A member that was away for a moment, or has been replaced since, is compared after all.
	isShort := func(chain Comparison) bool { return chain.Away > 0 && chain.Problem() == "" }
	for until := time.Now().Add(awayPatience); err == nil && slices.ContainsFunc(found, isShort) && time.Now().Before(until); {
		wait.Sleep(ctx, maxPause)
		c.refresh(ctx)
		err = eachChain(ctx, chainsIn(c.layout), c.Parallel, func(ctx context.Context, id view.ChainID) error {
			if status := c.status.Load(); isShort(found[id]) && len(chainIn(status, id).Members) >= status.Settings.Replicas {
				found[id] = operator.Compare(ctx, compared{c}, id)
			}
			return ctx.Err()
		})
	}
	var all []Comparison
	for _, id := range chainsIn(c.layout) {
		if !errors.Is(found[id].Err, errGone) {
			all = append(all, found[id])
		}
	}
	return all, err
}

// awayPatience outlasts a node's restart.
const awayPatience = 15 * time.Second

// compared is an operator.Cluster.
type compared struct{ *cluster }

func (c compared) Ask(ctx context.Context, node string, r request) (reply, error) {
	return c.ask(ctx, node, r)
}

func (c compared) Retry(ctx context.Context, id view.ChainID, try func(members []string, attempt int) error) error {
	return c.retry(ctx, id, try)
}

func (c compared) Replicas() int { return c.status.Load().Settings.Replicas }
