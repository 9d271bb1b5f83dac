package manager

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/tallow-arcade/picket/internal/sys/origin"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// folderRecord is what a manager leaves for its next process (M11).
type folderRecord struct {
	origin.Stamp
	// Touched says that the anchor changed while the manager ran. The files are its own, but the next process is unsure of them.
	Touched bool `json:"touched,omitempty"`
	// Copied says that the folder is a copy, or no better than one, until it is vouched for. The stamp is then zero.
	Copied bool `json:"copied,omitempty"`
}

// recorder is the only writer of the folder's record. The disk may be full, so the latest record is owed until it is stored.
type recorder struct {
	dir    string
	logger *slog.Logger

	mu   sync.Mutex
	owed *folderRecord
}

// keep stores a record, which takes the place of any that is owed. After an error it is owed itself.
func (r *recorder) keep(record folderRecord) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	firstTry := r.owed == nil || *r.owed != record
	r.owed = &record
	err := r.store()
	if err != nil && firstTry {
		r.logger.Warn("cannot store whether this folder is a copy; still trying", "error", err)
	}
	return err
}

// flush returns nil once no record is owed.
func (r *recorder) flush() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.store()
}

// run stores what is owed as soon as the disk takes it, and tries a last time when ctx ends.
func (r *recorder) run(ctx context.Context) {
	for running := true; running; {
		running = wait.Sleep(ctx, managerRefresh)
		r.flush()
	}
}

// store needs the lock.
func (r *recorder) store() error {
	if r.owed == nil {
		return nil
	}
	var forgetErr error
	if r.owed.Copied {
		// A doubt must outlast a run whose disk is full to its end. Deleting takes no room, and a used folder with no record is a copy.
		forgetErr = origin.Forget(r.dir)
	}
	if err := origin.Keep(r.dir, r.owed); err != nil {
		return errors.Join(forgetErr, err)
	}
	r.owed = nil
	return nil
}
