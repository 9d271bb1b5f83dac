package view

import (
	"maps"
	"slices"
)

// CellID names a cell for as long as it exists. The first is 1.
type CellID int

// Cell is a group of nodes that hold the chains of some slots between them. It says where those
// chains belong, and not where they are: a replica may lie elsewhere, or still be on its way.
type Cell struct {
	ID    CellID   `json:"id"`
	Nodes []string `json:"nodes"` // sorted
	Slots []Range  `json:"slots"` // sorted
}

// Cells has each slot in one cell, and each node in at most one. It is sorted by ID.
type Cells []Cell

// Equal reports whether both have the same cells.
func (cells Cells) Equal(others Cells) bool {
	return slices.EqualFunc(cells, others, func(a, b Cell) bool {
		return a.ID == b.ID && slices.Equal(a.Nodes, b.Nodes) && slices.Equal(a.Slots, b.Slots)
	})
}

// Of returns the cell that has the slot. A cluster that lists no cells is one cell.
func (cells Cells) Of(slot Slot) CellID {
	for i := range cells {
		for _, run := range cells[i].Slots {
			if run.Has(slot) {
				return cells[i].ID
			}
		}
	}
	return 1
}

// AllCells returns the map's cells, or if it lists none, the one that has everything.
func (m *Map) AllCells() Cells { return m.Cells.OrWhole(slices.Sorted(maps.Keys(m.Nodes))) }

// OrWhole returns the cells, or if there are none, one of these nodes and all slots.
func (cells Cells) OrWhole(nodes []string) Cells {
	if len(cells) > 0 {
		return cells
	}
	return Cells{{ID: 1, Nodes: nodes, Slots: []Range{{Last: SlotCount - 1}}}}
}
