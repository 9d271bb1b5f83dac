package command

import (
	"bytes"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// RowChunker divides a snapshot's rows into the entries of a restore. It puts each key's deadlines after its
// members, which they sort before: the feed shows those entries, and a reader can give a deadline only to what exists.
type RowChunker struct {
	// Size is how many bytes make a chunk. Full is given each, and must not keep it.
	Size int
	Full func(kv.Batch) error

	chunk, deadlines kv.Batch
	key              []byte // of the deadlines
}

// Add takes the next rows, in which each key's lie together.
func (c *RowChunker) Add(rows kv.Batch) error {
	for op := range rows.Ops() {
		if !bytes.Equal(op.Key, c.key) {
			if err := c.endKey(); err != nil {
				return err
			}
			c.key = append(c.key[:0], op.Key...)
		}
		if op.Key[0] == kv.SpaceData && len(op.Field) > 0 && op.Field[0] == fieldDeadline {
			c.deadlines.Add(op)
		} else if err := c.put(op); err != nil {
			return err
		}
	}
	return nil
}

// Rest follows the last Add, and returns the rows that have filled no chunk. There are some, if any were added.
func (c *RowChunker) Rest() (kv.Batch, error) {
	err := c.endKey()
	return c.chunk, err
}

func (c *RowChunker) endKey() error {
	for op := range c.deadlines.Ops() {
		if err := c.put(op); err != nil {
			return err
		}
	}
	c.deadlines = c.deadlines[:0]
	return nil
}

func (c *RowChunker) put(op kv.Op) error {
	if len(c.chunk) >= c.Size {
		if err := c.Full(c.chunk); err != nil {
			return err
		}
		c.chunk = c.chunk[:0]
	}
	c.chunk.Add(op)
	return nil
}
