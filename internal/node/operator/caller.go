package operator

import (
	"errors"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Caller is the command at the other end of a connection. It is judged at each request,
// since an archive's connection outlasts an upgrade (U3).
type Caller struct {
	// Knows is the newest format of its release.
	Knows format.Level
	// Settings returns the cluster's, as the node now has them.
	Settings func() view.Settings
}

var errRestoreTooOld = Final(errors.New("this command's release does not know the cluster's format; run the restore with the release that the nodes run"))

// admit refuses a request that the caller could misread the answer to.
// A backup only copies a chain's rows, but a restore draws conclusions from them.
func (c Caller) admit(act Action) error {
	if c.Knows < c.Settings().RequiredFormat && act.restores() {
		return errRestoreTooOld
	}
	return nil
}

func (a Action) restores() bool {
	return a == ActSeed || a == ActStageTag || a == ActStandBy || slices.Contains(steps, a) && a != ActTrustIDs
}
