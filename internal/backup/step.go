package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
)

// step is one request of a restore, as a chain.RestoreWrite. A step that was
// taken before changes nothing, so the command may repeat any that is in doubt.
type step struct {
	request
	rows kv.Batch

	reached kv.Restoration
	refused error
	done    chan error
}

func runStep(ctx context.Context, head Replica, r request, rows kv.Batch) (kv.Restoration, error) {
	if r.Backup == "" || !rows.Valid() {
		return kv.Restoration{}, errMalformed
	}
	s := &step{request: r, rows: rows, done: make(chan error, 1)}
	head.Write(s)
	select {
	case err := <-s.done:
		if err == nil && s.refused != nil {
			err = final(s.refused)
		}
		return s.reached, err
	case <-ctx.Done():
		return kv.Restoration{}, ctx.Err()
	}
}

func (s *step) Restores()      {}
func (s *step) Done(err error) { s.done <- err }

func (s *step) Execute(state kv.Reader, turn kv.Turn) kv.Batch {
	s.reached = kv.RestorationOf(state)
	switch at := s.reached; {
	case at.Backup == "" && !command.IsEmpty(state):
		s.refused = errors.New("it is not empty")
	case at.Backup == "" && s.Action == actSeal:
		s.reached.Backup = s.Backup
		return kv.RestoreStep(s.reached, nil)
	case at.Backup == "" && s.Action == actInspect:
	case at.Backup != s.Backup:
		s.refused = fmt.Errorf("it holds another backup, %q", at.Backup)
	case s.Action != actFill || at.Done || s.Chunk < at.Chunks:
	case s.Chunk > at.Chunks:
		s.refused = fmt.Errorf("it was sent chunk %d but needs %d", s.Chunk, at.Chunks)
	case turn.FullMember != "":
		s.refused = errFull(turn)
	default:
		s.reached.Chunks, s.reached.Done = at.Chunks+1, s.Last
		effects := kv.RestoreStep(s.reached, s.rows)
		if now := turn.Time.Time(); s.Last && s.AfterLoss && now.After(command.Horizon(state)) {
			// Nobody knows which UUIDv7s were spent after the cut, so all earlier ones are refused (W6).
			effects = append(effects, command.RaiseHorizon(now)...)
		}
		return effects
	}
	return nil
}

func errFull(turn kv.Turn) error {
	return fmt.Errorf("the disk of node %s is nearly full", turn.FullMember)
}
