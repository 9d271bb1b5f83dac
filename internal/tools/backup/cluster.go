package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/node/operator"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
)

// Options say how to reach a cluster, and how hard to work it.
type Options struct {
	Managers []string
	Network  transport.Network
	// Cluster, if set, is the one that is meant. Managers of others are then passed over.
	Cluster string
	// Parallel is the number of chains worked on at a time.
	Parallel int
	// BytesPerSecond limits a backup or a restore as a whole; 0 for no limit.
	BytesPerSecond int64
	// Partial lets a backup leave out the chains that it cannot read, and a restore take such a backup.
	// It lets the restore of one chain or tag go on if not all transfers can ever be listed, and a feed or an export
	// if not all later erasures can be found.
	Partial bool
	// SpareRows lets a partial backup hold the second copy of a move whose other chain is down, which may have erased players (B12).
	SpareRows bool
	// Empty names chains that a partial backup lacks, and which are to serve all the same. The others stay sealed.
	Empty []view.ChainID
	// Hold is the longest that a head holds its writes for a cut; 0 for DefaultHold.
	Hold time.Duration
	// Recipients are whom a backup is encrypted to, if any, and Identities are what opens it.
	Recipients []age.Recipient
	Identities []age.Identity
	// To has a restore use the last cut before that time, and not the newest.
	To time.Time
	// ForFeed has an export or a feed work out the cursors from which a feed goes on. An export then leaves out the players who were erased later.
	ForFeed bool
	// DryRun has the restore of one chain or tag change nothing.
	DryRun bool
	// StartOver lets the restore of a lost chain take the place of an unfinished one from another backup.
	StartOver bool
	// Revived and Listed, if set, are told what a restore will undo before it begins, since a command that is killed
	// at its very end cannot be asked again. The first is for a whole cluster, or Check, and the second for a lost chain or a tag.
	// Listed may be called for several chains at once.
	Revived func(tags []string, unlisted error)
	Listed  func(*Mended)
	// SaveReplaced, if set, must put a tag's present keys on disk, before its restore. A second call takes the place of the first.
	SaveReplaced func(lines []byte) error
	// Progress, if set, is called from many goroutines.
	Progress func(Progress)
}

// Progress says that Done more units of a stage are finished.
type Progress struct {
	Stage       string
	Done, Total int64
	InBytes     bool // or else in chains
}

func (o Options) report(p Progress) {
	if o.Progress != nil {
		o.Progress(p)
	}
}

// cluster is a command's handle on a running cluster.
type cluster struct {
	Options
	// settings and layout are as of when it connected.
	settings view.Settings
	layout   view.Layout
	admin    atomic.Pointer[control.Client]
	mesh     *peer.Mesh
	status   atomic.Pointer[control.Status]
	rate     *rate.Limiter
	// lasting is for an archive, all of whose managers may be replaced between two looks at the status.
	lasting bool
}

func connect(ctx context.Context, options Options) (*cluster, error) {
	c := &cluster{Options: options}
	c.useManagers(options.Managers, options.Cluster)
	status, err := c.admin.Load().Status(ctx)
	if err == nil && len(status.Chains) == 0 {
		err = errors.New("the cluster has no chains yet; run `picket init` first")
	}
	if err != nil {
		c.close()
		return nil, err
	}
	c.status.Store(status)
	c.settings, c.layout = status.Settings, status.Layout()
	c.followManagers(status)
	c.mesh = peer.NewMesh(ctx, peer.Options{Network: options.Network, Cluster: c.settings.Cluster, Lookup: c.addressOf,
		Marks: func() []string { return c.status.Load().Marks }})
	c.rate = rate.NewLimiter(rate.Inf, 0)
	if options.BytesPerSecond > 0 {
		c.rate = rate.NewLimiter(rate.Limit(options.BytesPerSecond), snapshot.MaxChunkBytes)
		c.rate.AllowN(time.Now(), snapshot.MaxChunkBytes) // It starts with no burst saved up.
	}
	return c, nil
}

func (c *cluster) close() { c.admin.Load().Close() }

func (c *cluster) useManagers(addrs []string, cluster string) {
	admin := control.NewClient(addrs, c.Network)
	admin.Mean(cluster)
	if old := c.admin.Swap(admin); old != nil {
		old.Close()
	}
}

func (c *cluster) addressOf(name string) string {
	for _, node := range c.status.Load().Nodes {
		if node.Name == name {
			return node.Addr
		}
	}
	return ""
}

// chain returns what the newest status says of one.
func (c *cluster) chain(id view.ChainID) *control.ChainStatus { return chainIn(c.status.Load(), id) }

// chainIn takes a chain that the status lacks for a retired one with no members.
func chainIn(status *control.Status, id view.ChainID) *control.ChainStatus {
	return cmp.Or(status.Chain(id), &control.ChainStatus{ID: id, Retired: true})
}

// ids is above the number of every chain in the newest status.
func (c *cluster) ids() (ids int) {
	status := c.status.Load()
	for _, chain := range slices.Concat(status.Chains, status.Slotless) {
		ids = max(ids, int(chain.ID)+1)
	}
	return ids
}

func chainsIn(layout view.Layout) (chains []view.ChainID) {
	for _, share := range layout {
		chains = append(chains, share.Chain)
	}
	return chains
}

func chainsBelow(ids int) (chains []view.ChainID) {
	for id := range view.ChainID(ids) {
		chains = append(chains, id)
	}
	return chains
}

// eachChain stops at the first error.
func eachChain(ctx context.Context, chains []view.ChainID, parallel int, work func(context.Context, view.ChainID) error) error {
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(max(parallel, 1))
	for _, id := range chains {
		if failed.Err() != nil {
			break
		}
		group.Go(func() error {
			if err := work(failed, id); err != nil {
				return fmt.Errorf("chain %d: %w", id, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// stage works through the chains, and counts them as progress.
func (c *cluster) stage(ctx context.Context, name string, chains []view.ChainID, work func(context.Context, view.ChainID) error) error {
	total := int64(len(chains))
	c.report(Progress{Stage: name, Total: total})
	return eachChain(ctx, chains, c.Parallel, func(ctx context.Context, id view.ChainID) error {
		err := work(ctx, id)
		if err == nil {
			c.report(Progress{Stage: name, Done: 1, Total: total})
		}
		return err
	})
}

// retry calls try with the chain's newest members, head first, until it succeeds or fails for good.
func (c *cluster) retry(ctx context.Context, id view.ChainID, try func(members []string, attempt int) error) error {
	return c.persist(ctx, func(attempt int) error {
		members := c.chain(id).Members
		if len(members) == 0 && c.chain(id).Retired {
			return errGone
		} else if len(members) == 0 {
			return errNoMembers
		}
		return try(members, attempt)
	})
}

// persist calls try until it succeeds or fails for good.
func (c *cluster) persist(ctx context.Context, try func(attempt int) error) error {
	return operator.Persist(ctx, try, func() { c.refresh(ctx) })
}

// refresh asks for the chains' members. Without the managers, those that were last known are the best guess.
func (c *cluster) refresh(ctx context.Context) {
	status, err := c.admin.Load().Status(ctx)
	if err != nil && c.lasting && c.askForManagers(ctx) {
		status, err = c.admin.Load().Status(ctx)
	}
	if err != nil || status.Settings.Cluster != c.settings.Cluster {
		return
	}
	if !slices.Equal(managersIn(status), managersIn(c.status.Swap(status))) {
		c.followManagers(status)
	}
}

// awaitNewStatus is refresh for a decision that no guess will do for.
func (c *cluster) awaitNewStatus(ctx context.Context) error {
	old := c.status.Load()
	c.refresh(ctx)
	return c.persist(ctx, func(int) error {
		if status := c.status.Load(); status == old || status.Leader == "" {
			return errors.New("no leading manager answers")
		}
		return nil
	})
}

// askForManagers reports whether some node knows of other managers than the last status did.
func (c *cluster) askForManagers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	status := c.status.Load()
	if len(status.Nodes) == 0 {
		return false
	}
	answer, _ := c.ask(ctx, status.Nodes[rand.IntN(len(status.Nodes))].Name, request{Action: actManagers})
	known := managersIn(status)
	if !slices.ContainsFunc(answer.Managers, func(addr string) bool { return !slices.Contains(known, addr) }) {
		return false
	}
	c.followManagers(status, answer.Managers...)
	return true
}

// followManagers is for an archive, which may outlast every manager that it was given.
func (c *cluster) followManagers(status *control.Status, others ...string) {
	addrs := slices.Concat(managersIn(status), c.Managers, others)
	slices.Sort(addrs)
	c.useManagers(slices.Compact(addrs), c.settings.Cluster)
}

func managersIn(status *control.Status) (addrs []string) {
	for _, manager := range status.Managers {
		addrs = append(addrs, manager.Addr)
	}
	return addrs
}

// requiredFormat covers all that has been copied so far.
func (c *cluster) requiredFormat(ctx context.Context) format.Level {
	c.refresh(ctx)
	return c.status.Load().Settings.RequiredFormat
}

// link is a connection to a node.
type link struct{ net.Conn }

// talk gives use a link that breaks when ctx ends.
func (c *cluster) talk(ctx context.Context, node string, use func(link) error) error {
	conn, err := c.mesh.Dial(ctx, node, transport.Operator)
	if err == nil {
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		err = use(link{conn})
	}
	if err != nil {
		return fmt.Errorf("on %s: %w", node, err)
	}
	return nil
}

// ask is talk for one request.
func (c *cluster) ask(ctx context.Context, node string, r request) (answer reply, err error) {
	err = c.talk(ctx, node, func(l link) error {
		answer, err = l.call(r, nil)
		return err
	})
	return answer, err
}

// askHead asks until the chain's head answers.
func (c *cluster) askHead(ctx context.Context, r request, rows []byte) (reply, error) {
	head := headLink{cluster: c}
	defer head.close()
	return head.ask(ctx, r, rows)
}

// headLink is for many requests to one chain's head, with any time between them. It dials again whenever it must.
type headLink struct {
	cluster *cluster
	conn    net.Conn
	used    time.Time
}

func (h *headLink) ask(ctx context.Context, r request, rows []byte) (answer reply, err error) {
	err = h.cluster.retry(ctx, r.Chain, func(members []string, _ int) (err error) {
		if answer, err = h.try(ctx, members[0], r, rows); err != nil {
			h.close()
			return fmt.Errorf("on %s: %w", members[0], err)
		}
		return nil
	})
	return answer, err
}

func (h *headLink) try(ctx context.Context, node string, r request, rows []byte) (_ reply, err error) {
	if time.Since(h.used) > nodeSilence/2 { // A node soon hangs up on an idle command.
		h.close()
	}
	if h.conn == nil {
		if h.conn, err = h.cluster.mesh.Dial(ctx, node, transport.Operator); err != nil {
			return reply{}, err
		}
	}
	conn := h.conn
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	defer func() { h.used = time.Now() }()
	return link{conn}.call(r, rows)
}

func (h *headLink) close() {
	if h.conn != nil {
		h.conn.Close()
		h.conn = nil
	}
}

func (l link) call(r request, rows []byte) (reply, error) { return operator.Call(l, r, rows) }

// stream returns what follows a reply.
func (l link) stream() io.Reader { return operator.Stream(l) }
