package store

import (
	"bytes"
	"context"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/engine"
	"github.com/tallow-arcade/picket/internal/store/pacer"
)

// A walk reads the tables in steps of about this size.
const walkStepBytes = 256 << 10

// idRefs lists the keys without a record, such as request IDs, that may refer to a blob file. A day's IDs are
// several times the size of all the records, and hardly any has a reference (see blob.Wanted). So a sweep
// looks through them only once, after the chain has been opened or copied, and from then on goes by this list.
type idRefs struct {
	complete bool
	keys     map[string]bool
}

// putValue puts an op's value in a blob file. The caller holds applying or writing until the reference is in place.
func (c *Chain) putValue(op kv.Op) blob.Ref {
	c.noteRef(op.Key) // First, since the value's file may be finished and swept at once.
	c.valueBytes.Add(int64(len(op.Value)))
	return c.store.blobs.Put(op.Value)
}

func (c *Chain) noteRef(key []byte) {
	if engine.HasRecord(key) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.idRefs.keys == nil {
		c.idRefs.keys = map[string]bool{}
	}
	c.idRefs.keys[string(key)] = true
}

// walkRefs visits every reference that the chain has throughout. The caller holds sweeping:
// a second walk would find the list of IDs empty, and so miss their references.
func (c *Chain) walkRefs(ctx context.Context, pace *pacer.Stream, visit func(kv.Op, blob.Ref), afterStep func()) {
	c.mu.Lock()
	listed := c.idRefs
	c.idRefs = idRefs{complete: true} // The walk lists again those that it finds.
	c.mu.Unlock()
	before, found := c.valueBytes.Load(), int64(0)
	generation := c.generation()
	c.writeBack()

	spans := []engine.Span{engine.AllKeys}
	if listed.complete {
		spans[0] = engine.RecordKeys
		for key := range listed.keys {
			spans = append(spans, engine.SpanOf([]byte(key)))
		}
	}
	for _, span := range spans {
		c.walkSpan(ctx, span, pace, func(op kv.Op, ref blob.Ref) {
			c.noteRef(op.Key)
			found += int64(ref.Size())
			visit(op, ref)
		}, afterStep)
	}
	if ctx.Err() != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.idRefs.complete = false
		return
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.checkpoint.Generation == generation {
		c.valueBytes.Add(found - before)
	}
}

// walkSpan visits every reference that these keys have in the tables throughout. It takes no lock: a
// reference never passes from one field to another, so it cannot hide in the part that has been walked.
func (c *Chain) walkSpan(ctx context.Context, keys engine.Span, pace *pacer.Stream, visit func(kv.Op, blob.Ref), afterStep func()) {
	for next := (kv.Op{Key: keys.From}); next.Key != nil && keys.Has(next.Key) && ctx.Err() == nil; {
		tables, size := c.store.engine.Snapshot(c.id), 0
		endsStep := func(key []byte) bool { return size >= walkStepBytes || bytes.Compare(key, keys.To) >= 0 }
		// Most of the tables are inventories and the like, with many fields and no reference.
		skip := func(key []byte, stored record.Record) bool {
			if endsStep(key) || blob.MayHaveRef(stored) {
				return false
			}
			size += len(stored)
			return true
		}
		stop, err := tables.FieldsExcept(skip, next, func(op kv.Op) bool {
			if endsStep(op.Key) {
				return false
			}
			if size += 2 + len(op.Field) + len(op.Value); blob.IsRef(op.Value) {
				visit(op, op.Value)
			}
			return true
		})
		tables.Close()
		next = c.goOnAfter(err, next, stop)
		afterStep()
		pace.Wait(ctx, size)
	}
}
