package backup

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// replay passes on the entries of one cut after another. It takes a cut's chains in turn, so the order is the same each time.
// Where slots come to a chain, it first reads their source up to where they leave (F6). A cut has both of those entries or neither (B6).
type replay struct {
	source  *source
	options Options
	erased  erasures
	total   int64
	use     func(ArchivedEntry) error

	step     step
	files    map[view.ChainID][]File
	chains   map[view.ChainID]*chainReplay
	released map[view.Move]bool // and not yet acquired
}

// chainReplay is one chain's place in a cut.
type chainReplay struct {
	slots   view.Range
	loaded  map[File][]kv.Batch
	next    func() (kv.Batch, error, bool)
	stop    func()
	waiting bool // for a source of slots
}

func (r *replay) run(ctx context.Context, s step) error {
	var cut Cut
	if err := r.source.storage.getJSON(ctx, cutName(s.number), &cut); err != nil {
		return err
	} else if !cut.At.Equal(s.at) {
		return errors.New("another archive has taken this one's place")
	}
	r.step, r.files, r.chains, r.released = s, cut.Changes, map[view.ChainID]*chainReplay{}, map[view.Move]bool{}
	ids := slices.Sorted(maps.Keys(r.files))
	for _, id := range ids {
		c := &chainReplay{slots: view.NoSlots, loaded: map[File][]kv.Batch{}}
		c.next, c.stop = iter.Pull2(r.entries(ctx, id, c))
		defer c.stop()
		r.chains[id] = c
	}
	for _, share := range s.before {
		if c := r.chains[share.Chain]; c != nil {
			c.slots = share.Range
		}
	}
	if err := r.load(ctx, ids); err != nil {
		return err
	}
	for _, id := range ids {
		if err := r.advance(id, func() bool { return false }); err != nil {
			return err
		}
	}
	for move := range r.released {
		return errGap(move.To, s.since, s.at)
	}
	return nil
}

// A cut has a file for each chain, and most are so small that the storage's round trips would take all the time.
const (
	loadedAtOnce   = 16
	maxLoadedBytes = 64 << 20
)

// load reads some of the cut's files side by side, into memory. The rest are read as they are needed.
func (r *replay) load(ctx context.Context, ids []view.ChainID) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loadedAtOnce)
	room := int64(maxLoadedBytes)
	for _, id := range ids {
		file := r.files[id][0]
		if file.Bytes > room {
			continue
		}
		room -= file.Bytes
		group.Go(func() error {
			entries := []kv.Batch{}
			err := r.source.scanFile(ctx, id, file, func(effects kv.Batch) error {
				entries = append(entries, bytes.Clone(effects))
				return ctx.Err()
			})
			r.chains[id].loaded[file] = entries
			return err
		})
	}
	return group.Wait()
}

var errLeftOff = errors.New("the reader has left off")

func (r *replay) entries(ctx context.Context, id view.ChainID, c *chainReplay) iter.Seq2[kv.Batch, error] {
	return func(yield func(kv.Batch, error) bool) {
		left := false
		pass := func(effects kv.Batch) error {
			if left = !yield(effects, nil); left {
				return errLeftOff
			}
			return ctx.Err()
		}
		for _, file := range r.files[id] {
			var err error
			entries, loaded := c.loaded[file]
			if !loaded {
				err = r.source.scanFile(ctx, id, file, pass)
			}
			for i := 0; i < len(entries) && err == nil; i++ {
				err = pass(entries[i])
			}
			if err != nil {
				_ = left || yield(nil, err)
				return
			}
			r.options.report(Progress{Stage: "reading the changes", Done: file.Bytes, Total: r.total, InBytes: true})
		}
	}
}

// advance passes on a chain's entries until they end, or are enough.
func (r *replay) advance(id view.ChainID, enough func() bool) error {
	for c := r.chains[id]; c != nil && !c.waiting && !enough(); {
		effects, err, more := c.next()
		switch {
		case err != nil || !more:
			return err
		case !command.ValidRows(effects):
			return errMalformed
		case kv.IsMoveStep(effects):
			err = r.handOver(c, effects)
		case c.slots != view.NoSlots:
			if entry := r.erased.pass(effects); len(entry.Requests)+len(entry.Changes) > 0 {
				err = r.use(ArchivedEntry{entry, id, r.step.at})
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// handOver takes a step of a move. It returns once the entries that must come before the chain's next have been passed on.
func (r *replay) handOver(c *chainReplay, effects kv.Batch) error {
	t, _ := kv.TenureIn(effects)
	changed := t.Slots != c.slots
	c.slots = t.Slots
	switch {
	case changed && t.Stage == view.Released:
		r.released[t.Move] = true
	case changed && t.Stage == view.Acquired:
		c.waiting = true
		if err := r.advance(t.Move.From, func() bool { return r.released[t.Move] }); err != nil {
			return err
		} else if !r.released[t.Move] {
			return errGap(t.Move.From, r.step.since, r.step.at)
		}
		delete(r.released, t.Move)
		c.waiting = false
	}
	return nil
}
