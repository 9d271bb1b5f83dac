package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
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

// scanKeys is one step of a scan.
func (s *shard) scanKeys(ctx context.Context, cursor uint64) (keys []string, next uint64, _ error) {
	request := []string{"SCAN", fmt.Sprint(cursor), "COUNT", fmt.Sprint(pageKeys)}
	if s.isPicket {
		request = slices.Insert(request, 0, "PICKET")
	}
	replies, err := s.scan(ctx, request)
	if err != nil {
		return nil, 0, err
	}
	entry, err := replies[0].AsScanEntry()
	return entry.Elements, entry.Cursor, err
}

func (t *tour) scan(ctx context.Context, cursor uint64) (*page, error) {
	keys, next, err := t.shard.scanKeys(ctx, cursor)
	p := &page{cursor: next, done: make(chan struct{})}
	for _, key := range keys {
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
	outcomes := make([]outcome, len(keys))
	return outcomes, r.room.each(len(keys), func(start, end int) func(int, *place) error {
		firsts := s.beginReads(context.WithoutCancel(ctx), keys[start:end])
		return func(i int, p *place) (err error) {
			if outcomes[i], err = r.copyKey(ctx, s, p, firsts[i-start]); err != nil {
				return fmt.Errorf("copying %.100q from %s: %w", keys[i], s.addr, err)
			}
			return nil
		}
	})
}
