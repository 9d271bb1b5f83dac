package view

import (
	"iter"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
)

// Entry is what a map holds of one chain. It never changes, so two maps that share an entry agree on its chain.
//
// A node of a large cluster has to do with few of the chains. So an entry that has come from a manager stays
// packed, at a third of the size, until its Assignment is asked for. Its other methods do not unpack it.
type Entry struct {
	packed     Packed // only Chain and Number are set in an entry that was made of an Assignment
	outline    *Outline
	assignment atomic.Pointer[Assignment]
}

// Outline is the part of an Assignment that every node needs of every chain, to route by and for its MapSummary.
type Outline struct {
	Holding
	Recovering bool  `json:"recovering,omitempty"`
	Gaps       []Gap `json:"gaps,omitempty"`
}

// plainOutline is shared by the chains that have never moved or restarted.
var plainOutline = new(Outline)

// EntryOf returns an entry for the assignment, which must not be changed afterwards.
func EntryOf(a Assignment) *Entry {
	e := &Entry{packed: Packed{Chain: a.View.Chain, Number: a.View.Number}, outline: plainOutline}
	if a.Holding != (Holding{}) || a.Recovering || len(a.Gaps) > 0 {
		e.outline = &Outline{a.Holding, a.Recovering, a.Gaps}
	}
	e.assignment.Store(&a)
	return e
}

// Entries returns the Chains of a map that has these assignments.
func Entries(assignments ...Assignment) []*Entry {
	entries := make([]*Entry, len(assignments))
	for id, a := range assignments {
		entries[id] = EntryOf(a)
	}
	return entries
}

// Assignment returns the whole of the entry. The caller must not change it.
func (e *Entry) Assignment() *Assignment {
	if e.assignment.Load() == nil {
		e.assignment.CompareAndSwap(nil, e.unpack())
	}
	return e.assignment.Load()
}

// Number returns that of the chain's view.
func (e *Entry) Number() Number { return e.packed.Number }

// Outline returns what the caller must not change.
func (e *Entry) Outline() *Outline { return e.outline }

// AppendNodes appends the nodes of the view's members, head first.
func (e *Entry) AppendNodes(nodes []string) []string {
	if a := e.assignment.Load(); a != nil {
		for i := range a.View.Members {
			nodes = append(nodes, a.View.Members[i].Node)
		}
		return nodes
	}
	for r := e.packedMembers(); r.more(); {
		nodes = append(nodes, r.member().Node)
	}
	return nodes
}

// AppendNamed appends the nodes of the members, and then those of the learners.
func (e *Entry) AppendNamed(nodes []string) []string {
	nodes = e.AppendNodes(nodes)
	if a := e.assignment.Load(); a != nil {
		for _, l := range a.Learners {
			nodes = append(nodes, l.Node)
		}
		return nodes
	}
	for r := (fieldReader{rest: e.packed.Learners}); r.more(); {
		nodes = append(nodes, r.learner().Node)
	}
	return nodes
}

// Names reports whether the node is a member or a learner.
func (e *Entry) Names(node string) bool {
	if p := &e.packed; p.Terms != "" && !strings.Contains(p.Members, node) && !strings.Contains(p.Learners, node) {
		return false
	}
	return slices.Contains(e.AppendNamed(make([]string, 0, 12)), node)
}

// Chain returns the manager's word on a chain that the map has. The caller must not change it.
func (m *Map) Chain(id ChainID) *Assignment { return m.Chains[id].Assignment() }

// ChangedSince yields the entries that an earlier map, which may be nil, does not share.
func (m *Map) ChangedSince(before *Map) iter.Seq2[ChainID, *Entry] {
	return func(yield func(ChainID, *Entry) bool) {
		var old []*Entry
		if before != nil {
			old = before.Chains
		}
		for id, e := range m.Chains {
			if (id >= len(old) || e != old[id]) && !yield(ChainID(id), e) {
				return
			}
		}
	}
}

// SameOutlines reports whether another map, which may be nil, has the same settings and each chain the same Outline.
func (m *Map) SameOutlines(other *Map) bool {
	if other == nil || m.Settings != other.Settings || len(m.Chains) != len(other.Chains) {
		return false
	}
	for id, e := range m.ChangedSince(other) {
		if was := other.Chains[id].outline; was != e.outline && !reflect.DeepEqual(was, e.outline) {
			return false
		}
	}
	return true
}
