package view

import "cmp"

// Sizes are the two settings on which leases and takeovers rest. Each view has its own, so
// that its members and the manager agree on them, whoever has heard of a change (L8).
type Sizes struct {
	Replicas    int `json:"replicas"`
	MinReplicas int `json:"min_replicas"`
}

// Quorum is a majority of a full chain, or half of an even one. A lease from the arbiters may lack
// fewer members than this (L5), and a view that keeps so many proven ones needs no bar (V7).
func (s Sizes) Quorum() int { return (s.Replicas-1)/2 + 1 }

// Sizes returns those that every chain is to have in the end.
func (s *Settings) Sizes() Sizes { return Sizes{s.Replicas, s.MinReplicas} }

// SizesOf returns those that hold for a view. The answer is the same from settings of any age.
func (s *Settings) SizesOf(v *View) Sizes { return cmp.Or(v.Sizes, s.FirstSizes, s.Sizes()) }
