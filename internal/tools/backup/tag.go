package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// RestoreTag puts the keys of one hash tag back as they were at a cut, in a running cluster (B3).
// That is one entry if they fit. Otherwise the tag is sealed meanwhile, so that no client sees a part of them.
// With [Options.DryRun] it only says what that would undo.
func RestoreTag(ctx context.Context, options Options, location, key string) (*Mended, error) {
	tag := view.TagOf([]byte(key))
	if tag == nil {
		return nil, unchanged(fmt.Errorf("%s has no {hash tag}", key))
	}
	s, c, err := openBoth(ctx, options, location)
	if err != nil {
		return nil, unchanged(err)
	}
	defer s.close()
	defer c.close()
	if s.Settings.Cluster != c.settings.Cluster && s.showsUnlistedMove(ctx, options) {
		return nil, unchanged(errUnlistedMove)
	}
	slot := command.SlotOfTag(tag)
	excerpt, err := s.excerpt(ctx, options, s.layout().ChainOf(slot), tag)
	if err != nil {
		return nil, unchanged(err)
	}
	rows, tombstone, keys := excerpt.Tag()
	h := newTagHistory(s, tag, excerpt, newRun(tag, s.instant()))
	h.Keys = keys
	id := c.layout.ChainOf(slot)

	h.Doubt = s.doubt(ctx, false)
	sealed := false // by an earlier run, which was interrupted. The chain's feed can then be read only once this one has finished.
	if !options.DryRun {
		if sealed, err = c.isSealedFor(ctx, id, tag); err != nil {
			return nil, unchanged(fmt.Errorf("%s was not restored: %w", key, err))
		}
	}
	var live *liveTag
	if options.SaveReplaced != nil && !options.DryRun && !sealed {
		if live, err = c.readLiveTag(ctx, tag, h.requestID); err != nil {
			return nil, unchanged(fmt.Errorf("reading the keys that would be replaced: %w; to go on with no copy of them, give --no-save", err))
		}
	}
	err = h.readArchive(ctx, s)
	if err == nil && s.Settings.Cluster != c.settings.Cluster {
		err = errOtherCluster
	} else if err == nil && !sealed {
		err = h.trace(ctx, s, c)
	}
	readAll := err == nil
	if readAll && !sealed {
		err = h.readOthers(ctx, s, c)
	}
	if err != nil && !readAll {
		err = fmt.Errorf("%w; so the TXNs and other writes that are undone cannot all be named either", err)
	}
	if err := h.tolerate(err, options); err != nil {
		return nil, unchanged(err)
	}
	if err := h.checkNotErased(ctx, c, tombstone); isFinal(err) {
		return nil, unchanged(fmt.Errorf("%s was not restored: %w", key, err))
	} else if err != nil {
		return nil, unchanged(fmt.Errorf("asking whether %s has been erased: %w", key, err))
	}
	if err := live.saveBefore(ctx, c); err != nil {
		return nil, unchanged(fmt.Errorf("saving the keys of %s: %w", key, err))
	}
	if !options.DryRun {
		err := h.report(ctx, c)
		if !sealed {
			err = errors.Join(err, h.keepListings(ctx, c))
		}
		if err := h.tolerate(err, options); err != nil {
			return nil, unchanged(err)
		}
	}
	if h.readRuns(ctx, s, options.To.IsZero()); options.Listed != nil && !sealed {
		options.Listed(&h.Mended)
	}
	if options.DryRun {
		return &h.Mended, nil
	}

	r := request{Action: actRestoreTag, Chain: id, Slot: slot, Tag: tag, RequestID: h.requestID}
	if err = errTagTooLarge; !sealed && len(rows)+len(tombstone) <= snapshot.MaxChunkBytes {
		err = c.tellOwner(ctx, r, slices.Concat(rows, tombstone)) // The request ID moves with the slot.
		id = c.status.Load().Layout().ChainOf(slot)
		r.Chain = id
	}
	if errors.Is(err, errTagTooLarge) && !sealed {
		err = cmp.Or(checkRoom(c.status.Load(), id, len(rows)), err)
	}
	if errors.Is(err, errTagTooLarge) {
		r.Backup = restoreOf(tag) + h.requestID
		if err = c.replaceTag(ctx, r, rows, tombstone); errors.Is(err, errHalfDone) {
			return nil, fmt.Errorf("%w; the restore is unfinished, and %s is closed to clients; run it again with --to %s to carry on", err, key, formatTime(h.AsOf))
		}
	}
	if isFinal(err) {
		return nil, unchanged(fmt.Errorf("%s was not restored: %w", key, err))
	} else if err != nil {
		return nil, fmt.Errorf("%w; %s may or may not be restored, and may be closed to clients; run this again with --to %s", err, key, formatTime(h.AsOf))
	}
	unsaved := live.saveAfter(ctx, c)
	if readAll { // More may have crossed meanwhile, or have been restored.
		if h.Unlisted = h.trace(ctx, s, c); h.Unlisted == nil {
			h.Unlisted = h.readOthers(ctx, s, c)
		}
		h.Unlisted = cmp.Or(h.Unlisted, h.report(ctx, c), h.keepListings(ctx, c))
		h.readRuns(ctx, s, options.To.IsZero())
	}
	if unsaved != nil {
		h.Unlisted = errors.Join(h.Unlisted, unsaved)
	}
	return &h.Mended, nil
}

// checkNotErased takes the tag's tombstone at the cut. If the head is of a release that cannot be asked, the logs that were read must do.
// So they must for a check that may be partial, if no head answers.
func (h *tagHistory) checkNotErased(ctx context.Context, c *cluster, tombstone kv.Batch) error {
	err := c.tellOwner(ctx, request{Action: actCheckTag, Slot: command.SlotOfTag(h.tag), Tag: h.tag}, tombstone)
	switch {
	case errors.Is(err, errUnknown(actCheckTag)):
	case err != nil && !isFinal(err) && ctx.Err() == nil && c.DryRun && c.Partial:
		h.Unlisted = errors.Join(h.Unlisted, fmt.Errorf("its chain could not be asked whether the player has been erased: %w", err))
	default:
		return err
	}
	if err := command.CheckNotErased(h.excerpt.State(), h.tag, tombstone); err != nil && h.Settings.Cluster == c.settings.Cluster {
		return final(err)
	}
	return nil
}

// tellOwner sends a request to the head of the chain that has its Slot, which may move meanwhile.
func (c *cluster) tellOwner(ctx context.Context, r request, rows kv.Batch) error {
	return c.persist(ctx, func(int) error {
		r.Chain = c.status.Load().Layout().ChainOf(r.Slot)
		members := c.chain(r.Chain).Members
		if len(members) == 0 {
			return errNoMembers
		}
		return c.talk(ctx, members[0], func(l link) error {
			_, err := l.call(r, rows)
			return err
		})
	})
}

// isSealedFor gives the restore of another large tag a few seconds to end.
func (c *cluster) isSealedFor(ctx context.Context, id view.ChainID, tag []byte) (bool, error) {
	for until := time.Now().Add(5 * time.Second); ; {
		at, err := c.restorationOf(ctx, id)
		if err != nil || !at.UnderWay() || isRestoreOf(tag, at.Backup) {
			return at.UnderWay(), err
		} else if time.Now().After(until) || !wait.Sleep(ctx, 100*time.Millisecond) {
			return false, errOtherRestore
		}
	}
}

var errOtherRestore = errors.New("another restore of its chain is unfinished")

var errTagTooLarge = final(command.ErrTagTooLarge)

// restoreOf starts the name under which a tag's restore seals its chain. That name stays there, so it has only a hash of the tag.
func restoreOf(tag []byte) string { return kv.HashTag(tag).Backup() }

func isRestoreOf(tag []byte, name string) bool { return strings.HasPrefix(name, restoreOf(tag)) }

// tagHistory finds a tag's writes and transfers in its chains' entries, from the cut up to the restore.
type tagHistory struct {
	Mended
	stay                            // in the chain that has the tag, as far as has been read
	stays     map[view.ChainID]stay // in those that it has left
	tag       []byte
	requestID string // of the restore
	restored  bool
	others    []otherHalf // one for each crossing
	reported  int         // how many of those the other chains have been told of
	within    []otherHalf // those of the reported ones that are in the tag's own chain, until their listings are stored
	later     [][]File
	runsSince []uuid.UUID // the slot's restores since the cut, until readRuns has taken them

	hasReadBefore bool
}

func newTagHistory(s *source, tag []byte, excerpt *command.Excerpt, run uuid.UUID) *tagHistory {
	id := s.layout().ChainOf(command.SlotOfTag(tag))
	return &tagHistory{Mended: Mended{Manifest: s.Manifest, AsOf: s.instant()}, tag: tag, requestID: run.String(), stays: map[view.ChainID]stay{},
		stay: stay{chain: id, excerpt: excerpt, lastBefore: command.LastSerial(excerpt.State()), tenure: s.tenureOf(id), at: s.end(id)}}
}

// readArchive notes the entries after the cut that the archive has.
func (h *tagHistory) readArchive(ctx context.Context, s *source) (unread error) {
	h.later, _, unread = s.laterFiles(ctx)
	return cmp.Or(h.trace(ctx, s, nil), unread)
}

func (h *tagHistory) list(c Crossing, other otherHalf) {
	h.Crossings, h.others = append(h.Crossings, c), append(h.others, other)
}

func (h *tagHistory) note(effects kv.Batch) error {
	if h.restored = h.restored || command.RestoresTag(effects, h.tag, h.requestID); h.restored {
		return nil
	}
	if slot, run, found := command.RestoredSlotIn(effects); found && slot == command.SlotOfTag(h.tag) {
		h.runsSince = append(h.runsSince, run)
		h.Writes.noteRestore()
		for i := range h.Crossings {
			h.Crossings[i].SameRestored = true
		}
	}
	h.Writes.note(effects, h.tag)
	// One that began after the cut and was refunded has moved nothing.
	if s, found := command.SettlementIn(effects); found && !(s.Refunded && s.Number > h.lastBefore) {
		if parcel, known := command.ParcelIn(h.excerpt.State(), s.Number); known && bytes.Equal(parcel.HomeTag(), h.tag) {
			other := otherHalf{name: transferName{h.chain, s.Number}, slot: parcel.Away()}
			switch gives, gets := parcel.HomeLegs(); {
			case !gives && !gets: // It has changed no key at home, as with a receipt.
			case s.Number > h.lastBefore:
				h.list(Crossing{ID: parcel.ID(), Undone: "home", Steps: parcel.Steps()}, other)
			case s.Refunded && gives: // It was pending at the cut, so what it took stays taken.
				h.list(Crossing{ID: parcel.ID(), Undone: "refund", Steps: parcel.Steps()}, other)
			case !s.Refunded && gets:
				h.list(Crossing{ID: parcel.ID(), Undone: "payout", Steps: parcel.Steps()}, other)
			}
		}
	}
	if d, found := command.DeliveryIn(effects); found && !d.Refused &&
		slices.ContainsFunc(d.Keys, func(key string) bool { return bytes.Equal(view.TagOf([]byte(key)), h.tag) }) {
		h.list(Crossing{ID: d.ID, Undone: "away", Keys: d.Keys}, otherHalf{name: transferName{d.Origin, d.Number}, delivered: &d})
	}
	h.excerpt.Apply(effects)
	return nil
}
