package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/sys/wait"
	"github.com/tallow-arcade/picket/internal/tools/scratch"
)

// FollowOptions say what to keep up with.
type FollowOptions struct {
	Options
	// Report is called about once a second, and whenever the state changes.
	Report func(Status)
}

const (
	// roundPause lets changes gather, so that a busy key is copied once for many of them.
	roundPause = 20 * time.Millisecond
	// quietPause is for a fenced source, where each round asks every chain of Picket.
	quietPause = 200 * time.Millisecond
	retryPause = 500 * time.Millisecond
	// confirmEvery is how often a long pass looks at the whole source.
	confirmEvery = 5 * time.Second
	// lastLook is how long a follower that is told to stop may take to find out how things stand.
	lastLook = 8 * time.Second
)

// follower works in rounds. Each takes the names of the keys that have changed, adds some more from the pass
// over all keys if that has not ended, and has the mirror compare them. No key is thus ever in two hands.
type follower struct {
	FollowOptions
	source       *source
	changes      *watch
	fence        *fence
	ledger       *ledger
	saved        *checkpoint // only for its lock and its list
	board        *statusBoard
	picket       *picketReader
	cluster      string // the Picket that the ledger is of
	noteStranger func()
	stop         <-chan struct{}
}

// Follow copies every key, and then every change, until ctx ends. It returns how things stood just after that.
// It rides out trouble in Picket, but any change of the source ends it.
func Follow(ctx context.Context, o FollowOptions) (_ Status, err error) {
	o.setDefaults()
	defer o.replaced.close()
	j := o.job()
	f := &follower{FollowOptions: o, picket: &picketReader{options: o.Picket}, cluster: j.Cluster, stop: ctx.Done()}
	f.noteStranger = sync.OnceFunc(func() {
		o.Notice("Picket has some of the source's keys already. If another import brought them, it may also have keys that the source " +
			"has deleted since. Those cannot be told from Picket's own, and stay.")
	})
	if f.saved, err = lockCheckpoint(o.Dir); err != nil {
		return Status{}, err
	}
	defer f.saved.close()
	if f.ledger, err = openLedger(filepath.Join(o.Dir, "ledger"), fmt.Sprintln(j.Cluster, o.Source.SelectDB, j.Rewrite)); err != nil {
		return Status{}, err
	}
	defer f.ledger.table.Close()
	f.board = startStatusBoard(o.Report, f.saved.list.Name())

	working, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(lastLook, giveUp) })()
	if err = f.run(working); err != nil {
		// The last verdict no longer stands, and the source may have been fenced since.
		f.board.update(func(s *Status) { s.State, s.Unfenced = min(s.State, Following), "" })
	}
	if working.Err() != nil { // Its last look has taken too long.
		err = nil
	}
	return f.board.close(), cmp.Or(err, f.ledger.writeList(f.saved.list))
}

func (f *follower) run(ctx context.Context) (err error) {
	defer f.picket.close()
	if f.source, err = openMarked(ctx, f.Source); err != nil {
		return f.unreachable(err)
	}
	defer f.source.close()
	f.fence = newFence(f.source)
	// The watch comes before any comparison, so that whatever is read too early is heard of.
	if f.changes, err = startWatch(ctx, f.source); err != nil {
		return err
	}
	defer f.changes.close()
	if err := f.askConsent(ctx); err != nil {
		return err
	} else if err := f.checkNames(ctx, f.source); err != nil {
		return err
	} else if err := f.ledger.beginRun(); err != nil {
		return err
	}
	f.warnOfFunctions(ctx, f.source)
	if others := f.source.otherDatabases; len(others) > 0 {
		f.Notice(fmt.Sprintf("Redis also has keys in %s, which are not followed.", strings.Join(others, ", ")))
	}
	for {
		err := f.followOnce(ctx)
		if !errors.Is(err, errTooMany) && !errors.Is(err, errFeedMissed) || f.isStopping() {
			return err
		}
		f.board.update(func(s *Status) { s.State = Comparing })
		f.Notice(fmt.Sprintf("Changes may have been missed: %v. Every key will be compared again.", err))
		wait.Sleep(ctx, retryPause)
	}
}

// openMarked opens a source that can be followed, with a mark in each master's standing.
func openMarked(ctx context.Context, options rueidis.ClientOption) (*source, error) {
	src, err := openSource(ctx, options)
	if err != nil {
		return nil, err
	}
	defer src.close()
	for _, s := range src.shards {
		switch {
		case s.isPicket:
			return nil, refuse("--follow reads Redis and Valkey; to move a Picket, use `picket archive` and `picket restore`, which also bring its request IDs")
		case src.master != "":
			return nil, refuse("it is a replica of %s; give --from the address that your clients write to", src.master)
		case !s.tellsDeadlines:
			return nil, refuse("--follow needs Redis 7.0, since scripts write past min-replicas-to-write before that; " +
				"upgrade it, or stop its writers and leave out --follow")
		}
		if err := s.mark(ctx); err != nil {
			return nil, err
		}
	}
	marked, err := openSource(ctx, options)
	if err == nil && !slices.EqualFunc(src.shards, marked.shards, func(a, b *shard) bool { return a.runID == b.runID && marked.master == "" }) {
		marked.close()
		return nil, errSourceChanged
	}
	return marked, err
}

var errFeedMissed = errors.New("reading Picket's feed")

// isFinal reports whether waiting cannot help.
func isFinal(err error) bool {
	return errors.As(err, new(Refusal)) || errors.Is(err, scratch.ErrFailed)
}

func (f *follower) isStopping() bool {
	select {
	case <-f.stop:
		return true
	default:
		return false
	}
}

// followOnce goes on for as long as it surely hears of every change. It returns nil if it was told to stop.
func (f *follower) followOnce(ctx context.Context) error {
	src := f.source
	s := &stint{follower: f, pass: newPass(src, f.ledger), chores: chores{}}
	s.mirror = &mirror{Options: &f.Options, room: newRoom(f.Parallel), ledger: f.ledger, source: src, pass: s.pass.id, noteStranger: f.noteStranger}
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
	pass   *pass
	mirror *mirror
	chores chores
	// feedMissed is why changes in Picket may have been missed.
	feedMissed error
	// drained is how far the feed's changes have become chores.
	drained                                    []client.Cursor
	lastVerdict, lastIdentified, lastConfirmed time.Time
	// through is when the last round began that left nothing undone. lag is the oldest that has been since the last verdict.
	through time.Time
	lag     time.Duration
}

func (s *stint) round(ctx context.Context) (over bool, _ error) {
	stopping := s.isStopping()
	began := time.Now()
	// The fence comes before the names of the changed keys, so that those include the last write that Redis took.
	unfenced, err := s.fence.gap(ctx)
	if err != nil {
		return false, err
	}
	changed, err := s.changes.take(ctx)
	if err != nil {
		return false, err
	}
	for key := range changed {
		s.chores.add(s.Rewrite, key)
	}
	if s.board.status().State != Stalled {
		keys, err := s.pass.next(ctx, 4*s.Parallel)
		if err != nil {
			return false, err
		}
		for _, key := range keys {
			s.chores.add(s.Rewrite, key)
		}
	} else if len(s.chores) > maxChangedBytes/(4*nameOverhead) {
		return false, errTooMany
	}

	err = s.doChores(ctx, s.pass.isOver() && unfenced == "")
	if isFinal(err) || errors.As(err, new(sourceError)) {
		return false, err
	} else if err != nil {
		s.picket.drop(s.mirror.picket)
		s.board.update(func(s *Status) { s.State, s.Trouble = Stalled, err })
		wait.Sleep(ctx, retryPause)
		return false, ctx.Err()
	}
	if !s.pass.isOver() {
		s.board.update(func(status *Status) { status.State, status.Compared = Comparing, s.pass.scanned })
		if time.Since(s.lastConfirmed) >= confirmEvery {
			err = s.confirm(ctx)
		}
		return stopping, err
	}
	if s.feedMissed != nil { // The pass has ended first, or its own writes could keep outrunning a short feed.
		return false, fmt.Errorf("%w: %w", errFeedMissed, s.feedMissed)
	}
	if len(s.chores) == 0 {
		over = stopping
		if err := s.judge(ctx, began, unfenced, over); err != nil {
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

// confirm fails unless the user's address still leads to the same masters, as they stood, and no replica has taken over.
func (s *stint) confirm(ctx context.Context) error {
	s.lastConfirmed = time.Now()
	addr := s.source.shards[0].addr // Outside a cluster this is the user's. In one, the node that the user gave may be gone.
	now, err := openSourceAt(ctx, s.Source, addr, s.source.nodes[addr])
	if err != nil {
		return s.unreachable(err)
	}
	now.close()
	if now.layout != s.source.layout {
		return errSourceChanged
	}
	return s.fence.checkReplicas(ctx, s.Source)
}

// judge follows a round that has left nothing undone. Picket then has every write from before the round began,
// provided that the masters which were listened to are still the source's.
func (s *stint) judge(ctx context.Context, began time.Time, unfenced string, last bool) (err error) {
	s.lag, s.through = max(s.lag, time.Since(cmp.Or(s.through, began))), began
	if s.verdict(unfenced) == s.board.status().State && !last && time.Since(s.lastVerdict) < reportEvery {
		return nil
	}
	if err := s.confirm(ctx); err != nil {
		return err
	}
	if unfenced == "" { // The round may have been long.
		if unfenced, err = s.fence.gap(ctx); err != nil {
			return err
		}
	}
	if err := cmp.Or(s.ledger.setFeedGap(false), s.ledger.setCursors(s.drained), s.ledger.sync(), s.ledger.writeList(s.saved.list)); err != nil {
		return Refusal{err}
	}
	s.lastVerdict = time.Now()
	s.board.publish(func(status *Status) {
		status.State, status.Through, status.Lag, status.LeftOut = s.verdict(unfenced), began, s.lag, s.ledger.leftOut.Load()
		status.Unfenced = unfenced
	})
	s.lag = 0
	return nil
}

func (s *stint) verdict(unfenced string) State {
	switch {
	case unfenced != "":
		return Following
	case s.ledger.leftOut.Load() > 0:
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
