// Package format numbers all that processes send each other and keep in their folders, with one
// level for the whole cluster (rules U1 to U3 of docs/protocol.md).
//
// To change a format in a way that an earlier release could misread, raise Known.Newest. Write the new form only while
// view.Settings.Format has reached that level. Always read both forms, and tell them apart by their bytes: processes hear
// of a level at different times, and old files stay. A JSON or protobuf field that an earlier release may ignore needs no level.
// Raise Known.Oldest only in a later release, and only when nothing that it drops can be left in a folder marked with that level.
package format

import "fmt"

// Level is one set of formats.
type Level uint8

// Range is the levels from Oldest to Newest.
type Range struct {
	Oldest Level `json:"oldest"`
	Newest Level `json:"newest"`
}

// Known is what this release reads and writes. Lower numbers were those of the releases that had no levels.
var Known = Range{Oldest: 5, Newest: 9}

// Nine is the one level of all that this release adds to messages and files. Below it, a process writes and sends
// only what a release of format 8 understands, so that the cluster can be rolled back.
const Nine Level = 9

// ViewSizes is the level from which a view may carry its own replicas and min-replicas (L8).
const ViewSizes Level = 6

// WatchViews is the level from which the version that a WATCH gets has the head's view in it (W9).
const WatchViews Level = 7

// HashedValues is the level from which a reference to a large value has a hash of it, in place of a CRC (D3).
const HashedValues Level = 7

// RowGaps is the level from which a folder's list of holes may name some fields of a large key, and not only whole keys.
const RowGaps Level = 7

// WholeExpiry is the first level of the releases which never log half of an expiry (E5).
const WholeExpiry Level = 7

// Doubts is the first level of the releases which let a caller in at a doubted address only if it has their own managers (I8).
const Doubts Level = 8

// KeptOrder is the first level of the releases whose heads run no forwarded request behind one that they have refused.
const KeptOrder Level = 8

// KeyLists is the level from which each table has a file that lists its keys.
const KeyLists Level = 7

// LostValues is the level from which a copy may go on past values and keys that no holder has supplied (D6).
const LostValues Level = 8

// ManagersArbitrate is the level from which the managers are arbiters beside eleven or more witnesses too (L5, V7).
const ManagersArbitrate Level = 8

// PatientDeliveries is the level from which a courier says whether a delivery may still wait for a refund (T3).
const PatientDeliveries Level = 8

// Labels is the level from which a transfer has a label, by which its outcome can be told long after (T7).
const Labels Level = 8

// AppliedMarks is the level from which the log says how far each chain is applied without waiting for its next entry (C5).
const AppliedMarks Level = 8

// Backups is the newest level that changed what an operator's command and a node send each other. A command
// that knows it is still let in, so that an archive goes on through `picket upgrade` (U3).
const Backups Level = 6

func (r Range) String() string {
	if r.Oldest == r.Newest {
		return fmt.Sprint("format ", r.Oldest)
	}
	return fmt.Sprintf("formats %d to %d", r.Oldest, r.Newest)
}

// From returns what is left of r to a process whose folder is marked with this level.
func (r Range) From(marked Level) Range { return Range{max(r.Oldest, marked), r.Newest} }

// Check says why a release that knows r cannot work with something, such as "the cluster", at this level.
// The zero Level, of a cluster that does not exist yet, suits every release.
func (r Range) Check(what string, level Level) error {
	switch {
	case level > r.Newest:
		return fmt.Errorf("%s is at format %d, and this release is too old for it: it knows %v; nothing was changed; "+
			"install a release that knows format %[2]d (see `picket version`)", what, level, r)
	case level != 0 && level < r.Oldest:
		return fmt.Errorf("%s is at format %d, and this release is too new for it: it knows %v; nothing was changed; "+
			"run `picket upgrade` on a release that knows both, or restore a backup into a new cluster", what, level, r)
	}
	return nil
}

// Meet says why a process that knows r cannot talk to a caller that knows theirs.
func (r Range) Meet(theirs Range) error {
	if max(r.Oldest, theirs.Oldest) > min(r.Newest, theirs.Newest) {
		return fmt.Errorf("the caller's release knows %v, and that of the process it called knows %v; run releases that share a format", theirs, r)
	}
	return nil
}
