package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/record"
)

// referByCRC gives a large value of chain 1 the reference that it would have had before format 7: a CRC in place of a hash.
func (s *testStore) referByCRC(key string, value []byte) {
	c := s.Chain(1)
	r := c.Read()
	stored, _ := r.stored([]byte(key), nil)
	ref := bytes.Clone(stored)
	r.Close()
	binary.BigEndian.PutUint32(ref[10:], uint32(len(value)))
	binary.BigEndian.PutUint32(ref[14:], crc32.Checksum(value, crc32.MakeTable(crc32.Castagnoli)))
	if !c.inEpoch(c.settledEpoch(), func() { c.applyTo([]byte(key), record.NewDelta().Add(nil, ref), new(scratch)) }) {
		s.t.Fatalf("a write-back came between")
	}
}

func TestU4AnOldFolderIsMarkedAsItOpens(t *testing.T) {
	for level := format.FirstStored; level <= format.Known.Newest; level++ {
		opts := testOptions(vfs.NewMem())
		must(t, open(t, opts).Close())
		must(t, identity{Format: level}.save(opts.withDefaults()))
		must(t, open(t, opts).Close())
		if id, err := readIdentity(opts.withDefaults()); err != nil || id.Format != max(level, format.Known.Oldest) {
			t.Errorf("a folder of format %d is marked with %d (%v)", level, id.Format, err)
		}
	}
}
