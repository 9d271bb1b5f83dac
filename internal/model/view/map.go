package view

import (
	"net"
	"slices"
	"strconv"
	"time"
)

// Map is what the manager tells a node. It is never changed once built.
type Map struct {
	// Version grows with every change. A node ignores a Map older than its own.
	Version  uint64              `json:"version"`
	Settings Settings            `json:"settings"`
	Nodes    map[string]NodeInfo `json:"nodes"`
	Chains   []*Entry            `json:"-"` // indexed by ChainID, so it has the retired ones too
	// Lost names, in order, the Nodes that the operator has declared lost. They have no clock to wait for (E1).
	Lost []string `json:"lost,omitempty"`
	// Drained names, in order, the Nodes that take no replicas. Nobody asks for their clocks once no view names them (E1).
	Drained []string `json:"drained,omitempty"`
	// Cells is empty while the cluster is one cell.
	Cells Cells `json:"cells,omitempty"`
	// RoundTrips are those between the regions (M9).
	RoundTrips RoundTrips `json:"round_trips,omitempty"`
	// Timelines says which leaders made the versions up to this one; see [History].
	Timelines []Timeline `json:"timelines,omitempty"`
	// Alarm says that the managers have forgotten views (M4). Every chain is then halted.
	Alarm bool `json:"alarm,omitempty"`

	index    *slotIndex
	released []Move
}

// Alarmed returns the same map under M4's alarm. Nobody knows then which chains have two histories.
func (m Map) Alarmed() *Map {
	m.Alarm, m.Chains = true, slices.Clone(m.Chains)
	for id, e := range m.Chains {
		a := *e.Assignment()
		a.Halted = true
		m.Chains[id] = EntryOf(a)
	}
	return &m
}

// Stay says that the member which joined in view Since had, in earlier incarnations, been in every view from First on.
type Stay struct {
	Node  string `json:"node"`
	First Number `json:"first"`
	Since Number `json:"since"`
}

// FirstView returns the view since which a member's node has been in every one, as far as the stays tell.
func FirstView(stays []Stay, m Member) Number {
	for _, s := range stays {
		if s.Node == m.Node && s.Since == m.Since {
			return s.First
		}
	}
	return m.Since
}

// Assignment is the manager's word on one chain.
type Assignment struct {
	// View is the newest view. Its number is 0 until the chain's first view is issued.
	View View `json:"view"`
	Holding
	// Learners are the nodes that are to copy the chain. Before the first view,
	// they are the nodes that are to start a replica and report its incarnation.
	Learners []Learner `json:"learners,omitempty"`
	// Recovering asks every member of View that still runs to stop serving, draw
	// a new incarnation and report its log (C3).
	Recovering bool `json:"recovering,omitempty"`
	// Whole says that View is open and at full strength, so that a node which is
	// neither a member nor a learner may drop its copy, once the members say so too (C4, C7).
	Whole bool `json:"whole,omitempty"`
	// Fallback says that C3 would still take the logs of members that View leaves out, since View is not known to have opened (W5).
	Fallback bool `json:"fallback,omitempty"`
	// Gaps tell a node whether its copy has entries that the chain lacks (C5).
	Gaps []Gap `json:"gaps,omitempty"`
	// Stays tell of the members that C3 has kept, until a view has opened with them (D4). The release before format 9 passes over them.
	Stays []Stay `json:"stays,omitempty"`
	// Forked says that a position in a view before this one may name two different entries, so such a log cannot be continued (M5).
	Forked Number `json:"forked,omitempty"`
	// Halted says that the chain has two histories, or may have, and so serves no client (C5, M4).
	Halted bool `json:"halted,omitempty"`
	// FormerHeads are the other nodes that have lately headed any of the chain's slots. Their SCAN still covers it, since a
	// client may be touring the masters of an older map. A slot that goes to another chain must take these and its head along.
	FormerHeads []string `json:"former_heads,omitempty"`
}

// Learner is a node that is copying a chain.
type Learner struct {
	Node   string `json:"node"`
	Source string `json:"source,omitempty"` // the member to copy from, while it answers
}

// NodeInfo says where a node is.
type NodeInfo struct {
	Name    string `json:"name"`
	Addr    string `json:"addr"` // advertised host and first port
	Machine string `json:"machine,omitempty"`
	Zone    string `json:"zone,omitempty"`
	Region  string `json:"region,omitempty"`
}

// Port is one of the ports in a row that a process listens on.
type Port int

// A node's ports.
const (
	HeadPort      Port = iota // clients; listed for the chains that the node heads
	ReplicaPort               // clients; listed for its other chains
	PeerPort                  // other nodes, and the managers' calls to witnesses
	NodeAdminPort             // metrics, health and profiles
)

// A manager's ports.
const (
	ControlPort      Port = iota // nodes, other managers and admin commands
	RaftPort                     // Raft
	ManagerAdminPort             // the status page, metrics, health and profiles
)

// At returns the address of this port for the process whose first port is addr.
// A malformed addr comes back as it is, for Dial or Listen to complain about.
func (p Port) At(addr string) string {
	host, port, err := net.SplitHostPort(addr)
	first, badPort := strconv.Atoi(port)
	if err != nil || badPort != nil {
		return addr
	}
	return net.JoinHostPort(host, strconv.Itoa(first+int(p)))
}

// AnyNode, among a chain's former heads, says that a rebuild has lost their names.
const AnyNode = "*"

// A chain's former heads are forgotten once its view has stood for HeadsKept, and no node has served a scan for ScanPause.
// A tour of the masters that is still under way thus keeps them, however long it takes (journal/scan.md).
const (
	HeadsKept = time.Hour
	ScanPause = 10 * time.Minute
)
