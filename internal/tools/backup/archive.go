package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"gocloud.dev/gcerrors"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// An archive is a backup that goes on: each further cut adds the changes since the last.

// Cut lists those changes. It is written after them, so a cut that is there is whole.
type Cut struct {
	// The cut has every write that was acknowledged before Began, and none that was sent after At.
	Began   time.Time               `json:"began,omitzero"`
	At      time.Time               `json:"at"`
	Changes map[view.ChainID][]File `json:"changes"`
	// Snapshots take the place of all the earlier files of some chains, whose feeds had lost entries. One with no content is of a chain that has gone.
	Snapshots map[view.ChainID]File `json:"snapshots,omitempty"`
	// Skew is as in a Manifest.
	Skew time.Duration `json:"skew,omitempty"`
	// Layout is as in a Manifest.
	Layout view.Layout `json:"layout,omitempty"`
	// RequiredFormat is the cluster's, which may have been upgraded since the backup.
	RequiredFormat format.Level `json:"required_format"`
	// NextRound is the first of the recent changes that the cut may lack. Earlier releases do not say, and count no rounds.
	NextRound int64 `json:"next_round,omitempty"`
}

// Stored is the size of the changes.
func (c Cut) Stored() (total int64) {
	for _, file := range c.Snapshots {
		total += file.Stored
	}
	for _, files := range c.Changes {
		for _, file := range files {
			total += file.Stored
		}
	}
	return total
}

func (c Cut) equal(other Cut) bool {
	return c.At.Equal(other.At) && maps.EqualFunc(c.Changes, other.Changes, slices.Equal)
}

const cutsFolder = "cuts/"

// cutName counts from 1, and the backup's own cut is in its manifest.
func cutName(number int64) string { return fmt.Sprintf("%s%010d.json", cutsFolder, number) }

// eachCut passes use the archive's cuts in order, until it returns false.
func (s *storage) eachCut(ctx context.Context, use func(Cut) (more bool, err error)) error {
	cuts, err := s.countCuts(ctx)
	if err != nil {
		return err
	}
	for number := int64(1); number <= cuts; number++ {
		var cut Cut
		if err := s.getJSON(ctx, cutName(number), &cut); gcerrors.Code(err) == gcerrors.NotFound {
			return fmt.Errorf("the archive is damaged: it lacks %s", cutName(number))
		} else if err != nil {
			return err
		}
		if more, err := use(cut); err != nil || !more {
			return err
		}
	}
	return nil
}

// extend makes the manifest that of a backup at the next cut.
func (m *Manifest) extend(cut Cut) error {
	for id, file := range cut.Snapshots {
		m.widen(int(id) + 1)
		m.Chains[id] = ChainFiles{File: file}
	}
	for id, files := range cut.Changes {
		m.widen(int(id) + 1)
		for _, file := range files {
			if file.From != m.Chains[id].end() {
				return fmt.Errorf("the archive is damaged: its cut at %s does not continue chain %d", formatTime(cut.At), id)
			}
			m.Chains[id].Changes = append(m.Chains[id].Changes, file)
		}
	}
	if m.Layout = cut.Layout; !isWhole(m.layout(), len(m.Chains)) {
		return fmt.Errorf("the archive is damaged: its cut at %s does not give every slot to one chain", formatTime(cut.At))
	}
	m.Began = cmp.Or(cut.Began, m.Began) // An earlier release's cut does not say.
	m.CutAt, m.Skew, m.Settings.RequiredFormat = cut.At, cut.Skew, max(m.Settings.RequiredFormat, cut.RequiredFormat)
	return nil
}

func formatTime(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

// Archiving says how often to cut, and whom to tell.
type Archiving struct {
	Every time.Duration
	// RecentEvery is how often the changes since the last cut are stored (B5); 0 for never.
	RecentEvery time.Duration
	// Began gets the backup, as far as it has been archived.
	Began  func(*Manifest)
	Added  func(Cut)
	Missed func(error)
}

// Archive adds cuts to the backup at a location until ctx ends, and first takes that backup if there is none.
// It waits out any outage, and fails only if the archive can never go on.
func Archive(ctx context.Context, options Options, location string, a Archiving) error {
	s, err := openStorage(ctx, location, true)
	if err != nil {
		return err
	}
	defer s.Close()
	s.giveUpAfter(archivingSilence)
	free, err := s.isFree(ctx)
	if err == nil && free {
		_, err = take(ctx, options, location, true)
	}
	if err != nil {
		return err
	}
	c, err := connect(ctx, options)
	if err != nil {
		return err
	}
	defer c.close()
	c.lasting = true
	m, err := s.manifest(ctx)
	if err != nil {
		return err
	}
	s.begun = true
	switch {
	case m.CutAt.IsZero() || len(m.Missing()) > 0:
		return errors.New("that backup is partial or of an earlier release, so no archive can go on from it; choose a new folder")
	case m.Settings.Cluster != c.settings.Cluster:
		return errors.New("that backup is of another cluster; choose a new folder")
	case m.misreads(c.settings):
		return errUnlistedMove
	case m.Encrypted != (len(c.Recipients) > 0):
		return errors.New("give --encrypt-to if that backup was encrypted, and only then")
	case slices.ContainsFunc(m.Keys, func(key string) bool { return !slices.Contains(keyNames(c.Recipients), key) }):
		return errors.New("--encrypt-to lacks a key to which that backup is encrypted, and which could then no longer restore it; to change keys, choose a new folder")
	}
	var cuts, nextRound int64
	var last Cut
	own, left := &ownership{storage: s, id: m.ID(), began: m.Began}, s.findLeftovers(ctx, m)
	err = s.eachCut(ctx, func(cut Cut) (bool, error) {
		cuts, nextRound, last = cuts+1, cut.NextRound, cut
		left.spare(cut)
		return true, m.extend(cut)
	})
	if err != nil {
		return err
	}
	if len(left) > 0 {
		s.deleteLeftovers(ctx, left)
	}
	own.end.Store(&numberedCut{last, cuts})
	a.Began(m)

	r := &archiver{Archiving: a, own: own, cuts: cuts, follower: newFollower(c, s)}
	for id, files := range m.Chains {
		if len(files.files()) > 0 || files.Retired || files.wasDropped() {
			r.add(view.ChainID(id), &followed{ChainFiles: ChainFiles{File: File{Position: files.end()}, Retired: files.Retired},
				tenure: m.tenureOf(view.ChainID(id)), dropped: files.wasDropped()})
		}
	}
	r.atCut = r.follower.state()
	if r.tailer, err = newTailer(ctx, c, own, r.ends(), nextRound); err != nil {
		return err
	}
	if err = s.expectCount(ctx, m, cuts, nextRound); err == nil {
		err = s.count(ctx, "", cuts, cuts)
	}
	if err != nil && !errors.Is(err, errUncounted) { // Only a new cut makes up for those that may be lost, and it is then counted.
		return err
	}
	if a.RecentEvery > 0 {
		tailing, stop := context.WithCancel(ctx)
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		running.Go(func() { r.tailer.run(tailing, a.RecentEvery) })
	}
	for next := time.Now(); r.tailer.moved.Wait(ctx, time.Until(next)); {
		next = time.Now().Add(a.Every)
		err := r.addCut(ctx)
		if err != nil && ctx.Err() == nil && !endsArchive(err) {
			a.Missed(err)
			if errors.Is(err, errMoving) {
				next = time.Now().Add(min(a.Every, time.Second))
			}
			if r.unwritten == nil && !errors.Is(err, errLostFile) {
				err = r.advance(ctx, r.readable(ctx, r.active()), nil) // The chains that work must not fall off their feeds.
			}
		} else if err == nil {
			r.announce(ctx, actArchived)
			r.prune(ctx)
		}
		if ctx.Err() == nil && endsArchive(err) {
			return fmt.Errorf("%w; this archive can be restored up to its last cut, but cannot go on: start another in a new folder", err)
		}
	}
	return nil
}

func endsArchive(err error) bool {
	return errors.Is(err, errFellOff) || errors.Is(err, errOtherPast) || errors.Is(err, errRival) || errors.Is(err, errReplaced)
}

var errRival = errors.New("another command has added to this archive")

type archiver struct {
	Archiving
	*follower
	own  *ownership
	cuts int64
	// unwritten is a cut whose changes are stored, while it may or may not be.
	unwritten *Cut
	// atCut is where each chain was at the last cut that is stored.
	atCut map[view.ChainID]followed

	tailer *tailer
	// covered is the newest of its rounds that was stored before the cut began.
	covered int64
}

// announce tells a few nodes that a backup or a cut was stored, for status and their metrics. A metric of this process would vanish just when it matters.
func (c *cluster) announce(ctx context.Context, what action) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var telling sync.WaitGroup
	first := c.status.Load().Chains[0]
	for _, node := range first.Members {
		telling.Go(func() { c.ask(ctx, node, request{Action: what, Chain: first.ID}) }) // Any one of them is enough.
	}
	telling.Wait()
}

// shortestPruning leaves time to delete some rounds, however often the cuts come.
const shortestPruning = 2 * time.Second

// prune deletes needless rounds for as long as may pass between two cuts. An outage leaves thousands, and the rest go after later cuts.
func (r *archiver) prune(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, max(r.Every, shortestPruning))
	defer cancel()
	r.tailer.forget(ctx, r.ends(), r.covered)
}

func (r *archiver) ends() []view.Position {
	ends := make([]view.Position, r.idsFollowed())
	for id, files := range r.chains {
		ends[id] = files.end()
	}
	return ends
}

// attemptsPerCut is small, since each holds writes for a moment, and another cut is soon due anyway.
const attemptsPerCut = 4

func (r *archiver) addCut(ctx context.Context) error {
	if err := r.own.expect(ctx); err != nil {
		return err
	} else if r.unwritten != nil {
		return r.writeIfWhole(ctx)
	}
	r.covered = r.tailer.written.Load()
	cut := Cut{Changes: map[view.ChainID][]File{}, Snapshots: map[view.ChainID]File{}, NextRound: r.covered + 1}
	err := r.persist(ctx, func(attempt int) (err error) {
		cut.Began = time.Now().UTC()
		var when stamp
		if when, cut.Layout, err = r.advanceToCut(ctx); err != nil && attempt+1 == attemptsPerCut {
			return fmt.Errorf("%w; %w", err, errGaveUp)
		}
		cut.At, cut.Skew = when.at, when.skew
		return err
	})
	if err != nil {
		return err
	}
	for id, files := range r.chains {
		if len(files.Changes) > 0 {
			cut.Changes[id] = files.Changes
		}
		if files.renewed {
			cut.Snapshots[id] = files.File
		}
		files.File, files.Changes, files.renewed = File{Position: files.end()}, nil, false
	}
	cut.RequiredFormat = r.requiredFormat(ctx)
	r.unwritten = &cut
	return r.writeIfWhole(ctx)
}

func (r *archiver) writeIfWhole(ctx context.Context) error {
	if err := r.expectFiles(ctx, *r.unwritten); err != nil {
		return err
	}
	return r.write(ctx)
}

func (r *archiver) write(ctx context.Context) error {
	name, cut := cutName(r.cuts+1), *r.unwritten
	if err := r.storage.putJSON(ctx, name, cut); err != nil {
		var stored Cut
		if r.storage.getJSON(ctx, name, &stored) != nil {
			return err
		} else if !stored.equal(cut) {
			return errRival
		}
	}
	if err := r.storage.count(ctx, "", r.cuts, r.cuts+1); err != nil {
		return err
	}
	r.cuts, r.unwritten, r.atCut = r.cuts+1, nil, r.follower.state()
	r.own.end.Store(&numberedCut{cut, r.cuts})
	r.Added(cut)
	return nil
}
