package importer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tallow-arcade/picket/client"
)

// imprint is how the follower has left a key. With the key's timedFields, it tells a client's write from a deadline's work.
// The zero imprint is of no key.
type imprint struct {
	sum      uint64
	deadline int64
	// txns is how many of a difference's TXNs have been applied.
	txns uint64
}

func (c *contents) imprint() imprint {
	if c == nil {
		return imprint{}
	}
	return imprint{sum: c.sum(), deadline: c.deadline}
}

// timedFields lists the fields that have deadlines, as they come and go in a difference's TXNs. Each item is four numbers:
// the TXN (0 for a field that was there), the field's sum, its deadline (noDeadline if the TXN takes it away), and its name's sum.
type timedFields []byte

const timedFieldBytes = 4 * 8

func (c *contents) timedFields() timedFields {
	if c == nil {
		return nil
	}
	return timedFields(nil).note(0, c, maps.Keys(c.members), true)
}

func (list timedFields) note(txn uint64, c *contents, names iter.Seq[string], present bool) timedFields {
	for name := range names {
		m, found := c.members[name]
		if !found || m.deadline == noDeadline {
			continue
		} else if !present {
			m.deadline = noDeadline
		}
		for _, number := range []uint64{txn, c.sumOf(slices.Values([]string{name}), true), uint64(m.deadline), xxhash.Sum64String(name)} {
			list = binary.BigEndian.AppendUint64(list, number)
		}
	}
	return list
}

// after returns the fields' deadlines after so many TXNs, by their sums.
func (list timedFields) after(txns uint64) map[uint64]int64 {
	fields := map[uint64]int64{}
	for item := range slices.Chunk(list, timedFieldBytes) {
		if binary.BigEndian.Uint64(item) <= txns {
			fields[binary.BigEndian.Uint64(item[8:])] = int64(binary.BigEndian.Uint64(item[16:]))
		}
	}
	maps.DeleteFunc(fields, func(_ uint64, deadline int64) bool { return deadline == noDeadline })
	return fields
}

// lasts reports whether one of the named fields has a deadline after a time.
func (list timedFields) lasts(txns uint64, names []string, now int64) bool {
	named := map[uint64]bool{}
	for _, name := range names {
		named[xxhash.Sum64String(name)] = true
	}
	deadlines := list.after(txns)
	for item := range slices.Chunk(list, timedFieldBytes) {
		if named[binary.BigEndian.Uint64(item[24:])] && deadlines[binary.BigEndian.Uint64(item[8:])] > now {
			return true
		}
	}
	return false
}

// becomes reports whether deadlines alone turn the key into held, and the last that it takes, which may be noDeadline.
func (p imprint) becomes(held *contents, timed timedFields) (by int64, ok bool) {
	missing := timed.after(p.txns)
	for sum := range held.timedFields().after(0) {
		if _, written := missing[sum]; !written {
			return noDeadline, false
		}
		delete(missing, sum)
	}
	by = noDeadline
	for _, deadline := range missing {
		by = max(by, deadline)
	}
	if held != nil || p.sum == 0 {
		return by, held.sum() == p.sum
	}
	emptied := contents{kind: collectionKinds["hash"], deadline: p.deadline}
	if p.sum == emptied.sum() && !isDue(p.deadline, by) { // It goes with its last field.
		return by, true
	}
	return p.deadline, p.deadline != noDeadline
}

// hasPassed asks the key's own chain, since no other clock says what has run out there. The TXN is always refused, and
// so changes nothing: by its third step if the key outlives the deadline, and otherwise by its fourth.
func hasPassed(ctx context.Context, target *client.Client, key string, deadline int64) (bool, error) {
	txn := client.NewTxn().Do("SET", key, "", "NX").Do("PEXPIREAT", key, fmt.Sprint(deadline))
	err := commit(ctx, target, txn.Require(client.Missing(key)).Require(client.Exists(key)))
	if refusal, refused := errors.AsType[*client.RefusedError](err); refused {
		return refusal.Step == 3, nil // Steps count from 0.
	}
	return false, err
}
