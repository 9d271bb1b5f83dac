package disk

import (
	"encoding/binary"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Checkpoint ties a chain's state in the tables to its log. It changes in the same step as that state.
type Checkpoint struct {
	// Position is the entry up to which the tables have all effects.
	view.Position
	// Committed is past Position while a large write-back is half done. The tables
	// then have some effects of the entries up to it, so recovery must apply them all.
	Committed view.Seq
	// Generation counts the times that the chain's data was replaced, and its log started afresh.
	Generation uint64
}

// PositionBytes is what AppendPosition appends.
const PositionBytes = 16

// AppendPosition encodes a position as the log, the tables and snapshots hold it.
func AppendPosition(dst []byte, p view.Position) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, uint64(p.View)), uint64(p.Seq))
}

// ParsePosition undoes AppendPosition.
func ParsePosition(b []byte) view.Position {
	return view.Position{View: view.Number(binary.BigEndian.Uint64(b)), Seq: view.Seq(binary.BigEndian.Uint64(b[8:]))}
}
