package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/durable"
)

// No run heard what became of the source between two runs, and Picket may have the only copy of what is missing there.
// So a later run undoes nothing of an earlier one's work without the user's consent.

// losses counts the keys that an earlier run brought and that the source no longer has so. It is safe for concurrent use.
type losses struct {
	mu     sync.Mutex
	bySlot map[view.Slot]*slotLosses // by the slot in the source
}

type slotLosses struct {
	brought, deleted, overwritten int
	example                       string
}

// askConsent fails if this run would delete or overwrite what an earlier one brought, unless the user has agreed.
// The watch has begun, so whatever changes after a key's comparison is this run's to follow.
func (f *follower) askConsent(ctx context.Context) error {
	lastRun, err := f.ledger.lastRun()
	id := f.source.id(lastRun) // So a word that is left on a command line does not hold for the next run.
	if err != nil || f.SameSource == id {
		return err
	}
	found, err := f.findLosses(ctx)
	if err != nil {
		return err
	}
	lines, deleted, overwritten := found.table()
	if len(lines) == 0 {
		return nil
	}
	path := filepath.Join(f.Dir, "would-change.txt")
	if err := durable.ReplaceFile(path, []byte(strings.Join(lines, "\n")+"\n")); err != nil {
		return Refusal{err}
	}
	return refuse("the source is not as the last run left it, and only you can know whether clients did that, or a restart, "+
		"a failover or a move of slots, or whether it is another Redis. Nothing was changed. Of the keys that were brought, "+
		"%d would now be deleted in Picket, and %d overwritten. %s has all %d slots, the worst first:\n  %s\n"+
		"If the source's data is right, run this again with --same-source %s, which first saves those keys in %s. "+
		"To keep what only Picket has, use another --dir",
		deleted, overwritten, path, len(lines), strings.Join(lines[:min(len(lines), 10)], "\n  "), id, f.Dir)
}

func (f *follower) findLosses(ctx context.Context) (*losses, error) {
	src, found := f.source, &losses{bySlot: map[view.Slot]*slotLosses{}}
	room, fromLedger := newRoom(f.Parallel), pass{id: rand.Uint64(), ledger: f.ledger, row: row(rowRecord, "")}
	for compared := int64(0); !fromLedger.isOver(); {
		f.board.update(func(s *Status) { s.State, s.Compared, s.Total = Comparing, compared, src.keys })
		keys, err := fromLedger.next(ctx, f.Parallel)
		if err != nil {
			return nil, err
		}
		slices.SortFunc(keys, func(a, b string) int { return strings.Compare(src.shardOf(a).addr, src.shardOf(b).addr) })
		err = room.each(len(keys), func(start, end int) func(int, *place) error {
			firsts := src.beginReads(ctx, keys[start:end])
			return func(i int, p *place) error { return f.compareWithBrought(ctx, firsts[i-start], p, found) }
		})
		if err != nil {
			return nil, err
		}
		compared += int64(len(keys))
	}
	return found, nil
}

func (f *follower) compareWithBrought(ctx context.Context, first beginning, p *place, found *losses) error {
	r, err := f.ledger.get(f.Rewrite.apply(first.key))
	if err != nil || r.claim != brought {
		return err
	}
	now, err := f.source.shardOf(first.key).read(ctx, first, p.mayGrow)
	if err == errVanished || errors.As(err, new(unfit)) {
		now = nil
	} else if err != nil {
		return err
	}
	by, possible := r.after.becomes(now, timedFields(r.timed))
	found.add(first.key, possible && by <= time.Now().Add(clockLeeway).UnixMilli(), now == nil)
	return nil
}

func (l *losses) add(key string, isAsBrought, isGone bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	slot := view.SlotOf([]byte(key))
	if l.bySlot[slot] == nil {
		l.bySlot[slot] = new(slotLosses)
	}
	counts := l.bySlot[slot]
	counts.brought++
	switch {
	case isAsBrought:
	case isGone:
		counts.deleted++
		counts.example = key
	default:
		counts.overwritten++
		counts.example = cmp.Or(counts.example, key)
	}
}

// table has a line for each slot that would change, and the most deletions first.
func (l *losses) table() (lines []string, deleted, overwritten int) {
	slots := slices.SortedFunc(maps.Keys(l.bySlot), func(a, b view.Slot) int {
		return cmp.Or(l.bySlot[b].deleted-l.bySlot[a].deleted, l.bySlot[b].overwritten-l.bySlot[a].overwritten, cmp.Compare(a, b))
	})
	for _, slot := range slots {
		if c := l.bySlot[slot]; c.deleted+c.overwritten > 0 {
			lines = append(lines, fmt.Sprintf("slot %d: of %d keys, %d deleted and %d overwritten, such as %.100q",
				slot, c.brought, c.deleted, c.overwritten, c.example))
			deleted += c.deleted
			overwritten += c.overwritten
		}
	}
	return lines, deleted, overwritten
}
