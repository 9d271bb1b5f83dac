package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// purgePoll is how often a purge looks again at what it is waiting for.
const purgePoll = 200 * time.Millisecond

var (
	errNoRoomToPurge  = errors.New("it could not rewrite its blob files, for lack of room or because of damage")
	errDamagedInPurge = errors.New("it has met damage, and cannot rewrite that part of its files until it is mended")
)

// Purge rewrites the store's files without what had been deleted or overwritten when it was called. Left to
// itself, the store drops such data only when it needs the room, which may be never. The feed keeps to its own limits.
//
// It waits for the snapshots that are under way, since they may still show that data.
func (s *Store) Purge(ctx context.Context) error {
	s.purging.Lock()
	defer s.purging.Unlock()
	s.space.inPurge.Store(true)
	defer s.space.inPurge.Store(false)
	damage := s.Damage()
	if len(damage.Chains) > 0 {
		return errDamagedInPurge
	}
	covered := s.appliedNow()
	oldLog, purged := s.log.Cut()
	defer purged()
	s.writeBackAll()
	s.blobs.Finish()
	oldBlobs := s.blobs.Sizes()
	if err := s.AwaitSnapshots(ctx); err != nil {
		return err
	}
	if err := s.purgeBlobs(ctx, oldBlobs); err != nil {
		return err
	}
	if err := s.engine.PurgeIDs(ctx); err != nil {
		return err
	}
	s.engine.Purge(ctx)
	for _, dir := range []string{blobDir, stateDir} { // A power cut must not bring back what has been removed.
		if err := disk.SyncDir(s.opts.FS, s.opts.path(dataDir, dir)); err != nil {
			return err
		}
	}
	if err := disk.WriteTwice(s.opts.FS, s.opts.path(purgedFile), covered); err != nil {
		return err
	}
	// The log comes last, so that a replica which is only just behind still finds what it lacks.
	for !s.log.Purge(oldLog) && wait.Sleep(ctx, purgePoll) {
	}
	s.shrinking.Await(ctx) // A removed file can be read for as long as it is open.
	if !maps.Equal(s.Damage().Found, damage.Found) {
		return errDamagedInPurge
	}
	for _, dir := range s.opts.damagedDirs() {
		if aside, _ := s.opts.FS.List(dir); len(aside) > 0 {
			return fmt.Errorf("%s has data that was set aside; delete it once every chain is whole", dir)
		}
	}
	if len(s.Aside()) > 0 {
		return fmt.Errorf("%s has writes that were set aside; delete it once you have dealt with them", s.opts.path(asideDir))
	}
	return ctx.Err()
}

// purgeBlobs removes those of the files that have any garbage.
func (s *Store) purgeBlobs(ctx context.Context, files map[blob.FileID]int64) error {
	if err := s.awaitFinished(ctx, files); err != nil {
		return err
	}
	s.sweeping.Lock()
	live := s.countLive(ctx, s.allChains(), s.planSweep(0).walk)
	s.sweeping.Unlock()
	maps.DeleteFunc(files, func(id blob.FileID, size int64) bool { return live[id] == size })
	for len(files) > 0 {
		plan, before := s.planSweep(0), len(files)
		plan.garbage, plan.maxMove, plan.only = 0, s.Space().Free/4, files
		s.sweep(ctx, plan)
		if err := s.awaitFinished(ctx, files); err != nil {
			return err
		} else if len(files) == before {
			return errNoRoomToPurge
		}
	}
	return ctx.Err()
}

// awaitFinished drops from the files those that have been removed, and waits until a sweep could take any of the rest.
// It cannot while a copy is being received into one, or a reader pins one that has been retired.
func (s *Store) awaitFinished(ctx context.Context, files map[blob.FileID]int64) error {
	for pause := time.Duration(0); wait.Sleep(ctx, pause); pause = purgePoll {
		s.removeRetired()
		maps.DeleteFunc(files, func(id blob.FileID, _ int64) bool { return !s.blobs.Has(id) })
		finished := s.blobs.Finished()
		if !slices.ContainsFunc(slices.Collect(maps.Keys(files)), func(id blob.FileID) bool { _, ok := finished[id]; return !ok }) {
			break
		}
	}
	return ctx.Err()
}

// AwaitSnapshots waits for those that are being sent or received now to be closed, installed or discarded.
func (s *Store) AwaitSnapshots(ctx context.Context) error {
	for _, closed := range s.openPins() {
		select {
		case <-closed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// notePin returns what to call once a pinned state has been closed, or a received one has been used up.
func (s *Store) notePin() (unpin func()) {
	closed := make(chan struct{})
	s.pins.Store(closed, true)
	return sync.OnceFunc(func() {
		s.pins.Delete(closed)
		close(closed)
	})
}

func (s *Store) openPins() (open []chan struct{}) {
	for closed := range maps.Collect(s.pins.Range) {
		open = append(open, closed.(chan struct{}))
	}
	return open
}
