// Package importer copies strings, hashes, sets and sorted sets, with their deadlines, from a running
// Redis or Redis Cluster into Picket. It is an ordinary client of both. docs/import.md is its guide.
package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/redis/rueidis"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tallow-arcade/picket/client"
)

// Options say what to copy, and where.
type Options struct {
	// Source reaches the Redis, or any node of the Redis Cluster.
	Source rueidis.ClientOption
	Target *client.Client
	// TargetName is how the user named the target.
	TargetName string
	// Dir keeps how far the import has got, and the list of what it has left out.
	Dir string
	// Replace overwrites the keys that the target has already.
	Replace bool
	// Parallel is how many keys are copied at a time.
	Parallel int
	// Progress is told of more keys that have been dealt with, and about how many there are.
	Progress func(more, total int64)
}

// Counts say what became of the source's keys.
type Counts struct {
	Copied   int64 `json:"copied"`
	Present  int64 `json:"present"`  // in the target already, and left as they were
	Unfit    int64 `json:"unfit"`    // of a type or a size that cannot be imported
	Vanished int64 `json:"vanished"` // from the source, before they could be read
}

func (c *Counts) add(o Counts) {
	*c = Counts{c.Copied + o.Copied, c.Present + o.Present, c.Unfit + o.Unfit, c.Vanished + o.Vanished}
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

const (
	// pageKeys is about how many keys lie between two checkpoints.
	pageKeys = 1000
	// keysReadTogether share two round trips to the source.
	keysReadTogether = 64
	// At most maxBulky of the keys under way are being read, or have over bulkyBytes. That bounds the command's memory.
	maxBulky, bulkyBytes = 256, 32 << 10
)

// Run copies every key. After an error, or if ctx ends, another Run with the same options carries on.
func Run(ctx context.Context, o Options) (*Result, error) {
	source, err := openSource(ctx, o.Source)
	if err != nil {
		return nil, fmt.Errorf("reaching the source: %w", err)
	}
	defer source.close()
	j := job{Target: o.TargetName, Layout: source.layout, Replace: o.Replace}
	if o.Replace {
		j.Writes = source.writes
	}
	if j.Cluster, err = clusterOf(ctx, o.Target); err != nil {
		return nil, fmt.Errorf("reaching Picket: %w", err)
	}
	saved, resumed, err := openCheckpoint(o.Dir, j)
	if err != nil {
		return nil, err
	}
	defer saved.close()

	r := newRun(o, saved, source.keys)
	if err := r.forgetUnsent(ctx); err != nil {
		return nil, fmt.Errorf("reaching Picket: %w", err)
	}
	r.report(saved.Counts)
	group, groupCtx := errgroup.WithContext(ctx)
	for _, s := range source.shards {
		group.Go(func() error { return r.copyShard(groupCtx, s) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}

	if err := source.checkUnchanged(ctx, o.Source); errors.Is(err, errSourceChanged) || errors.Is(err, errOpenSlot) {
		return nil, errors.Join(err, saved.startOver())
	} else if err != nil {
		return nil, fmt.Errorf("reaching the source: %w", err)
	}
	if err := r.listPartial(ctx); err != nil {
		return nil, err
	}
	result := &Result{Counts: saved.Counts, Resumed: resumed, List: saved.list.Name(), OtherDatabases: source.otherDatabases}
	return result, saved.startOver()
}

// clusterOf returns what tells the cluster from any other: the stamp that ends a cursor of its feed.
func clusterOf(ctx context.Context, target *client.Client) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	cursors, err := target.Cursors(ctx, client.Newest)
	if err != nil {
		return "", err
	}
	return stampOf(string(cursors[0])), nil
}

func stampOf(cursor string) string { return cursor[strings.LastIndexByte(cursor, '-')+1:] }

// forgetUnsent is for a run that was killed between noting a key's first part and sending it. Whatever that key holds is a client's.
// Another TXN with the same request ID runs only if the part has not, and then the part never will.
func (r *run) forgetUnsent(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, p := range slices.Clone(r.checkpoint.Partial) {
		if p.First == "" {
			continue
		}
		_, err := r.Target.Commit(ctx, client.NewTxnWithID(p.First).Require(client.Exists(string(p.Key))))
		switch {
		case err == nil, errors.Is(err, client.ErrRefused):
			err = r.checkpoint.forgetPartial(string(p.Key))
		case errors.Is(err, client.ErrIDReused), errors.Is(err, client.ErrIDExpired), errors.Is(err, client.ErrIDErased):
			err = nil
		}
		if err != nil {
			return err
		}
	}
	return nil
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
	turns      *semaphore.Weighted // for Parallel
	bulky      *semaphore.Weighted // for maxBulky
	huge       sync.Mutex          // held by the one key of over hugeBytes that is in memory
	sortedSets sortedSetSupport
}

func newRun(o Options, saved *checkpoint, total int64) *run {
	return &run{Options: o, checkpoint: saved, total: total, turns: semaphore.NewWeighted(int64(o.Parallel)), bulky: semaphore.NewWeighted(maxBulky)}
}

func (r *run) report(c Counts) {
	r.Progress(c.Copied+c.Present+c.Unfit+c.Vanished, r.total)
}
