package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tallow-arcade/picket/client"
)

// outcome is what became of one key.
type outcome struct {
	Counts
	key, reason string // if it was left out
}

const (
	// A TXN ends once its members come to partBytes. With the largest value on top, that is well within a request's limits.
	partBytes = 256 << 10
	// A key of up to wholeBytes fits in one TXN, if it must, even with a deadline for each member.
	wholeBytes = 2 << 20
)

var (
	errPresent = errors.New("is in Picket already")
	errTouched = errors.New("the part that was copied has changed")
)

// copyKey reads a key whole, and then writes it. The end of interrupted stops only a key that takes several TXNs.
func (r *run) copyKey(interrupted context.Context, s *shard, p *place, first beginning) (outcome, error) {
	c, err := s.read(context.WithoutCancel(interrupted), first, func(bytes int) error {
		p.grow(bytes)
		if bytes > partBytes {
			return interrupted.Err()
		}
		return nil
	})
	p.settle(c.weight())
	if err == nil {
		r.warnOfGroups(c)
		err = c.rename(r.Rewrite.apply(first.key))
	}
	return r.writeKey(interrupted, first.key, c, err)
}

// writeKey takes a key's name in the source, and either its contents or why there are none.
func (r *run) writeKey(interrupted context.Context, key string, c *contents, err error) (outcome, error) {
	ctx := context.WithoutCancel(interrupted)
	if err == nil && r.Replace {
		err = r.saveHeld(ctx, c)
	}
	if err == nil {
		w := writer{run: r, contents: c, ctx: ctx, interrupted: interrupted}
		err = w.write()
	}
	switch reason, isUnfit := errors.AsType[unfit](err); {
	case err == nil:
		return outcome{Counts: Counts{Copied: 1}}, r.checkpoint.forgetPartial(c.key)
	case err == errPresent:
		return r.comparePresent(ctx, key, c)
	case err == errTouched: // It stays partial, and is listed at the end.
		return outcome{}, nil
	case err == errVanished:
		return outcome{Counts: Counts{Vanished: 1}}, nil
	case isUnfit:
		return outcome{Counts{Unfit: 1}, key, string(reason)}, nil
	}
	return outcome{}, err
}

// saveHeld comes before the target's key is replaced.
func (r *run) saveHeld(ctx context.Context, c *contents) error {
	held, err := r.picket.read(ctx, c.key)
	if isDenied(err) {
		return refuse("--replace saves each key before it overwrites it, so Picket's user must be allowed to read: %w", err)
	} else if err != nil {
		return fmt.Errorf("reading Picket's: %w", err)
	} else if held == nil || held.equal(c) {
		return nil
	}
	return r.replaced.save(held)
}

// comparePresent is for a key that the target has already. That may be a stale copy, or a part that another run has left.
func (r *run) comparePresent(ctx context.Context, key string, c *contents) (outcome, error) {
	held, err := r.picket.read(ctx, c.key)
	o := outcome{Counts{Present: 1}, key, errPresent.Error()}
	if isDenied(err) {
		o.reason += ", AND WAS NOT COMPARED, since this user may not read it"
	} else if err != nil {
		return outcome{}, fmt.Errorf("reading Picket's: %w", err)
	} else if c.alignDeadline(held); held.differsLastingly(c) {
		o.Differing, o.reason = 1, o.reason+", WITH OTHER CONTENTS"
	}
	return o, r.checkpoint.forgetPartial(c.key)
}

// writer puts one key into the target. One that fits in a TXN appears all at once. A larger one
// takes several, and the checkpoint has it as partial until the last, so that no run takes it for whole.
type writer struct {
	*run
	*contents
	ctx, interrupted context.Context
}

func (w *writer) write() error {
	left, isPartial := w.checkpoint.partial(w.key)
	switch small := w.bytes <= partBytes; {
	case w.Replace && small:
		return w.writeWhole(client.NewTxn().Del(w.key))
	case w.Replace:
		return w.overwrite()
	case isPartial && w.kind != nil:
		return w.carryOn(left)
	case isPartial:
		return errTouched
	case small:
		return w.writeWhole(client.NewTxn().Require(client.Missing(w.key)))
	}
	if err := w.commitIfMissing(client.NewTxn().Require(client.Missing(w.key))); err != nil {
		return err
	}
	return w.fill(nil, 0)
}

func (w *writer) writeWhole(txn *client.Txn) error {
	w.putBare(txn)
	return w.commitIfMissing(w.put(txn, w.names()))
}

// commitIfMissing commits a TXN whose only condition, if it has one, is that the key is missing.
func (w *writer) commitIfMissing(txn *client.Txn) error {
	err := w.commit(txn)
	if errors.Is(err, client.ErrRefused) {
		return errPresent
	}
	return err
}

// carryOn finishes a key that an earlier run left partial. It keeps the members that clients have
// added since. If they have changed or removed any of the source's, or its deadline, it leaves the key as it is.
func (w *writer) carryOn(left partial) error {
	held, err := w.held()
	if errors.Is(err, client.ErrWrongType) {
		return errTouched
	} else if err != nil {
		return err
	}
	copied, sum := 0, uint64(0)
	for name, value := range held {
		if m, found := w.members[name]; found && m.value != value {
			return errTouched
		} else if found {
			copied, sum = copied+1, sum+xxhash.Sum64String(name)
		}
	}
	if len(held) == 0 {
		return w.fill(nil, 0)
	} else if copied == 0 || !left.isLeftWith(copied, sum) || w.isStream() && copied < len(held) { // No line goes before a client's.
		return errTouched
	}
	// The deadline must be the import's own too. It then gives way to the source's present one.
	txn := client.NewTxn().Require(client.Exists(w.key)).Do("REQUIRE", "EQ", fmt.Sprint(left.Deadline), "PEXPIRETIME", w.key)
	if err := w.commit(w.put(txn.Do("PERSIST", w.key), nil)); errors.Is(err, client.ErrRefused) {
		return errTouched
	} else if err != nil {
		return err
	}
	return w.fill(held, sum)
}

// fill adds the members that the target lacks. It overwrites none, and stops if a client adds one meanwhile.
// The sum is that of the source's members among those held.
func (w *writer) fill(held map[string]string, sum uint64) error {
	lacking := w.namesBut(func(name string) bool { _, found := held[name]; return found })
	count, size := w.kind.count(w.key), len(held)
	copied := len(w.members) - len(lacking)
	for names := range w.parts(lacking) {
		txn := w.put(client.NewTxn().Require(count.AtMost(int64(size))), names)
		part := partial{Key: []byte(w.key), Before: copied, After: copied + len(names), Deadline: w.deadline}
		part.Sums[0] = sum
		for _, name := range names {
			sum += xxhash.Sum64String(name)
		}
		part.Sums[1] = sum
		if size == 0 {
			part.First = txn.ID()
		}
		if err := w.announce(part); err != nil {
			return err
		}
		err := w.commit(txn)
		if refused := errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrWrongType); refused && size == 0 {
			return errPresent
		} else if refused {
			return errors.New("a client has written to it in Picket, before it was whole")
		} else if err != nil {
			return err
		}
		copied, size = copied+len(names), size+len(names)
	}
	return nil
}

// overwrite writes every member over the target's key, and only then removes those that the source lacks.
func (w *writer) overwrite() error {
	held, err := w.held()
	if errors.Is(err, client.ErrWrongType) {
		return w.replaceOtherType()
	} else if err != nil {
		return err
	}
	if w.isStream() {
		return w.replaceStream()
	}
	for names := range w.parts(w.names()) {
		if err := w.announce(mixed([]byte(w.key))); err != nil {
			return err
		}
		if err := w.commit(w.put(client.NewTxn().Do("PERSIST", w.key), names)); err != nil {
			return err
		}
	}
	surplus := slices.DeleteFunc(slices.Collect(maps.Keys(held)), func(name string) bool { _, found := w.members[name]; return found })
	for names := range w.parts(surplus) {
		if err := w.commit(client.NewTxn().Do(w.kind.remove, w.key, names...)); err != nil {
			return err
		}
	}
	return nil
}

// replaceStream has to delete the target's first, since lines can be added only at the end.
func (w *writer) replaceStream() error {
	if w.bytes <= wholeBytes {
		return w.writeWhole(client.NewTxn().Del(w.key))
	}
	txn := client.NewTxn().Del(w.key)
	for names := range w.parts(w.names()) {
		if err := w.announce(mixed([]byte(w.key))); err != nil {
			return err
		}
		if err := w.commit(w.put(txn, names)); err != nil {
			return err
		}
		txn = client.NewTxn()
	}
	return nil
}

// replaceOtherType takes one TXN or none, since a key cannot have both types while its parts arrive.
func (w *writer) replaceOtherType() error {
	if w.bytes > wholeBytes {
		return unfit("is of another type in Picket, and too large to replace that at one instant; delete it in Picket and import again")
	}
	return w.writeWhole(client.NewTxn().Del(w.key))
}

// held returns the members that the target's key has, with their values.
func (w *writer) held() (map[string]string, error) {
	ctx, cancel := context.WithTimeout(w.ctx, 10*patience)
	defer cancel()
	return w.kind.held(w.Target, ctx, w.key)
}

// put adds members to a TXN. Every part has the key's deadline, in case the key runs out between two of them.
func (w *writer) put(txn *client.Txn, names []string) *client.Txn {
	w.putMembers(txn, names, w.Replace)
	return w.putDeadline(txn)
}

// announce comes before each part. An interruption stops the key here, so that the checkpoint names no part that is never sent.
func (w *writer) announce(p partial) error {
	if err := w.interrupted.Err(); err != nil {
		return err
	}
	return w.checkpoint.notePartial(p)
}

func (w *writer) commit(txn *client.Txn) error { return commit(w.ctx, w.Target, txn) }
