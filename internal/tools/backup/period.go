package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Period asks for the changes between two of an archive's cuts. A time stands for the last cut that is not after it, as in
// [Options.To]. So adjoining periods share a cut, and a period's changes lead from one export to the next.
type Period struct {
	// Since is zero for the first cut, unless Cursors name another. Until is zero for the newest.
	Since, Until time.Time
	Cursors      []string
}

// ArchivedEntry is an entry of the feed. An archive keeps no entry's time or cursor.
type ArchivedEntry struct {
	command.FeedEntry
	Chain view.ChainID
	Cut   time.Time // the first that has it
}

// Fed is what a period came to.
type Fed struct {
	From, To time.Time // of the cuts at its ends
	Cursors  []string  // at the second, if Options.ForFeed is set
	// Unread says why players may show who have been erased since. It is nil unless Options.Partial is set.
	Unread error
}

// Feed passes use a period's entries, each chain's and each key's in order, less those of players who have been erased since.
func Feed(ctx context.Context, options Options, location string, p Period, use func(ArchivedEntry) error) (Fed, error) {
	s, err := openSourceWithin(ctx, Options{Identities: options.Identities}, location, 0)
	if err != nil {
		return Fed{}, err
	}
	defer s.close()
	c := &coverage{Period: p, source: s}
	if err := c.survey(ctx); err != nil {
		return Fed{}, err
	}
	fed := Fed{From: c.from, To: s.CutAt}
	if options.ForFeed {
		if fed.Cursors, err = s.cursors(ctx); err != nil {
			return Fed{}, err
		}
	}
	r := &replay{source: s, options: options, erased: erasures{}, total: c.bytes, use: use}
	if err := r.erased.find(ctx, s, options, "finding erasures", c.erasing); err != nil {
		return Fed{}, err
	}
	fed.Unread = errors.Join(c.unread, r.erased.find(ctx, s, options, "finding later ones", c.erasingLater))
	if err := cmp.Or(ctx.Err(), expectAllErasures(fed.Unread, options)); err != nil {
		return Fed{}, err
	}
	for _, step := range c.steps {
		if err := r.run(ctx, step); err != nil {
			return Fed{}, fmt.Errorf("%w; the output is incomplete", err)
		}
	}
	return fed, nil
}

// A step is one cut of a period. It leaves the list of files in the archive, since a week has millions.
type step struct {
	number int64
	at     time.Time
	// These are of the cut before it.
	before view.Layout
	since  time.Time
}

// coverage finds a period's cuts. It leaves its source at the last.
type coverage struct {
	Period
	source *source

	begun, ended bool
	from         time.Time
	steps        []step
	bytes        int64
	// erasing has each chain's files in the period that may have an erasure, and erasingLater those after it.
	erasing, erasingLater [][]File
	// unread says why some cuts after the period are unknown.
	unread error
}

func (c *coverage) survey(ctx context.Context) error {
	s := c.source
	if s.CutAt.IsZero() || len(s.Missing()) > 0 {
		return errNoInstant
	}
	for _, end := range []time.Time{c.Since, c.Until} {
		if !end.IsZero() && end.Before(s.CutAt) {
			return fmt.Errorf("the archive does not cover that period: its first cut is at %s; use an older archive for what came before", formatTime(s.CutAt))
		}
	}
	c.arrive()
	var cuts, nextRound int64
	err := s.storage.eachCut(ctx, func(cut Cut) (bool, error) {
		cuts, nextRound = cuts+1, cut.NextRound
		return true, c.take(cut)
	})
	switch {
	case err != nil && (!c.ended || ctx.Err() != nil):
		return err
	case c.Cursors != nil && !c.begun:
		return errors.New("the cursors are at none of this archive's cuts up to the period's end; they must come from an export or a feed of this archive, " +
			"and a feed from the cluster must not have moved them since")
	case !c.begun || !c.ended && !c.Until.IsZero():
		return fmt.Errorf("the archive does not cover that period: its newest cut is at %s; if it still runs, wait for its next", formatTime(s.CutAt))
	}
	c.unread = err
	if err == nil {
		c.unread = s.storage.expectCount(ctx, s.Manifest, cuts, nextRound)
	}
	return nil
}

// arrive notes whether the period begins or ends at the source's cut.
func (c *coverage) arrive() {
	s := c.source
	if c.Cursors != nil && s.isAt(c.Cursors) || c.Cursors == nil && !c.Since.After(s.CutAt) {
		c.begin()
	}
	c.ended = !c.Until.IsZero() && !c.Until.After(s.CutAt)
}

func (c *coverage) begin() {
	if !c.begun {
		c.begun, c.from = true, c.source.CutAt
	}
}

func (c *coverage) take(cut Cut) error {
	s := c.source
	if c.Cursors == nil && cut.At.After(c.Since) {
		c.begin()
	}
	if c.ended = c.ended || !c.Until.IsZero() && cut.At.After(c.Until); c.ended {
		for id, file := range cut.Snapshots {
			c.erasingLater = addErasing(c.erasingLater, id, file)
		}
		for id, files := range cut.Changes {
			c.erasingLater = addErasing(c.erasingLater, id, files...)
		}
		return nil
	}
	if c.begun {
		if err := c.include(cut); err != nil {
			return err
		}
	}
	if err := s.add(cut); err != nil {
		return err
	}
	for _, share := range s.layout() { // Only where a chain ends matters.
		files := &s.Chains[share.Chain]
		files.Changes = files.Changes[max(len(files.Changes)-1, 0):]
	}
	c.arrive()
	return nil
}

func (c *coverage) include(cut Cut) error {
	s := c.source
	for id := range cut.Snapshots {
		if _, served := s.SlotsOf(id); served { // Otherwise it may lack only the rows that a split has copied, which the replay finds out.
			return errGap(id, s.CutAt, cut.At)
		}
	}
	for id, files := range cut.Changes {
		c.erasing = addErasing(c.erasing, id, files...)
		for _, file := range files {
			c.bytes += file.Bytes
		}
	}
	before := s.layout()
	if n := len(c.steps); n > 0 && slices.Equal(before, c.steps[n-1].before) { // Each cut brings a new copy.
		before = c.steps[n-1].before
	}
	c.steps = append(c.steps, step{s.cuts + 1, cut.At, before, s.CutAt})
	return nil
}

func errGap(id view.ChainID, from, to time.Time) error {
	return fmt.Errorf("the archive does not cover that period: it lacks some of chain %d's changes between its cuts at %s and %s, which had left the feed; "+
		"end the period before them, and go on from an export of the later cut", id, formatTime(from), formatTime(to))
}

func addErasing(byChain [][]File, id view.ChainID, files ...File) [][]File {
	for _, file := range files {
		if !file.NoErasure {
			byChain = append(byChain, make([][]File, max(int(id)+1-len(byChain), 0))...)
			byChain[id] = append(byChain[id], file)
		}
	}
	return byChain
}
