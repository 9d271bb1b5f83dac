package store

import (
	"sync"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/store/blob"
)

// A prototype, for measuring only: a large value goes to its blob file before its entry is logged, and the log
// holds only the reference. It has the right I/O, but recovery, learners and sweeps know nothing of it.

// early has the references of values that are logged and not yet applied, by the address of the value.
var early sync.Map

func (s *Store) separate(effects kv.Batch) (logged kv.Batch) {
	if len(effects) <= blob.MaxInline {
		return effects
	}
	for op := range effects.Ops() {
		if blob.Wanted(op.Value) {
			ref := s.blobs.Put(op.Value)
			early.Store(&op.Value[0], ref)
			op.Value = ref
		}
		logged.Add(op)
	}
	return logged
}

func (s *Store) refOf(value []byte) blob.Ref {
	if ref, found := early.LoadAndDelete(&value[0]); found {
		return ref.(blob.Ref)
	}
	return s.blobs.Put(value)
}
