package importer

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/tools/scratch"
)

// ledger is a follower's record of each key that it has met, by its name in Picket. It is how the follower knows
// what it may change or delete there, and which keys have left the source while it was not listening.
// Different keys may be used concurrently.
type ledger struct {
	table       *scratch.Table
	leftOut     atomic.Int64
	listIsStale atomic.Bool
	// hasFeedGap says that entries of Picket's feed were missed, and no whole pass has followed.
	hasFeedGap bool
	run        string // this run's name
}

// A row's first byte says what it holds.
const (
	rowJob     = 'j' // what the ledger is of
	rowCursors = 'c' // where in Picket's feed the changes end that have been looked at
	rowFeedGap = 'g'
	rowLastRun = 'r' // the name of the last run that had consent, or needed none
	rowSaved   = 's' // the name of the last run that has saved the key
	rowRecord  = 'k'
	rowLeftOut = 'l' // a line of the list
	rowTimed   = 't' // a record's timedFields, apart so that each TXN of a large key need not write them again
)

func row(kind byte, name string) []byte { return append([]byte{kind}, name...) }

// claim says whose a key in Picket is.
type claim uint8

const (
	notBrought claim = iota
	brought          // It is the follower's for as long as only deadlines have changed it.
)

type record struct {
	exists bool
	from   string // the key's name in the source
	// pending is the request ID of a TXN that may yet commit. It is on disk before the TXN is sent.
	pending string
	last    string // the request ID of the last TXN before that
	leftOut string // why Picket does not have what the source has
	claim   claim
	// after is the key as the follower has left it, with the pending TXN. before is without that TXN.
	before, after imprint
	timed         string // their timedFields
	// pass is the last one that has compared the key.
	pass uint64
}

// isClients reports whether the key is listed for a client's write. The advice after the cause differs between releases.
func (r record) isClients() bool {
	cause, _, _ := strings.Cut(r.leftOut, ";")
	return slices.ContainsFunc([]string{leftForeign, leftOrphan, leftTouched, leftDeleted}, func(line string) bool {
		return strings.HasPrefix(line, cause+";")
	})
}

func openLedger(dir, job string) (*ledger, error) {
	table, err := scratch.Open(dir)
	if err != nil {
		return nil, err
	}
	l := &ledger{table: table}
	l.listIsStale.Store(true)
	earlier, found, err := table.Lookup(row(rowJob, ""))
	if found && string(earlier) != job {
		err = refuse("%s is of an import with another Picket cluster, database or --rewrite; use another --dir", dir)
	}
	if err == nil {
		var gap []byte
		gap, _, err = table.Lookup(row(rowFeedGap, ""))
		l.hasFeedGap = string(gap) == "true"
	}
	if err == nil {
		err = cmp.Or(table.Set(row(rowJob, ""), []byte(job), pebble.Sync), l.eachLeftOut(func([]byte) { l.leftOut.Add(1) }))
	}
	if err != nil {
		table.Close()
	}
	return l, err
}

func (l *ledger) get(name string) (record, error) {
	value, found, err := l.table.Lookup(row(rowRecord, name))
	if !found {
		return record{}, err
	}
	r, hasTimed := decodeRecord(value)
	if hasTimed {
		value, _, err = l.table.Lookup(row(rowTimed, name))
		r.timed = string(value)
	}
	return r, err
}

func decodeRecord(value []byte) (_ record, hasTimed bool) {
	number := func(i int) uint64 { return binary.BigEndian.Uint64(value[1+8*i:]) }
	imprintAt := func(i int) imprint { return imprint{number(i), int64(number(i + 1)), number(i + 2)} }
	words := unpack(string(value[1+8*9:]))
	return record{true, words[0], words[1], words[2], words[3], claim(value[0]), imprintAt(0), imprintAt(3), "", number(7)}, number(8) > 0
}

func (r record) encode() []byte {
	out := []byte{byte(r.claim)}
	for _, number := range []uint64{r.before.sum, uint64(r.before.deadline), r.before.txns,
		r.after.sum, uint64(r.after.deadline), r.after.txns, 0 /* unused */, r.pass, uint64(len(r.timed))} {
		out = binary.BigEndian.AppendUint64(out, number)
	}
	return pack(out, r.from, r.pending, r.last, r.leftOut)
}

// replace stores a key's next record in place of its present one.
func (l *ledger) replace(name string, present *record, next record, durability *pebble.WriteOptions) error {
	if next == *present || !next.exists && !present.exists {
		return nil
	}
	batch := l.table.NewBatch()
	if next.exists {
		_ = batch.Set(row(rowRecord, name), next.encode(), nil)
	} else {
		_ = batch.Delete(row(rowRecord, name), nil)
	}
	if present.timed != "" && (!next.exists || next.timed == "") {
		_ = batch.Delete(row(rowTimed, name), nil)
	} else if next.timed != present.timed {
		_ = batch.Set(row(rowTimed, name), []byte(next.timed), nil)
	}
	more := int64(0)
	if present.leftOut != "" {
		_ = batch.Delete(row(rowLeftOut, name), nil)
		more--
	}
	if next.leftOut != "" {
		_ = batch.Set(row(rowLeftOut, name), appendListLine(nil, next.from, next.leftOut), nil)
		more++
	}
	if err := l.table.Commit(batch, durability); err != nil {
		return err
	}
	if next.leftOut != present.leftOut {
		l.leftOut.Add(more)
		l.listIsStale.Store(true)
	}
	*present = next
	return nil
}

// unvisited returns the source's names of some keys that a pass has not compared, and the row to go on from, which is nil at the end.
func (l *ledger) unvisited(pass uint64, from []byte) (keys []string, next []byte, err error) {
	seen := 0
	err = l.table.Walk(from, row(rowRecord+1, ""), func(place, value []byte) bool {
		if seen++; len(keys) == pageKeys || seen > 100*pageKeys {
			next = append(next, place...)
		} else if r, _ := decodeRecord(value); r.pass != pass {
			keys = append(keys, r.from)
		}
		return next == nil
	})
	return keys, next, err
}

func (l *ledger) eachLeftOut(use func(line []byte)) error {
	return l.table.Walk(row(rowLeftOut, ""), row(rowLeftOut+1, ""), func(_, line []byte) bool { use(line); return true })
}

func (l *ledger) cursors() (cursors []client.Cursor, _ error) {
	value, found, err := l.table.Lookup(row(rowCursors, ""))
	if found {
		err = json.Unmarshal(value, &cursors)
	}
	return cursors, err
}

func (l *ledger) setCursors(cursors []client.Cursor) error {
	value, _ := json.Marshal(cursors) // They are strings.
	return l.table.Set(row(rowCursors, ""), value, pebble.NoSync)
}

func (l *ledger) setFeedGap(gap bool) error {
	l.hasFeedGap = gap
	return l.table.Set(row(rowFeedGap, ""), strconv.AppendBool(nil, gap), pebble.NoSync)
}

func (l *ledger) lastRun() (string, error) {
	name, _, err := l.table.Lookup(row(rowLastRun, ""))
	return string(name), err
}

// beginRun gives this run a name, which ends the consent that it was given.
func (l *ledger) beginRun() error {
	l.run = rand.Text()
	return l.table.Set(row(rowLastRun, ""), []byte(l.run), pebble.Sync)
}

// saveOnce calls save unless this run has saved the key already. A file with two copies of a key could not be loaded.
func (l *ledger) saveOnce(name string, save func() error) error {
	if run, _, err := l.table.Lookup(row(rowSaved, name)); err != nil || string(run) == l.run {
		return err
	} else if err := save(); err != nil {
		return err
	}
	return l.table.Set(row(rowSaved, name), []byte(l.run), pebble.NoSync)
}

func (l *ledger) sync() error { return l.table.Sync() }

// writeList brings the list of the keys that are left out up to date.
func (l *ledger) writeList(list *os.File) error {
	if !l.listIsStale.Swap(false) {
		return nil
	}
	out := bufio.NewWriter(list)
	return cmp.Or(list.Truncate(0), l.eachLeftOut(func(line []byte) { out.Write(line) }), out.Flush())
}
