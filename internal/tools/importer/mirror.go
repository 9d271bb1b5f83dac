package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/command"
)

// mirror makes keys in Picket what they are in the source. It reads both sides and writes the difference,
// so it does not matter how often a key is given to it, or what has become of an earlier try.
type mirror struct {
	*Options
	room    *room
	ledger  *ledger
	source  *source
	picket  *shard
	touches *touches
	pass    uint64
	scripts scriptSupport
	// noteStranger is called for each key that both sides have, and the ledger does not.
	noteStranger func()
}

// chores are the keys to compare, by their names in Picket.
type chores map[string]*chore

type chore struct {
	name string
	from []string // the source's keys that have that name. At most one may exist.
	// onlyLook is set if only Picket's key has changed. That may be a purchase after the switch, which not even Replace may undo.
	onlyLook bool
	record   record
	done     bool
}

func (all chores) add(rules Rules, key string) {
	name := rules.apply(key)
	if all[name] == nil {
		all[name] = &chore{name: name}
	}
	all[name].addSource(key)
	all[name].onlyLook = false
}

func (c *chore) addSource(key string) {
	if !slices.Contains(c.from, key) {
		c.from = append(c.from, key)
	}
}

// sourceError is one that ends the run, since the source may have changed.
type sourceError struct{ error }

func (e sourceError) Unwrap() error { return e.error }

const (
	leftForeign = "is in Picket with other contents, which this import did not write; to overwrite that, run this again with --replace"
	leftDeleted = "has been deleted in Picket since it was brought; if the feed had a gap, it may only have run out; --replace brings it again"
	leftTouched = "has been changed in Picket by a client; to overwrite that, run this again with --replace"
	leftOrphan  = "has left the source, but is in Picket with contents that this import did not write; delete it there, and run this again"
)

// do removes the chores that it has done. Others may be left even with no error, if their keys changed meanwhile.
func (m *mirror) do(ctx context.Context, all chores) error {
	defer maps.DeleteFunc(all, func(_ string, c *chore) bool { return c.done })
	byShard := map[*shard][]*chore{}
	for _, c := range all {
		if err := m.prepare(ctx, c); err != nil {
			return err
		}
		s := m.source.shardOf(c.from[0])
		byShard[s] = append(byShard[s], c)
	}
	list := slices.Concat(slices.Collect(maps.Values(byShard))...)
	return m.room.each(len(list), func(start, end int) func(int, *place) error {
		var keys, names []string
		for _, c := range list[start:end] {
			keys, names = append(keys, c.from[0]), append(names, c.name)
		}
		wanted, held := m.source.beginReads(ctx, keys), m.picket.beginReads(ctx, names)
		return func(i int, p *place) error {
			err := m.compare(ctx, list[i], p, wanted[i-start], held[i-start])
			list[i].done = err == nil
			if errors.Is(err, errRetyped) || errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrWrongType) {
				return nil
			}
			return err
		}
	})
}

// prepare loads a chore's record, and leaves it one key in the source and no TXN in doubt.
func (m *mirror) prepare(ctx context.Context, c *chore) (err error) {
	if c.record, err = m.ledger.get(c.name); err != nil {
		return err
	} else if c.record.exists {
		c.addSource(c.record.from)
	}
	for len(c.from) > 1 {
		// The first is asked for twice, so that its RENAME to the second does not pass for a collision.
		var found [3]bool
		for i := range found {
			key := c.from[i%2]
			if found[i], err = m.source.shardOf(key).do(ctx, "EXISTS", key).AsBool(); err != nil {
				return sourceError{err}
			}
		}
		if found == [3]bool{true, true, true} {
			return collision(c.from[0], c.from[1], c.name)
		} else if found[2] {
			c.from[1] = c.from[0]
		}
		c.from = c.from[1:]
	}
	if c.record.pending == "" {
		return nil
	}
	unsent, err := forestall(ctx, m.Target, c.name, c.record.pending)
	if err != nil {
		return err
	}
	next := c.record
	next.pending = ""
	if unsent { // If Picket has forgotten, it counts as applied: a key that lacks it is then listed, and not overwritten.
		next.after = next.before
	} else {
		next.last = c.record.pending
	}
	return m.ledger.replace(c.name, &c.record, next, pebble.NoSync)
}

func (m *mirror) compare(ctx context.Context, c *chore, p *place, inSource, inPicket beginning) error {
	wanted, err := m.source.shardOf(inSource.key).read(ctx, inSource, p.mayGrow)
	if err == nil {
		m.warnOfGroups(wanted)
		err = wanted.rename(c.name)
	} else if err != errVanished && !errors.As(err, new(unfit)) {
		return sourceError{fmt.Errorf("reading %.100q: %w", inSource.key, err)}
	}
	reason, isUnfit := errors.AsType[unfit](err)
	if isUnfit && err != errRetyped || err == errVanished {
		wanted = nil
	} else if err != nil {
		return err
	}
	held, err := m.picket.read(ctx, inPicket, p.mayGrow)
	if err == errVanished || len(c.name) > command.MaxKey {
		held = nil
	} else if err != nil {
		return err
	}
	p.settle(wanted.weight() + held.weight())
	wanted.alignDeadline(held)
	if c.onlyLook {
		return m.listIfTouched(ctx, c, held, wanted)
	}
	if held != nil && wanted != nil && !c.record.exists {
		m.noteStranger()
	}
	return m.reconcile(ctx, c, held, wanted, reason)
}

// isUntouched reports whether Picket's key is as its record has it, but for what has run out.
func (m *mirror) isUntouched(ctx context.Context, c *chore, held, wanted *contents) (bool, error) {
	by, possible := c.record.after.becomes(held, timedFields(c.record.timed))
	switch {
	case !possible || by == noDeadline:
		return possible, nil
	case held.equal(wanted): // There is nothing to undo, so an ordinary expiry costs no TXN.
		return true, nil
	case c.record.isClients(): // What a client has deleted stays deleted past its deadline.
		return false, nil
	}
	if passed, err := hasPassed(ctx, m.Target, c.name, by); err != nil || !passed {
		return false, err
	}
	err := m.touches.catchUp(ctx)
	// Only the feed tells an expiry from a deletion, so it must have been heard whole since the key was compared.
	heardWhole := m.touches.hasMissedNothing() && (!m.ledger.hasFeedGap || c.record.pass == m.pass)
	return heardWhole && !m.touches.removedEarly(c.name, c.record), err
}

func (m *mirror) listIfTouched(ctx context.Context, c *chore, held, wanted *contents) error {
	untouched, err := m.isUntouched(ctx, c, held, wanted)
	if err != nil {
		return err
	}
	next := c.record
	if !untouched && !held.equal(wanted) {
		next.leftOut = cmp.Or(next.leftOut, leftTouched)
	} else if next.leftOut == leftTouched {
		next.leftOut = ""
	}
	return m.ledger.replace(c.name, &c.record, next, pebble.NoSync)
}

// reconcile gives Picket what is wanted if the key is the follower's to change, and otherwise lists it. An unfit key is wanted gone.
func (m *mirror) reconcile(ctx context.Context, c *chore, held, wanted *contents, reason unfit) error {
	untouched, err := m.isUntouched(ctx, c, held, wanted)
	if err != nil {
		return err
	}
	next := record{exists: wanted != nil || reason != "", from: c.from[0], leftOut: string(reason),
		after: wanted.imprint(), timed: string(wanted.timedFields()), pass: m.pass}
	// A listed key that has gone is not free to take: a client may have spent the last of it.
	owns := untouched && (c.record.claim == brought || held == nil && !c.record.isClients())
	mayWrite := owns || m.Replace && (wanted != nil || c.record.claim != notBrought)
	if mayWrite && wanted != nil {
		next.claim = brought
	} else if !mayWrite && !held.equal(wanted) { // If they are equal, the key is recorded as it is, and as not brought.
		next.claim, next.after, next.timed = c.record.claim, c.record.after, c.record.timed
	}
	switch {
	case held.equal(wanted):
	case mayWrite:
		// A change that this run heard of is a client's. Any other may take the only copy.
		if held != nil && (c.record.pass != m.pass || !owns) {
			if err := m.ledger.saveOnce(c.name, func() error { return m.replaced.save(held) }); err != nil {
				return err
			}
		}
		if err := m.write(ctx, c, differenceOf(c.name, held, wanted)); err != nil {
			return fmt.Errorf("writing %.100q: %w", c.name, err)
		}
	case held == nil:
		next.leftOut = leftDeleted
	case wanted != nil:
		next.leftOut = leftForeign
	case c.record.exists:
		next.exists, next.leftOut = true, cmp.Or(next.leftOut, leftOrphan)
	}
	next.last = cmp.Or(c.record.pending, c.record.last)
	return m.ledger.replace(c.name, &c.record, next, pebble.NoSync)
}

// clockLeeway is how far either side's clock may be ahead, before a key that runs out passes for a write.
const clockLeeway = time.Second

// differsLastingly leaves out what has run out, or is about to.
func (c *contents) differsLastingly(other *contents) bool {
	now := time.Now().Add(clockLeeway).UnixMilli()
	return !c.at(now).equal(other.at(now))
}

// write puts each TXN in the ledger before it sends it. So no key is in Picket without its record, whenever the command dies.
func (m *mirror) write(ctx context.Context, c *chore, d *difference) error {
	if err := m.scripts.check(ctx, m.Target, d.key); err != nil {
		return err
	}
	if remnant := d.remnant(); remnant != nil {
		if err := m.write(ctx, c, differenceOf(d.key, d.held, remnant)); err != nil {
			return err
		}
		d = differenceOf(d.key, remnant, d.wanted)
	}
	intent := record{exists: true, from: c.from[0], claim: brought, after: d.held.imprint(), timed: string(d.timedFields())}
	earlier, first, deadline := c.record, true, d.wanted.imprint().deadline
	for txn, sum := range d.txns() {
		intent.pending, intent.before, intent.after = txn.ID(), intent.after, imprint{sum, deadline, intent.after.txns + 1}
		intent.last = cmp.Or(c.record.pending, c.record.last)
		m.touches.expect(txn.ID())
		if err := m.ledger.replace(c.name, &c.record, intent, pebble.Sync); err != nil {
			return err
		}
		err := commit(ctx, m.Target, txn)
		if err != nil && first && !errors.Is(err, client.ErrInDoubt) {
			return cmp.Or(m.ledger.replace(c.name, &c.record, earlier, pebble.Sync), err)
		} else if err != nil {
			return err
		}
		first = false
	}
	return nil
}
