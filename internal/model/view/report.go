package view

import (
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
)

// NodeReport is what a node tells the leading manager: at once when something
// that the planner uses has changed, and otherwise a few times a lease period.
type NodeReport struct {
	Node NodeInfo `json:"node"`
	// Cluster is the cluster that the node's disk belongs to; empty for a new disk.
	Cluster string `json:"cluster,omitempty"`
	// Formats goes from the level that its folder is marked with to the newest that its release knows (U2).
	Formats format.Range `json:"formats,omitzero"`
	// Process tells this run of the node from its others.
	Process uint64 `json:"process,omitempty"`
	// Stalls counts the times that this process has stood still for long enough to seem silent (M6).
	Stalls uint64 `json:"stalls,omitempty"`
	// Leaving asks to be taken out of every chain, because the process is about to stop.
	Leaving bool `json:"leaving,omitempty"`
	// Late is its word that it holds up its chains, and should step aside (A1).
	Late Lateness `json:"late,omitzero"`
	// Ended are the incarnations of the last process that stopped in order on this folder, if that was on another machine (I9).
	Ended []Incarnation `json:"ended,omitempty"`
	// Restored says that the node's folder is a copy, which may be old, and that the node has yet to rejoin its chains from it (C5).
	Restored bool `json:"restored,omitempty"`
	// BeganEmpty says that this process started on an empty folder, whose lock proves nothing of the last process (I9).
	BeganEmpty bool `json:"began_empty,omitempty"`
	// Busy says that the process is so short of CPU that its timers run late.
	Busy bool `json:"busy,omitempty"`
	// Scanning says that it has just served a page of SCAN, so that the chains' former heads are still needed.
	Scanning bool `json:"scanning,omitempty"`
	// Loading says that it has started and is still loading its small keys, for which its learners wait.
	Loading bool `json:"loading,omitempty"`
	// CopyTime is about how long one of its replicas takes to copy (C6).
	CopyTime time.Duration `json:"copy_time,omitempty"`
	// Room is what its disk has free beyond the reserve, or 0 if that is unknown.
	Room int64 `json:"room,omitempty"`
	// DiskStall is how long a write or a read has been waiting for its disk.
	DiskStall time.Duration `json:"disk_stall,omitempty"`
	// StallsInReads says that no write has, so that its chains may still commit.
	StallsInReads bool `json:"stalls_in_reads,omitempty"`
	// Lossy lists the nodes to which its packets are being lost (M6).
	Lossy []string `json:"lossy,omitempty"`
	// Dropping lists the nodes to which it has lost packets in the last two leases. That is no complaint, but tells the ends of a silent link apart.
	Dropping []string `json:"dropping,omitempty"`
	// RoundTrips has, for each other region, how long its asks take to be answered from there (M9).
	RoundTrips map[string]time.Duration `json:"round_trips,omitempty"`
	// Undecided lists the chains whose replicas its scrub has found to differ, with no majority (D7).
	Undecided []ChainID `json:"undecided,omitempty"`
	// Replicas has one report for each chain that the node holds data of, is
	// named in, or is to learn.
	Replicas []Report `json:"replicas"`
	// Stored lists the chains on the node's disk that have no replica, since it has no map or their logs are damaged (D4).
	// Damaged lists the latter, and Tips says where all those logs end.
	Stored  []ChainID            `json:"stored,omitempty"`
	Damaged []ChainID            `json:"damaged,omitempty"`
	Tips    map[ChainID]Position `json:"tips,omitempty"`
	// Sure says how far each damaged log is known to have committed (C5).
	Sure map[ChainID]Position `json:"sure,omitempty"`
	// Tenures has the last in each log that the node started with, where no replica's Report has it (M5).
	Tenures map[ChainID]Tenure `json:"tenures,omitempty"`
}

// MapSummary is what a node keeps of the map on its disk, for the day when
// every manager's disk is lost.
type MapSummary struct {
	Settings Settings `json:"settings"`
	Nodes    []string `json:"nodes"`
	// Version is less than MapSummaryLag behind any map that the node has acted on.
	Version uint64 `json:"version"`
	// Gaps are those of that version, which is never behind a change to them, the settings or the nodes.
	Gaps map[ChainID][]Gap `json:"gaps,omitempty"`
	// Recovering lists the chains that were waiting for logs (C3). Nor is the version behind a change to these.
	Recovering []ChainID `json:"recovering,omitempty"`
	// Holdings are by chain, and nil until the number of chains has been changed. Nor is the version behind a change to these.
	Holdings []Holding `json:"holdings,omitempty"`
}

// MapSummaryLag spares a node a disk write for each new map.
const MapSummaryLag = 10_000

// Report is one replica's account of itself and of its chain-mates.
type Report struct {
	Chain       ChainID     `json:"chain"`
	Incarnation Incarnation `json:"incarnation"`
	// View is the newest view that the replica knows. The rest of the report is
	// evidence about that view only (M2).
	View Number `json:"view"`
	// Opened is the newest view that this incarnation saw open as a member.
	// The member is proven if Opened is at least its Since.
	Opened Number `json:"opened,omitempty"`

	// Silent lists the members that have stopped answering this member or learner.
	Silent []string `json:"silent,omitempty"`
	// Exited has the incarnations of those whose processes have certainly ended (L13).
	Exited []Incarnation `json:"exited,omitempty"`
	// Slow lists the members, perhaps this one too, that answer but hold up the
	// chain: a slow disk, or late answers.
	Slow []string `json:"slow,omitempty"`
	// Stranded names a member that this one feeds, if that lacks entries which this one
	// no longer keeps. The view then cannot open (V4).
	Stranded string `json:"stranded,omitempty"`
	// Writable says that this replica is the head and would take a write now.
	Writable bool `json:"writable,omitempty"`
	// Restoring says that this member holds only part of a backup, and so serves no client.
	Restoring bool `json:"restoring,omitempty"`
	// Tenure is as applied, once a move has touched the chain.
	Tenure *Tenure `json:"tenure,omitempty"`
	// Moved is how many bytes of a move this head has copied, in MovingFor.
	Moved     int64         `json:"moved,omitempty"`
	MovingFor time.Duration `json:"moving_for,omitempty"`
	// MoveUnreadable says that this head of a source cannot read the next rows of the move, which waits for them (S2).
	MoveUnreadable bool `json:"move_unreadable,omitempty"`
	// Spent says that the chain is retired, and that its last change has left this replica's feed.
	// An empty replica says it once any feed that its node may have had would have run out (C9).
	Spent bool `json:"spent,omitempty"`

	// Log is where the log ends. Only a replica that is not a member sets it, and
	// only while all of that log is on its disk (C3).
	Log *Position `json:"log,omitempty"`
	// Floor is set if Log has been cut for damage, below entries that may have committed. It is the highest of those (D4, C8).
	Floor Position `json:"floor,omitzero"`
	// Diverged says that this copy has committed entries which the chain lacks (C5).
	Diverged bool `json:"diverged,omitempty"`
	// Level says that this learner is ready to join View: it is nearly level with
	// its source, every member answers it, and no promise of its own would hold the next view up (C1, L3).
	Level bool `json:"level,omitempty"`
	// Behind is how many committed entries this learner lacked when its source last answered.
	Behind Seq `json:"behind,omitempty"`
	// Gained is how many more bytes it has fetched than its chain has added, from an arbitrary point. It is set only with Behind.
	Gained int64 `json:"gained,omitempty"`
	// Copy is the progress of the snapshot that this learner is receiving.
	Copy *Progress `json:"copy,omitempty"`
	// CopyFrom is the member that sends it, which is another if the manager's choice did not answer.
	CopyFrom string `json:"copy_from,omitempty"`
}

// WithFloor returns the report of a replica whose log once had a floor (D4), which matters only while it ends below that.
func (r Report) WithFloor(floor Position) Report {
	if r.Log != nil && r.Log.Compare(floor) < 0 {
		r.Floor = floor
	}
	return r
}

// Progress counts the bytes of a copy. Total is an estimate.
type Progress struct {
	Done  int64 `json:"done"`
	Total int64 `json:"total"`
}

// NoRoom is the Room of a node whose chains refuse writes that add data (W8).
const NoRoom = 1
