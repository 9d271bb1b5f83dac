package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/cli"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

type managerCommands struct {
	Run     cli.ManagerCommand    `cmd:"" default:"withargs" help:"Run a manager. 'run' may be left out."`
	Replace managerReplaceCommand `cmd:"" help:"Swap a manager whose machine is gone for a new one."`
	Rebuild managerRebuildCommand `cmd:"" help:"Rebuild the views from the nodes, after every manager's disk was lost."`
}

type managerReplaceCommand struct {
	adminFlags
	Manager string `type:"name" arg:"" help:"The manager's name. The new process takes it over."`
	Addr    string `type:"addr" arg:"" help:"The new process's HOST:PORT, as it will stand in --peers."`
	NoWait  bool   `help:"Return without waiting for the new process."`
}

func (c *managerReplaceCommand) Help() string {
	return "Stop the old process for good first: two running managers of one name could vote twice. " +
		"A manager that keeps its address needs no command; start it with an empty folder."
}

func (c *managerReplaceCommand) Run(ctx context.Context) error {
	var cluster string
	err := c.withClient(ctx, leaderPatience, func(ctx context.Context, client *control.Client) error {
		if err := c.checkVacant(ctx, client); err != nil {
			return err
		}
		if err := client.Replace(ctx, control.ReplaceRequest{Manager: c.Manager, Addr: c.Addr}); err != nil {
			return err
		}
		status, err := client.Await(ctx, func(s *control.Status) bool { return s.Leader != "" })
		if err != nil {
			return err
		}
		cluster = status.Settings.Cluster
		var peers []string
		for _, manager := range status.Managers {
			peers = append(peers, manager.Name+"="+manager.Addr)
		}
		flags := "--peers " + strings.Join(peers, ",")
		if c.Certs != "" {
			flags += " --certs MACHINE-CERTS"
		}
		fmt.Printf("%s now belongs at %s. Start it there with an empty folder:\n\n"+
			"    picket manager --name %[1]s --dir DIR --listen %[2]s %s\n\n"+
			"Running processes have been told. Correct their --peers and --managers before their next start.\n",
			c.Manager, c.Addr, flags)
		return nil
	})
	if err != nil || c.NoWait {
		return err
	}
	// A manager gives no status until it holds all that its name ever knew (M3).
	newcomer := c.adminFlags
	newcomer.Managers = []string{c.Addr}
	return newcomer.withClient(ctx, 0, func(ctx context.Context, client *control.Client) error {
		isOther := func(s *control.Status) bool {
			return s.From != c.Manager || s.Leader != "" && cluster != "" && s.Settings.Cluster != cluster
		}
		status, err := client.Await(ctx, func(s *control.Status) bool { return s.Leader != "" || isOther(s) })
		if err != nil {
			return err
		}
		if isOther(status) {
			return fmt.Errorf("%s leads to manager %s of cluster %s, and not to the new %s; run this again with the right address",
				c.Addr, status.From, status.Settings.Cluster, c.Manager)
		}
		fmt.Println(c.Manager, "has caught up")
		return nil
	})
}

// checkVacant refuses an address at which another manager answers. Silence is usual, since the new process starts later.
func (c *managerReplaceCommand) checkVacant(ctx context.Context, client *control.Client) error {
	ctx, cancel := context.WithTimeout(ctx, view.Unmeasured.Dial(2*time.Second))
	defer cancel()
	var status control.Status
	if client.Call(ctx, c.Addr, control.StatusPath, control.StatusRequest{}, &status) == nil && status.From != c.Manager {
		return fmt.Errorf("%s is the address of %s; nothing was changed", c.Addr, status.From)
	}
	return nil
}

type managerRebuildCommand struct {
	adminFlags
	Lost       []string      `type:"name" placeholder:"NODE" help:"Nodes that are powered off or wiped, and will not report."`
	AcceptLoss string        `placeholder:"CHAINS" help:"Go on although these chains, such as 0-7,12, may lose acknowledged writes. Without it, the command names them and changes nothing."`
	Timeout    time.Duration `help:"Give up after this long. Default: keep waiting."`
}

func (c *managerRebuildCommand) Help() string {
	return "Only for managers whose disks are lost, or too old: those that merely wait need at most `picket node lost`. " +
		"First stop every old manager, move their folders aside, and start them all with empty ones. " +
		"The command waits until every node has reported. Then each chain pauses for a moment, " +
		"and starts again from its best log. If a chain may lose acknowledged writes that way, the command says so and stops. Drains must be asked for again."
}

func (c *managerRebuildCommand) Run(ctx context.Context) error {
	accepted, err := view.ParseChains(c.AcceptLoss)
	if err != nil {
		return fmt.Errorf("--accept-loss: %w", err)
	}
	return c.withClient(ctx, c.Timeout, func(ctx context.Context, client *control.Client) error {
		if err := client.Rebuild(ctx, control.RebuildRequest{Lost: c.Lost, AcceptLoss: accepted}, printWaiting); err != nil {
			return err
		}
		if err := awaitChains(ctx, client); !errors.Is(err, errNeedsRestore) {
			return err
		}
		fmt.Println("The views are rebuilt. The chains that take no writes need `picket restore`, as it says above.")
		return nil
	})
}
