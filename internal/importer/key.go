package importer

import (
	"context"
	"errors"
	"fmt"
	"iter"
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
	// Only one key of over hugeBytes is in memory at a time.
	hugeBytes = 4 << 20
)

var (
	errPresent = errors.New("is in Picket already")
	errTouched = errors.New("the part that was copied has changed")
)

// copyKey reads a key whole, and then writes it. The end of interrupted stops only a key that takes several TXNs.
// It takes over one of the places for bulky keys.
func (r *run) copyKey(interrupted context.Context, s *shard, first beginning) (outcome, error) {
	ctx, key, huge := context.WithoutCancel(interrupted), first.key, false
	c, err := s.read(ctx, first, func(bytes int) error {
		if bytes > hugeBytes && !huge {
			r.huge.Lock()
			huge = true
		}
		if bytes > partBytes {
			return interrupted.Err()
		}
		return nil
	})
	if huge {
		defer r.huge.Unlock()
	}
	if err != nil || len(c.value)+c.bytes <= bulkyBytes {
		r.bulky.Release(1)
	} else {
		defer r.bulky.Release(1)
	}
	if err == nil && c.kind == collectionKinds["zset"] {
		err = r.sortedSets.check(ctx, r.Target, key)
	}
	if err == nil {
		w := writer{run: r, contents: c, ctx: ctx, interrupted: interrupted}
		err = w.write()
	}
	switch reason, isUnfit := errors.AsType[unfit](err); {
	case err == nil:
		return outcome{Counts: Counts{Copied: 1}}, r.checkpoint.forgetPartial(key)
	case err == errPresent:
		return outcome{Counts{Present: 1}, key, err.Error()}, r.checkpoint.forgetPartial(key)
	case err == errTouched: // It stays partial, and is listed at the end.
		return outcome{}, nil
	case err == errVanished:
		return outcome{Counts: Counts{Vanished: 1}}, nil
	case isUnfit:
		return outcome{Counts{Unfit: 1}, key, string(reason)}, nil
	}
	return outcome{}, err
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
	if w.kind == nil {
		txn.Set(w.key, w.value)
	}
	return w.commitIfMissing(w.put(txn, slices.Collect(maps.Keys(w.members))))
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
	} else if copied == 0 || !left.isLeftWith(copied, sum) {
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
	lacking := slices.DeleteFunc(slices.Collect(maps.Keys(w.members)), func(name string) bool { _, found := held[name]; return found })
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
	for names := range w.parts(slices.Collect(maps.Keys(w.members))) {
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

// parts splits names into those of each TXN.
func (w *writer) parts(names []string) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		start, bytes := 0, 0
		for i, name := range names {
			if bytes += w.size(name, w.members[name].value); bytes >= partBytes || i == len(names)-1 {
				if !yield(names[start : i+1]) {
					return
				}
				start, bytes = i+1, 0
			}
		}
	}
}

// put adds members to a TXN. Every part has the key's deadline, in case the key runs out between two of them.
func (w *writer) put(txn *client.Txn, names []string) *client.Txn {
	for _, name := range names {
		m := w.members[name]
		w.kind.put(txn, w.key, name, m.value, w.Replace)
		if m.deadline != noDeadline {
			txn.Do("HPEXPIREAT", w.key, fmt.Sprint(m.deadline), "FIELDS", "1", name)
		}
	}
	if w.deadline != noDeadline {
		txn.Do("PEXPIREAT", w.key, fmt.Sprint(w.deadline))
	}
	return txn
}

// announce comes before each part. An interruption stops the key here, so that the checkpoint names no part that is never sent.
func (w *writer) announce(p partial) error {
	if err := w.interrupted.Err(); err != nil {
		return err
	}
	return w.checkpoint.notePartial(p)
}

func (w *writer) commit(txn *client.Txn) error {
	ctx, cancel := context.WithTimeout(w.ctx, patience)
	defer cancel()
	_, err := w.Target.Commit(ctx, txn)
	return err
}
