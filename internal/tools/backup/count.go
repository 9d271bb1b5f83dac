package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// No file can list the newest ones. So empty files in a folder of their own count the cuts and the
// rounds. Each is written after what it counts, and before the one that it replaces is deleted.

const (
	countFolder = "count/"
	roundsCount = "-recent"
)

func countName(number int64, suffix string) string {
	return fmt.Sprintf("%s%010d%s", countFolder, number, suffix)
}

// count says that there are so many, where before there were fewer.
func (s *storage) count(ctx context.Context, suffix string, before, now int64) error {
	if err := s.put(ctx, countName(now, suffix), func(io.Writer) error { return nil }); err != nil && !errors.Is(err, errExists) {
		return err
	}
	if before < now {
		s.Delete(ctx, countName(before, suffix)) // One that stays is still true.
	}
	return nil
}

// counted returns -1 if there is no count.
func (s *storage) counted(ctx context.Context, suffix string) (int64, error) {
	counts, err := s.numbered(ctx, countFolder, suffix)
	return slices.Max(append(counts, -1)), err
}

// countCuts returns how many the archive should have.
func (s *storage) countCuts(ctx context.Context) (int64, error) {
	counted, err := s.counted(ctx, "")
	if err != nil {
		return 0, err
	}
	cuts, err := s.numbered(ctx, cutsFolder, ".json")
	return slices.Max(append(cuts, counted, 0)), err
}

// doubt says why the archive may have gone further than it now does: in cuts, or with recent in rounds too.
// Of one whose newest cut is an earlier release's, there is no telling.
func (s *source) doubt(ctx context.Context, recent bool) error {
	if err := s.doubtCuts(ctx); err != nil || !recent {
		return err
	} else if s.cuts == 0 { // With no count, this is a plain backup.
		last, err := s.storage.counted(ctx, roundsCount)
		if err != nil {
			return err
		}
		return s.findRounds(ctx, 1, last)
	} else if s.nextRound == 0 {
		return nil
	}
	last, err := s.storage.counted(ctx, roundsCount)
	if err != nil {
		return err
	} else if last < 0 {
		return fmt.Errorf("the archive is damaged: %s lacks its count of %s, so the newest changes may be missing", countFolder, recentFolder)
	}
	return s.findRounds(ctx, s.nextRound, last)
}

var errUncounted = fmt.Errorf("the archive is damaged: %s lacks its count of cuts, so the newest may be missing", countFolder)

func (s *source) doubtCuts(ctx context.Context) error {
	if !s.ranOut {
		return nil
	}
	return s.storage.expectCount(ctx, s.Manifest, s.cuts, s.nextRound)
}

// expectCount fails if an archive should have a count of cuts, and has none. The manifest has been extended by so many cuts, and nextRound is the last one's.
func (s *storage) expectCount(ctx context.Context, m *Manifest, cuts, nextRound int64) error {
	if cuts > 0 && nextRound == 0 {
		return nil
	}
	if cuts == 0 { // The count is written before all else, so it is looked for last.
		if archived, err := s.wasArchived(ctx, m); err != nil || !archived {
			return err
		}
	}
	counted, err := s.counted(ctx, "")
	if err == nil && counted < 0 { // A listing can miss both counts while a running archive replaces one.
		counted, err = s.counted(ctx, "")
	}
	if err == nil && counted < 0 && cuts == 0 && !m.Archived {
		return fmt.Errorf("%w; or else it is whole, if an earlier release archived it and never made a cut", errUncounted)
	} else if err == nil && counted < 0 {
		return errUncounted
	}
	return err
}

// wasArchived tells a plain backup from an archive that has no cut, or has lost them all.
func (s *storage) wasArchived(ctx context.Context, m *Manifest) (bool, error) {
	if m.Archived || m.CutAt.IsZero() {
		return m.Archived, nil
	}
	if rounds, err := s.rounds(ctx); err != nil || len(rounds) > 0 {
		return len(rounds) > 0, err
	}
	const listings = 16
	err := eachChain(ctx, chainsBelow(len(m.Chains)), listings, func(ctx context.Context, id view.ChainID) error {
		files, err := s.list(ctx, changesFolder(id))
		for _, file := range files {
			from, _, _ := strings.Cut(file.Key, "-")
			if seq, err := strconv.ParseUint(from, 10, 64); err == nil && view.Seq(seq) >= m.Chains[id].end().Seq {
				return errFound
			}
		}
		return err
	})
	if errors.Is(err, errFound) {
		return true, nil
	}
	return false, err
}

// findRounds fails if one of them is missing.
func (s *source) findRounds(ctx context.Context, first, last int64) error {
	rounds, err := s.storage.rounds(ctx)
	for number := first; number <= last && err == nil; number++ {
		if _, found := slices.BinarySearch(rounds, number); found {
			continue
		}
		if cuts, err := s.storage.countCuts(ctx); err != nil || cuts > s.cuts { // A new cut has made it needless.
			return err
		}
		return fmt.Errorf("the archive is damaged: it lacks %s", roundName(number))
	}
	return err
}
