package store

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/engine"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Damage costs only what is damaged. It leaves a chain short of one of three things, and mend.go fetches that from a peer:
//
//   - a value, whose bytes in a blob file are bad;
//   - a span of keys or of one key's fields, which was in a bad block of a table (engine.Hole, engine.Gap);
//   - entries that the log had synced, and whose effects the tables lack (wal.Chain.Lacking).
//
// A chain that is short of values or keys goes on, and only the readings that need those fail.

// Part names a kind of file.
type Part string

// The parts of a store that damage can strike.
const (
	Blobs  Part = "blobs"
	Tables Part = "tables"
	Log    Part = "log"
	Feed   Part = "feed"
)

// damage is what a store has met since Open.
type damage struct {
	mender, scrubber wait.Signal
	mended           atomic.Uint64
	// unlocated says that Open has learnt of bad values, and that no scrub has yet found which they are.
	unlocated atomic.Bool
	// marking is held to read while a copy's lost values are marked as wanted, but are not yet among the values below.
	marking sync.RWMutex

	mu    sync.Mutex
	found map[Part]uint64
	// values are the bad ones, by chain and then by reference.
	values map[view.ChainID]map[string]badValue
}

type badValue struct {
	key, field []byte
	ref        blob.Ref
	sought     bool // every holder has been asked for it, in vain
}

func newBadValue(key, field []byte, ref blob.Ref) badValue {
	return badValue{key: bytes.Clone(key), field: bytes.Clone(field), ref: bytes.Clone(ref)}
}

// Damage sums up what a store has met.
type Damage struct {
	Found  map[Part]uint64 // bad values, tables, stretches of the log and blocks of the feed, since Open
	Mended uint64          // values, spans of keys and logs that have been fetched since Open
	// Chains are those that are still short of something, in order.
	Chains []view.ChainID
}

// Damage is safe to call at any time.
func (s *Store) Damage() Damage {
	s.damage.mu.Lock()
	sum := Damage{Found: maps.Clone(s.damage.found), Mended: s.damage.mended.Load()}
	s.damage.mu.Unlock()
	for _, c := range s.allChains() {
		if c.Damaged() {
			sum.Chains = append(sum.Chains, c.id)
		}
	}
	slices.Sort(sum.Chains)
	return sum
}

// Damaged reports whether the chain is short of anything. It does no I/O.
func (c *Chain) Damaged() bool {
	return c.Lacking() || len(c.store.engine.Holes(c.id)) > 0 || len(c.store.engine.Gaps(c.id)) > 0 || len(c.badValues()) > 0
}

// MayNeedACopy is Damaged, but also holds while that is not known yet, or while a crash would undo a mend (D6).
func (c *Chain) MayNeedACopy() bool {
	// In this order, since a scrub finds its values before it ends, and a mend begins before it forgets any.
	return c.store.damage.unlocated.Load() || c.Damaged() || c.beingMended.Load()
}

// InNeed lists the chains that MayNeedACopy, in order. Until a restarted store has found its bad values again, that is all that it has.
func (s *Store) InNeed() (ids []view.ChainID) {
	for _, c := range s.allChains() {
		if c.Damaged() || c.Applied() > 0 && c.MayNeedACopy() {
			ids = append(ids, c.id)
		}
	}
	slices.Sort(ids)
	return ids
}

// unmarkIfWhole takes off the mark that has a restart look for wanted values (D6).
func (s *Store) unmarkIfWhole() {
	if !s.damage.marking.TryLock() {
		return
	}
	defer s.damage.marking.Unlock()
	if !s.damage.unlocated.Load() && len(s.Damage().Chains) == 0 {
		s.blobs.NoteLost(false)
	}
}

// Lacking reports whether damage has taken entries that the chain needs. No replica may
// run on it until Mend says otherwise, since that would report a log which it does not have (D4).
func (c *Chain) Lacking() bool { return c.log.Lacking() }

// noteDamage returns the function that is told of damage to one part.
func (s *Store) noteDamage(part Part) func(error) {
	return func(err error) {
		s.opts.Logger.Warn("found damaged data; none of it is served, and what is needed will be fetched from other nodes", "in", part, "error", err)
		s.damage.mu.Lock()
		defer s.damage.mu.Unlock()
		s.damage.found[part]++
		s.damage.mender.Wake()
		s.damage.scrubber.Wake() // A disk that has spoiled one thing has often spoiled more.
	}
}

// readValue is blob.Store.Read for the value of a field. It returns only ErrDamaged, and has that value mended.
func (c *Chain) readValue(dst, key, field []byte, ref blob.Ref) error {
	err := c.store.readBlob(dst, ref)
	if !errors.Is(err, ErrDamaged) {
		c.store.check(err)
		return nil
	}
	if c.addBadValue(newBadValue(key, field, ref)) {
		c.store.noteDamage(Blobs)(err)
	}
	return err
}

// readField returns a field's value, or nil if it has none or damage has taken it. A bad
// table also fails reads of good keys near it, so this waits until that has been cut out.
func (c *Chain) readField(key, field []byte) []byte {
	for {
		r := c.Read()
		value, _ := r.Get(key, field)
		value, err, bad := bytes.Clone(value), r.Err(), r.badValue != nil
		r.Close()
		if _, inHole := errors.AsType[engine.Hole](err); inHole || bad {
			return nil
		} else if err == nil {
			return value
		}
		c.store.engine.CutOutDamage()
	}
}

func (c *Chain) addBadValue(v badValue) (isNew bool) {
	d := &c.store.damage
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.values[c.id] == nil {
		d.values[c.id] = map[string]badValue{}
	}
	earlier, known := d.values[c.id][string(v.ref)]
	v.sought = v.sought || earlier.sought
	d.values[c.id][string(v.ref)] = v
	return !known
}

// leeway is the damage that a walk through a chain's state may go on past.
type leeway int

const (
	noDamage    leeway = iota
	lostDamage         // what no holder has supplied (D6)
	knownDamage        // all that has been met
)

// passesValue reports whether a value is bad, and within the leeway.
func (c *Chain) passesValue(past leeway, ref blob.Ref) bool {
	if past == noDamage {
		return false
	}
	d := &c.store.damage
	d.mu.Lock()
	defer d.mu.Unlock()
	v, known := d.values[c.id][string(ref)]
	return v.sought || known && past == knownDamage
}

// passesHole reports whether a hole is within the leeway.
func (c *Chain) passesHole(past leeway, hole engine.Hole) bool {
	sought := c.sought.Load()
	return past == knownDamage || past == lostDamage && sought != nil && sought.Covers(hole)
}

func (c *Chain) forgetBadValue(v badValue) {
	d := &c.store.damage
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.values[c.id], string(v.ref))
}

func (c *Chain) badValues() []badValue {
	d := &c.store.damage
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Collect(maps.Values(d.values[c.id]))
}

// goOnAfter says where a walk through the tables goes on, if it is to pass over holes.
// Its last step began at from, and ended before next or with err.
func (c *Chain) goOnAfter(err error, from, next kv.Op) kv.Op {
	if hole, isHole := errors.AsType[engine.Hole](err); isHole && hole.Gap != nil && len(hole.Gap.To) > 0 {
		return kv.Op{Key: hole.Gap.Key, Field: hole.Gap.To}
	} else if isHole {
		return kv.Op{Key: hole.To}
	} else if err != nil {
		c.store.engine.CutOutDamage()
		return from
	}
	return next
}
