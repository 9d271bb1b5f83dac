package wire

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/near"
)

// Cells returns the slots of each cell that has any.
func (s *Store) Cells(ctx context.Context) (cells [][]view.Range, err error) {
	reply, err := s.ask(ctx, near.Any(s.router.Nodes(), "").Addr, "PICKET", "CELLS")
	if err != nil {
		return nil, fmt.Errorf("asking for the cells: %w", err)
	}
	for _, row := range reply.elements {
		if len(row.elements) < 2 {
			continue
		}
		var runs []view.Range
		for ends := row.elements[1].elements; len(ends) >= 2; ends = ends[2:] {
			runs = append(runs, view.Range{First: view.Slot(ends[0].number), Last: view.Slot(ends[1].number)})
		}
		if len(runs) > 0 {
			cells = append(cells, runs)
		}
	}
	if len(cells) == 0 {
		return nil, errors.New("the reply to PICKET CELLS names no slots")
	}
	return cells, nil
}
