package backup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// Caller is the command at the other end of a connection. It is judged at each request,
// since an archive's connection outlasts an upgrade or a split (U3).
type Caller struct {
	// Knows is the newest format of its release.
	Knows format.Level
	// Settings returns the cluster's, as the node now has them.
	Settings func() view.Settings
}

var errKnowsNoMoves = final(errors.New("this cluster's chains have split or merged, and this command is of a release that knows no moves; " +
	"run it with the release that the nodes run"))

var errRestoreTooOld = final(fmt.Errorf("this cluster is at format %d, which this command's release does not know; "+
	"run the restore with the release that the nodes run", format.Ten))

// admit refuses a request that the caller could misread the answer to. The replica is nil if the node lacks the request's chain.
// A backup only copies a chain's rows, but a restore draws conclusions from them.
func (c Caller) admit(act action, replica Replica) error {
	if c.Knows < format.Ten && c.Settings().RequiredFormat >= format.Ten && act.restores() {
		return errRestoreTooOld
	}
	return c.followsMoves(replica)
}

func (a action) restores() bool {
	return a == actSeed || a == actStageTag || a == actStandBy || slices.Contains(steps, a) && a != actTrustIDs
}

func (c Caller) followsMoves(replica Replica) error {
	if c.Knows >= format.Nine {
		return nil
	}
	if c.Settings().FirstChains != 0 {
		return errKnowsNoMoves
	}
	if replica == nil {
		return nil
	}
	state := replica.Disk().Read() // A node that no manager reaches hears of a move only from the chain.
	defer state.Close()
	_, moved := kv.TenureOf(state)
	if err := state.Err(); err != nil || !moved {
		return err
	}
	return errKnowsNoMoves
}

// readBy is a replica that judges the caller again once a read's instant is fixed, since a move may have begun by then.
type readBy struct {
	Replica
	caller Caller
}

func (r readBy) Confirm(ticket chain.Ticket) bool {
	return r.Replica.Confirm(ticket) && r.caller.followsMoves(r.Replica) == nil
}
