package node

import (
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/view"
)

// chainTable has a row for each chain's ID. It is read with no lock, and grows as chains are made.
type chainTable struct {
	all atomic.Pointer[[]*chainRow]
}

type chainRow struct {
	view atomic.Pointer[view.View] // the newest from any source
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
	rows := t.rows()
	for len(rows) < ids {
		row := new(chainRow)
		row.view.Store(&view.View{Chain: view.ChainID(len(rows))})
		rows = append(rows, row)
	}
	t.all.Store(&rows)
}

// view returns nil for a chain that this node has not heard of.
func (t *chainTable) view(id view.ChainID) *view.View {
	if rows := t.rows(); int(id) < len(rows) {
		return rows[id].view.Load()
	}
	return nil
}
