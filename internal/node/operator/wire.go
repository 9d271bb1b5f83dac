// Package operator is a node's side of the operator's commands: backups, restores, verification and purges.
// It has the requests that those commands send, and answers them.
package operator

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

// Action is what a Request asks for.
type Action string

const (
	// ActSnapshot is answered, and then the store's snapshot stream follows.
	ActSnapshot Action = "snapshot"
	// ActPosition asks for the commit point, and the Tenure.
	ActPosition Action = "position"
	// ActDigest asks for a hash of the state at Seq.
	ActDigest Action = "digest"
	// ActDisown tells a node that its copy differs from most others.
	ActDisown Action = "disown"
	// ActKeep tells a node that its copy differs from others, with no majority.
	ActKeep Action = "keep"

	// ActChanges is answered with the Seq at which they end, and then the entries after From follow, if there are any.
	ActChanges Action = "changes"

	// ActOldest asks for the position before the oldest entry of the node's feed.
	ActOldest Action = "oldest"

	// ActHeads asks whether the node heads all the Chains. ActHold has them hold their logs
	// until ActRelease follows on the same connection, or for Hold. All three get the logs' ends.
	ActHeads   Action = "heads"
	ActHold    Action = "hold"
	ActRelease Action = "release"

	// ActArchived says that an archive has stored a cut.
	ActArchived Action = "archived"
	// ActBackedUp says that a whole backup has been stored.
	ActBackedUp Action = "backed-up"

	// ActManagers asks where the node finds them. It names no chain.
	ActManagers Action = "managers"

	// ActFunctions asks for the node's copy of them. It names no chain.
	ActFunctions Action = "functions"

	// ActPurge has the node rewrite its files without deleted data. It names no chain.
	ActPurge Action = "purge"
	// ActInspect asks the head whether ActSeal would succeed. A refusal too says what the chain holds.
	ActInspect Action = "inspect"
	// ActSeal begins a restore, which closes the chain to clients.
	ActSeal Action = "seal"
	// ActUnseal takes that back, unless the chain has had a chunk.
	ActUnseal Action = "unseal"
	// ActSeed is ActSeal for a chain that has lost all its disks, and so has no head.
	ActSeed Action = "seed"
	// ActStartOver empties a chain that was being restored from the same Cut under another name. It is repeated while there is a Next key.
	ActStartOver Action = "start-over"
	// ActFill is followed by Size bytes of effects. The Last one ends the restore.
	ActFill Action = "fill"
	// ActInstall is ActFill for the rows of a command.Portion, which merge with those of other chains.
	ActInstall Action = "install"
	// ActRestoreTag is followed by Size bytes of rows, which are to replace the Tag's.
	ActRestoreTag Action = "restore-tag"
	// ActSealTag begins that for a tag which is too large for one entry, and is followed by its tombstone.
	// It seals the chain, and is repeated while there are More keys to remove. Then ActFillTag brings the rows, as ActFill does.
	ActSealTag Action = "seal-tag"
	ActFillTag Action = "fill-tag"
	// ActStageTag hands the head those chunks beforehand, on one connection. The Last is followed by the
	// tombstone, and then the head takes all those steps by itself, whatever becomes of the command.
	ActStageTag Action = "stage-tag"
	// ActStandBy takes the place of that Last one at another member, which takes the steps only if the head has failed amid them.
	ActStandBy Action = "stand-by"

	// ActReport is followed by Size bytes of reports, which the head logs: see reports.go.
	ActReport Action = "report"
	// ActKeepListings is followed by Size bytes of a Slot's listings, which the head stores: see command.Listing.
	ActKeepListings Action = "keep-listings"
	// ActCheckTag is followed by a Tag's tombstone in a backup, and is refused if the tag has been erased since. It changes nothing.
	ActCheckTag Action = "check-tag"
	// ActRecall asks a Transfer's away chain for its Outcome, and is followed by the parcel.
	ActRecall Action = "recall"
	// ActDeliver runs the away half of a Transfer from a sealed chain to itself, and gets its Outcome.
	// If ParcelRow follows, it also learns whether an earlier run has GivenUp that half.
	ActDeliver Action = "deliver"
	// ActDeliverFrom runs the away half of another lost chain's Transfer in a sealed chain, and gets its Outcome. ParcelRow follows.
	ActDeliverFrom Action = "deliver-from"
	// ActSettle ends a Transfer in a sealed chain's outbox, and is followed by its outcome, if that is known.
	ActSettle Action = "settle"
	// ActErase erases a Tag in a sealed chain, and is repeated while there is More.
	ActErase Action = "erase"
	// ActTrustIDs removes an open chain's blind spots, and learns whether it WasBlind.
	ActTrustIDs Action = "trust-ids"
)

// Request has the fields of every Action.
type Request struct {
	Action Action       `json:"action"`
	Chain  view.ChainID `json:"chain"`
	Seq    view.Seq     `json:"seq,omitempty"`
	Scrub  bool         `json:"scrub,omitempty"` // asks for a digest at a scrub's pace
	Backup string       `json:"backup,omitempty"`
	Chunk  uint64       `json:"chunk,omitempty"`
	Size   uint32       `json:"size,omitempty"`
	Last   bool         `json:"last,omitempty"`
	// Extra marks rows that are from no file, and may differ between runs. They are added even if that Chunk is there.
	Extra bool `json:"extra,omitempty"`
	// Resume has ActSealTag go on with a seal of the same name, and never make one.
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

// Reply answers a Request.
type Reply struct {
	// Working says that the real reply is still to come.
	Working bool     `json:"working,omitempty"`
	Refusal *Refusal `json:"refusal,omitempty"`

	Seq         view.Seq        `json:"seq,omitempty"`
	Positions   []view.Position `json:"positions,omitempty"`
	Digest      string          `json:"digest,omitempty"`
	Restoration kv.Restoration  `json:"restoration,omitzero"`
	Purge       NodePurged      `json:"purge,omitzero"`
	More        bool            `json:"more,omitempty"`
	Outcome     []byte          `json:"outcome,omitempty"`
	Forgotten   bool            `json:"forgotten,omitempty"`
	Next        []byte          `json:"next,omitempty"`
	Managers    []string        `json:"managers,omitempty"`
	Functions   *functions.Copy `json:"functions,omitempty"`
	// Tenure is nil from earlier releases.
	Tenure *view.Tenure `json:"tenure,omitempty"`
	// Time is the node's at the end of a hold, if it has one that it trusts. Earlier releases do not say.
	Time TimeRange `json:"time,omitzero"`
	// Ended are the transfers that a sealed chain has ended with no outcome.
	Ended []command.Serial `json:"ended,omitempty"`
	// Unfinished says why a staged tag has left its chain sealed.
	Unfinished string `json:"unfinished,omitempty"`
	// GivenUp says that a transfer within a sealed chain has been settled, and its away half was not done.
	GivenUp  bool `json:"given_up,omitempty"`
	WasBlind bool `json:"was_blind,omitempty"`
}

// Refusal is an error that crosses the wire.
type Refusal struct {
	Why string `json:"why"`
	// Final says that trying again cannot help.
	Final bool `json:"final,omitempty"`
}

func (r *Refusal) Error() string { return r.Why }

func (r *Refusal) Is(target error) bool {
	other, ok := target.(*Refusal)
	return ok && *r == *other
}

// Final marks an error after which trying again cannot help.
func Final(err error) error { return &Refusal{Why: err.Error(), Final: true} }

// ErrUnknown is what a node of an earlier release answers to a new Action.
func ErrUnknown(act Action) error {
	return Final(fmt.Errorf("the node does not know %q; run the same release on both sides", act))
}

// IsFinal reports whether an error has that mark of Final, also if it has crossed the wire.
func IsFinal(err error) bool {
	refused, ok := errors.AsType[*Refusal](err)
	return ok && refused.Final
}

var (
	ErrMalformed  = &Refusal{Why: "the node got a malformed request", Final: true}
	errPassed     = &Refusal{Why: "the chain had passed the entry at which to compare"}
	errNotReached = &Refusal{Why: "the chain did not reach the entry at which to compare"}
)

const (
	// workingEvery is well within the time that peer.ReadJSON waits.
	workingEvery = time.Second
	// NodeSilence is how long a command waits for a node that has stopped in mid-stream.
	NodeSilence = 5 * time.Second
	// commandSilence is longer, since the command is the side that throttles.
	commandSilence = time.Minute
)
