package cluster

import (
	"context"
	"fmt"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// Admin returns a client of the managers.
func (c *Cluster) Admin() *control.Client { return c.admin }

// Init creates the cluster, unless it exists with as many chains. Its other settings may have been changed since.
func (c *Cluster) Init(ctx context.Context) error {
	return c.unlessCrashed(ctx, func(ctx context.Context) error {
		err := c.admin.Init(ctx, control.InitRequest{Nodes: c.config.Nodes, Settings: c.config.Settings}, nil)
		if control.CodeOf(err) == control.Invalid {
			if status, failed := c.admin.Status(ctx); failed == nil && status.Settings.ChainsAtInit() == c.config.Settings.Chains {
				return nil
			}
		}
		return err
	})
}

// Status returns what `picket status` would print.
func (c *Cluster) Status(ctx context.Context) (*control.Status, error) { return c.admin.Status(ctx) }

// Await waits for a status that satisfies done. It gives up if a process crashes;
// calling Kill on one that has crashed says that this was expected.
//
// The managers learn of a fault a moment after it happens. So after one, wait
// first for something that shows they know, such as a newer view.
func (c *Cluster) Await(ctx context.Context, done func(*control.Status) bool) (status *control.Status, err error) {
	err = c.unlessCrashed(ctx, func(ctx context.Context) error {
		status, err = c.admin.Await(ctx, done)
		return err
	})
	return status, err
}

// WaitWritable waits until every chain takes writes.
func (c *Cluster) WaitWritable(ctx context.Context) error {
	_, err := c.Await(ctx, (*control.Status).Writable)
	return err
}

// WaitWhole waits until every chain takes writes and has all its members.
func (c *Cluster) WaitWhole(ctx context.Context) error {
	_, err := c.Await(ctx, (*control.Status).Whole)
	return err
}

// ChainOf returns the chain that holds a key, as long as none has been split or merged.
func (c *Cluster) ChainOf(key string) view.ChainID {
	return view.EvenChain(view.SlotOf([]byte(key)), c.config.Settings.Chains)
}

// Members returns the members of a key's chain, head first, once it takes writes.
func (c *Cluster) Members(ctx context.Context, key string) ([]*Process, error) {
	var chain control.ChainStatus
	_, err := c.Await(ctx, func(s *control.Status) bool {
		if len(s.Chains) > 0 {
			chain = s.Chains[s.Layout().Index(view.SlotOf([]byte(key)))]
		}
		return chain.Writable
	})
	if err != nil {
		return nil, fmt.Errorf("waiting for chain %d: %w", chain.ID, err)
	}
	var members []*Process
	for _, name := range chain.Members {
		members = append(members, c.Process(name))
	}
	return members, nil
}

// unlessCrashed cuts a wait short when a process crashes, and says why it did.
func (c *Cluster) unlessCrashed(ctx context.Context, wait func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- wait(ctx) }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(100 * time.Millisecond):
			if crash := c.Crashed(); crash != nil {
				cancel()
				<-result
				return crash
			}
		}
	}
}
