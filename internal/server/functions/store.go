// Package functions keeps the libraries of FUNCTION LOAD. One chain stores them all, as one value: the catalog.
//
// A node may use its copy of the catalog for one lease, counted from before it asked for that copy. An edit is answered
// only a lease after it has committed. So no call that is sent after that answer runs older code, even at a node that
// is cut off or paused. journal/functions.md has the reasons.
package functions

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/command/script"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	// lease is no setting, since all nodes must agree on it.
	lease = time.Second
	// leaseEnds is when any node's lease has ended, however the two clocks drift (chain.MaxDrift).
	leaseEnds = lease + lease/32
	// renewAfter leaves time to try a second member if the first is silent.
	renewAfter = lease / 4
)

var errInDoubt = errors.New("INDOUBT the functions may or may not have been changed; send the command again")

// Home is the chain that stores the catalog.
type Home interface {
	// Get returns the current catalog, unless it has that version.
	Get(ctx context.Context, version []byte) (stored []byte, changed bool, err error)
	// Set replaces the catalog if it has that version. After errInDoubt it may still do so.
	Set(ctx context.Context, version, stored []byte) (done bool, err error)
	// Patience is how long a request may wait for it.
	Patience() time.Duration
}

// Store is one node's access to the catalog. It is safe for concurrent use.
type Store struct {
	ctx  context.Context // ends with the node
	home Home
	now  func() chain.Time
	held atomic.Pointer[leased]

	mu       sync.Mutex
	renewal  chan struct{}     // is closed at the end of the renewal that is under way, or nil
	answered map[string]uint64 // the edit of each library for which this node has last answered
}

type leased struct {
	*Catalog
	asked chain.Time
}

// NewStore takes the clock of leases, which runs on while the process is paused.
func NewStore(ctx context.Context, home Home, now func() chain.Time) *Store {
	return &Store{ctx: ctx, home: home, now: now, answered: map[string]uint64{}}
}

// Leased returns the catalog for a request that has arrived, or nil if that takes Await. It never waits.
func (s *Store) Leased() *Catalog {
	held, now := s.held.Load(), s.now()
	if held == nil || now-held.asked >= chain.Time(renewAfter) {
		s.renew()
	}
	return held.at(now)
}

func (l *leased) at(now chain.Time) *Catalog {
	if l == nil || now-l.asked >= chain.Time(lease) {
		return nil
	}
	return l.Catalog
}

// Await is Leased for a caller that can wait. It returns nil if the catalog cannot be read in that time.
func (s *Store) Await(patience time.Duration) *Catalog {
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	for arrived := s.now(); ; {
		select {
		case <-s.renew():
		case <-ctx.Done():
		}
		if catalog := s.held.Load().at(arrived); catalog != nil || !wait.Sleep(ctx, retryPause) {
			return catalog
		}
	}
}

// renew starts a renewal unless one is under way.
func (s *Store) renew() (ended <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.renewal == nil {
		s.renewal = make(chan struct{})
		go func() {
			s.Current() // Those who wait see a failure as a lease that has not been renewed.
			s.mu.Lock()
			defer s.mu.Unlock()
			close(s.renewal)
			s.renewal = nil
		}()
	}
	return s.renewal
}

// Current reads the catalog from its chain, which renews the lease.
func (s *Store) Current() (*Catalog, error) {
	ctx, cancel := context.WithTimeout(s.ctx, s.home.Patience())
	defer cancel()
	return s.read(ctx)
}

func (s *Store) read(ctx context.Context) (*Catalog, error) {
	catalog := &Catalog{Settled: true}
	if held := s.held.Load(); held != nil {
		catalog = held.Catalog
	}
	asked := s.now()
	stored, changed, err := s.home.Get(ctx, catalog.version)
	if changed {
		catalog, err = decode(stored)
	}
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if held := s.held.Load(); held == nil || held.asked <= asked {
		s.held.Store(&leased{catalog, asked})
	}
	return catalog, nil
}

// Load is FUNCTION LOAD.
func (s *Store) Load(library script.Library, replace bool) error {
	return s.editLibrary(library.Name, func(c *Catalog, answered bool) (*Catalog, error) { return c.load(library, replace, answered) })
}

// Delete is FUNCTION DELETE.
func (s *Store) Delete(name string) error {
	return s.editLibrary(name, func(c *Catalog, answered bool) (*Catalog, error) { return c.delete(name, answered) })
}

// Flush is FUNCTION FLUSH.
func (s *Store) Flush() error {
	_, err := s.edit("", func(c *Catalog) (*Catalog, error) { return c.flush(), nil })
	return err
}

func (s *Store) editLibrary(name string, change func(c *Catalog, answered bool) (*Catalog, error)) error {
	s.mu.Lock()
	answered := s.answered[name]
	s.mu.Unlock()
	edited, err := s.edit(name, func(c *Catalog) (*Catalog, error) { return change(c, c.lastEdit(name) == answered) })
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answered[name] = edited.lastEdit(name)
	if len(s.answered) > 2*(len(edited.Libraries)+keptDeletions) {
		maps.DeleteFunc(s.answered, func(name string, _ uint64) bool { return edited.lastEdit(name) == 0 })
	}
	return nil
}

// edit stores what change makes of the catalog, and returns it once no node has a lease on an older one.
// It takes the name of the library that changes, or none for all.
func (s *Store) edit(name string, change func(*Catalog) (*Catalog, error)) (*Catalog, error) {
	edited, err := s.commit(name, change)
	if err != nil || edited.Settled {
		return edited, err
	}
	if !wait.Sleep(s.ctx, leaseEnds) {
		return nil, errInDoubt
	}
	// The mark only spares the other masters the same wait, so it may fail.
	s.commit(name, func(c *Catalog) (*Catalog, error) {
		if c.Settled || c.Edits != edited.Edits {
			return c, nil
		}
		settled := *c
		settled.Settled = true
		return &settled, nil
	})
	return edited, nil
}

// commit starts over if another edit comes between its read and its write. A change that finds nothing to do returns its argument.
// After a write in doubt, it does not write over a later edit of the library, which may have replaced that very write.
func (s *Store) commit(name string, change func(*Catalog) (*Catalog, error)) (*Catalog, error) {
	ctx, cancel := context.WithTimeout(s.ctx, s.home.Patience())
	defer cancel()
	inDoubt, base := false, uint64(0)
	changeOnce := func(c *Catalog) (*Catalog, error) {
		edited, err := change(c)
		if inDoubt && edited != c && !c.untouchedSince(base, name) {
			return nil, errStale
		}
		base = c.Edits
		return edited, err
	}
	for {
		edited, err := s.tryCommit(ctx, changeOnce)
		switch {
		case edited != nil:
			return edited, nil
		case err == errInDoubt:
			inDoubt = true
		case err != nil && inDoubt:
			return nil, errInDoubt
		case err != nil:
			return nil, err
		}
	}
}

// tryCommit returns neither a catalog nor an error if another edit has come first.
func (s *Store) tryCommit(ctx context.Context, change func(*Catalog) (*Catalog, error)) (*Catalog, error) {
	if ctx.Err() != nil {
		return nil, command.ErrUnbound
	}
	current, err := s.read(ctx)
	if err != nil {
		return nil, err
	}
	edited, err := change(current)
	if err != nil || edited == current {
		return edited, err
	}
	stored, err := edited.encode()
	if err != nil {
		return nil, err
	}
	if done, err := s.home.Set(ctx, current.version, stored); !done {
		return nil, err
	}
	return edited, nil
}
