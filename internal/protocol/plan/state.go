// Package plan decides which nodes hold which chain: placement, failover, repair
// and balance (rules V1, V2, V6, V7, C1 to C6, M1, M2, M4 to M8 and M11).
//
// It does no I/O, reads no clock and draws nothing at random. The managers
// replicate a [State]; their leader collects [Observations], asks [Next] for
// changes, and has every manager [State.Apply] them.
package plan

import (
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// State is all that the managers remember. It is never changed once built, so
// it may be shared freely. The zero State is a cluster that awaits [Init].
type State struct {
	// Version counts the batches of changes that have been applied.
	Version  uint64          `json:"version"`
	Settings view.Settings   `json:"settings"`
	Nodes    map[string]Node `json:"nodes"`
	Chains   []*Chain        `json:"chains"` // indexed by view.ChainID
	// Standings has the nodes that have failed, or been given up on, at some time.
	Standings map[string]Standing `json:"standings,omitempty"`
	// Cells is empty while the cluster is one cell.
	Cells view.Cells `json:"cells,omitempty"`
	// RoundTrips are those between the regions (M9).
	RoundTrips view.RoundTrips `json:"round_trips,omitempty"`
	// Timelines says which leaders made the latest versions; see [view.History].
	Timelines []view.Timeline `json:"timelines,omitempty"`
	// Forgotten is the text of M4's alarm, once it has been raised. Only a rebuild ends it.
	Forgotten string `json:"forgotten,omitempty"`
}

// Node is a node that has reported at least once.
type Node struct {
	view.NodeInfo
	// Drained nodes give up their replicas and take no new ones.
	Drained bool `json:"drained,omitempty"`
	// Lost is the operator's word that the node is powered off or wiped (C3).
	// It is withdrawn when the node reports again.
	Lost bool `json:"lost,omitempty"`
	// MovedFrom is the machine that the node was on, while a process there may still serve a view that names it (I9).
	MovedFrom string `json:"moved_from,omitempty"`
}

// Chain is what the managers remember of one chain.
type Chain struct {
	// Revision counts the changes to this record, for compare-and-swap (V1).
	Revision uint64    `json:"revision"`
	View     view.View `json:"view"`
	Learners []Learner `json:"learners,omitempty"`
	view.Holding

	// Opened is the newest view that is known to have opened.
	Opened view.Number `json:"opened,omitempty"`
	// Former lists the nodes that View leaves out but some view from Opened
	// onward names. Any of them may hold the best log, so C3 waits for them too.
	Former []Former `json:"former,omitempty"`
	// Bar is the newest view that the arbiters have been told to stop promising for (V7).
	Bar view.Number `json:"bar,omitempty"`
	// Notice is set while a view that leaves a member out waits for the witnesses to remember it (M11).
	Notice *Notice `json:"notice,omitempty"`
	// Outgoing are the arbiters of the views from Opened onward, where they differ from those of View.
	Outgoing view.Arbiters `json:"outgoing,omitzero"`
	// OutgoingSizes are the same for its Sizes (L8).
	OutgoingSizes view.Sizes `json:"outgoing_sizes,omitzero"`
	// Chosen is the member whose log C3 last chose. It counts as proven.
	Chosen view.Member `json:"chosen,omitzero"`
	// Equals are those right behind it whose logs were the same. So do they.
	Equals []view.Member `json:"equals,omitempty"`
	// Stays are those that were in the view before, until a view has opened with them (D4).
	Stays []view.Stay `json:"stays,omitempty"`
	// Moved is the member that was last moved to the end. It is not proven until that view opens, but lacks no committed write (V2).
	Moved view.Member `json:"moved,omitzero"`
	// Replaced names the member that leaves once the learner which has joined in its place is proven.
	Replaced string `json:"replaced,omitempty"`
	// Recovering says that C3 has asked the members of View for their logs.
	Recovering bool `json:"recovering,omitempty"`
	// Stranded says that it has done so since the view could neither open nor drop its followers that were too far behind.
	Stranded bool `json:"stranded,omitempty"`
	// Gaps are the times that C3 has started the chain again, and Rivals the nodes whose copies have entries from one (C5),
	// or from a gap of another chain that then had some of this one's slots (C9).
	Gaps   []view.Gap `json:"gaps,omitempty"`
	Rivals []string   `json:"rivals,omitempty"`

	// WrittenOff lists the nodes that have been declared lost while C3 has waited, until a view opens (C3, C9).
	WrittenOff []string `json:"written_off,omitempty"`
	// Shortage is set while slots cannot leave this chain for lack of room (S10).
	Shortage Shortage `json:"shortage,omitzero"`

	// Forked is the view of a rebuild that found two lines of managers. Both may have used the numbers below it (M5).
	Forked view.Number `json:"forked,omitempty"`
	// Unchecked is that of one which did without some disks. Those may be of another line.
	Unchecked view.Number `json:"unchecked,omitempty"`

	// Vacated is when the chain last fell below full strength, and Restored when it last regained that.
	Vacated  time.Time `json:"vacated,omitzero"`
	Restored time.Time `json:"restored,omitzero"`
	// Absent lists the nodes that have left since it was last at full strength, and are not back (C6).
	Absent []string `json:"absent,omitempty"`
	// Heir is the member that is on its way to the front, one view at a time.
	Heir string `json:"heir,omitempty"`
	// FormerHeads are the other nodes that have lately headed any of the chain's slots; see [view.Assignment].
	FormerHeads []string `json:"former_heads,omitempty"`
	// Grown is when it last took slots over, and their former heads with them.
	Grown time.Time `json:"grown,omitzero"`
	// History holds the last few views, oldest first.
	History []Event `json:"history,omitempty"`
}

// Shortage is what the managers know of a move that does not fit its target's disks.
type Shortage struct {
	// Node is the member of the target that lacks the room. It is empty while a further try is under way.
	Node string `json:"node,omitempty"`
	// Tries counts the copies that have been called off. The last ended At, and the longest had Copied so many bytes.
	Tries  int       `json:"tries,omitempty"`
	At     time.Time `json:"at,omitzero"`
	Copied int64     `json:"copied,omitempty"`
}

// Former is a node that was last named in view Until. It was in every view from Since to that one, unless Since is 0, for not known.
type Former struct {
	Node  string      `json:"node"`
	Since view.Number `json:"since,omitempty"`
	Until view.Number `json:"until"`
}

// Learner is a node that is to copy a chain and then join it (C1).
type Learner struct {
	view.Learner
	// Replaces names the member that leaves once the learner has joined.
	Replaces string `json:"replaces,omitempty"`
	// Returning says that the node holds a recent copy, and should need no snapshot.
	Returning bool      `json:"returning,omitempty"`
	Since     time.Time `json:"since"`
}

// Event records why a view was issued.
type Event struct {
	View    view.Number `json:"view"`
	At      time.Time   `json:"at"`
	Members []string    `json:"members"`
	Reason  string      `json:"reason"`
}

// Initialized reports whether [Init] has been applied.
func (s *State) Initialized() bool { return len(s.Chains) > 0 }

// SlotsOf returns a chain's slots, if it has any.
func (s *State) SlotsOf(id view.ChainID) (view.Range, bool) {
	if int(id) >= len(s.Chains) {
		return view.Range{}, false
	}
	return s.Chains[id].Range(id, &s.Settings)
}

// Layout returns the chains' slots.
func (s *State) Layout() view.Layout { return view.NewLayout(len(s.Chains), s.SlotsOf) }

// History returns the history that ends with this State.
func (s *State) History() view.History {
	return view.History{Cluster: s.Settings.Cluster, Version: s.Version, Timelines: s.Timelines}
}

// open reports whether the newest view is known to have opened.
func (c *Chain) open() bool { return c.View.Number > 0 && c.Opened == c.View.Number }

// bootstrapping reports whether the chain has never had an ordinary view, and so holds no data (V6).
func (c *Chain) bootstrapping() bool {
	return c.View.Number == 0 || c.View.Provisional
}
