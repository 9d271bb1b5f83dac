package view

import "slices"

// Arbiters are the processes outside a view whose promises can stand in for those of
// its silent members (L5). The zero value names none, and then every member must promise.
type Arbiters struct {
	// Witnesses are nodes. A lease needs most of them.
	Witnesses []string `json:"witnesses,omitempty"`
	// A lease needs any one of the Managers too, if there are any. Only managers of format 10 name them.
	Managers []string `json:"managers,omitempty"`
	// Alone is how many witnesses can give a lease with no manager, or 0 if not even all can.
	Alone int `json:"alone,omitempty"`
}

// Arbiter names one of them. A node and a manager may have the same name.
type Arbiter struct {
	Name    string `json:"name"`
	Manager bool   `json:"manager,omitempty"`
}

// All lists the witnesses, and then the managers.
func (a Arbiters) All() (all []Arbiter) {
	for _, name := range a.Witnesses {
		all = append(all, Arbiter{Name: name})
	}
	for _, name := range a.Managers {
		all = append(all, Arbiter{Name: name, Manager: true})
	}
	return all
}

// Equal reports whether both name the same processes, in the same order.
func (a Arbiters) Equal(o Arbiters) bool {
	return slices.Equal(a.Witnesses, o.Witnesses) && slices.Equal(a.Managers, o.Managers) && a.Alone == o.Alone
}

// Ref names one view of one chain.
type Ref struct {
	Chain  ChainID `json:"chain"`
	Number Number  `json:"number"`
}

// Ref returns the view's name.
func (v *View) Ref() Ref { return Ref{v.Chain, v.Number} }
