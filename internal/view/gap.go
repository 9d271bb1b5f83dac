package view

// Gap records that a chain was started again without a disk that may have held more (C5).
// Of the entries from views before Until, the chain has none that ranks above After.
type Gap struct {
	After Position `json:"after"` // the end of the log that it went on from
	Until Number   `json:"until"` // the view in which it did
}

// Holds reports whether the entry at p falls into the gap, so that the chain lacks it.
func (g Gap) Holds(p Position) bool { return p.Compare(g.After) > 0 && p.View < g.Until }
