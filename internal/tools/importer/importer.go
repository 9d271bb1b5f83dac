// Package importer copies keys, with their deadlines, into Picket: from a running Redis or Redis Cluster, once or for as long
// as it is written to, or from the lines of an export. It is an ordinary client of both sides. docs/run/import.md is its guide.
package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/redis/rueidis"
	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/command"
)

// Options say what to copy, and where.
type Options struct {
	// Source reaches the Redis, or any node of the Redis Cluster.
	Source rueidis.ClientOption
	Target *client.Client
	// Picket reaches the same nodes as Target, to read what they hold.
	Picket rueidis.ClientOption
	// TargetName is how the user named the target.
	TargetName string
	// Dir keeps how far the import has got, and the list of what it has left out.
	Dir string
	// Replace overwrites the keys that the target has already.
	Replace bool
	// SameSource is the ID from a refusal, by which the user says that the source's data is right.
	SameSource string
	// OtherWriters says that the source goes on taking writes to what is not imported.
	OtherWriters bool
	// Rewrite gives the keys their names in the target.
	Rewrite Rules
	// Parallel is how many keys are copied at a time.
	Parallel int
	// Progress is told of more keys that have been dealt with, and about how many there are.
	Progress func(more, total int64)
	// Notice is told what the user should know, in whole sentences. It may be called concurrently.
	Notice func(string)

	groupsNoticed *sync.Once
	replaced      *replaced
}

const noRequestIDs = "Request IDs do not come along from another Picket, so an order that is sent again here is applied again. " +
	"`picket backup` and `picket restore` bring them."

func (o *Options) setDefaults() {
	o.groupsNoticed = new(sync.Once)
	if o.Notice == nil {
		o.Notice = func(string) {}
	}
	o.replaced = &replaced{dir: o.Dir, notice: o.Notice}
}

func (o *Options) warnOfGroups(c *contents) {
	if c.hasGroups {
		o.groupsNoticed.Do(func() {
			o.Notice(fmt.Sprintf("Picket has no consumer groups, so streams such as %.100q come without theirs.", c.key))
		})
	}
}

// job lacks what only the source can say.
func (o *Options) job() job {
	return job{Target: o.TargetName, Cluster: clusterOf(o.Target), Replace: o.Replace, Rewrite: o.Rewrite.String()}
}

// unreachable adds the likely cause if the source has hung up, which is all that Redis does when TLS is not as it wants.
func (o *Options) unreachable(err error) error {
	hint := ""
	hungUp := errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) || strings.Contains(err.Error(), "remote error: tls")
	if hungUp && o.Source.TLSConfig == nil {
		hint = " (if it wants TLS, use rediss://)"
	} else if hungUp {
		hint = " (if it wants a client certificate, give one that it trusts with --from-cert and --from-key)"
	}
	return fmt.Errorf("reaching the source: %w%s", err, hint)
}

// Counts say what became of the source's keys.
type Counts struct {
	Copied    int64 `json:"copied"`
	Present   int64 `json:"present"`   // in the target already, and left as they were
	Differing int64 `json:"differing"` // those of Present that are not as the source has them
	Unfit     int64 `json:"unfit"`     // of a type or a size that cannot be imported
	Vanished  int64 `json:"vanished"`  // from the source, before they could be read
}

func (c *Counts) add(o Counts) {
	*c = Counts{c.Copied + o.Copied, c.Present + o.Present, c.Differing + o.Differing, c.Unfit + o.Unfit, c.Vanished + o.Vanished}
}

// Result is what an import came to, over all its runs.
type Result struct {
	Counts
	// Resumed says that this run carried on from an earlier one.
	Resumed bool
	// List is the file that names each key that was Present or Unfit.
	List string
	// OtherDatabases are the source's that have keys, and were not read.
	OtherDatabases []string
}

// pageKeys is about how many keys lie between two checkpoints.
const pageKeys = 1000

// Run copies every key. After an error, or if ctx ends, another Run with the same options carries on.
func Run(ctx context.Context, o Options) (*Result, error) {
	o.setDefaults()
	defer o.replaced.close()
	source, err := openCaughtUp(ctx, o.Source)
	if err != nil {
		return nil, o.unreachable(err)
	}
	defer source.close()
	j := o.job()
	j.Layout, j.Writes = source.layout, source.writes
	saved, resumed, err := openCheckpoint(o.Dir, j)
	if err != nil {
		return nil, err
	}
	defer saved.close()
	id := source.id("")
	if earlier := saved.Read; earlier != nil && earlier.ID != id && source.keys < earlier.Keys && o.SameSource != id {
		return nil, refuse("the source has changed since the unfinished import in %s began, or is another Redis, and it has %d keys "+
			"where that import found %d. If its data is right, run this again with --same-source %s", o.Dir, source.keys, earlier.Keys, id)
	}
	saved.Read = &sourceRead{id, source.keys}

	if err := o.checkNames(ctx, source); err != nil {
		return nil, err
	}
	if source.shards[0].isPicket {
		o.Notice(noRequestIDs)
	}
	o.warnOfFunctions(ctx, source)
	r := newRun(o, saved, source.keys)
	defer r.picket.close()
	if err := r.begin(ctx); err != nil {
		return nil, err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	for _, s := range source.shards {
		group.Go(func() error { return r.copyShard(groupCtx, s) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}

	if err := o.checkStill(ctx, source); errors.Is(err, errSourceChanged) || errors.Is(err, errOpenSlot) || errors.As(err, new(Refusal)) {
		return nil, errors.Join(err, saved.startOver())
	} else if err != nil {
		return nil, fmt.Errorf("reaching the source: %w", err)
	}
	return r.end(ctx, &Result{Resumed: resumed, OtherDatabases: source.otherDatabases})
}

// checkStill fails unless the source has stood still since it was opened.
func (o *Options) checkStill(ctx context.Context, src *source) error {
	now, err := openCaughtUp(ctx, o.Source)
	if err != nil {
		return err
	}
	now.close()
	if now.layout != src.layout {
		return errSourceChanged
	} else if now.writesBefore != src.writesBefore && !o.OtherWriters {
		return refuse("the source was written to during the import, so keys may be missing or stale, and Picket may have keys " +
			"that the source has deleted. No later run removes those, even with --replace. So delete the imported keys in Picket, and then " +
			"import again with the writers stopped, or with --follow. " +
			"If they write only to what is not imported, such as another database, give --other-writers")
	}
	return nil
}

func (r *run) begin(ctx context.Context) error {
	if err := r.picket.findNodes(ctx); err != nil {
		return fmt.Errorf("reaching Picket: %w", err)
	} else if err := r.checkpoint.begin(); err != nil {
		return err
	} else if err := r.forgetUnsent(ctx); err != nil {
		return fmt.Errorf("reaching Picket: %w", err)
	}
	r.report(r.checkpoint.Counts)
	return nil
}

// end completes the result.
func (r *run) end(ctx context.Context, result *Result) (*Result, error) {
	if err := r.listPartial(ctx); err != nil {
		return nil, err
	}
	result.Counts, result.List = r.checkpoint.Counts, r.checkpoint.list.Name()
	r.checkpoint.Read = nil
	return result, r.checkpoint.startOver()
}

// clusterOf returns what tells the cluster from any other: the stamp that ends a cursor of its first chain.
// It does not ask the feed, which a tenant may lack.
func clusterOf(target *client.Client) string {
	return fmt.Sprintf("%08x", command.FeedStamp(target.Cluster(), 0))
}

func stampOf(cursor string) string { return cursor[strings.LastIndexByte(cursor, '-')+1:] }

// forgetUnsent is for a run that was killed between noting a key's first part and sending it. Whatever that key holds is a client's.
func (r *run) forgetUnsent(ctx context.Context) error {
	for _, p := range slices.Clone(r.checkpoint.Partial) {
		if p.First == "" {
			continue
		}
		unsent, err := forestall(ctx, r.Target, string(p.Key), p.First)
		if unsent {
			err = r.checkpoint.forgetPartial(string(p.Key))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// forestall makes sure that a TXN which may be on its way has either run or never will, by sending another with its request ID.
// It reports whether the first is known to have had no effect.
func forestall(ctx context.Context, target *client.Client, key, id string) (unsent bool, _ error) {
	switch err := commit(ctx, target, client.NewTxnWithID(id).Require(client.Exists(key))); {
	case errors.Is(err, client.ErrIDReused), errors.Is(err, client.ErrIDExpired), errors.Is(err, client.ErrIDErased):
		return errors.Is(err, client.ErrFirstRefused), nil
	case err == nil, errors.Is(err, client.ErrRefused):
		return true, nil
	default:
		return false, err
	}
}

func commit(ctx context.Context, target *client.Client, txn *client.Txn) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, err := target.Commit(ctx, txn)
	return err
}

// listPartial counts the keys that could not be finished as unfit. Every later run does so too, until they are dealt with.
func (r *run) listPartial(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var outcomes []outcome
	for _, p := range slices.Clone(r.checkpoint.Partial) {
		key := string(p.Key)
		if exists, err := r.Target.Exists(ctx, key); err != nil {
			return err
		} else if exists {
			outcomes = append(outcomes, outcome{Counts{Unfit: 1}, key,
				"may have been copied only in part, and has changed since on one side; keep what clients have written to it, then delete it in Picket and import again"})
		} else if err := r.checkpoint.forgetPartial(key); err != nil {
			return err
		}
	}
	_, err := r.checkpoint.count(outcomes)
	return err
}

type run struct {
	Options
	checkpoint *checkpoint
	total      int64
	room       *room
	picket     *picketReader
}

func newRun(o Options, saved *checkpoint, total int64) *run {
	return &run{Options: o, checkpoint: saved, total: total, room: newRoom(o.Parallel), picket: &picketReader{options: o.Picket}}
}

func (r *run) report(c Counts) {
	r.Progress(c.Copied+c.Present+c.Unfit+c.Vanished, r.total)
}
