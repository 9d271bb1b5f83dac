package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// step is a request that a head runs as a chain.Write. One that was taken
// before changes nothing, so the command may repeat any that is in doubt.
type step struct {
	Request
	rows kv.Batch

	answer  Reply
	refused error
	done    chan error
}

var steps = []Action{ActInspect, ActSeal, ActUnseal, ActStartOver, ActFill, ActInstall, ActRestoreTag, ActSealTag, ActFillTag, ActCheckTag,
	ActReport, ActKeepListings, ActRecall, ActDeliver, ActDeliverFrom, ActSettle, ActErase, ActTrustIDs}

var errNearlyFull = errors.New("nearly full")

// lacksRoom reports whether a nearly full disk refuses the step. A large tag seals no chain in vain. But once
// it has, no client can delete anything to make room, so it may use half of the reserve.
func (s *step) lacksRoom(sealed bool, turn kv.Turn) bool {
	switch s.Action {
	case ActFill, ActInstall, ActRestoreTag:
		return turn.FullMember != ""
	case ActSealTag:
		return turn.FullMember != "" && !sealed
	}
	return s.Action == ActFillTag && turn.FullMember != "" && turn.Exhausted
}

// sealedStep is one that a sealed chain takes.
type sealedStep struct{ *step }

func (sealedStep) Restores() {}

// tagStep begins to restore a hash tag, so the chain must own that (S1).
type tagStep struct{ *step }

func (s tagStep) Slot() view.Slot { return command.SlotOfTag(s.Tag) }

// slotStep writes rows of one slot, which the chain must own likewise.
type slotStep struct{ *step }

func (s slotStep) Slot() view.Slot { return s.Request.Slot }

type sealedTagStep struct{ tagStep }

func (sealedTagStep) Restores() {}

func runStep(ctx context.Context, head Replica, r Request, rows kv.Batch) (Reply, error) {
	s := &step{Request: r, rows: rows, done: make(chan error, 1)}
	var write chain.Write = s
	if r.Backup != "" {
		write = sealedStep{s}
	}
	switch r.Action {
	case ActRestoreTag:
		write = tagStep{s}
	case ActSealTag, ActCheckTag:
		write = sealedTagStep{tagStep{s}}
	case ActKeepListings:
		write = slotStep{s}
	}
	if !s.isWellFormed() {
		return Reply{}, ErrMalformed
	}
	head.Write(write)
	select {
	case err := <-s.done:
		switch {
		case err != nil:
			return Reply{}, err
		case s.refused == nil || s.Action != ActErase && errors.Is(s.refused, command.ErrTagBusy):
			return s.answer, s.refused
		case s.Action == ActFillTag && errors.Is(s.refused, errNearlyFull): // The keys that it replaces will soon free some room.
			return s.answer, s.refused
		}
		return s.answer, Final(s.refused)
	case <-ctx.Done():
		return Reply{}, ctx.Err()
	}
}

func (s *step) isWellFormed() bool {
	switch s.Action {
	case ActRecall:
		return s.Backup == ""
	case ActTrustIDs:
		return s.Backup == "" && s.Cut == ""
	case ActReport:
		return s.Backup == "" && areReports(s.rows)
	case ActKeepListings:
		return s.Backup == "" && s.Slot < view.SlotCount && command.ValidRows(s.rows)
	case ActCheckTag:
		return s.Backup == "" && len(s.Tag) > 0 && command.ValidRows(s.rows)
	case ActRestoreTag:
		return s.Backup == "" && len(s.Tag) > 0 && s.RequestID != "" && command.ValidRows(s.rows)
	case ActSettle:
		return s.Backup != ""
	}
	return s.Backup != "" && command.ValidRows(s.rows)
}

func (s *step) Done(err error) { s.done <- err }

func (s *step) Execute(state kv.Reader, turn kv.Turn) (effects kv.Batch) {
	s.answer = Reply{Restoration: kv.RestorationOf(state)}
	sealed := s.answer.Restoration.UnderWay()
	if s.Action == ActInspect {
		s.answer.Ended = endedIn(state)
	}
	if effects, s.refused = s.run(state, turn); turn.Budget.Spent() {
		return nil
	}
	if len(effects) > 0 && s.lacksRoom(sealed, turn) {
		effects, s.refused = nil, fmt.Errorf("the disk of node %s is %w", turn.FullMember, errNearlyFull)
	}
	return effects
}

func (s *step) run(state kv.Reader, turn kv.Turn) (effects kv.Batch, err error) {
	switch at := &s.answer.Restoration; {
	case s.Action == ActReport:
		return s.rows, nil
	case s.Action == ActKeepListings:
		return command.KeepListings(state, turn, s.Slot, s.rows), nil
	case s.Action == ActCheckTag:
		return nil, command.CheckNotErased(state, s.Tag, s.rows)
	case s.Action == ActTrustIDs:
		effects = command.ForgetBlindSpots(state)
		s.answer.WasBlind = len(effects) > 0
		return effects, nil
	case s.Action == ActRecall:
		s.answer.Outcome, s.answer.Forgotten, err = command.Recall(state, turn, s.Origin, s.Transfer, s.Label, s.rows)
		return nil, err
	case s.Action == ActRestoreTag:
		return command.RestoreTag(state, turn, s.Tag, s.RequestID, s.rows)
	case s.Action == ActSealTag:
		return s.sealTag(state, turn)
	case s.Action == ActStartOver:
		return s.startOver(state, turn)
	case s.Action == ActUnseal && *at == kv.Restoration{Backup: s.Backup}:
		*at = kv.Restoration{}
		return kv.RestoreStep(*at, nil), nil
	case s.Action == ActUnseal:
		return nil, nil
	case at.Backup == "" && !command.IsEmpty(state):
		return nil, errors.New("it is not empty, or has had transfers")
	case at.Backup == "" && s.Action == ActSeal:
		at.Backup = s.Backup
		return kv.RestoreStep(*at, nil), nil
	case at.Backup == "" && s.Action == ActInspect:
		return nil, nil
	case at.Backup != s.Backup:
		return nil, fmt.Errorf("it holds another backup, %q", at.Backup)
	case at.Done:
		return nil, nil
	case s.Action == ActFill, s.Action == ActInstall, s.Action == ActFillTag:
		return s.fill(state, turn)
	case s.Action == ActDeliver:
		effects, s.answer.Outcome, err = command.DeliverRestored(state, turn, s.Chain, s.Transfer)
		if err == nil && !command.IsUnsettled(state, s.Transfer) {
			err = s.recallSettled(state, turn)
		}
		return effects, err
	case s.Action == ActDeliverFrom:
		effects, s.answer.Outcome, err = command.DeliverFrom(state, turn, s.Origin, s.Transfer, s.Label, parcelInRow(s.rows))
		return effects, err
	case s.Action == ActSettle:
		return s.settle(state, turn)
	case s.Action == ActErase:
		effects, s.answer.More, err = command.EraseTag(state, turn, s.Tag)
		return effects, err
	}
	return nil, nil
}

// ParcelRow wraps a parcel for ActDeliver or ActDeliverFrom, which only rows may follow. It is never stored.
func ParcelRow(parcel command.Parcel) (rows kv.Batch) {
	rows.Add(kv.Op{Kind: kv.Put, Key: command.SealedKey, Value: parcel.Pack()})
	return rows
}

// parcelInRow returns nil for no rows.
func parcelInRow(rows kv.Batch) []byte {
	for op := range rows.Ops() {
		return op.Value
	}
	return nil
}

// recallSettled says what an earlier run has done with a ParcelRow's transfer.
func (s *step) recallSettled(state kv.Reader, turn kv.Turn) error {
	if len(s.rows) == 0 {
		return nil
	}
	outcome, forgotten, err := command.Recall(state, turn, s.Chain, s.Transfer, s.Label, parcelInRow(s.rows))
	s.answer.GivenUp = !forgotten && (outcome == nil || !command.IsDone(outcome))
	return err
}

func (s *step) fill(state kv.Reader, turn kv.Turn) (kv.Batch, error) {
	at, rows := &s.answer.Restoration, s.rows
	switch {
	case s.Chunk < at.Chunks && !s.Extra:
		return nil, nil
	case s.Chunk > at.Chunks:
		return nil, fmt.Errorf("it was sent chunk %d but needs %d", s.Chunk, at.Chunks)
	case s.Action == ActInstall:
		rows = command.InstallRestored(state, turn, rows)
	case s.Action == ActFill && !s.AfterLoss && command.MovesRows(rows):
		return nil, errors.New("slots have moved in this archive, and this command is of a release that knows no moves; restore it into a new cluster with the new release")
	case s.Action == ActFillTag:
		var err error
		if rows, err = command.FillTag(state, turn, s.Tag, s.RequestID, s.rows, s.Last); err != nil {
			return nil, err
		}
	case s.Spends:
		var err error
		if rows, err = command.SpendAgain(state, turn, s.rows); err != nil {
			return nil, err
		}
	}
	at.Chunks, at.Done = at.Chunks+1, s.Last
	effects := kv.RestoreStep(*at, rows)
	if !s.Last || s.Action == ActFillTag {
		return effects, nil
	}
	effects = append(effects, command.Unseal(state)...)
	if !s.AfterLoss {
		return append(effects, kv.ForgetRestoredEpoch()...), nil
	}
	effects = append(effects, forgetEnded(state)...)
	effects = append(effects, kv.NoteRestoredEpoch(turn.Restart.Epoch)...)
	return append(effects, s.refuseEarlierIDs(state, turn)...), nil
}

// refuseEarlierIDs is needed since nobody knows which UUIDv7s were spent in the chain's last moments (B4).
func (s *step) refuseEarlierIDs(state kv.Reader, turn kv.Turn) kv.Batch {
	now := outvoted(turn.Time.Time(), s.Clocks)
	if s.Served != nil && s.Served.Len() > 0 {
		return command.RefuseIDsBefore(state, *s.Served, now, s.Retention)
	}
	return command.RaiseHorizon(state, now)
}

// outvoted returns the head's time, unless both other clocks say that it is well ahead, or behind. The horizon can never be taken back.
func outvoted(own time.Time, others []time.Time) time.Time {
	const margin = time.Minute // A request may be retried for half of that.
	if len(others) < 2 || slices.ContainsFunc(others, time.Time.IsZero) {
		return own
	}
	if earliest := slices.MinFunc(others, time.Time.Compare); own.Before(earliest) {
		return earliest
	} else if latest := slices.MaxFunc(others, time.Time.Compare); own.After(latest.Add(margin)) {
		return latest
	}
	return own
}

// sealTag takes over from an earlier restore of the same tag, which was interrupted.
func (s *step) sealTag(state kv.Reader, turn kv.Turn) (kv.Batch, error) {
	at := &s.answer.Restoration
	switch {
	case at.Backup == s.Backup && at.Chunks > 0:
		return nil, nil
	case s.Resume && at.Backup != s.Backup:
		return nil, errors.New("another restore has taken its place")
	case at.UnderWay() && !strings.HasPrefix(at.Backup, kv.HashTag(s.Tag).Backup()):
		return nil, errors.New("another restore of its chain is unfinished")
	}
	removals, more, err := command.ClearTag(state, turn, s.Tag, s.RequestID, s.rows)
	if err != nil {
		return nil, err
	}
	*at, s.answer.More = kv.Restoration{Backup: s.Backup}, more
	return kv.RestoreStep(*at, removals), nil
}
