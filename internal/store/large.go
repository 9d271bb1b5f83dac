package store

import (
	"math/rand/v2"
	"sync"

	"github.com/tallow-arcade/picket/internal/store/engine"
	"github.com/tallow-arcade/picket/internal/store/record"
	"github.com/tallow-arcade/picket/internal/view"
)

// admitOneIn of the reads that go through most of a large key put it in largeKeys.
// A popular key is soon there, while the many that are read once cost little.
const admitOneIn = 8

// largeKeys keeps copies of the rows of some keys that are not small, each as one record.
// An inventory of 50,000 items takes ten times as long to read from the tables.
//
// It mirrors the tables and not the newest state, so Apply has nothing to do here. Its records are
// few, and too large to copy for each read, so they are on Go's heap, and are never altered.
type largeKeys struct {
	capacity int64

	mu    sync.RWMutex
	keys  map[largeKey]record.Indexed
	bytes int64
}

type largeKey struct {
	chain view.ChainID
	key   string
}

func newLargeKeys(capacity int64) *largeKeys {
	return &largeKeys{capacity: capacity, keys: map[largeKey]record.Indexed{}}
}

func (l *largeKeys) get(chain view.ChainID, key []byte) (record.Indexed, bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	rows, found := l.keys[largeKey{chain, string(key)}]
	return rows, found
}

// maxBytes keeps one key from pushing most others out.
func (l *largeKeys) maxBytes() int { return int(l.capacity / 4) }

// put replaces a key's rows, or with none removes it. It evicts others at random.
func (l *largeKeys) put(chain view.ChainID, key []byte, rows record.Indexed) {
	l.mu.Lock()
	defer l.mu.Unlock()
	name := largeKey{chain, string(key)}
	if l.remove(name); rows.Record == nil || cap(rows.Record) > l.maxBytes() {
		return
	}
	l.bytes += int64(cap(rows.Record))
	for other := range l.keys {
		if l.bytes <= l.capacity {
			break
		}
		l.remove(other)
	}
	l.keys[name] = rows
}

func (l *largeKeys) remove(name largeKey) {
	l.bytes -= int64(cap(l.keys[name].Record))
	delete(l.keys, name)
}

// change follows a write-back of the key, which may or may not leave it as rows.
func (l *largeKeys) change(chain view.ChainID, key []byte, delta record.Record, stillRows bool) {
	if rows, found := l.get(chain, key); found && stillRows {
		l.put(chain, key, record.Index(record.Merged(rows.Record, delta)))
	} else if found {
		l.put(chain, key, record.Indexed{})
	}
}

func (l *largeKeys) deleteChain(chain view.ChainID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for name := range l.keys {
		if name.chain == chain {
			l.remove(name)
		}
	}
}

// maybeCacheRows may put the source's key in largeKeys. It reads at most about twice what the
// reading has, so a read of one field, or of one page of a scan, never pays for a huge key.
func (r *Reading) maybeCacheRows(s *source) {
	large, limit := r.chain.store.large, 2*s.rowsBytes
	if s.rowsBytes <= record.MaxSmallBytes/2 || s.rowsBytes > large.maxBytes() || !engine.HasRecord(s.key) || rand.N(admitOneIn) > 0 {
		return
	}
	rows := record.NewWhole(make([]byte, 0, s.rowsBytes+s.rowsBytes/4))
	s.tables.Rows(s.key, nil, func(field, value []byte) bool {
		rows = rows.Add(field, value)
		return len(rows) <= limit
	})
	if len(rows) <= limit && s.tables.Err() == nil {
		indexed := record.Index(rows)
		r.ifStillStored(s, func() { large.put(r.chain.id, s.key, indexed) })
	}
}
