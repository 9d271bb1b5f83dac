package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"filippo.io/age"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
)

// source is a backup that is open for reading, as of one of its cuts.
type source struct {
	*Manifest
	storage    *storage
	identities []age.Identity
	// cuts is how many of the archive's have been added to the manifest.
	cuts int64
	// ranOut says that a later one would have been added too.
	ranOut bool
	// These are of the last of those cuts.
	nextRound int64
	newest    map[view.ChainID][]File
	// layouts are those of the backup and of the cuts that have been added, with no repeats.
	layouts []view.Layout
	// replaced has the files that only earlier cuts need, since their chain has had a new snapshot, or has gone.
	replaced map[view.ChainID][]File
	// recent leads one lost chain on from the cut.
	recent span

	named sync.Once
	id    string
}

// addRecent takes a chain as far as the archive goes, and returns a time before which it then lacks no acknowledged write.
func (s *source) addRecent(ctx context.Context, id view.ChainID) (time.Time, error) {
	s.recent = span{Chain: id, To: s.Chains[id].end(), Asked: s.Began}
	trail := trail{at: s.recent.To}
	err := s.eachSpan(ctx, func(next *span) error {
		if next.Chain != id || !trail.follow(next) {
			return nil
		}
		if next.To != s.recent.To {
			s.recent.To, s.recent.Entries = next.To, append(s.recent.Entries, next.Entries...)
		}
		if next.Asked.After(s.recent.Asked) {
			s.recent.Asked = next.Asked
		}
		return nil
	})
	return s.recent.Asked, cmp.Or(err, trail.gap(id))
}

func (s *source) recentOf(id view.ChainID) []kv.Batch {
	if id != s.recent.Chain {
		return nil
	}
	return s.recent.Entries
}

// nameAfterLoss is that under which a lost chain is sealed, if its recent changes lead to a position.
func (s *source) nameAfterLoss(to view.Position) string { return fmt.Sprint(s.ID(), "+", to) }

// nameOfLost names all that scan passes on after addRecent.
func (s *source) nameOfLost() string {
	if len(s.recent.Entries) == 0 {
		return s.ID()
	}
	return s.nameAfterLoss(s.recent.To)
}

// A restore carries on by the count of its chunks, so not from those of a release that divided them otherwise.
const chunking = "/2"

// ID names the files that scan passes on. It takes long to work out for a large archive.
func (s *source) ID() string {
	s.named.Do(func() { s.id = s.Manifest.ID() + chunking })
	return s.id
}

// cut starts every name under which a chain is restored from those files, by any release.
func (s *source) cut() string { return strings.TrimSuffix(s.ID(), chunking) }

func (s *source) size(id view.ChainID) int64 {
	size := s.Chains[id].Size()
	for _, effects := range s.recentOf(id) {
		size += int64(len(effects))
	}
	return size
}

// openSource chooses the last cut before [Options.To], or else the newest.
func openSource(ctx context.Context, options Options, location string) (*source, error) {
	return openSourceWithin(ctx, options, location, math.MaxInt64)
}

// openSourceWithin takes no notice of the cuts after the first so many.
func openSourceWithin(ctx context.Context, options Options, location string, cuts int64) (_ *source, err error) {
	s := &source{replaced: map[view.ChainID][]File{}}
	if s.storage, err = openStorage(ctx, location, false); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			s.close()
		}
	}()
	if s.Manifest, err = s.storage.manifest(ctx); err != nil {
		return nil, err
	}
	s.layouts = []view.Layout{s.layout()}
	to := options.To
	switch {
	case s.Encrypted && len(options.Identities) == 0:
		return nil, errors.New("this backup is encrypted; give --identity")
	case !to.IsZero() && s.CutAt.IsZero():
		return nil, errors.New("this backup is not of one instant, so --to cannot be used with it")
	case !to.IsZero() && to.Before(s.CutAt):
		return nil, fmt.Errorf("this backup's first cut is at %s; use an older one", formatTime(s.CutAt))
	case s.Encrypted:
		s.identities = options.Identities
	}
	// The cut after the one that is wanted is not read if that can be helped, since it may be damaged.
	wantsMore := func() bool { return s.cuts < cuts && (to.IsZero() || to.After(s.CutAt)) }
	if !wantsMore() {
		return s, nil
	}
	sound := s.CutAt
	s.ranOut = true
	err = s.storage.eachCut(ctx, func(cut Cut) (bool, error) {
		if !to.IsZero() && cut.At.After(to) {
			s.ranOut = false
			return false, nil
		}
		if err := s.add(cut); err != nil {
			return false, err
		}
		sound = cut.At
		s.ranOut = wantsMore()
		return s.ranOut, nil
	})
	if _, unread := errors.AsType[unreadError](err); unread {
		return nil, fmt.Errorf("%w; that is no sign of damage, so run this again once the storage works", err)
	} else if err != nil {
		return nil, fmt.Errorf("%w; the cuts before that can be had with --to %s", err, formatTime(sound))
	}
	return s, nil
}

// add takes the source on to the archive's next cut.
func (s *source) add(cut Cut) error {
	for id := range cut.Snapshots {
		if int(id) < len(s.Chains) {
			s.replaced[id] = append(s.replaced[id], s.Chains[id].files()...)
		}
	}
	if err := s.extend(cut); err != nil {
		return err
	}
	s.cuts, s.nextRound, s.newest = s.cuts+1, cut.NextRound, cut.Changes
	if s.Layout != nil && !slices.Equal(s.Layout, s.layouts[len(s.layouts)-1]) {
		s.layouts = append(s.layouts, s.Layout)
	}
	return nil
}

func (s *source) close() { s.storage.Close() }

// scanFile passes use each chunk, before it knows that the file is the right one.
func (s *source) scanFile(ctx context.Context, id view.ChainID, file File, use func(kv.Batch) error) error {
	name := snapshotName(id, file)
	if !file.isSnapshot() {
		name = changesName(id, file)
	}
	return s.storage.getStream(ctx, name, file.Content, s.identities, func(stream io.Reader) error {
		_, err := snapshot.Scan(stream, id, func(rows kv.Batch) error {
			if s.Version == 1 {
				rows = command.Rekey(rows)
			}
			return use(rows)
		})
		return err
	})
}

// scan passes use the effects that make a chain, in chunks that are the same each time, each with the bytes
// of the files that it accounts for. Only if all files prove to be the right ones does an empty chunk follow.
func (s *source) scan(ctx context.Context, id view.ChainID, use func(effects kv.Batch, fileBytes int64) error) error {
	var chunk kv.Batch
	left := s.size(id) // A chain that the backup lacks has no chunk.
	pass := func() error {
		full := chunk
		chunk, left = chunk[:0], left-int64(len(full))
		return use(full, int64(len(full)))
	}
	add := func(effects kv.Batch) error {
		if chunk = append(chunk, effects...); len(chunk) < snapshot.ChunkBytes {
			return nil
		}
		return pass()
	}
	agreement := s.agreementOf(id)
	if err := agreement.atStart(); err != nil {
		return err
	}
	read := func(file File, use func(kv.Batch) error) error {
		var disagrees error // It waits for the file's checksum, since damage would be the truer reason.
		err := s.scanFile(ctx, id, file, func(effects kv.Batch) error {
			if disagrees == nil {
				disagrees = agreement.note(effects)
			}
			if disagrees != nil {
				return ctx.Err()
			}
			return use(effects)
		})
		return cmp.Or(err, disagrees)
	}
	addRows := func(file File) error {
		rows := command.RowChunker{Size: snapshot.ChunkBytes, Full: add}
		if err := read(file, rows.Add); err != nil {
			return err
		}
		rest, err := rows.Rest()
		if err != nil {
			return err
		}
		return add(rest)
	}
	for _, file := range s.Chains[id].files() {
		var err error
		if file.isSnapshot() {
			err = addRows(file)
		} else {
			err = read(file, add)
		}
		if err != nil {
			return err
		}
	}
	if err := agreement.atCut(); err != nil {
		return err
	}
	for _, effects := range s.recentOf(id) {
		if err := add(effects); err != nil {
			return err
		}
	}
	if len(chunk) > 0 {
		if err := pass(); err != nil {
			return err
		}
	}
	return use(nil, left)
}

// Check reads a whole backup and proves it sound. It needs no cluster.
func Check(ctx context.Context, options Options, location string) (*Manifest, error) {
	s, err := openSource(ctx, options, location)
	if err != nil {
		return nil, err
	}
	defer s.close()
	if err := s.check(ctx, options, nil); err != nil {
		return nil, err
	}
	if options.To.IsZero() {
		if err := s.checkReplaced(ctx, options); err != nil {
			return nil, fmt.Errorf("%w; the cut at %s is sound, and only earlier ones need that file", err, formatTime(s.CutAt))
		}
	}
	if err := s.doubt(ctx, false); err != nil {
		return nil, fmt.Errorf("%w; the cuts up to that at %s are sound", err, formatTime(s.CutAt))
	}
	if options.To.IsZero() {
		if err := cmp.Or(s.checkRecent(ctx), s.doubt(ctx, true)); err != nil {
			return nil, fmt.Errorf("%w; every cut is sound, and only --chain and the list of erased players need the changes after the newest", err)
		}
	} else if options.Revived != nil {
		options.Revived(s.erasedLater(ctx, options))
	}
	return s.Manifest, nil
}

// check reads every chain. If see is set, it gets each chain's chunks in order.
func (s *source) check(ctx context.Context, options Options, see func(view.ChainID, kv.Batch)) error {
	total, _ := s.Bytes()
	return eachChain(ctx, chainsBelow(len(s.Chains)), options.Parallel, func(ctx context.Context, id view.ChainID) error {
		return s.scan(ctx, id, func(effects kv.Batch, fileBytes int64) error {
			if see != nil {
				see(id, effects)
			}
			options.report(Progress{Stage: "checking the backup", Done: fileBytes, Total: total, InBytes: true})
			return ctx.Err()
		})
	})
}

// checkReplaced reads the files that only earlier cuts need.
func (s *source) checkReplaced(ctx context.Context, options Options) error {
	return eachChain(ctx, chainsBelow(len(s.Chains)), options.Parallel, func(ctx context.Context, id view.ChainID) error {
		for _, file := range s.replaced[id] {
			if err := s.scanFile(ctx, id, file, func(kv.Batch) error { return ctx.Err() }); err != nil {
				return err
			}
		}
		return nil
	})
}

// excerpt reads all of one chain, and so checks it too.
func (s *source) excerpt(ctx context.Context, options Options, id view.ChainID, tag []byte) (*command.Excerpt, error) {
	if why := s.Chains[id].Missing; why != "" {
		return nil, fmt.Errorf("this backup lacks chain %d: %s", id, why)
	}
	e, total := command.NewExcerpt(tag), s.size(id)
	return e, s.scan(ctx, id, func(effects kv.Batch, fileBytes int64) error {
		e.Apply(effects)
		options.report(Progress{Stage: "reading the backup", Done: fileBytes, Total: total, InBytes: true})
		return ctx.Err()
	})
}

// laterFiles returns each chain's files that the archive has after the chosen cut, and a source that can only be asked for its doubt of the archive's end.
func (s *source) laterFiles(ctx context.Context) (later [][]File, end *source, _ error) {
	later, end = make([][]File, len(s.Chains)), &source{Manifest: s.Manifest, storage: s.storage, ranOut: true}
	add := func(id view.ChainID, files ...File) {
		later = append(later, make([][]File, max(int(id)+1-len(later), 0))...)
		later[id] = append(later[id], files...)
	}
	err := s.storage.eachCut(ctx, func(cut Cut) (bool, error) {
		end.cuts, end.nextRound = end.cuts+1, cut.NextRound
		if end.cuts <= s.cuts {
			return true, nil
		}
		for id, file := range cut.Snapshots {
			add(id, file)
		}
		for id, files := range cut.Changes {
			add(id, files...)
		}
		return true, nil
	})
	return later, end, err
}

func errSkipped(id view.ChainID) error {
	return fmt.Errorf("the archive lacks some of chain %d's changes, which had left its feed, and goes on from a later snapshot", id)
}

// erasedLater returns the tags that the archive shows to have been erased after the chosen cut.
func (s *source) erasedLater(ctx context.Context, options Options) ([]string, error) {
	later, end, err := s.laterFiles(ctx)
	if err != nil {
		return nil, err
	}
	tags, skipped := make([][]string, len(later)), make([]error, len(later))
	note := func(id view.ChainID, effects kv.Batch) {
		if tag := command.ErasureIn(effects); tag != nil {
			tags[id] = append(tags[id], "{"+string(tag)+"}")
		}
	}
	err = eachChain(ctx, chainsBelow(len(later)), options.Parallel, func(ctx context.Context, id view.ChainID) error {
		for _, file := range later[id] {
			if file.isSnapshot() {
				skipped[id] = errSkipped(id)
				continue
			}
			err := s.scanFile(ctx, id, file, func(effects kv.Batch) error {
				note(id, effects)
				return nil
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		err = s.eachSpan(ctx, func(recent *span) error {
			if int(recent.Chain) < len(tags) && recent.To.Compare(s.end(recent.Chain)) > 0 {
				for _, effects := range recent.Entries {
					note(recent.Chain, effects)
				}
			}
			return nil
		})
	}
	if err == nil {
		err = cmp.Or(errors.Join(skipped...), end.doubt(ctx, true))
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(tags...)))), err
}
