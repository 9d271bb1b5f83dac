package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/google/uuid"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
	"github.com/tallow-arcade/picket/internal/view"
)

// RestoreTag puts the keys of one hash tag back as they were at a cut, in one entry of a running cluster (B3).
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
	id := command.SlotOfTag(tag).Chain(len(s.Chains))
	excerpt, err := s.excerpt(ctx, options, id, tag)
	if err != nil {
		return nil, unchanged(err)
	}
	rows, keys := excerpt.Tag()
	if len(rows) > snapshot.MaxChunkBytes {
		return nil, unchanged(command.ErrTagTooLarge)
	}
	h := &tagHistory{Mended: Mended{Manifest: s.Manifest, Keys: keys}, chain: id, tag: tag, excerpt: excerpt, lastBefore: command.LastSerial(excerpt.State())}

	at, err := h.readArchive(ctx, s)
	if err == nil && s.Settings.Cluster != c.settings.Cluster {
		err = errOtherCluster
	} else if err == nil {
		at, err = c.replay(ctx, id, at, h.note)
	}
	if err := h.tolerate(err, options); err != nil {
		return nil, unchanged(err)
	} else if options.DryRun {
		return &h.Mended, nil
	}

	h.requestID = uuid.Must(uuid.NewV7()).String()
	err = c.retry(ctx, id, func(members []string, _ int) error {
		return c.talk(ctx, members[0], func(l link) error {
			_, err := l.call(request{Action: actRestoreTag, Chain: id, Tag: tag, RequestID: h.requestID}, rows)
			return err
		})
	})
	if isFinal(err) {
		return nil, unchanged(fmt.Errorf("%s was not restored: %w", key, err))
	} else if err != nil {
		return nil, fmt.Errorf("%w; %s is either restored or unchanged; run this again", err, key)
	}
	if h.Unlisted == nil {
		_, h.Unlisted = c.replay(ctx, id, at, h.note) // More may have crossed meanwhile.
	}
	return &h.Mended, nil
}

// tagHistory finds a tag's transfers in its chain's entries, from the cut up to the restore.
type tagHistory struct {
	Mended
	chain      view.ChainID
	tag        []byte
	requestID  string // of the restore
	excerpt    *command.Excerpt
	lastBefore command.Serial // the chain's newest transfer at the cut
	restored   bool
}

// readArchive notes the entries after the cut that the archive has, and returns where those end.
func (h *tagHistory) readArchive(ctx context.Context, s *source) (view.Position, error) {
	at := s.Chains[h.chain].end()
	later, err := s.laterFiles(ctx)
	for _, file := range later[h.chain] {
		if err := s.scanFile(ctx, h.chain, file, h.note); err != nil {
			return at, err
		}
		at = file.Position
	}
	return at, err
}

func (h *tagHistory) note(effects kv.Batch) error {
	if h.restored = h.restored || command.HasRequest(effects, h.requestID); h.restored {
		return nil
	}
	// One that began after the cut and was refunded has moved nothing.
	if s, found := command.SettlementIn(effects); found && !(s.Refunded && s.Number > h.lastBefore) {
		if parcel, known := command.ParcelIn(h.excerpt.State(), s.Number); known && bytes.Equal(parcel.HomeTag(), h.tag) {
			switch {
			case s.Number > h.lastBefore:
				h.Crossings = append(h.Crossings, Crossing{ID: parcel.ID(), Undone: "home", Steps: parcel.Steps()})
			case s.Refunded: // It was pending at the cut, so what it took stays taken.
				h.Crossings = append(h.Crossings, Crossing{ID: parcel.ID(), Undone: "refund", Steps: parcel.Steps()})
			case s.Paid:
				h.Crossings = append(h.Crossings, Crossing{ID: parcel.ID(), Undone: "payout", Steps: parcel.Steps()})
			}
		}
	}
	if d, found := command.DeliveryIn(effects); found &&
		slices.ContainsFunc(d.Keys, func(key string) bool { return bytes.Equal(view.TagOf([]byte(key)), h.tag) }) {
		h.Crossings = append(h.Crossings, Crossing{ID: d.ID, Undone: "away", Keys: d.Keys})
	}
	h.excerpt.Apply(effects)
	return nil
}

// tagStep is actRestoreTag as a chain.Write.
type tagStep struct {
	request
	rows    kv.Batch
	refused error
	done    chan error
}

func restoreTag(ctx context.Context, head Replica, r request, rows kv.Batch) error {
	if len(r.Tag) == 0 || r.RequestID == "" || !rows.Valid() {
		return errMalformed
	}
	s := &tagStep{request: r, rows: rows, done: make(chan error, 1)}
	head.Write(s)
	select {
	case err := <-s.done:
		switch {
		case err != nil:
			return err
		case s.refused == nil || errors.Is(s.refused, command.ErrTagBusy):
			return s.refused
		}
		return final(s.refused)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *tagStep) Done(err error) { s.done <- err }

func (s *tagStep) Execute(state kv.Reader, turn kv.Turn) (effects kv.Batch) {
	effects, s.refused = command.RestoreTag(state, turn, s.Tag, s.RequestID, s.rows)
	if len(effects) > 0 && turn.FullMember != "" {
		effects, s.refused = nil, errFull(turn)
	}
	return effects
}
