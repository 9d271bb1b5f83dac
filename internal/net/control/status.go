package control

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// StatusRequest asks a manager for the Status.
type StatusRequest struct {
	// Relayed says that a follower asks on a caller's behalf, so the request goes no further.
	Relayed bool `json:"relayed,omitempty"`
	// AsksLeader says that the caller asks every manager, so a follower need not pass a large status on.
	AsksLeader bool `json:"asks_leader,omitempty"`
	// Around asks for Tallies, and in a large cluster for only the chains of this one's cell.
	Around *view.ChainID `json:"around,omitempty"`
}

// Status is the cluster as a manager sees it, and what `picket status --json` prints.
type Status struct {
	// Problems is empty when all is well. The gravest comes first.
	Problems []Problem `json:"problems"`
	// Notices are worth knowing, although the cluster keeps its promises and needs no mending.
	Notices []Problem `json:"notices,omitempty"`
	// Leader is the manager that has just confirmed its majority. If there is
	// none it is empty, and the rest is what From, which answered, last knew.
	Leader string `json:"leader"`
	From   string `json:"from"`
	// Marks let nodes tell a command that has asked their managers from one that has asked copies of them (I5).
	Marks []string `json:"marks,omitempty"`
	// Time is the time of day by the manager that answered.
	Time time.Time `json:"time,omitzero"`
	// Version is the map's. It and Settings are zero before `picket init`.
	Version  uint64          `json:"version"`
	Settings view.Settings   `json:"settings,omitzero"`
	Managers []ManagerStatus `json:"managers"`
	Nodes    []NodeStatus    `json:"nodes"`
	// Chains are those that have slots, in the order of their slots. A chain's place is not its ID: see [Status.Chain].
	Chains []ChainStatus `json:"chains"`
	// Cells says where the chains belong. A small cluster has one.
	Cells view.Cells `json:"cells,omitempty"`
	// Tallies count every chain. Only the status page asks for them.
	Tallies []Tally `json:"tallies,omitempty"`
	// Abridged marks a follower's answer to AsksLeader, which tells only of the managers.
	Abridged bool `json:"abridged,omitempty"`
	// Slotless are the chains that await their first slots, and the retired ones that still serve their feeds.
	Slotless []ChainStatus `json:"slotless_chains,omitempty"`
	// Gone has the last slots and epoch of each chain that once had slots, and has since gone.
	Gone map[view.ChainID]view.Holding `json:"gone_chains,omitempty"`
	// Moves are the splits and merges under way. More follow until there are as many chains as the settings say.
	Moves []MoveStatus `json:"moves,omitempty"`
	// MovesSecondsLeft is an estimate for all of them, or 0 if there is none yet.
	MovesSecondsLeft float64 `json:"moves_seconds_left,omitempty"`
	// Even says that the leader has no replica, head or tail left to even out, until a node fails or the load shifts.
	Even bool `json:"even,omitempty"`
	// RoundTrips are those between the regions, as the nodes have measured them.
	RoundTrips view.RoundTrips `json:"round_trips,omitempty"`
	// Traffic is the sum over the nodes.
	Traffic Traffic `json:"traffic"`
	// Alarm says that a node knows a view which the managers do not (M4), or holds entries that its chain lacks (C5).
	Alarm bool `json:"alarm,omitempty"`
}

// Tally counts the chains of one cell that are in the same state.
type Tally struct {
	Cell     view.CellID  `json:"cell"`
	Health   string       `json:"health"`
	Writable bool         `json:"writable"`
	Silent   bool         `json:"silent,omitempty"`
	Chains   int          `json:"chains"`
	Example  view.ChainID `json:"example"`
}

// Problem is something that is wrong, and what mends it.
type Problem struct {
	What string `json:"what"`
	Fix  string `json:"fix"`
}

// ShortLease returns the problem of a lease that is too short for the measured round trips, if it is.
func (s *Status) ShortLease() (problem Problem, short bool) {
	timing := s.Settings.Timing()
	return Problem{
		What: fmt.Sprintf("The lease of %v is too short for a round trip of %v between regions, so chains may refuse requests or lose members.", timing.Lease, timing.Trip),
		Fix:  fmt.Sprintf("Run `picket settings --lease %v`.", timing.LeastLease()),
	}, len(s.RoundTrips) > 0 && timing.Lease < timing.LeastLease()
}

// ManagerStatus describes one manager.
type ManagerStatus struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
	Up   bool   `json:"up"`
	// Formats are the levels at which it could work, if it is up.
	Formats format.Range `json:"formats,omitzero"`
	// DiskFull is known only of a manager that has itself answered.
	DiskFull bool `json:"disk_full,omitempty"`
	// CPUSeconds is what the process has used since it started, or 0 if unknown.
	CPUSeconds float64 `json:"cpu_seconds,omitempty"`
}

// NodeStatus describes one node.
type NodeStatus struct {
	view.NodeInfo
	Up         bool    `json:"up"` // it is reporting
	Draining   bool    `json:"draining,omitempty"`
	Lost       bool    `json:"lost,omitempty"`
	Replicas   int     `json:"replicas"`
	Heads      int     `json:"heads"`
	CPUSeconds float64 `json:"cpu_seconds,omitempty"` // as of its last report
	// Formats are the levels at which it could work, if it is up.
	Formats format.Range `json:"formats,omitzero"`
	// Requests is the reads and writes a second that clients send to this node.
	Requests    float64        `json:"requests,omitempty"`
	Memory      Memory         `json:"memory,omitzero"`
	Disk        Disk           `json:"disk,omitzero"`
	NearlyFull  bool           `json:"disk_nearly_full,omitempty"`
	Damaged     []view.ChainID `json:"damaged,omitempty"` // see Traffic.Damaged
	Aside       []string       `json:"aside,omitempty"`   // see Traffic.Aside
	Differences []string       `json:"differences,omitempty"`
	Quarantine  *Quarantine    `json:"quarantine,omitempty"`

	ClockDoubted bool    `json:"clock_doubted,omitempty"`      // see Traffic.ClockDoubted
	ClockJump    float64 `json:"clock_jump_seconds,omitempty"` // see Traffic.ClockJump
	LoneClock    bool    `json:"lone_clock,omitempty"`         // see Traffic.LoneClock
}

// Quarantine says why a node that runs is kept out of the chains (M6).
type Quarantine struct {
	Reason  string `json:"reason"`
	Strikes int    `json:"strikes"`
	// Aside is the cause, if the node has stepped aside because it was late (A2).
	Aside view.Cause `json:"aside,omitempty"`
	// It returns once it has been steady for its term.
	SteadySeconds float64 `json:"steady_seconds"`
	TermSeconds   float64 `json:"term_seconds"`
}

// ChainStatus describes one chain.
type ChainStatus struct {
	ID       view.ChainID `json:"id"`
	Slots    [2]view.Slot `json:"slots"`
	View     view.Number  `json:"view"`
	Members  []string     `json:"members"` // head first
	Learners []string     `json:"learners"`
	Writable bool         `json:"writable"`
	// Retired says that it has given its slots away, and only serves its feed.
	Retired bool `json:"retired,omitempty"`
	// MoveNeedsRoomOn names a node whose disk cannot take the slots that are to leave this chain.
	MoveNeedsRoomOn string `json:"move_needs_room_on,omitempty"`
	// MoveUnreadable says that a move from this chain waits at a row that cannot be read.
	MoveUnreadable bool `json:"move_unreadable,omitempty"`
	// FormerHeads are the other nodes whose SCAN still covers it.
	FormerHeads []string `json:"former_heads,omitempty"`
	// Health is a plan.Health, and Problem says in a few words why it is not "whole".
	Health  string `json:"health"`
	Problem string `json:"problem,omitempty"`
	// WaitingFor lists the nodes that the problem is about.
	WaitingFor []string `json:"waiting_for,omitempty"`
	// Open says that a member has seen the view's marker commit.
	Open bool `json:"open"`
	// Recovering says that the chain lost too many members at once (C3).
	Recovering bool `json:"recovering,omitempty"`
	// Lost says that all its members' disks are empty, or declared lost.
	Lost bool `json:"lost,omitempty"`
	// Keepers lists the nodes outside it that still have an older copy (C7).
	Keepers []string `json:"keepers,omitempty"`
	// Silent lists the members that their chain-mates do not hear.
	Silent []string `json:"silent,omitempty"`
	Copies []Copy   `json:"copies,omitempty"`
	// Awaited lists the absent nodes whose places are kept, until AwaitedUntil by the manager's clock (C6).
	Awaited      []string  `json:"awaited,omitempty"`
	AwaitedUntil time.Time `json:"awaited_until,omitzero"`

	// Bytes is about what one replica takes of a disk. The rates are sampled over the last few seconds.
	Keys            int64 `json:"keys"`
	Bytes           int64 `json:"bytes"`
	ReadsPerSecond  int64 `json:"reads_per_second"`
	WritesPerSecond int64 `json:"writes_per_second"`
}

// Copy is the progress of one learner's snapshot.
type Copy struct {
	Node   string `json:"node"`
	Source string `json:"source"`
	view.Progress
}

// MoveStatus describes a range of slots on its way from one chain to another.
type MoveStatus struct {
	From  view.ChainID `json:"from"`
	To    view.ChainID `json:"to"`
	Slots [2]view.Slot `json:"slots"`
	// Ordered is false while a split waits for both chains to be whole, or for room.
	Ordered bool `json:"ordered"`
	view.Progress
}

// Pause returns how long to wait before asking again, so that a large status takes little of the leader's time. s may be nil.
func (s *Status) Pause() time.Duration {
	const least, perChain = 100 * time.Millisecond, 50 * time.Microsecond
	if s == nil {
		return least
	}
	return max(least, time.Duration(len(s.Chains))*perChain)
}

// Reshaped reports whether no split or merge is left to do.
func (s *Status) Reshaped() bool {
	return s.Settings.FirstChains == 0 || len(s.Moves) == 0 && len(s.Chains) == s.Settings.Chains
}

// Chain returns the chain with this ID, whether it has slots or not, or nil.
func (s *Status) Chain(id view.ChainID) *ChainStatus {
	if int(id) < len(s.Chains) && s.Chains[id].ID == id {
		return &s.Chains[id]
	}
	for _, chains := range [][]ChainStatus{s.Chains, s.Slotless} {
		for i := range chains {
			if chains[i].ID == id {
				return &chains[i]
			}
		}
	}
	return nil
}

// Layout returns the chains' slots.
func (s *Status) Layout() (layout view.Layout) {
	for _, c := range s.Chains {
		layout = append(layout, view.Share{Chain: c.ID, Range: view.Range{First: c.Slots[0], Last: c.Slots[1]}})
	}
	return layout
}

// Crowded lists the chains that would lose more than one of their replicas with some machine.
func (s *Status) Crowded() (chains []view.ChainID) {
	machines := map[string]string{}
	for _, n := range s.Nodes {
		machines[n.Name] = n.Machine
	}
	for _, chain := range s.Chains {
		used := map[string]bool{}
		for _, name := range chain.Members {
			used[cmp.Or(machines[name], name)] = true
		}
		if len(used) < min(len(chain.Members), s.Settings.Replicas) { // It is one too long while a member is replaced.
			chains = append(chains, chain.ID)
		}
	}
	return chains
}

// outranks reports whether s is the better of two managers' answers.
func (s *Status) outranks(o *Status) bool {
	if (s.Leader == "") != (o.Leader == "") {
		return s.Leader != ""
	}
	return s.Version > o.Version
}

// Writable reports whether the cluster exists and every chain takes writes.
func (s *Status) Writable() bool {
	for _, chain := range s.Chains {
		if !chain.Writable {
			return false
		}
	}
	return len(s.Chains) > 0
}

// Whole reports whether every chain takes writes and has all its members.
func (s *Status) Whole() bool {
	for _, chain := range s.Chains {
		if len(chain.Members) < s.Settings.Replicas {
			return false
		}
	}
	return s.Writable()
}
