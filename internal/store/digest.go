package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/view"
)

// ErrPassed says that the chain had applied later entries before DigestAt was called.
var ErrPassed = errors.New("the chain is past that entry")

// DigestAt hashes the state just after the entry at seq, and waits for that entry
// if need be. Replicas at equal positions have equal digests. To compare them while
// they serve, ask each for the same seq: a little ahead of the commit point on a
// busy chain, and that point on an idle one.
func (c *Chain) DigestAt(ctx context.Context, seq view.Seq) (view.Position, [32]byte, error) {
	taken := c.pauseAt(ctx, seq)
	select {
	case <-ctx.Done():
		return view.Position{}, [32]byte{}, ctx.Err()
	case f := <-taken:
		if f.at.Seq != seq {
			f.close()
			return f.at.Position, [32]byte{}, ErrPassed
		}
		return f.digest(ctx)
	}
}

// digest hashes the state, and closes it.
func (f *frozen) digest(ctx context.Context) (view.Position, [32]byte, error) {
	defer f.close()
	hash := sha256.New()
	err := f.eachChunk(func(chunk []byte) error {
		hash.Write(chunk)
		return ctx.Err()
	})
	return f.at.Position, [32]byte(hash.Sum(nil)), err
}

// pause asks Apply to freeze the state just after one entry.
type pause struct {
	chain *Chain
	seq   view.Seq
	ctx   context.Context
	taken chan *frozen
}

func (c *Chain) pauseAt(ctx context.Context, seq view.Seq) <-chan *frozen {
	p := &pause{chain: c, seq: seq, ctx: ctx, taken: make(chan *frozen)}
	c.pauses.mu.Lock()
	c.pauses.waiting = append(c.pauses.waiting, p)
	c.pauses.any.Store(true)
	c.pauses.mu.Unlock()
	c.pauses.take()
	return p.taken
}

// pauses are those that wait on one chain.
type pauses struct {
	any     atomic.Bool
	mu      sync.Mutex
	waiting []*pause
}

func (p *pauses) take() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting = slices.DeleteFunc(p.waiting, (*pause).tryTake)
	p.any.Store(len(p.waiting) > 0)
}

// tryTake reports whether the pause is over.
func (p *pause) tryTake() bool {
	if p.ctx.Err() != nil {
		return true
	} else if p.chain.Applied() < p.seq {
		return false
	}
	f := p.chain.freeze()
	go func() {
		select {
		case p.taken <- f:
		case <-p.ctx.Done():
			f.close()
		}
	}()
	return true
}
