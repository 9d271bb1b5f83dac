// Package control is how nodes and admin commands talk to the managers: JSON
// over HTTP, on a manager's view.ControlPort.
//
// A node runs a Session, which keeps one stream open to the Hub of every
// manager. A manager says on its streams when it starts to lead, so nodes turn
// to a new leader at once, without first having to time out on the old one.
// Admin commands use a Client. A Witness holds the managers' notes (M3), and
// an Arbiter gives promises in place of silent members (L6).
package control

import (
	"encoding/json"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

const (
	// formatsHeader has the caller's format.Known, laid out as formatsLayout.
	formatsHeader = "Picket-Protocol"
	formatsLayout = "%d-%d"

	// maxMessage is far above a map or a report of 16,384 chains.
	maxMessage = 32 << 20
	// maxHello is all that a manager reads from a caller that it has not admitted as a node.
	maxHello = 64 << 10

	// dialTimeout is short so that an attempt made during a partition does not
	// outlast it by much.
	dialTimeout = 500 * time.Millisecond
	// silenceLimit is how long either end of a stream waits for a word.
	silenceLimit = 2 * time.Second
)

// The paths on a manager's control port.
const (
	SessionPath  = "/session"
	PulsePath    = "/pulse"
	NotesPath    = "/notes"
	ArbiterPath  = "/arbiter"
	BriefingPath = "/briefing"
	StatusPath   = "/status"
	TopPath      = "/top"
	InitPath     = "/init"
	LostPath     = "/lost"
	MovedPath    = "/moved"
	DrainPath    = "/drain"
	ReplacePath  = "/replace"
	UpgradePath  = "/upgrade"
	SplitPath    = "/split"
	SettingsPath = "/settings"
	ForgetPath   = "/forget"
	RebuildPath  = "/rebuild"
)

// hello is a node's first message on a stream.
type hello struct {
	Node    view.NodeInfo `json:"node"`
	Cluster string        `json:"cluster,omitempty"`
	// Knows must include the cluster's format, or it would be given replicas that reach no chain-mate.
	Knows format.Range `json:"knows"`
	// Doubtless says that it has a map and doubts no address, so that it has no use for the manager's doubts (I8).
	Doubtless bool `json:"doubtless,omitempty"`
}

// fromNode is each later message. One with nothing new in it is a heartbeat.
type fromNode struct {
	// Term is the term in which the node takes this manager to lead, or 0.
	Term uint64 `json:"term,omitempty"`
	// Watch asks for maps after version Have. A node watches the leader, or
	// every manager while there is none. It watches none while its report hangs.
	Watch bool   `json:"watch,omitempty"`
	Have  uint64 `json:"have,omitempty"`
	// Report is a view.NodeReport. It is left out if it has not changed.
	Report json.RawMessage `json:"report,omitempty"`
	// Partial says that its Replicas are only those that have changed since the stream's last report, and Dropped lists those that are gone.
	Partial bool           `json:"partial,omitempty"`
	Dropped []view.ChainID `json:"dropped,omitempty"`
	// MapSummary goes once to a leader that has no map.
	MapSummary *view.MapSummary `json:"recollection,omitempty"`
	// History goes with the first report to each leader (M4).
	History *view.History `json:"history,omitempty"`
	// Traffic comes about once a second.
	Traffic *Traffic `json:"traffic,omitempty"`
	// CPUSeconds is what the process has used since it started.
	CPUSeconds float64 `json:"cpu,omitempty"`
	// Question stands for every call of ConfirmMajority up to this number. A
	// message that has one has nothing else.
	Question uint64 `json:"question,omitempty"`
	// Nearby is the same for AskNearby.
	Nearby uint64 `json:"nearby,omitempty"`
}

// fromManager is every message in the other direction.
type fromManager struct {
	Term      uint64  `json:"term,omitempty"` // the term in which the sender leads, or 0
	Update    *update `json:"update,omitempty"`
	Confirmed uint64  `json:"confirmed,omitempty"` // a question, answered yes
	Denied    uint64  `json:"denied,omitempty"`    // a question, answered no
	Version   uint64  `json:"version,omitempty"`   // of the sender's newest map, with Confirmed
	Stood     uint64  `json:"stood,omitempty"`     // a question of AskNearby, answered yes
	Refusal   *Error  `json:"refusal,omitempty"`   // ends the stream
	Intro     *intro  `json:"intro,omitempty"`     // in the first message, and when it changes
}

// intro is what a manager says of itself and its peers.
type intro struct {
	Process uint64   `json:"process"`         // drawn at random, to tell two addresses of one manager
	Blank   bool     `json:"blank,omitempty"` // it has no map
	Alarm   bool     `json:"alarm,omitempty"` // it has raised M4's alarm
	Moved   []string `json:"moved,omitempty"` // the addresses of managers that replaced others
	// Cluster is the one that it runs, which it may know before it has a map. Peers are the addresses
	// in its --peers. A release before rule I1 gives neither.
	Cluster string   `json:"cluster,omitempty"`
	Peers   []string `json:"peers,omitempty"`
	// Region is its --region.
	Region string `json:"region,omitempty"`
	// Doubted lists, in order, the addresses in its map that may be another cluster's (I8).
	Doubted []string `json:"doubted,omitempty"`
	// Returned says that the node has come with an empty folder, under a name or at an address that the cluster already had.
	Returned bool `json:"returned,omitempty"`
	// Patches is always set: a node of format 10 sends partial reports only then.
	Patches bool `json:"patches,omitempty"`
	// Knows is the newest format that its release knows.
	Knows format.Level `json:"knows,omitempty"`

	foreign bool // most of the node's --managers are not among Peers, however they are spelled
}
