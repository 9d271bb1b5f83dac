// Package view is the vocabulary that nodes, managers and tools share: views,
// members, slots, settings, and what managers and nodes tell each other.
package view

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

type (
	// ChainID names a chain. Chains are numbered from 0, as they are made, and only a rebuild can make two share a number (M12).
	ChainID uint16
	// Number orders the views of one chain. The first view is one above the chain's Holding.Era.
	Number uint64
	// Seq is an entry's place in its chain's log. The first entry is 1.
	Seq uint64
	// Incarnation is drawn at random, and never 0, each time a replica starts
	// or leaves a chain. It is never stored, so fencing does not rely on a disk.
	Incarnation uint64
)

// Position names an entry, and with it the whole log up to that entry.
// The zero Position is the empty log.
type Position struct {
	View Number `json:"view"`
	Seq  Seq    `json:"seq"`
}

// Compare ranks logs by their last entry (C1, C3).
func (p Position) Compare(o Position) int {
	return cmp.Or(cmp.Compare(p.View, o.View), cmp.Compare(p.Seq, o.Seq))
}

func (p Position) String() string { return fmt.Sprintf("%d.%d", p.View, p.Seq) }

// Member is one replica's place in a view.
type Member struct {
	Node        string      `json:"node"`
	Incarnation Incarnation `json:"incarnation"`
	// Since is the view in which the member joined. A member that is moved to
	// the end of its chain keeps its incarnation but joins anew.
	Since Number `json:"since"`
}

// View is one configuration of a chain. It never changes once it is issued.
type View struct {
	Chain   ChainID  `json:"chain"`
	Number  Number   `json:"number"`
	Members []Member `json:"members"` // head first
	// Star says that the head sends its entries to every member, and each sends its mark to the tail. Otherwise the
	// view is a line, in which both go from each member to the next (W2, W3). It is set only from format.Eleven on.
	Star bool `json:"star,omitempty"`
	// Provisional marks a new chain's first views, which serve no client (V6).
	Provisional bool `json:"provisional,omitempty"`
	// Arbiters keep the view readable while a few of its members are silent (L5).
	Arbiters Arbiters `json:"arbiters,omitzero"`
	// LongestLease is that of the settings when the view was issued. A member's own may be older (L7).
	LongestLease time.Duration `json:"longest_lease,omitempty"`
	// Sizes are zero while they are those that the cluster was created with. Read them with Settings.SizesOf.
	Sizes Sizes `json:"sizes,omitzero"`
	// Restart is zero until the chain restarts after a move has been ordered. Each later view inherits it.
	Restart Restart `json:"restart,omitzero"`
}

// Index returns the place of that very incarnation, or -1.
func (v *View) Index(node string, incarnation Incarnation) int {
	return slices.IndexFunc(v.Members, func(m Member) bool {
		return m.Node == node && m.Incarnation == incarnation
	})
}

// Names reports whether the view names any incarnation on the node.
func (v *View) Names(node string) bool {
	return slices.ContainsFunc(v.Members, func(m Member) bool { return m.Node == node })
}

// Nodes returns the members' nodes, head first.
func (v *View) Nodes() []string {
	nodes := make([]string, len(v.Members))
	for i, m := range v.Members {
		nodes[i] = m.Node
	}
	return nodes
}

func (v View) String() string {
	return fmt.Sprintf("view %d: %s", v.Number, strings.Join(v.Nodes(), " -> "))
}
