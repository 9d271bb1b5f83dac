package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/sys/wait"
	"github.com/tallow-arcade/picket/internal/tools/scratch"
)

// FollowOptions say what to keep up with.
type FollowOptions struct {
	Options
	// Quiet is how long the source must have had no write, for it to be safe to switch.
	Quiet time.Duration
	// UnusedReplicas have left the source, and take no client's writes.
	UnusedReplicas []string
	// Report is called about once a second, and whenever the state changes.
	Report func(Status)
}

const (
	// roundPause lets changes gather, so that a busy key is copied once for many of them.
	roundPause = 20 * time.Millisecond
	// quietPause is for a quiet source, where each round asks every chain of Picket.
	quietPause = 200 * time.Millisecond
	retryPause = 500 * time.Millisecond
	// confirmEvery keeps the record of the source and its replicas fresh amid a long pass.
	confirmEvery = 5 * time.Second
	// lastLook is how long a follower that is told to stop may take to find out how things stand, beyond Quiet.
	lastLook = 5 * time.Second
)

// follower works in rounds. Each takes the names of the keys that have changed, adds some more from the pass
// over all keys if that has not ended, and has the mirror compare them. No key is thus ever in two hands.
type follower struct {
	FollowOptions
	origin       *origin
	ledger       *ledger
	saved        *checkpoint // only for its lock and its list
	board        *statusBoard
	picket       *picketReader
	cluster      string // the Picket that the ledger is of
	noteStranger func()

	stop      <-chan struct{}
	stoppedAt time.Time
	hasBegun  bool
}

// Follow copies every key, and then every change, until ctx ends. It returns how things stood just after that.
// Once it has begun, it rides out any trouble on either side.
func Follow(ctx context.Context, o FollowOptions) (_ Status, err error) {
	o.setDefaults()
	j, err := o.job(ctx)
	if err != nil {
		return Status{}, err
	}
	f := &follower{FollowOptions: o, picket: &picketReader{options: o.Picket}, cluster: j.Cluster, stop: ctx.Done()}
	f.noteStranger = sync.OnceFunc(func() {
		o.Notice("Picket has some of the source's keys already. If another import brought them, it may also have keys that the source " +
			"has deleted since. Those cannot be told from Picket's own, and stay.")
	})
	if f.saved, err = lockCheckpoint(o.Dir); err != nil {
		return Status{}, err
	}
	defer f.saved.close()
	if f.origin, err = loadOrigin(filepath.Join(o.Dir, "source.json"), o.Source); err != nil {
		return Status{}, err
	}
	f.origin.unused = o.UnusedReplicas
	if f.ledger, err = openLedger(filepath.Join(o.Dir, "ledger"), fmt.Sprintln(j.Cluster, o.Source.SelectDB, j.Rewrite)); err != nil {
		return Status{}, err
	}
	defer f.ledger.table.Close()
	f.board = startStatusBoard(o.Report, f.saved.list.Name())

	working, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(o.Quiet+lastLook, giveUp) })()
	err = f.keepFollowing(working)
	return f.board.close(), cmp.Or(err, f.ledger.writeList(f.saved.list))
}

func (f *follower) keepFollowing(ctx context.Context) error {
	defer f.picket.close()
	for {
		err := f.followOnce(ctx)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil { // Its last look has taken too long.
			f.board.update(func(s *Status) { s.State = min(s.State, Following) })
			return nil
		}
		wasListening := f.board.status().State != Unheard
		f.board.update(func(s *Status) { s.State, s.Trouble = Unheard, err })
		if isFinal(err) || !f.hasBegun {
			return err
		} else if f.isStopping() {
			return nil
		} else if wasListening {
			f.Notice(fmt.Sprintf("Changes may have been missed: %v. Every key will be compared again, deletions included.", err))
		}
		wait.Sleep(ctx, retryPause)
	}
}

// isFinal reports whether waiting cannot help.
func isFinal(err error) bool {
	return errors.As(err, new(Refusal)) || errors.Is(err, scratch.ErrFailed)
}

func (f *follower) isStopping() bool {
	select {
	case <-f.stop:
		if f.stoppedAt.IsZero() {
			f.stoppedAt = time.Now()
		}
		return true
	default:
		return false
	}
}

// followOnce goes on for as long as it surely hears of every change. It returns nil if it was told to stop.
func (f *follower) followOnce(ctx context.Context) error {
	src, err := f.origin.open(ctx)
	if err != nil {
		return f.unreachable(err)
	}
	defer src.close()
	if err := f.prove(ctx, src); err != nil {
		return err
	}
	if err := f.origin.accept(ctx, src); err != nil {
		return err
	}
	if !f.hasBegun {
		if err := f.checkNames(ctx, src); err != nil {
			return err
		}
		f.warnOfFunctions(ctx, src)
		if len(src.otherDatabases) > 0 {
			f.Notice(fmt.Sprintf("Redis also has keys in %s, which are not followed. If their writers will not stop, give --other-writers.",
				strings.Join(src.otherDatabases, ", ")))
		}
	}
	// The watch comes before the pass, so that whatever the pass reads too early is heard of.
	changes, err := startWatch(ctx, src)
	if err != nil {
		return err
	}
	defer changes.close()
	if err := f.origin.putSeals(ctx, src); err != nil {
		return err
	}
	writes, err := src.countWrites(ctx)
	if err != nil {
		return err
	}
	f.hasBegun = true
	s := &stint{follower: f, changes: changes, pass: newPass(src, f.ledger), chores: chores{}, firstWrites: writes, writes: writes, lastWrite: time.Now()}
	s.mirror = &mirror{Options: &f.Options, room: newRoom(f.Parallel), ledger: f.ledger, origin: f.origin, source: src, pass: s.pass.id, noteStranger: f.noteStranger}
	f.board.update(func(s *Status) { s.State, s.Compared, s.Total = Comparing, 0, src.keys })
	defer func() {
		if s.mirror.touches != nil {
			s.mirror.touches.close()
		}
	}()
	for {
		if over, err := s.round(ctx); over || err != nil {
			return err
		}
	}
}

// stint is a time in which the follower hears of every change.
type stint struct {
	*follower
	changes *watch
	pass    *pass
	mirror  *mirror
	chores  chores
	// feedMissed is why changes in Picket may have been missed.
	feedMissed error
	// drained is how far the feed's changes have become chores.
	drained []client.Cursor
	// These are the source's first and last counts of its writes.
	firstWrites, writes int64
	// lastWrite is no earlier than the last write that has been heard of.
	lastWrite                                               time.Time
	lastVerdict, lastIdentified, lastCounted, lastConfirmed time.Time
	// through is when the last round began that left nothing undone. lag is the oldest that has been since the last verdict.
	through time.Time
	lag     time.Duration
}

func (s *stint) round(ctx context.Context) (over bool, _ error) {
	stopping := s.isStopping()
	began := time.Now()
	changed, err := s.changes.take(ctx)
	if err != nil {
		return false, err
	}
	heard := time.Now()
	for key := range changed {
		s.chores.add(s.Rewrite, key, true)
	}
	if s.board.status().State != Stalled {
		keys, err := s.pass.next(ctx, 4*s.Parallel)
		if err != nil {
			return false, err
		}
		for _, key := range keys {
			s.chores.add(s.Rewrite, key, false)
		}
	} else if len(s.chores) > maxChangedBytes/(4*nameOverhead) {
		return false, errTooMany
	}

	err = s.doChores(ctx, s.pass.isOver() && began.Sub(s.lastWrite) >= s.Quiet)
	if s.mirror.sawWrite.Swap(false) {
		s.lastWrite = heard
	}
	if isFinal(err) || errors.As(err, new(sourceError)) {
		return false, err
	} else if err != nil {
		s.picket.drop(s.mirror.picket)
		s.board.update(func(s *Status) { s.State, s.Trouble = Stalled, err })
		wait.Sleep(ctx, retryPause)
		return false, ctx.Err()
	}
	if err := s.countWrites(ctx, began); err != nil {
		return false, err
	}
	if !s.pass.isOver() {
		s.board.update(func(status *Status) { status.State, status.Compared = Comparing, s.pass.scanned })
		if time.Since(s.lastConfirmed) >= confirmEvery {
			err = s.confirm(ctx)
		}
		return stopping, err
	}
	if s.feedMissed != nil { // The pass has ended first, or its own writes could keep outrunning a short feed.
		return false, fmt.Errorf("reading Picket's feed: %w", s.feedMissed)
	}
	if len(s.chores) == 0 {
		over = stopping && (began.Sub(s.lastWrite) >= s.Quiet || began.Sub(s.stoppedAt) >= s.Quiet+time.Second)
		if err := s.judge(ctx, began, over); err != nil {
			return false, err
		}
	}
	pause := roundPause
	if s.board.status().State >= Incomplete {
		pause = quietPause
	}
	wait.Sleep(ctx, pause)
	return over, nil
}

// countWrites asks the source before any round is taken for quiet, and otherwise now and then.
func (s *stint) countWrites(ctx context.Context, began time.Time) error {
	if began.Sub(s.lastWrite) < s.Quiet && time.Since(s.lastCounted) < quietPause {
		return nil
	}
	writes, err := s.mirror.source.countWrites(ctx)
	if err != nil {
		return err
	}
	s.lastCounted = time.Now()
	if writes != s.writes && !s.OtherWriters {
		s.writes, s.lastWrite = writes, s.lastCounted
	}
	if writes != s.firstWrites && s.mirror.sawChange.Load() {
		delete(s.origin.last.Replicas, earlierReplica)
	}
	return nil
}

func (s *stint) confirm(ctx context.Context) error {
	s.lastConfirmed = time.Now()
	return s.origin.confirm(ctx, s.mirror.source)
}

// judge follows a round that has left nothing undone. Picket then has every write from before the round began,
// provided that the masters which were listened to are still the source's.
func (s *stint) judge(ctx context.Context, began time.Time, last bool) error {
	s.mirror.hasMetAll = true
	s.lag, s.through = max(s.lag, time.Since(cmp.Or(s.through, began))), began
	if s.verdict(began) == s.board.status().State && !last && time.Since(s.lastVerdict) < reportEvery {
		return nil
	}
	if err := s.confirm(ctx); err != nil {
		return err
	}
	if err := cmp.Or(s.ledger.setFeedGap(false), s.ledger.setCursors(s.drained), s.ledger.sync(), s.ledger.writeList(s.saved.list)); err != nil {
		return Refusal{err}
	}
	s.lastVerdict = time.Now()
	s.board.publish(func(status *Status) {
		status.State, status.Through, status.Lag, status.LeftOut = s.verdict(began), began, s.lag, s.ledger.leftOut.Load()
		status.QuietFor, status.Doubted = began.Sub(s.lastWrite), s.origin.last.doubted
	})
	s.lag = 0
	return nil
}

func (s *stint) verdict(began time.Time) State {
	switch {
	case began.Sub(s.lastWrite) < s.Quiet:
		return Following
	case s.ledger.leftOut.Load() > 0 || len(s.origin.last.doubted) > 0:
		return Incomplete
	}
	return Safe
}

func (s *stint) doChores(ctx context.Context, mayBeSafe bool) error {
	picket, err := s.picket.node(ctx)
	if err != nil {
		return err
	}
	s.mirror.picket = picket
	if time.Since(s.lastIdentified) >= reportEvery {
		if cluster, err := picket.askCluster(ctx); err != nil {
			return err
		} else if cluster != "" && cluster != s.cluster {
			return refuse("another Picket cluster now answers at %s; to fill that one, use another --dir", picket.addr)
		}
		s.lastIdentified = time.Now()
	}
	if err := s.addTouched(ctx, mayBeSafe); err != nil {
		return err
	}
	return s.mirror.do(ctx, s.chores)
}

// addTouched adds a chore for each of the ledger's keys that has changed in Picket. Its first call comes before any key is compared.
func (s *stint) addTouched(ctx context.Context, upToNow bool) (err error) {
	if s.mirror.touches == nil {
		s.mirror.touches, err = startTouches(ctx, s.Target, s.ledger)
	}
	if err == nil && upToNow {
		err = s.mirror.touches.catchUp(ctx)
	}
	if err != nil {
		return err
	}
	var names map[string]struct{}
	s.drained = s.mirror.touches.cursors()
	names, s.feedMissed = s.mirror.touches.drain()
	if s.feedMissed != nil {
		if err := cmp.Or(s.ledger.setFeedGap(true), s.ledger.setCursors(nil)); err != nil {
			return Refusal{err}
		}
	}
	for name := range names {
		if r, err := s.ledger.get(name); err != nil {
			return Refusal{err}
		} else if r.exists && s.chores[name] == nil {
			s.chores[name] = &chore{name: name, from: []string{r.from}, onlyLook: true}
		}
	}
	return nil
}
