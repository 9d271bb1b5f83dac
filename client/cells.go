package client

import (
	"context"
	"math/rand/v2"
	"strconv"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Cells is how a cluster's keys were divided among its cells at one time. A cell is a group of at most 15 nodes or so.
// A program that serves the players of one cell talks to its nodes only, so that more of its requests share a packet.
//
// Any key may be used through any Client, so Cells that are out of date cost only some speed.
// They change when the cluster is evened out, grows or shrinks: fetch them again every minute or so.
type Cells struct{ cells view.Cells }

// Of returns the ID of the cell that has a key, or a {hash tag}. It asks no node.
func (c Cells) Of(key string) int { return int(c.cells.Of(view.SlotOf([]byte(key)))) }

// Cell describes one cell.
type Cell struct {
	ID    int
	Nodes []string // their names
	// Share is its part of all slots, and so of the players, from 0 to 1.
	Share float64
}

// All returns the cells, by ID.
func (c Cells) All() []Cell {
	all := make([]Cell, len(c.cells))
	for i, cell := range c.cells {
		all[i] = Cell{ID: int(cell.ID), Nodes: cell.Nodes}
		for _, run := range cell.Slots {
			all[i].Share += float64(run.Len()) / view.SlotCount
		}
	}
	return all
}

// Cells fetches the cluster's cells. One of up to 15 nodes has a single cell.
func (c *Client) Cells(ctx context.Context) (Cells, error) {
	reply, err := c.do(ctx, read, strconv.Itoa(rand.Int()), "PICKET", "CELLS") // Any node will do, so not all clients ask the same.
	if err != nil {
		return Cells{}, err
	}
	var p parser
	var cells view.Cells
	for _, row := range p.array(reply, 1) {
		fields := p.array(row, 3)
		cell := view.Cell{ID: view.CellID(p.number(fields[0])), Nodes: p.texts(p.array(fields[2], 0))}
		for ends := p.array(fields[1], 0); len(ends) >= 2; ends = ends[2:] {
			cell.Slots = append(cell.Slots, view.Range{First: view.Slot(p.number(ends[0])), Last: view.Slot(p.number(ends[1]))})
		}
		cells = append(cells, cell)
	}
	return Cells{cells}, p.err
}
