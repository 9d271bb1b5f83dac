package importer

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const (
	// keysReadTogether share two round trips to the source.
	keysReadTogether = 64
	// At most maxBulky of the keys under way are being read, or have over bulkyBytes.
	maxBulky, bulkyBytes = 256, 32 << 10
	// Only one key of over hugeBytes is in memory at a time.
	hugeBytes = 4 << 20
)

// room bounds the keys that are under way, and with that the command's memory.
type room struct {
	step         int
	turns, bulky *semaphore.Weighted
	huge         sync.Mutex
}

func newRoom(parallel int) *room {
	return &room{step: min(keysReadTogether, max(parallel/4, 1)), turns: semaphore.NewWeighted(int64(parallel)), bulky: semaphore.NewWeighted(maxBulky)}
}

// place is one key's share of the room.
type place struct {
	*room
	isSmall, isHuge bool
}

// each deals with so many keys side by side, until one fails. It calls begin for a few at a time, and then its result for each of those.
func (r *room) each(keys int, begin func(start, end int) func(i int, p *place) error) error {
	group, healthy := errgroup.WithContext(context.Background())
	for start := 0; start < keys && healthy.Err() == nil; start += r.step {
		end := min(start+r.step, keys)
		// Neither can fail, since that context never ends.
		_ = r.turns.Acquire(context.Background(), int64(end-start))
		_ = r.bulky.Acquire(context.Background(), int64(end-start))
		group.Go(func() error {
			finish := begin(start, end)
			for i := start; i < end; i++ {
				group.Go(func() error {
					p := &place{room: r}
					defer p.leave()
					return finish(i, p)
				})
			}
			return nil
		})
	}
	return group.Wait()
}

// grow waits until the key may have so many bytes.
func (p *place) grow(bytes int) {
	if bytes > hugeBytes && !p.isHuge {
		p.huge.Lock()
		p.isHuge = true
	}
}

// mayGrow is grow for a read that nothing interrupts.
func (p *place) mayGrow(bytes int) error {
	p.grow(bytes)
	return nil
}

// settle says that the key has been read, and has so many.
func (p *place) settle(bytes int) {
	if bytes <= bulkyBytes && !p.isSmall {
		p.bulky.Release(1)
		p.isSmall = true
	}
}

func (p *place) leave() {
	p.settle(0)
	p.turns.Release(1)
	if p.isHuge {
		p.huge.Unlock()
	}
}
