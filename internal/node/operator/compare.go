package operator

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Cluster is how a command, or a node that scrubs, reaches a chain's members.
type Cluster interface {
	// Ask sends a node one request.
	Ask(ctx context.Context, node string, r Request) (Reply, error)
	// Retry calls try with the chain's newest members, until it succeeds or fails for good.
	Retry(ctx context.Context, id view.ChainID, try func(members []string, attempt int) error) error
	// Replicas is how many members a chain should have.
	Replicas() int
}

// comparer has a Cluster's members hash their states.
type comparer struct {
	Cluster
	scrubbing bool
}

// Compare compares a chain's replicas at one commit point, while they serve.
func Compare(ctx context.Context, cluster Cluster, id view.ChainID) Comparison {
	return comparer{Cluster: cluster}.verify(ctx, id)
}

// Scrub is Compare at a pace that its clients should not notice.
// Members that differ from a majority give up their copies (D7), and the chain is then compared once more.
// With no majority, each sets its state aside.
func Scrub(ctx context.Context, cluster Cluster, id view.ChainID) Comparison {
	c := comparer{Cluster: cluster, scrubbing: true}
	found := c.verify(ctx, id)
	if odd := found.outvoted(); len(odd) > 0 {
		if _, err := c.askAll(ctx, odd, Request{Action: ActDisown, Chain: id}); err == nil {
			if again := c.verify(ctx, id); again.Err == nil {
				found = again
			}
		}
	}
	if found.Undecided() {
		// One that fails must not stop the others. It logs why, and is asked again at the next scrub.
		var keeping sync.WaitGroup
		for _, node := range slices.Concat(found.Groups...) {
			keeping.Go(func() { _, _ = c.Ask(ctx, node, Request{Action: ActKeep, Chain: id}) })
		}
		keeping.Wait()
	}
	return found
}

func (c comparer) verify(ctx context.Context, id view.ChainID) (found Comparison) {
	// The point must be one that no replica has passed by the time it is asked. On an
	// idle chain that is the commit point, and on a busy one it is some way ahead.
	ahead := view.Seq(0)
	err := c.Retry(ctx, id, func(members []string, _ int) (err error) {
		found, err = c.compare(ctx, id, members, ahead)
		if errors.Is(err, errPassed) {
			ahead = max(4*ahead, 4)
		} else {
			ahead = 0
		}
		return err
	})
	found.Chain, found.Err = id, err
	found.Away = max(c.Replicas()-len(slices.Concat(found.Groups...)), 0)
	return found
}

func (c comparer) compare(ctx context.Context, id view.ChainID, members []string, ahead view.Seq) (found Comparison, err error) {
	answers, err := c.askAll(ctx, members, Request{Action: ActPosition, Chain: id})
	if err != nil {
		return found, err
	}
	for _, answer := range answers {
		found.Seq = max(found.Seq, answer.Seq+ahead)
	}
	if answers, err = c.askAll(ctx, members, Request{Action: ActDigest, Chain: id, Seq: found.Seq, Scrub: c.scrubbing}); err != nil {
		return found, err
	}
	groupOf := map[string]int{}
	for i, answer := range answers {
		group, known := groupOf[answer.Digest]
		if !known {
			group, found.Groups = len(found.Groups), append(found.Groups, nil)
			groupOf[answer.Digest] = group
		}
		found.Groups[group] = append(found.Groups[group], members[i])
	}
	slices.SortStableFunc(found.Groups, func(a, b []string) int { return len(b) - len(a) })
	return found, nil
}

func (c comparer) askAll(ctx context.Context, nodes []string, r Request) ([]Reply, error) {
	answers := make([]Reply, len(nodes))
	group, ctx := errgroup.WithContext(ctx)
	for i, node := range nodes {
		group.Go(func() (err error) {
			answers[i], err = c.Ask(ctx, node, r)
			return err
		})
	}
	return answers, group.Wait()
}
