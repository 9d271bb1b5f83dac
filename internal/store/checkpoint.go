package store

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallow-arcade/picket/internal/view"
)

// checkpoint says which log a chain's rows came from, and how much of it.
// It changes in the same step as they do.
type checkpoint struct {
	view.Position
	generation uint64
}

func (c checkpoint) appendTo(dst []byte) []byte {
	return binary.BigEndian.AppendUint64(appendPosition(dst, c.Position), c.generation)
}

func checkpointIn(it *pebble.Iterator, chain view.ChainID) (checkpoint, error) {
	if !it.SeekPrefixGE(prefix(chain, tagCheckpoint)) {
		return checkpoint{}, it.Error()
	}
	value, err := it.ValueAndErr()
	if err != nil {
		return checkpoint{}, err
	}
	return checkpoint{parsePosition(value), binary.BigEndian.Uint64(value[positionLen:])}, nil
}

func (c *Chain) checkpointIn(r pebble.Reader) (checkpoint, error) {
	it, err := r.NewIter(nil)
	if err != nil {
		return checkpoint{}, err
	}
	defer it.Close()
	return checkpointIn(it, c.id)
}
