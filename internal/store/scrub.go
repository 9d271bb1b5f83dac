package store

import (
	"context"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/engine"
	"github.com/tallow-arcade/picket/internal/store/pacer"
)

// scrubRate is how many bytes a second a store's scrubs read together.
const scrubRate = 32 << 20

// scrubWhenDue scrubs after any damage has been found, until ctx ends.
func (s *Store) scrubWhenDue(ctx context.Context) {
	for {
		select {
		case <-s.damage.scrubber:
			s.scrub(ctx, s.scrubs)
		case <-ctx.Done():
			return
		}
	}
}

// scrub reads every block of the tables and every value, so that damage is found while its good copies last.
func (s *Store) scrub(ctx context.Context, pace *pacer.Stream) {
	began := time.Now()
	s.engine.CheckTables(ctx, func(bytes int) { pace.Wait(ctx, bytes) })
	for _, c := range s.allChains() {
		c.checkValues(ctx, pace)
	}
	if ctx.Err() == nil {
		if s.damage.unlocated.Swap(false) {
			s.damage.mender.Wake()
		}
		s.opts.Logger.Info("scrubbed the data", "took", time.Since(began))
	}
}

func (c *Chain) checkValues(ctx context.Context, pace *pacer.Stream) {
	c.writeBack()
	var step []badValue // that may be
	c.walkSpan(ctx, engine.AllKeys, pace, func(op kv.Op, ref blob.Ref) {
		step = append(step, newBadValue(op.Key, op.Field, ref))
	}, func() {
		for _, v := range step {
			if pace.Wait(ctx, v.ref.Size()) == nil && !c.isReadable(v.ref) {
				c.readField(v.key, v.field) // A sweep may have moved it since. If not, this has it mended.
			}
		}
		step = step[:0]
	})
}

func (c *Chain) isReadable(ref blob.Ref) bool {
	defer c.store.blobs.Pin(int(c.id)).Release()
	return c.store.blobs.Read(make([]byte, ref.Size()), ref) == nil
}
