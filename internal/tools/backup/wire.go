// Package backup is the commands' side of `picket backup`, `archive`, `restore`, `verify` and `purge`.
// Package operator is the node's. docs/run/backup.md describes them for operators.
package backup

import "github.com/tallow-arcade/picket/internal/node/operator"

// These are short names for what a command and a node send each other.

type (
	request    = operator.Request
	reply      = operator.Reply
	action     = operator.Action
	refusal    = operator.Refusal
	timeRange  = operator.TimeRange
	nodePurged = operator.NodePurged
)

const (
	actSnapshot     = operator.ActSnapshot
	actPosition     = operator.ActPosition
	actChanges      = operator.ActChanges
	actOldest       = operator.ActOldest
	actHeads        = operator.ActHeads
	actHold         = operator.ActHold
	actRelease      = operator.ActRelease
	actArchived     = operator.ActArchived
	actBackedUp     = operator.ActBackedUp
	actManagers     = operator.ActManagers
	actFunctions    = operator.ActFunctions
	actPurge        = operator.ActPurge
	actInspect      = operator.ActInspect
	actSeal         = operator.ActSeal
	actUnseal       = operator.ActUnseal
	actSeed         = operator.ActSeed
	actStartOver    = operator.ActStartOver
	actFill         = operator.ActFill
	actInstall      = operator.ActInstall
	actRestoreTag   = operator.ActRestoreTag
	actFillTag      = operator.ActFillTag
	actStageTag     = operator.ActStageTag
	actStandBy      = operator.ActStandBy
	actReport       = operator.ActReport
	actKeepListings = operator.ActKeepListings
	actCheckTag     = operator.ActCheckTag
	actRecall       = operator.ActRecall
	actDeliver      = operator.ActDeliver
	actDeliverFrom  = operator.ActDeliverFrom
	actSettle       = operator.ActSettle
	actErase        = operator.ActErase
	actTrustIDs     = operator.ActTrustIDs
	actAcceptTime   = operator.ActAcceptTime
	atCut           = operator.AtCut
	maxStaged       = operator.MaxStaged
	nodeSilence     = operator.NodeSilence
	firstPause      = operator.FirstPause
	maxPause        = operator.MaxPause
)

var (
	errMalformed = operator.ErrMalformed
	errFellOff   = operator.ErrFellOff
	errOtherPast = operator.ErrOtherPast
	errCutUndone = operator.ErrCutUndone
	errNotYet    = operator.ErrNotYet
	errNotStaged = operator.ErrNotStaged
	errGaveUp    = operator.ErrGaveUp
	errNoMembers = operator.ErrNoMembers
	errGone      = operator.ErrGone
	final        = operator.Final
	isFinal      = operator.IsFinal
	errUnknown   = operator.ErrUnknown
)
