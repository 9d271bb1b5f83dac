package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/google/uuid"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A transfer from before a tag's cut may have lost its half to another restore of that tag, whose cut was earlier.
// The chain keeps nothing of a run but its request ID, so that ends with 14 bits of its tag's hash and six bytes for the time of its cut.

// Undone is what other runs have undone before this one's cut.
type Undone struct {
	Crossings []Crossing
	// Unknown says that one had its cut from another backup, or does not name it, as those of earlier releases do not. It may have been of another tag of the slot.
	Unknown bool
}

func newRun(tag []byte, cut time.Time) uuid.UUID {
	run := uuid.Must(uuid.NewV7())
	binary.BigEndian.PutUint16(run[8:], markOf(tag))
	copy(run[10:], binary.BigEndian.AppendUint64(nil, uint64(cut.UnixMilli()))[2:])
	return run
}

// markOf starts with the two bits of a UUID's variant.
func markOf(tag []byte) uint16 { return 1<<15 | uint16(xxhash.Sum64(tag))>>2 }

func isRunOf(tag []byte, run uuid.UUID) bool { return binary.BigEndian.Uint16(run[8:]) == markOf(tag) }

func cutOfRun(run uuid.UUID) time.Time {
	return time.UnixMilli(int64(binary.BigEndian.Uint64(run[8:]) & (1<<48 - 1)))
}

// readRuns adds to Back. It sets StillUndone if the operator may not know that the cut has the work of such a run: because
// it is simply the newest, as when an interrupted command is run again, or because a later run may have brought halves back.
func (h *tagHistory) readRuns(ctx context.Context, s *source, newest bool) {
	if !h.hasReadBefore && (newest || len(h.runsSince) > 0) {
		h.hasReadBefore = true
		h.readRunBefore(ctx, s)
	}
	for _, run := range h.runsSince {
		h.Back.add(ctx, s, h.tag, run)
	}
	h.runsSince, h.Back.Crossings = nil, slices.DeleteFunc(h.Back.Crossings, h.StillUndone.has)
}

func (h *tagHistory) readRunBefore(ctx context.Context, s *source) {
	var runs []uuid.UUID
	var read []view.ChainID
	for _, layout := range s.layouts {
		id := layout.ChainOf(command.SlotOfTag(h.tag))
		if slices.Contains(read, id) {
			continue
		}
		read = append(read, id)
		_, err := s.scanFrom(ctx, id, view.Position{}, s.Chains[id].Changes, func(effects kv.Batch) error {
			if slot, run, found := command.RestoredSlotIn(effects); found && slot == command.SlotOfTag(h.tag) {
				runs = append(runs, run)
			}
			return ctx.Err()
		})
		h.StillUndone.Unknown = h.StillUndone.Unknown || err != nil
	}
	if len(read) > 1 {
		slices.SortFunc(runs, func(a, b uuid.UUID) int { return bytes.Compare(a[:], b[:]) })
	}
	for _, run := range slices.Backward(runs) {
		if h.StillUndone.add(ctx, s, h.tag, run); isRunOf(h.tag, run) {
			return
		}
	}
}

// add makes a run's list again, from its cut to its own entry or the cut of s, whichever comes first.
func (u *Undone) add(ctx context.Context, s *source, tag []byte, run uuid.UUID) {
	cut := cutOfRun(run)
	if cut.UnixMilli() == s.instant().UnixMilli() {
		return
	}
	then, err := openSource(ctx, Options{To: cut.Add(time.Millisecond - 1), Identities: s.identities}, s.storage.location)
	if err != nil {
		u.Unknown = true
		return
	}
	defer then.close()
	if then.CutAt.UnixMilli() != cut.UnixMilli() {
		u.Unknown = true
		return
	}
	id := then.layout().ChainOf(command.SlotOfTag(tag))
	if s.end(id).Seq <= then.end(id).Seq || !isRunOf(tag, run) {
		return
	}
	excerpt, err := then.excerpt(ctx, Options{}, id, tag)
	if err != nil {
		u.Unknown = true
		return
	}
	h := newTagHistory(then, tag, excerpt, run)
	for _, chain := range s.Chains {
		h.later = append(h.later, chain.files())
	}
	err = h.trace(ctx, then, nil)
	u.Unknown = u.Unknown || err != nil
	u.Crossings = append(u.Crossings, slices.DeleteFunc(append(h.Crossings, h.pending()...), u.has)...)
}

func (u *Undone) has(c Crossing) bool {
	return slices.ContainsFunc(u.Crossings, func(k Crossing) bool { return k.ID == c.ID && k.Steps == c.Steps && slices.Equal(k.Keys, c.Keys) })
}

// pending returns the tag's transfers that have begun since the cut, and not yet ended. A restore waits for those, and then undoes them.
func (h *tagHistory) pending() (begun []Crossing) {
	command.ScanOutbox(h.excerpt.State(), 0, func(number command.Serial, _ view.Slot) bool {
		if parcel, _ := command.ParcelIn(h.excerpt.State(), number); number > h.lastBefore && bytes.Equal(parcel.HomeTag(), h.tag) {
			begun = append(begun, Crossing{ID: parcel.ID(), Undone: "home", Steps: parcel.Steps()})
		}
		return true
	})
	return begun
}
