package node

import (
	"context"
	"fmt"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/node/operator"
)

// scrubCalls is the operator.Cluster of a scrub. It calls as an operator's command does, and goes by the managers' status,
// since this node may have left the chain that it is still checking.
type scrubCalls struct {
	admin  *control.Client
	mesh   *peer.Mesh
	status *control.Status
}

func (n *node) compareReplicas(ctx context.Context, id view.ChainID) operator.Comparison {
	cluster := n.Map().Settings.Cluster
	c := &scrubCalls{admin: control.NewClient(n.session.Managers(), n.Network)}
	defer c.admin.Close()
	c.admin.Mean(cluster)
	var err error
	if c.status, err = c.admin.Status(ctx); err != nil {
		return operator.Comparison{Chain: id, Err: err}
	}
	c.mesh = peer.NewMesh(ctx, peer.Options{Network: n.Network, Cluster: cluster, Lookup: c.addressOf, Marks: func() []string { return c.status.Marks }})
	return operator.Scrub(ctx, c, id)
}

func (c *scrubCalls) addressOf(name string) string {
	for _, node := range c.status.Nodes {
		if node.Name == name {
			return node.Addr
		}
	}
	return ""
}

func (c *scrubCalls) Ask(ctx context.Context, node string, r operator.Request) (answer operator.Reply, _ error) {
	conn, err := c.mesh.Dial(ctx, node, transport.Operator)
	if err == nil {
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		answer, err = operator.Call(conn, r, nil)
	}
	if err != nil {
		return answer, fmt.Errorf("on %s: %w", node, err)
	}
	return answer, nil
}

func (c *scrubCalls) Retry(ctx context.Context, id view.ChainID, try func(members []string, attempt int) error) error {
	refresh := func() { // Without the managers, the members that were last known are the best guess.
		if status, err := c.admin.Status(ctx); err == nil && status.Settings.Cluster == c.status.Settings.Cluster {
			c.status = status
		}
	}
	return operator.Persist(ctx, func(attempt int) error {
		switch chain := c.status.Chain(id); {
		case chain == nil || chain.Retired && len(chain.Members) == 0:
			return operator.ErrGone
		case len(chain.Members) == 0:
			return operator.ErrNoMembers
		default:
			return try(chain.Members, attempt)
		}
	}, refresh)
}

func (c *scrubCalls) Replicas() int { return c.status.Settings.Replicas }
