// Package format numbers all that processes send each other and keep in their folders, with one
// level for the whole cluster (rules U1 to U4 of docs/design/protocol.md).
//
// To change a format in a way that an earlier release could misread, raise Known.Newest. Write the new form only while
// view.Settings.Format has reached that level. Always read both forms, and tell them apart by their bytes: processes hear
// of a level at different times, and old files stay. A JSON or protobuf field that an earlier release may ignore needs no level.
//
// Processes of one cluster run at most one release apart, but stored data outlasts any number. So when Known.Oldest rises,
// the behaviours for older processes go, and every reader of their bytes stays: see FirstStored.
package format

import (
	"fmt"
	"strings"
)

// Level is one set of formats.
type Level uint8

// Range is the levels from Oldest to Newest.
type Range struct {
	Oldest Level `json:"oldest"`
	Newest Level `json:"newest"`
}

// Known is the levels at which this release can work in a cluster.
var Known = Range{Oldest: 10, Newest: 11}

// FirstStored is the oldest level of folder that this release opens. It marks such a folder with Known.Oldest (U4).
// Lower numbers were those of the releases that had no levels.
const FirstStored Level = 5

// Nine brought chains that split and merge, so the backups of earlier levels say less.
const Nine Level = 9

// Eleven is the one level of all that this release adds to messages and files. Below it, a process writes and sends
// only what a release of format 10 understands, so that the cluster can be rolled back.
const Eleven Level = 11

// Backups is the newest level that changed what an operator's command and a node send each other. A command
// that knows it is still let in, so that an archive goes on through `picket upgrade` (U3).
const Backups Level = 10

func (r Range) String() string {
	if r.Oldest == r.Newest {
		return fmt.Sprint("format ", r.Oldest)
	}
	return fmt.Sprintf("formats %d to %d", r.Oldest, r.Newest)
}

// From returns what is left of r to a process whose folder is marked with this level.
func (r Range) From(marked Level) Range { return Range{max(r.Oldest, marked), r.Newest} }

// stepFromOlder tells an operator how to leave a level that is below Known.Oldest.
const stepFromOlder = "either stop every manager and node, and start them all on the newer release, " +
	"or first run `picket upgrade` on release e1856781 (docs/run/upgrading.md)"

// WithStep puts that step into a refusal of Meet from an earlier release, which cannot name the release to go by.
func WithStep(refusal string) string {
	if why, step, _ := strings.Cut(refusal, "; "); strings.HasSuffix(step, "share a format") || strings.HasSuffix(step, "knows both formats") {
		return why + "; " + stepFromOlder
	}
	return refusal
}

// Reaches says why a release that knows r is too old for something, such as "the cluster", at this level.
func (r Range) Reaches(what string, level Level) error {
	if level > r.Newest {
		return fmt.Errorf("%s is at format %d, and this release is too old for it: it knows %v; nothing was changed; "+
			"install a release that knows format %[2]d (see `picket version`)", what, level, r)
	}
	return nil
}

// Check says why a release that knows r cannot work with something that runs at this level.
// The zero Level, of a cluster that does not exist yet, suits every release.
func (r Range) Check(what string, level Level) error {
	if level != 0 && level < r.Oldest {
		return fmt.Errorf("%s is at format %d, and this release is too new for it: it knows %v; %s", what, level, r, stepFromOlder)
	}
	return r.Reaches(what, level)
}

// CheckFolder says why this release cannot open a folder that is marked with this level.
func CheckFolder(what string, marked Level) error {
	if marked != 0 && marked < FirstStored {
		return fmt.Errorf("%s is at format %d, and this release is too new for it: it opens formats %d to %d; nothing was changed; "+
			"restore a backup into a new cluster", what, marked, FirstStored, Known.Newest)
	}
	return Known.Reaches(what, marked)
}

// Meet says why a process that knows r cannot talk to a caller that knows theirs.
func (r Range) Meet(theirs Range) error {
	if max(r.Oldest, theirs.Oldest) > min(r.Newest, theirs.Newest) {
		return fmt.Errorf("the caller's release knows %v, and that of the process it called knows %v; %s", theirs, r, stepFromOlder)
	}
	return nil
}
