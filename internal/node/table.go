package node

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/peer"
)

// chainTable has a row for each chain's ID. It is read with no lock, and grows as chains are made.
type chainTable struct {
	all atomic.Pointer[[]*chainRow]
	// own lists the rows' replicas by ID, or is nil if one has come or gone since.
	own atomic.Pointer[[]*replica]

	mu       sync.Mutex // held to change a row
	replicas map[view.ChainID]*replica
	numbers  *peer.ViewNumbers // nil if a row has changed since they were listed
}

type chainRow struct {
	// The newest view from any source has this number. It is in view, unless it is still packed in entry.
	number atomic.Uint64
	view   atomic.Pointer[view.View]
	entry  *view.Entry
	// A replica, once made, stays until its chain is gone, even without data: it must remember its promises (L3).
	replica atomic.Pointer[replica]
}

func (t *chainTable) rows() []*chainRow {
	if rows := t.all.Load(); rows != nil {
		return *rows
	}
	return nil
}

// grow makes sure of so many rows. Only one goroutine calls it at a time.
func (t *chainTable) grow(ids int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	rows := t.rows()
	added := make([]chainRow, max(ids-len(rows), 0))
	for i := range added {
		rows, t.numbers = append(rows, &added[i]), nil
	}
	t.all.Store(&rows)
}

// view returns nil for a chain that this node has not heard of.
func (t *chainTable) view(id view.ChainID) *view.View {
	rows := t.rows()
	if int(id) >= len(rows) {
		return nil
	}
	row := rows[id]
	if v := row.view.Load(); v != nil {
		return v
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if row.entry != nil {
		row.view.CompareAndSwap(nil, &row.entry.Assignment().View)
	} else {
		row.view.CompareAndSwap(nil, &view.View{Chain: id})
	}
	return row.view.Load()
}

// number returns that of a chain's view, which it leaves packed.
func (t *chainTable) number(id view.ChainID) view.Number {
	if rows := t.rows(); int(id) < len(rows) {
		return view.Number(rows[id].number.Load())
	}
	return 0
}

func (t *chainTable) allNumbers() peer.ViewNumbers {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.numbers == nil {
		t.numbers = new(peer.NewViewNumbers(len(t.rows()), t.number))
	}
	return *t.numbers
}

// noteView keeps a view if it is the newest.
func (t *chainTable) noteView(v *view.View) {
	if v.Number > t.number(v.Chain) {
		t.note(v.Chain, v.Number, v, nil)
	}
}

// noteEntry is noteView for a map's entry. It also replaces one with the same view, which would otherwise stay in memory.
func (t *chainTable) noteEntry(id view.ChainID, e *view.Entry) { t.note(id, e.Number(), nil, e) }

func (t *chainTable) note(id view.ChainID, number view.Number, v *view.View, e *view.Entry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if row := t.rows()[id]; number > 0 && number >= t.number(id) {
		row.entry, t.numbers = e, nil
		row.view.Store(v)
		row.number.Store(uint64(number))
	}
}

// setReplica takes nil for a chain that is gone.
func (t *chainTable) setReplica(id view.ChainID, r *replica) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.replicas == nil {
		t.replicas = map[view.ChainID]*replica{}
	}
	t.replicas[id] = r
	if r == nil {
		delete(t.replicas, id)
	}
	t.own.Store(nil)
	t.rows()[id].replica.Store(r)
}

// ownReplicas returns the node's replicas by ID. The caller must not change the list.
func (t *chainTable) ownReplicas() []*replica {
	if own := t.own.Load(); own != nil {
		return *own
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	own := slices.SortedFunc(maps.Values(t.replicas), func(a, b *replica) int { return cmp.Compare(a.id, b.id) })
	t.own.Store(&own)
	return own
}
