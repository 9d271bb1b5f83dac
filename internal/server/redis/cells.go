package redis

import "github.com/tallow-arcade/picket/internal/model/view"

// picketCell replies with the ID of a key's cell.
func (s *Session) picketCell(args [][]byte) (any, error) {
	return int(s.node.Map().Cells.Of(view.SlotOf(args[0]))), nil
}

// picketCells replies with [ID, [first slot, last slot, ...], [node, ...]] for each cell.
func (s *Session) picketCells([][]byte) (any, error) {
	var rows []any
	for _, cell := range s.node.Map().AllCells() {
		var slots, nodes []any
		for _, run := range cell.Slots {
			slots = append(slots, int(run.First), int(run.Last))
		}
		for _, name := range cell.Nodes {
			nodes = append(nodes, name)
		}
		rows = append(rows, []any{int(cell.ID), slots, nodes})
	}
	return rows, nil
}
