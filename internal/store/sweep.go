package store

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/pacer"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// A value that is overwritten or deleted stays in its blob file, and nothing notes that: it would take a
// read for each write. Instead a sweep walks through the tables, which are small beside the values, and
// counts what is still referred to. It then moves the values out of the files with the least of that.
// While new values keep coming, the walk that moves also counts for the next sweep, and is spread
// over the time until that is due. So one follows another, and the disk sees a steady load.
const (
	// A sweep leaves at most this share of the files as garbage. The more it leaves, the emptier are the files
	// that it takes: at a quarter it moves 1.3 bytes for each new one, and at two fifths 0.6. See allowedGarbage.
	maxGarbage          = 1.0 / 4
	maxGarbageWithRoom  = 2.0 / 5
	maxGarbageAfterDrop = 1.0 / 8
	maxGarbageWhenFull  = 1.0 / 32
	// In bytes a second: how fast the tables are walked, and values are moved when no new ones press.
	walkRate    = 128 << 20
	minMoveRate = 16 << 20
)

// census is what a walk found of the files that were finished when it began. They only get emptier, so it errs on the safe side as it ages.
type census struct{ sizes, live map[blob.FileID]int64 }

// sweepPlan is how one sweep goes about its work.
type sweepPlan struct {
	recent  bool                  // the last sweep's census will do
	garbage float64               // the share that it may leave
	maxMove int64                 // bounds the room that it takes before it frees any
	only    map[blob.FileID]int64 // if set, it takes no other files
	walk    *pacer.Stream
	// moveRate is given how many bytes the sweep has to move in all.
	moveRate func(total int64) pacer.Rate
}

// growthPerSweep is how many bytes of new values make a sweep due.
func (s *Store) growthPerSweep() int64 { return max(s.blobs.Size()/20, s.opts.LogBytes/4) }

// sweepWhenDue runs until ctx ends. Deletes make garbage too, so it also sweeps while the files
// do not grow: seldom enough to cost next to nothing, unless the disk is nearly full.
func (s *Store) sweepWhenDue(ctx context.Context) {
	last, walk, putBefore := time.Now(), time.Duration(0), s.newValueBytes()
	for wait.Sleep(ctx, wait.Round(250*time.Millisecond)) {
		since, grown := time.Since(last), s.newValueBytes()-putBefore
		rested := since > 25*walk+10*time.Second || s.NearlyFull() && since > time.Second
		// A node often loses replicas because its disk is filling, so their room must come back soon.
		dropped := s.replacedValues.Load() > s.blobs.Size()/16 && since > walk+time.Second
		if due := grown > s.growthPerSweep() || dropped || rested && s.changedSinceSweep.Load(); due && !s.loading.Load() {
			last, putBefore = time.Now(), s.newValueBytes()
			plan := s.planSweep(float64(grown) / since.Seconds())
			plan.recent = grown > s.growthPerSweep() && !s.NearlyFull()
			if dropped {
				s.replacedValues.Store(0)
				plan.recent, plan.garbage = false, min(plan.garbage, maxGarbageAfterDrop)
			}
			walk = cmp.Or(s.sweep(ctx, plan), walk)
		}
		s.removeRetired()
	}
}

// newValueBytes counts what has gone to blob files since Open, but for what sweeps have moved.
func (s *Store) newValueBytes() int64 { return s.blobs.BytesPut() - s.movedBytes.Load() }

// planSweep paces a sweep to end before the next is due, if new values go on arriving at so many bytes a second.
// Once it is overdue, its rate grows with the square of its lateness, which outweighs the pacer's holding it back.
func (s *Store) planSweep(arrivalRate float64) sweepPlan {
	growth, putBefore := float64(s.growthPerSweep()), s.newValueBytes()
	urgency := func() float64 {
		lateness := max(float64(s.newValueBytes()-putBefore)/growth, 1)
		if s.NearlyFull() {
			lateness++
		}
		return lateness * lateness
	}
	plan := sweepPlan{
		garbage: allowedGarbage(s.blobs.Size(), s.Space()),
		maxMove: min(4*int64(growth), s.Space().Free/4),
		walk:    s.pacer.Stream(func() float64 { return walkRate * urgency() }),
		moveRate: func(total int64) pacer.Rate {
			const headroom = 1.15 // for the flush at the end
			return func() float64 { return max(minMoveRate, headroom*float64(total)*arrivalRate/growth) * urgency() }
		},
	}
	if space := s.Space(); s.blobs.Pinned() { // Its moves free nothing for now, so they may not eat far into the reserve.
		plan.maxMove = min(plan.maxMove, max(space.Free-space.Reserve/4*3, 0))
	}
	if s.NearlyFull() {
		plan.garbage = maxGarbageWhenFull
		s.blobs.Finish()
	}
	return plan
}

// allowedGarbage spends room that nothing else wants on fewer writes: garbage may take a sixth of what is free.
// So the share falls gradually as the disk fills, and no sweep has to catch up all at once.
// It never takes over half of the room beyond the reserve, or writes would be refused with a quarter of the disk unused.
func allowedGarbage(blobBytes int64, space Space) float64 {
	share := func(bytes int64) float64 { return float64(bytes) / float64(blobBytes+1) }
	return min(max(share(space.Free/6), maxGarbage), maxGarbageWithRoom, max(share((space.Free-space.Reserve)/2), maxGarbageWhenFull))
}

// sweep frees the space of garbage. It returns how long it took to find that, if it had to look.
func (s *Store) sweep(ctx context.Context, plan sweepPlan) (walk time.Duration) {
	s.sweeping.Lock()
	defer s.sweeping.Unlock()
	s.changedSinceSweep.Store(false)
	if s.blobs.Size() == 0 {
		return 0
	}
	victims, toMove, enough := chooseVictims(s.census, plan)
	if !plan.recent || toMove == 0 {
		began := time.Now()
		s.census.sizes = s.blobs.Finished()
		s.census.live = s.countLive(ctx, s.allChains(), plan.walk) // Chains that are added later have their values in other files.
		if len(s.census.live) == 0 && s.blobs.Finish() {           // Even the newest file is all garbage.
			s.changedSinceSweep.Store(true)
		}
		walk = time.Since(began)
		victims, toMove, enough = chooseVictims(s.census, plan)
	}
	if !enough || plan.recent {
		s.changedSinceSweep.Store(true)
	}
	if s.census = (census{}); toMove > 0 {
		moves, next := s.pacer.Stream(plan.moveRate(toMove)), census{s.blobs.Finished(), map[blob.FileID]int64{}}
		for _, c := range s.allChains() {
			c.moveValues(ctx, victims, next.live, plan.walk, moves)
		}
		maps.DeleteFunc(next.sizes, func(id blob.FileID, _ int64) bool { return victims[id] })
		s.census = next
	}
	if len(victims) == 0 || ctx.Err() != nil {
		return walk
	}
	// No crash may bring back a reference to a victim. The tables have dropped them all, each chain's during a walk.
	if s.engine.FlushAtPace(ctx) {
		s.blobs.Retire(victims)
		s.blobs.RemoveRetired()
	}
	return walk
}

func (s *Store) removeRetired() {
	s.sweeping.Lock()
	defer s.sweeping.Unlock()
	s.blobs.RemoveRetired()
}

// countLive returns how many bytes of each file are referred to. The caller holds sweeping.
func (s *Store) countLive(ctx context.Context, chains []*Chain, walk *pacer.Stream) map[blob.FileID]int64 {
	live := map[blob.FileID]int64{}
	for _, c := range chains {
		c.walkRefs(ctx, walk, func(op kv.Op, ref blob.Ref) {
			if !s.blobs.Has(ref.File()) {
				c.readValue(nil, op.Key, op.Field, ref) // which has it mended
			}
			live[ref.File()] += int64(ref.Size())
		}, func() {})
	}
	if ctx.Err() == nil {
		s.blobs.ForgetLost(live)
	}
	return live
}

// chooseVictims picks the emptiest files, until what is left has little enough garbage, or the plan allows no more moves.
func chooseVictims(files census, plan sweepPlan) (victims map[blob.FileID]bool, toMove int64, enough bool) {
	sizes, live := maps.Clone(files.sizes), files.live
	maps.DeleteFunc(sizes, func(id blob.FileID, _ int64) bool { _, named := plan.only[id]; return plan.only != nil && !named })
	var total, garbage int64
	for id, size := range sizes {
		total, garbage = total+size, garbage+size-live[id]
	}
	share := func(id blob.FileID) float64 { return float64(live[id]) / float64(sizes[id]+1) }
	victims = map[blob.FileID]bool{}
	for _, id := range slices.SortedFunc(maps.Keys(sizes), func(a, b blob.FileID) int { return cmp.Compare(share(a), share(b)) }) {
		if live[id] > 0 && float64(garbage) <= plan.garbage*float64(total) {
			break
		} else if live[id] > 0 && toMove+live[id] > plan.maxMove {
			return victims, toMove, false
		}
		victims[id], toMove = true, toMove+live[id]
		total, garbage = total-(sizes[id]-live[id]), garbage-(sizes[id]-live[id])
	}
	return victims, toMove, true
}

// moveValues adds the chain's values to live, copies them out of some files, and leaves the tables with no reference to those.
// A file stays, and is taken out of from, while it has a value that is yet to be mended.
func (c *Chain) moveValues(ctx context.Context, from map[blob.FileID]bool, live map[blob.FileID]int64, walk, moves *pacer.Stream) {
	var step []kv.Op
	c.walkRefs(ctx, walk, func(op kv.Op, ref blob.Ref) {
		if live[ref.File()] += int64(ref.Size()); from[ref.File()] {
			step = append(step, kv.Op{Key: bytes.Clone(op.Key), Field: bytes.Clone(op.Field), Value: bytes.Clone(ref)})
		}
	}, func() {
		for _, op := range step {
			if moves.Wait(ctx, blob.Ref(op.Value).Size()) == nil && !c.moveValue(op.Key, op.Field, op.Value) {
				delete(from, blob.Ref(op.Value).File())
			}
		}
		step = step[:0]
		c.maybeWriteBack()
	})
	c.writeBack()
}

// moveValue copies a value to the newest file, and reports whether it could.
func (c *Chain) moveValue(key, field []byte, ref blob.Ref) bool {
	value := make([]byte, ref.Size())
	return c.readValue(value, key, field, ref) == nil && c.replaceValue(key, field, ref, value)
}

// replaceValue stores a value anew, unless its field has changed. It reports false if damage hides that. The new
// reference is a change like those of an entry, and reaches the tables in the same way.
// All reading is done with no lock held, and done again if the tables have changed meanwhile.
func (c *Chain) replaceValue(key, field []byte, ref blob.Ref, value []byte) bool {
	for settled := false; !settled; {
		epoch := c.settledEpoch()
		r := c.Read()
		r.sweeping = true
		stored, _ := r.stored(key, field)
		current, damage := bytes.Equal(stored, ref), r.Err()
		if r.Close(); damage != nil {
			return false
		}
		settled = c.inEpoch(epoch, func() {
			// Any change since the reading is an active one. A whole record also has the fields that have not changed.
			newer := c.activeDeltaOf(key)
			if f, found := newer.Find(field); current && (found && bytes.Equal(f.Value, ref) || !found && !newer.IsWhole()) {
				c.store.movedBytes.Add(int64(len(value)))
				c.applyTo(key, record.NewDelta().Add(field, c.store.blobs.Put(value)), new(scratch))
			}
		})
	}
	return true
}

// settledEpoch returns the epoch at a moment when no write-back or Install is under way.
func (c *Chain) settledEpoch() uint64 {
	c.writing.Lock()
	defer c.writing.Unlock()
	return c.epoch
}

// inEpoch calls change under the chain's locks, and reports true, unless the epoch has ended.
func (c *Chain) inEpoch(epoch uint64, change func()) bool {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.epoch == epoch {
		change()
	}
	return c.epoch == epoch
}
