// Package backup is `picket backup`, `archive`, `restore`, `verify` and `purge`: both the command's
// side and the node's. docs/backup.md describes them for operators.
package backup

import (
	"errors"
	"fmt"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/server/functions"
)

// A command dials a node's peer port, and sends requests one at a time.

type action string

const (
	// actSnapshot is answered, and then the store's snapshot stream follows.
	actSnapshot action = "snapshot"
	// actPosition asks for the commit point, and the Tenure.
	actPosition action = "position"
	// actDigest asks for a hash of the state at Seq.
	actDigest action = "digest"
	// actDisown tells a node that its copy differs from most others.
	actDisown action = "disown"
	// actKeep tells a node that its copy differs from others, with no majority.
	actKeep action = "keep"

	// actChanges is answered with the Seq at which they end, and then the entries after From follow, if there are any.
	actChanges action = "changes"

	// actOldest asks for the position before the oldest entry of the node's feed.
	actOldest action = "oldest"

	// actHeads asks whether the node heads all the Chains. actHold has them hold their logs
	// until actRelease follows on the same connection, or for Hold. All three get the logs' ends.
	actHeads   action = "heads"
	actHold    action = "hold"
	actRelease action = "release"

	// actArchived says that an archive has stored a cut.
	actArchived action = "archived"

	// actManagers asks where the node finds them. It names no chain.
	actManagers action = "managers"

	// actFunctions asks for the node's copy of them. It names no chain.
	actFunctions action = "functions"

	// actPurge has the node rewrite its files without deleted data. It names no chain.
	actPurge action = "purge"
	// actInspect asks the head whether actSeal would succeed. A refusal too says what the chain holds.
	actInspect action = "inspect"
	// actSeal begins a restore, which closes the chain to clients.
	actSeal action = "seal"
	// actUnseal takes that back, unless the chain has had a chunk.
	actUnseal action = "unseal"
	// actSeed is actSeal for a chain that has lost all its disks, and so has no head.
	actSeed action = "seed"
	// actStartOver empties a chain that was being restored from the same Cut under another name. It is repeated while there is a Next key.
	actStartOver action = "start-over"
	// actFill is followed by Size bytes of effects. The Last one ends the restore.
	actFill action = "fill"
	// actInstall is actFill for the rows of a command.Portion, which merge with those of other chains.
	actInstall action = "install"
	// actRestoreTag is followed by Size bytes of rows, which are to replace the Tag's.
	actRestoreTag action = "restore-tag"
	// actSealTag begins that for a tag which is too large for one entry, and is followed by its tombstone.
	// It seals the chain, and is repeated while there are More keys to remove. Then actFillTag brings the rows, as actFill does.
	actSealTag action = "seal-tag"
	actFillTag action = "fill-tag"
	// actStageTag hands the head those chunks beforehand, on one connection. The Last is followed by the
	// tombstone, and then the head takes all those steps by itself, whatever becomes of the command.
	actStageTag action = "stage-tag"
	// actStandBy takes the place of that Last one at another member, which takes the steps only if the head has failed amid them.
	actStandBy action = "stand-by"

	// actReport is followed by Size bytes of reports, which the head logs: see reported.go.
	actReport action = "report"
	// actKeepListings is followed by Size bytes of a Slot's listings, which the head stores: see command.Listing.
	actKeepListings action = "keep-listings"
	// actCheckTag is followed by a Tag's tombstone in a backup, and is refused if the tag has been erased since. It changes nothing.
	actCheckTag action = "check-tag"
	// actRecall asks a Transfer's away chain for its Outcome, and is followed by the parcel.
	actRecall action = "recall"
	// actDeliver runs the away half of a Transfer from a sealed chain to itself, and gets its Outcome.
	// If parcelRow follows, it also learns whether an earlier run has GivenUp that half.
	actDeliver action = "deliver"
	// actDeliverFrom runs the away half of another lost chain's Transfer in a sealed chain, and gets its Outcome. parcelRow follows.
	actDeliverFrom action = "deliver-from"
	// actSettle ends a Transfer in a sealed chain's outbox, and is followed by its outcome, if that is known.
	actSettle action = "settle"
	// actErase erases a Tag in a sealed chain, and is repeated while there is More.
	actErase action = "erase"
	// actTrustIDs removes an open chain's blind spots, and learns whether it WasBlind.
	actTrustIDs action = "trust-ids"
)

type request struct {
	Action action       `json:"action"`
	Chain  view.ChainID `json:"chain"`
	Seq    view.Seq     `json:"seq,omitempty"`
	Scrub  bool         `json:"scrub,omitempty"` // asks for a digest at a scrub's pace
	Backup string       `json:"backup,omitempty"`
	Chunk  uint64       `json:"chunk,omitempty"`
	Size   uint32       `json:"size,omitempty"`
	Last   bool         `json:"last,omitempty"`
	// Extra marks rows that are from no file, and may differ between runs. They are added even if that Chunk is there.
	Extra bool `json:"extra,omitempty"`
	// Resume has actSealTag go on with a seal of the same name, and never make one.
	Resume bool `json:"resume,omitempty"`
	// AfterLoss says that the chain had taken writes which the backup lacks, from clients that are still there.
	AfterLoss bool `json:"after_loss,omitempty"`
	// Served are the slots for which it may have taken them. Retention is the cluster's, for request IDs.
	Served    *view.Range   `json:"served,omitempty"`
	Retention time.Duration `json:"retention,omitempty"`
	// Spends says that the receipts among the rows come from other chains: see command.SpendAgain.
	Spends bool `json:"spends,omitempty"`
	// Clocks are the time of day by the command and by a manager, which can outvote that of a head with no mates.
	Clocks []time.Time `json:"clocks,omitempty"`

	From   view.Position  `json:"from,omitzero"`
	To     view.Position  `json:"to,omitzero"`
	Chains []view.ChainID `json:"chains,omitempty"`
	// Piece lets the changes end before To, where the node's feed has a hole. The reply then says that there are More.
	Piece     bool           `json:"piece,omitempty"`
	Hold      time.Duration  `json:"hold,omitempty"`
	Tag       []byte         `json:"tag,omitempty"`
	Slot      view.Slot      `json:"slot,omitempty"`
	RequestID string         `json:"request_id,omitempty"`
	Origin    view.ChainID   `json:"origin,omitempty"`
	Transfer  command.Serial `json:"transfer,omitempty"`
	Label     []byte         `json:"label,omitempty"`
	Cut       string         `json:"cut,omitempty"`
	Next      []byte         `json:"next,omitempty"`
}

type reply struct {
	// Working says that the real reply is still to come.
	Working bool     `json:"working,omitempty"`
	Refusal *refusal `json:"refusal,omitempty"`

	Seq         view.Seq        `json:"seq,omitempty"`
	Positions   []view.Position `json:"positions,omitempty"`
	Digest      string          `json:"digest,omitempty"`
	Restoration kv.Restoration  `json:"restoration,omitzero"`
	Purge       nodePurged      `json:"purge,omitzero"`
	More        bool            `json:"more,omitempty"`
	Outcome     []byte          `json:"outcome,omitempty"`
	Forgotten   bool            `json:"forgotten,omitempty"`
	Next        []byte          `json:"next,omitempty"`
	Managers    []string        `json:"managers,omitempty"`
	Functions   *functions.Copy `json:"functions,omitempty"`
	// Tenure is nil from earlier releases.
	Tenure *view.Tenure `json:"tenure,omitempty"`
	// Time is the node's at the end of a hold, if it has one that it trusts. Earlier releases do not say.
	Time timeRange `json:"time,omitzero"`
	// Ended are the transfers that a sealed chain has ended with no outcome.
	Ended []command.Serial `json:"ended,omitempty"`
	// Unfinished says why a staged tag has left its chain sealed.
	Unfinished string `json:"unfinished,omitempty"`
	// GivenUp says that a transfer within a sealed chain has been settled, and its away half was not done.
	GivenUp  bool `json:"given_up,omitempty"`
	WasBlind bool `json:"was_blind,omitempty"`
}

// refusal is an error that crosses the wire.
type refusal struct {
	Why string `json:"why"`
	// Final says that trying again cannot help.
	Final bool `json:"final,omitempty"`
}

func (r *refusal) Error() string { return r.Why }

func (r *refusal) Is(target error) bool {
	other, ok := target.(*refusal)
	return ok && *r == *other
}

func final(err error) error { return &refusal{Why: err.Error(), Final: true} }

func errUnknown(act action) error {
	return final(fmt.Errorf("the node does not know %q; run the same release on both sides", act))
}

func isFinal(err error) bool {
	refused, ok := errors.AsType[*refusal](err)
	return ok && refused.Final
}

var (
	errMalformed  = &refusal{Why: "the node got a malformed request", Final: true}
	errPassed     = &refusal{Why: "the chain had passed the entry at which to compare"}
	errNotReached = &refusal{Why: "the chain did not reach the entry at which to compare"}
)

const (
	// workingEvery is well within the time that peer.ReadJSON waits.
	workingEvery = time.Second
	// nodeSilence is how long a command waits for a node that has stopped in mid-stream.
	nodeSilence = 5 * time.Second
	// commandSilence is longer, since the command is the side that throttles.
	commandSilence = time.Minute
)
