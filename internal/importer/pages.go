package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
)

// page is what one step of a scan has named.
type page struct {
	keys   []string
	cursor uint64 // from which the scan goes on

	done     chan struct{} // closed once the rest is set
	outcomes []outcome
	err      error
}

// tour is the scan of one shard. Several of its pages are copied at once, so that the target does not idle
// while the last keys of one commit. They reach the checkpoint in order.
type tour struct {
	*run
	shard    *shard
	underWay []*page
	named    map[string]bool // their keys. SCAN may name a key twice, and two copies of it must not run side by side.
	failed   bool            // A page has, so the checkpoint must stay before it.
}

func (r *run) copyShard(ctx context.Context, s *shard) error {
	t := tour{run: r, shard: s, named: map[string]bool{}}
	ctx, interrupt := context.WithCancel(ctx)
	defer interrupt()
	err := t.startPages(ctx)
	for len(t.underWay) > 0 {
		if t.failed {
			interrupt()
		}
		err = cmp.Or(err, t.finishPage())
	}
	return err
}

func (t *tour) startPages(ctx context.Context) error {
	for cursor, done := t.checkpoint.cursor(t.shard.addr); !done; done = cursor == 0 {
		if err := ctx.Err(); err != nil {
			return err
		}
		p, err := t.scan(ctx, cursor)
		if err != nil {
			return fmt.Errorf("scanning %s: %w", t.shard.addr, err)
		}
		t.underWay, cursor = append(t.underWay, p), p.cursor
		go func() {
			defer close(p.done)
			p.outcomes, p.err = t.copyPage(ctx, t.shard, p.keys)
		}()
		if len(t.underWay) > t.Parallel/pageKeys {
			if err := t.finishPage(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *tour) scan(ctx context.Context, cursor uint64) (*page, error) {
	request := []string{"SCAN", fmt.Sprint(cursor), "COUNT", fmt.Sprint(pageKeys)}
	if t.shard.isPicket {
		request = slices.Insert(request, 0, "PICKET")
	}
	replies, err := t.shard.scan(ctx, request)
	if err != nil {
		return nil, err
	}
	entry, err := replies[0].AsScanEntry()
	p := &page{cursor: entry.Cursor, done: make(chan struct{})}
	for _, key := range entry.Elements {
		if !t.named[key] {
			t.named[key], p.keys = true, append(p.keys, key)
		}
	}
	return p, err
}

// finishPage waits for the oldest page.
func (t *tour) finishPage() error {
	p := t.underWay[0]
	t.underWay = t.underWay[1:]
	<-p.done
	for _, key := range p.keys {
		delete(t.named, key)
	}
	if t.failed = t.failed || p.err != nil; t.failed {
		return p.err
	}
	counts, err := t.checkpoint.advance(t.shard.addr, p.cursor, p.outcomes)
	if t.failed = err != nil; !t.failed {
		t.report(counts)
	}
	return err
}

// copyPage goes on when ctx ends, unless it meets a large key. The next run
// would otherwise find half of the page in the target, and list it as present.
func (r *run) copyPage(ctx context.Context, s *shard, keys []string) ([]outcome, error) {
	outcomes, regardless := make([]outcome, len(keys)), context.WithoutCancel(ctx)
	group, healthy := errgroup.WithContext(regardless)
	step := min(keysReadTogether, max(r.Parallel/4, 1))
	for start := 0; start < len(keys) && healthy.Err() == nil; start += step {
		some := keys[start:min(start+step, len(keys))]
		// Neither can fail, since that context never ends.
		_ = r.turns.Acquire(regardless, int64(len(some)))
		_ = r.bulky.Acquire(regardless, int64(len(some)))
		group.Go(func() error {
			for i, first := range s.beginReads(regardless, some) {
				group.Go(func() (err error) {
					defer r.turns.Release(1)
					if outcomes[start+i], err = r.copyKey(ctx, s, first); err != nil {
						return fmt.Errorf("copying %.100q from %s: %w", first.key, s.addr, err)
					}
					return nil
				})
			}
			return nil
		})
	}
	return outcomes, group.Wait()
}
