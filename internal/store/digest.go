package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/pacer"
)

// ErrPassed says that the chain had applied later entries before DigestAt was called.
var ErrPassed = errors.New("the chain is past that entry")

// digestRate is how many bytes a second a store's digests read together.
const digestRate = 200 << 20

// digestRequest asks Apply to pin the state just after one entry.
type digestRequest struct {
	seq    view.Seq
	pinned chan struct{} // closed once state is set
	state  *pinned
}

// DigestAt hashes the state just after the entry at seq, and waits for that entry
// if need be. Replicas at equal positions have equal digests. To compare them while
// they serve, ask each for the same seq: a little ahead of the commit point on a
// busy chain, and that point on an idle one.
func (c *Chain) DigestAt(ctx context.Context, seq view.Seq) (view.Position, [32]byte, error) {
	return c.awaitDigest(ctx, c.requestDigest(seq), c.store.digests)
}

// ScrubAt is DigestAt for a caller that can wait.
func (c *Chain) ScrubAt(ctx context.Context, seq view.Seq) (view.Position, [32]byte, error) {
	return c.awaitDigest(ctx, c.requestDigest(seq), c.store.scrubs)
}

func (c *Chain) requestDigest(seq view.Seq) *digestRequest {
	request := &digestRequest{seq: seq, pinned: make(chan struct{})}
	c.mu.Lock()
	c.digests = append(c.digests, request)
	c.mu.Unlock()
	c.serveDigests()
	return request
}

func (c *Chain) awaitDigest(ctx context.Context, request *digestRequest, pace *pacer.Stream) (view.Position, [32]byte, error) {
	select {
	case <-request.pinned:
	case <-ctx.Done():
		if withdrawn := c.takeDigests(func(r *digestRequest) bool { return r == request }); len(withdrawn) > 0 {
			return view.Position{}, [32]byte{}, ctx.Err()
		}
		<-request.pinned
	}
	defer request.state.close()
	if request.state.at.Seq != request.seq {
		return request.state.at, [32]byte{}, ErrPassed
	}
	hash := sha256.New()
	err := request.state.chunks(func(chunk kv.Batch) error {
		hash.Write(chunk)
		return pace.Wait(ctx, len(chunk))
	})
	return request.state.at, [32]byte(hash.Sum(nil)), err
}

// DigestWaits reports whether an Apply up to this entry would write the chain back for a digest.
func (c *Chain) DigestWaits(upTo view.Seq) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.digests, func(r *digestRequest) bool { return r.seq <= upTo })
}

// serveDigests pins the state for the requests whose entry has been applied.
func (c *Chain) serveDigests() {
	for _, request := range c.takeDigests(func(r *digestRequest) bool { return r.seq <= c.applied.Seq }) {
		request.state = c.pin()
		close(request.pinned)
	}
}

func (c *Chain) takeDigests(wanted func(*digestRequest) bool) (taken []*digestRequest) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.digests = slices.DeleteFunc(c.digests, func(r *digestRequest) bool {
		if !wanted(r) {
			return false
		}
		taken = append(taken, r)
		return true
	})
	return taken
}
