package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Comparison is what Verify found in one chain.
type Comparison struct {
	Chain view.ChainID
	Seq   view.Seq
	// Groups has the members that agree with each other, the largest group first.
	Groups [][]string
	// Away is how many fewer members the chain had than it should.
	Away int
	// Err says why the replicas could not be compared.
	Err error
}

// Problem says what is wrong and what to do about it, or is empty.
func (c Comparison) Problem() string {
	switch {
	case c.Err != nil:
		return fmt.Sprintf("chain %d could not be compared: %v", c.Chain, c.Err)
	case len(c.Groups) == 1:
		return ""
	}
	most, odd := c.Groups[0], c.outvoted()
	if len(odd) == 0 {
		return fmt.Sprintf("chain %d: at entry %d its replicas fall into groups %v, and none is a majority. "+
			"Wipe nothing: copy each node's data folder aside, and read from each replica to see which is right (docs/backup.md)",
			c.Chain, c.Seq, c.Groups)
	}
	// Other chains may name other nodes, and those together may be all that yet another has.
	return fmt.Sprintf("chain %d: at entry %d, %s differs from %s, and may be giving wrong answers. "+
		"A folder holds other chains too, so take one node at a time, and only while `picket status` says that every chain is whole. "+
		"Stop %s, move its data folder aside and start it again: it then copies its chains afresh. Then verify again",
		c.Chain, c.Seq, strings.Join(odd, " and "), strings.Join(most, ", "), odd[0])
}

// ProblemAmong is Problem for one of several chains. It has no node emptied that could then copy another of them from a wrong member.
func (c Comparison) ProblemAmong(all []Comparison) string {
	odd := c.outvoted()
	for _, other := range all {
		if len(odd) > 0 && other.Err == nil && len(other.Groups) > 1 && !slices.Contains(other.outvoted(), odd[0]) {
			return fmt.Sprintf("chain %d: at entry %d, %s differs from %s, and may be giving wrong answers. "+
				"Empty no node for this: it could copy chain %d from a wrong member. The scrub mends this chain alone. "+
				"To hurry that, restart the nodes one at a time with a short --scrub-every. Then verify again",
				c.Chain, c.Seq, strings.Join(odd, " and "), strings.Join(c.Groups[0], ", "), other.Chain)
		}
	}
	return c.Problem()
}

// Undecided reports whether the replicas differ, and nothing says which is right.
func (c Comparison) Undecided() bool {
	return c.Err == nil && len(c.Groups) > 1 && len(c.outvoted()) == 0
}

// outvoted returns the members that differ from a majority.
func (c Comparison) outvoted() []string {
	if c.Err != nil {
		return nil
	} else if odd := slices.Concat(c.Groups[1:]...); len(odd) < len(c.Groups[0]) {
		return odd
	}
	return nil
}

// Lacks reports whether a node of an earlier comparison is missing from this one, and has not been replaced.
func (c Comparison) Lacks(earlier Comparison, replicas int) bool {
	compared := slices.Concat(c.Groups...)
	return len(compared) < replicas && slices.ContainsFunc(slices.Concat(earlier.Groups...), func(node string) bool { return !slices.Contains(compared, node) })
}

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
		found[id] = c.verify(ctx, id)
		return ctx.Err()
	})
	// A member that was away for a moment, or has been replaced since, is compared after all.
	isShort := func(chain Comparison) bool { return chain.Away > 0 && chain.Problem() == "" }
	for until := time.Now().Add(awayPatience); err == nil && slices.ContainsFunc(found, isShort) && time.Now().Before(until); {
		wait.Sleep(ctx, maxPause)
		c.refresh(ctx)
		err = eachChain(ctx, chainsIn(c.layout), c.Parallel, func(ctx context.Context, id view.ChainID) error {
			if status := c.status.Load(); isShort(found[id]) && len(chainIn(status, id).Members) >= status.Settings.Replicas {
				found[id] = c.verify(ctx, id)
			}
			return ctx.Err()
		})
	}
	var compared []Comparison
	for _, id := range chainsIn(c.layout) {
		if !errors.Is(found[id].Err, errGone) {
			compared = append(compared, found[id])
		}
	}
	return compared, err
}

// awayPatience outlasts a node's restart.
const awayPatience = 15 * time.Second

// Scrub is Verify for one chain, at a pace that its clients should not notice.
// Members that differ from a majority give up their copies (D7), and the chain is then compared once more.
// With no majority, each sets its state aside.
func Scrub(ctx context.Context, options Options, id view.ChainID) Comparison {
	c, err := connect(ctx, options)
	if err != nil {
		return Comparison{Chain: id, Err: err}
	}
	defer c.close()
	c.scrubbing = true
	found := c.verify(ctx, id)
	if odd := found.outvoted(); len(odd) > 0 {
		if _, err := c.askAll(ctx, odd, request{Action: actDisown, Chain: id}); err == nil {
			if again := c.verify(ctx, id); again.Err == nil {
				found = again
			}
		}
	}
	if found.Undecided() {
		// One that fails must not stop the others. It logs why, and is asked again at the next scrub.
		var keeping sync.WaitGroup
		for _, node := range slices.Concat(found.Groups...) {
			keeping.Go(func() { _, _ = c.ask(ctx, node, request{Action: actKeep, Chain: id}) })
		}
		keeping.Wait()
	}
	return found
}

func (c *cluster) verify(ctx context.Context, id view.ChainID) (found Comparison) {
	// The point must be one that no replica has passed by the time it is asked. On an
	// idle chain that is the commit point, and on a busy one it is some way ahead.
	ahead := view.Seq(0)
	err := c.retry(ctx, id, func(members []string, _ int) (err error) {
		found, err = c.compare(ctx, id, members, ahead)
		if errors.Is(err, errPassed) {
			ahead = max(4*ahead, 4)
		} else {
			ahead = 0
		}
		return err
	})
	found.Chain, found.Err = id, err
	found.Away = max(c.status.Load().Settings.Replicas-len(slices.Concat(found.Groups...)), 0)
	return found
}

func (c *cluster) compare(ctx context.Context, id view.ChainID, members []string, ahead view.Seq) (found Comparison, err error) {
	answers, err := c.askAll(ctx, members, request{Action: actPosition, Chain: id})
	if err != nil {
		return found, err
	}
	for _, answer := range answers {
		found.Seq = max(found.Seq, answer.Seq+ahead)
	}
	if answers, err = c.askAll(ctx, members, request{Action: actDigest, Chain: id, Seq: found.Seq, Scrub: c.scrubbing}); err != nil {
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

func (c *cluster) askAll(ctx context.Context, nodes []string, r request) ([]reply, error) {
	answers := make([]reply, len(nodes))
	group, ctx := errgroup.WithContext(ctx)
	for i, node := range nodes {
		group.Go(func() (err error) {
			answers[i], err = c.ask(ctx, node, r)
			return err
		})
	}
	return answers, group.Wait()
}
