package wait

import (
	"container/list"
	"sync"
)

// Semaphore hands out so many units, first come first served, to claimants that must not block.
// A claim is granted as soon as any unit is free, so one of any size gets its turn.
type Semaphore struct {
	mu      sync.Mutex
	free    int
	waiting list.List // of *Claim
}

// NewSemaphore returns a semaphore of so many units.
func NewSemaphore(units int) *Semaphore { return &Semaphore{free: units} }

// Contended reports whether any claim is waiting.
func (s *Semaphore) Contended() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.waiting.Len() > 0
}

// Free returns the units that no claim has. It is negative if the last claim was larger than what was left.
func (s *Semaphore) Free() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.free
}

// Grow adds units to the semaphore, or takes some away.
func (s *Semaphore) Grow(units int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free += units
	s.giveBack(0)
}

// giveBack is called with s.mu held.
func (s *Semaphore) giveBack(units int) {
	s.free += units
	for s.free > 0 && s.waiting.Len() > 0 {
		c := s.waiting.Remove(s.waiting.Front()).(*Claim)
		s.free -= c.asked
		c.place = nil
		c.wake()
	}
}

// Claim is one claimant's part of a Semaphore. It is not safe for concurrent use.
type Claim struct {
	of   *Semaphore
	wake func()
	held int

	// The semaphore's lock guards these. What was asked for is granted once the claim has no place in the queue.
	asked int
	place *list.Element
}

// NewClaim returns a claim that holds nothing. wake must neither block nor use the semaphore.
func (s *Semaphore) NewClaim(wake func()) *Claim { return &Claim{of: s, wake: wake} }

// Held returns the units that Take has added, and Keep has not given back.
func (c *Claim) Held() int { return c.held }

// Take adds units to the claim, or else joins the queue and returns false.
// The claimant is then woken when its turn has come, and must call Take again or Withdraw.
func (c *Claim) Take(units int) bool {
	s := c.of
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.asked == 0 && s.free <= 0 {
		c.asked, c.place = units, s.waiting.PushBack(c)
	}
	if c.place != nil {
		return false
	}
	s.free += c.asked - units
	c.held, c.asked = c.held+units, 0
	s.giveBack(0) // It may have asked for more than it takes.
	return true
}

// Cover is Take for a claim that needs so many units in all. It first gives
// up any that it holds, since claims that waited while they held some could wait for each other.
func (c *Claim) Cover(units int) bool {
	if c.held >= units {
		return true
	}
	c.Keep(0)
	return c.Take(units)
}

// Keep gives back all but so many units.
func (c *Claim) Keep(units int) {
	if units < c.held {
		c.of.mu.Lock()
		defer c.of.mu.Unlock()
		c.of.giveBack(c.held - units)
		c.held = units
	}
}

// Withdraw takes back what Take has asked for in vain.
func (c *Claim) Withdraw() {
	if c.asked == 0 { // Only the claimant writes it.
		return
	}
	s := c.of
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.place != nil {
		s.waiting.Remove(c.place)
	} else {
		s.giveBack(c.asked)
	}
	c.asked, c.place = 0, nil
}

// Release gives up all that the claim holds or has asked for. It does nothing to a nil claim.
func (c *Claim) Release() {
	if c != nil {
		c.Withdraw()
		c.Keep(0)
	}
}
