package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/cli"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

type nodeCommands struct {
	Run    cli.NodeCommand   `cmd:"" default:"withargs" help:"Run a node. 'run' may be left out."`
	Lost   nodeLostCommand   `cmd:"" help:"Declare nodes gone for good, so that the chains and the managers which wait for them go on."`
	Moved  nodeMovedCommand  `cmd:"" help:"Declare that nodes no longer run on the machines that they have left."`
	Drain  nodeDrainCommand  `cmd:"" help:"Move every replica off a node."`
	Forget nodeForgetCommand `cmd:"" help:"Remove a lost node from the cluster's records."`
}

type nodeLostCommand struct {
	adminFlags
	Nodes []string `type:"name" arg:"" name:"node" help:"The nodes' names."`
}

func (c *nodeLostCommand) Help() string {
	return "Lost means powered off or wiped. A chain that lost all its members at once waits for every one of them, " +
		"because any might hold the last writes. This tells it to go on without these nodes, and so do chains and managers that wait for them as witnesses. " +
		"A node that runs on an empty folder may be named while a chain waits for its disk, and goes on running. " +
		"A chain never starts again from the copy of a node that had left it. " +
		"But if a node in fact still runs, or the other members are on old disks, acknowledged writes can be lost."
}

func (c *nodeLostCommand) Run(ctx context.Context) error {
	return c.withClient(ctx, leaderPatience, func(ctx context.Context, client *control.Client) error {
		if err := client.Lost(ctx, c.Nodes...); err != nil {
			return err
		}
		for _, name := range c.Nodes {
			fmt.Printf("%s is declared lost, which means powered off or wiped; no chain waits for it any longer\n", name)
		}
		return nil
	})
}

type nodeMovedCommand struct {
	adminFlags
	Nodes []string `type:"name" arg:"" optional:"" name:"node" help:"The nodes' names (default: every node that has moved)."`
}

func (c *nodeMovedCommand) Help() string {
	return "A chain whose members have all come back on other machines waits for this. Their first processes may only be cut off from the managers, " +
		"and still serve it. If they do, the chain gets two histories, so stop them or power their machines off first."
}

func (c *nodeMovedCommand) Run(ctx context.Context) error {
	return c.withClient(ctx, leaderPatience, func(ctx context.Context, client *control.Client) error {
		if err := client.Moved(ctx, c.Nodes...); err != nil {
			return err
		}
		fmt.Println("those nodes are taken to have stopped on their old machines; `picket status` shows whether any chain still waits")
		return nil
	})
}

type nodeForgetCommand struct {
	adminFlags
	Node    string        `type:"name" arg:"" help:"The node's name."`
	Timeout time.Duration `default:"1m" help:"Give up after this long."`
}

func (c *nodeForgetCommand) Help() string {
	return "The node must have been declared lost. This waits until every chain and the managers have gone on without it. " +
		"If it ever starts again, it joins as a new node."
}

func (c *nodeForgetCommand) Run(ctx context.Context) error {
	return c.withClient(ctx, c.Timeout, func(ctx context.Context, client *control.Client) error {
		// The managers take a name that they do not know for a repeat of this command's own request.
		status, err := client.Await(ctx, func(s *control.Status) bool { return s.Leader != "" })
		if err != nil {
			return err
		} else if !slices.ContainsFunc(status.Nodes, func(n control.NodeStatus) bool { return n.Name == c.Node }) {
			return fmt.Errorf("there is no node named %q, or it has been forgotten already; `picket status` lists them", c.Node)
		}
		if err := client.Forget(ctx, c.Node, printWaiting); err != nil {
			return err
		}
		fmt.Println(c.Node, "is forgotten")
		return nil
	})
}

type nodeDrainCommand struct {
	adminFlags
	Node   string `type:"name" arg:"" help:"The node's name."`
	Undo   bool   `help:"Let the node take replicas again."`
	NoWait bool   `help:"Return at once, while the replicas move."`
}

func (c *nodeDrainCommand) Help() string {
	return "Each replica is copied to another node before it leaves, so no chain runs short. " +
		"The drain goes on if this command is interrupted."
}

func (c *nodeDrainCommand) Run(ctx context.Context) error {
	err := c.withClient(ctx, leaderPatience, func(ctx context.Context, client *control.Client) error {
		if c.Undo {
			return client.Undrain(ctx, c.Node)
		}
		return client.Drain(ctx, c.Node)
	})
	switch {
	case err != nil:
		return err
	case c.Undo:
		fmt.Println(c.Node, "takes replicas again")
		return nil
	case c.NoWait:
		fmt.Println(c.Node, "is draining; `picket status` shows how far")
		return nil
	}
	return c.withClient(ctx, 0, c.awaitEmpty)
}

// damageShowsWithin is two of the nodes' reports. It may be the last copy itself that meets the damage.
const damageShowsWithin = 2 * time.Second

// drainWatch follows a drain from status to status.
type drainWatch struct {
	node     control.NodeStatus
	damaged  bool
	halted   bool
	neededAt time.Time // when the node's disk last seemed to be needed, or the watch began
}

func (w *drainWatch) ended(s *control.Status, now time.Time) bool {
	i := slices.IndexFunc(s.Nodes, func(n control.NodeStatus) bool { return n.Name == w.node.Name })
	if i < 0 || s.Leader == "" {
		w.neededAt = now
		return false
	}
	if left := s.Nodes[i].Replicas; left > 0 && left != w.node.Replicas {
		fmt.Printf("%s: %d replicas left\n", w.node.Name, left)
	}
	w.node = s.Nodes[i]
	// A chain is copied without what its members have lost, and this node may still have that (D6).
	damaged := slices.ContainsFunc(s.Nodes, func(n control.NodeStatus) bool { return n.Name != w.node.Name && len(n.Damaged) > 0 })
	if damaged && !w.damaged {
		fmt.Printf("waiting: another node has damaged data, of which %s may have the only good copy; keep its disk, run it, and see `picket status`\n", w.node.Name)
	}
	// That ends only once an operator has chosen, which may be the step after this drain.
	halted := w.node.Replicas == 0 && slices.ContainsFunc(s.Chains, func(c control.ChainStatus) bool { return c.Health == string(plan.Halted) })
	if halted && !w.halted {
		fmt.Printf("waiting: %s is in no chain any more, but one is halted, and its disk may have that chain's other history; see `picket status`\n", w.node.Name)
	}
	w.halted = halted
	// Until the views without the node have opened, a chain may still need its disk too.
	if w.damaged = damaged; damaged || w.node.Replicas > 0 || !s.Whole() {
		w.neededAt = now
	}
	return !w.node.Draining || now.Sub(w.neededAt) >= damageShowsWithin
}

func (c *nodeDrainCommand) awaitEmpty(ctx context.Context, client *control.Client) error {
	watch := drainWatch{neededAt: time.Now()}
	watch.node.Name = c.Node
	_, err := client.Await(ctx, func(s *control.Status) bool { return watch.ended(s, time.Now()) })
	if err != nil {
		return err
	}
	if !watch.node.Draining {
		return fmt.Errorf("the drain of %s was undone", c.Node)
	}
	fmt.Println(c.Node, "is empty, and may be stopped")
	return nil
}
