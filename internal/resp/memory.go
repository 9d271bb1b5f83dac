package resp

import "github.com/tallow-arcade/picket/internal/wait"

// Memory is for large requests or replies, which claim it whole and take turns.
//
// Most claims end as soon as their bytes have been passed on. But a stream or an open transaction keeps
// its claim for as long as its client likes. Such lasting claims first take turns at a share of the memory,
// so that they never hold all of it, and no other claim queues behind those of them that wait.
type Memory struct {
	All, Lasting *wait.Semaphore
}

func newMemory(size, lasting int) *Memory {
	return &Memory{All: wait.NewSemaphore(size), Lasting: wait.NewSemaphore(lasting)}
}

func (m *Memory) contended() bool { return m.All.Contended() || m.Lasting.Contended() }

// Claim is one request's or reply's part of a Memory. It is not safe for concurrent use.
type Claim struct{ all, lasting *wait.Claim }

// NewClaim returns a claim that holds nothing. wake must not block.
func (m *Memory) NewClaim(wake func()) *Claim {
	return &Claim{all: m.All.NewClaim(wake), lasting: m.Lasting.NewClaim(wake)}
}

// Covers reports whether the claim holds so many bytes.
func (c *Claim) Covers(bytes int) bool { return c.all.Held() >= bytes }

// Take has the claim cover so many bytes, or else joins a queue and returns false.
// The claimant is then woken when its turn has come, and must call Take again or Release.
func (c *Claim) Take(bytes int, lasting bool) bool {
	if c.Covers(bytes) {
		return true
	}
	if c.all.Held() > 0 { // Claims that waited while they held memory could wait for each other.
		c.Release()
	}
	if lasting && c.lasting.Held() == 0 && !c.lasting.Take(bytes) {
		return false
	}
	return c.all.Take(bytes)
}

// Release gives up all that the claim holds or has asked for. It does nothing to a nil claim.
func (c *Claim) Release() {
	if c != nil {
		c.all.Release()
		c.lasting.Release()
	}
}
