package cli

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/node"
	"github.com/tallow-arcade/picket/internal/store"
	"github.com/tallow-arcade/picket/internal/store/feed"
	"github.com/tallow-arcade/picket/internal/sys/footprint"
)

// Environment is what a node runs on. picket-lab gives it one that a drill can break.
type Environment struct {
	Network   transport.Network // TLS, if any, is added on top of it
	FS        vfs.FS
	Deaf      func(from string, chain view.ChainID) bool // see node.Options
	ClockSkew func() time.Duration
}

// NodeCommand runs a node.
type NodeCommand struct {
	Name      string     `type:"name" required:"" help:"This node's name, unique in the cluster."`
	Dir       string     `required:"" type:"path" help:"The data folder."`
	Listen    listenAddr `required:"" placeholder:"HOST:PORT" help:"The first of four ports: clients, clients again, peers, admin."`
	Advertise string     `type:"host" placeholder:"HOST" help:"The name by which others reach this node, if not that of --listen."`
	Managers  []string   `type:"addr" required:"" placeholder:"HOST:PORT" help:"The managers' addresses."`
	Machine   string     `type:"name" help:"The machine that this node runs on. A chain's replicas are kept on different ones."`
	// Zone also lets clients read in their own zone, which gave 1.6 to 1.8 times the rate of reading from all nodes
	// (journal/scaling.md). It is off since a node cannot find out where it is. Set it on all nodes if there are several zones.
	Zone     string   `type:"name" help:"The zone that this node runs in. A chain's replicas are spread over them."`
	Region   string   `type:"name" help:"The region that this node runs in, if the cluster spans several. Each chain then has replicas in all of them."`
	Cache    ByteSize `placeholder:"SIZE" help:"Memory for caching data. The node uses at most about 1 GB more (default: nearly half of the machine's or container's memory)."`
	CopyRate ByteSize `default:"200MiB" help:"The most that this node sends in a second to new replicas, and to backups, and that it receives. Less while its disk is slow."`

	MaxClients int `placeholder:"N" help:"The most connections from clients, up to three quarters of the limit on open files (default: half of that limit, or 50000 if that is less)."`

	ScrubEvery time.Duration `default:"168h" help:"How often each chain's replicas are read in full and compared; 0 for never. Give every node the same."`

	// A FeedRetention of 0 saves 4% of the bytes written and under 2% of the CPU (journal/feed.md). The feed is kept since history cannot
	// be turned on afterwards, and since a node that has been away catches up from it. Choose 0 only if nobody reads it and disk is short.
	FeedRetention time.Duration `default:"24h" help:"How long this node keeps changes for the change feed; 0 for not at all."`
	FeedSize      ByteSize      `placeholder:"SIZE" help:"The most disk that the change feed takes, for all chains. Beyond it, the oldest changes go early (default: a sixteenth of the disk, but at most 1GiB once the disk is three quarters full; and more while another node is away and will need them)."`
	// WriteWindow trades purchases' latency for bulk writers' rate. A quarter of the default halved the first, and nearly halved the second
	// (journal/impatient-clients.md). The default is at the knee. Lower it if batch jobs may take twice as long; the help says when to raise it.
	WriteWindow ByteSize `default:"512KiB" help:"The bytes of writes that this node's busy clients usually have under way together; it grows by itself while purchases are quick. Raise it if a write takes over 50 ms even on a quiet cluster."`
	// Round trades a write's latency for CPU: a write takes about four times as long, and has 25 ms (journal/schedule.md).
	// The default is long since no player notices 10 ms. Shorten it if clients wait for one write after another, and there is CPU to spare.
	Round time.Duration `default:"2.5ms" help:"A busy node syncs its log and passes writes on once in twice this time; 0 for at once. A shorter time makes writes quicker, and costs more CPU. Give every node the same."`
	nodeSecurity
	relayFlag
}

// Validate is called by the parser of the command line.
func (c *NodeCommand) Validate() error {
	if c.Round < 0 || c.Round > 25*time.Millisecond {
		return errors.New("--round must be from 0 to 25ms, since a write waits about four times as long")
	}
	if c.MaxClients < 0 {
		return errors.New("--max-clients must not be negative")
	}
	return nil
}

// Help is the long text of --help.
func (c *NodeCommand) Help() string {
	return "A node holds replicas of many chains and serves clients. On SIGTERM it leaves its chains first, " +
		"so that they carry on without a pause. On SIGINT it stops at once. On SIGHUP it reloads --certs and --users."
}

// Run runs the node on this machine's own network and disk.
func (c *NodeCommand) Run(ctx context.Context) error {
	if os.Getpid() == 1 {
		return runAsInit(ctx)
	}
	return c.RunIn(ctx, Environment{Network: transport.TCP{Prompt: true}, FS: vfs.Default})
}

// RunIn runs the node in the given environment.
func (c *NodeCommand) RunIn(signalled context.Context, env Environment) error {
	hangups := catchHangups()
	addr, err := c.Listen.advertised(c.Advertise)
	if err != nil {
		return err
	}
	if err := footprint.AllowClients(c.MaxClients); err != nil {
		return err
	}
	network, err := c.secure(c.Listen, addr, false, c.relayed(env.Network))
	if err != nil {
		return err
	}
	clientTLS, users, err := c.forClients(c.Listen, network)
	if err != nil {
		return err
	}
	c.Cache = cmp.Or(c.Cache, ByteSize(footprint.DefaultCache(1)))
	footprint.LimitHeap(store.HeapLimit(int64(c.Cache)))
	logger := slog.With("node", c.Name)
	go hangups.reload(network, users, logger)
	ctx, leave := awaitSignals(signalled)
	onWill, dismissWatcher := c.watchForExit(logger)

	err = node.Run(ctx, node.Options{
		Info:   view.NodeInfo{Name: c.Name, Addr: addr, Machine: c.Machine, Zone: c.Zone, Region: c.Region},
		Listen: c.Listen.String(), Managers: c.Managers, Dir: c.Dir,
		CacheBytes: int64(c.Cache), CopyBytesPerSecond: int64(c.CopyRate), ScrubEvery: c.ScrubEvery, WriteWindow: int(c.WriteWindow), Round: 2 * c.Round,
		Feed:    feed.Limits{Retention: max(c.FeedRetention, 0), Bytes: int64(c.FeedSize)},
		Network: network, FS: env.FS, Deaf: env.Deaf, ClockSkew: env.ClockSkew, ClientTLS: clientTLS, Users: users,
		Logger: logger, Leave: leave, OnWill: onWill,
		Crash: func(err error) { crash(processLog.lastWords().With("node", c.Name), err) },
	})
	dismissWatcher() // Not deferred, since a panic is what it is for.
	return err
}

// awaitSignals returns a context that ends on SIGINT, and a channel that SIGTERM closes.
// It goes by the process's first handler, since a new one would miss a signal that has come already.
func awaitSignals(signalled context.Context) (context.Context, <-chan struct{}) {
	ctx, stop := context.WithCancel(context.WithoutCancel(signalled))
	leave, interrupts := make(chan struct{}), make(chan os.Signal, 1)
	signal.Notify(interrupts, os.Interrupt)
	context.AfterFunc(signalled, func() {
		if len(interrupts) == 0 {
			close(leave)
		}
		<-interrupts
		stop()
	})
	return ctx, leave
}

// crash ends a node whose disk has failed. Damage is something that a new run
// can mend, so the process starts itself again rather than count on a supervisor.
func crash(logger *slog.Logger, err error) {
	if errors.Is(err, store.ErrDamaged) {
		logger.Error("found damaged data that cannot be mended in place; none of it was served; starting again to replace it", "error", err)
		signal.Ignore(syscall.SIGHUP) // That lasts through the exec, where a handler would not.
		self, unknown := os.Executable()
		err = cmp.Or(unknown, syscall.Exec(self, os.Args, os.Environ()))
	}
	logger.Error("the disk failed, so this node stops; its chains go on without it, and nothing acknowledged is lost; "+
		"mend the disk or make room, then start it again", "error", err)
	os.Exit(1)
}
