package command

import (
	"errors"

	"github.com/tallow-arcade/picket/internal/kv"
)

// A backup has each chain as of its own instant, so it can hold one half of a transfer without the other.
// It cannot if no chain runs a delivery meanwhile, and for that each chain can be paused (T7).
// A pause has a deadline, in case the backup dies. No delivery runs until it has been removed,
// so a backup that finds its pause still there at the end need trust no clock.

var errPaused = errors.New("TRYAGAIN a backup has paused transfers")

// IsPausedBy reports whether the named backup's pause has been in force ever since it began.
func IsPausedBy(state kv.Reader, backup string) bool {
	_, found := state.Get(pausesKey, []byte(backup))
	return found
}

// Pause returns the effects that begin or lengthen a backup's pause.
func Pause(backup string, until kv.Timestamp) (effects kv.Batch) {
	effects.Add(kv.Op{Kind: kv.Put, Key: pausesKey, Field: []byte(backup), Value: appendTime(nil, until)})
	return effects
}

// Resume returns the effects that end it.
func Resume(backup string) (effects kv.Batch) {
	effects.Add(kv.Op{Kind: kv.Delete, Key: pausesKey, Field: []byte(backup)})
	return effects
}

// awaitsBackup reports whether a delivery must wait. If not, it removes the pauses that have run out.
func (x *execution) awaitsBackup() (paused bool) {
	found := false
	x.state.Fields(pausesKey, nil, func(_, until []byte) bool {
		found, paused = true, x.now() < parseTime(until)
		return !paused
	})
	if found && !paused {
		x.draft.add(kv.Op{Kind: kv.Clear, Key: pausesKey})
	}
	return paused
}
