package view

import "slices"

// History says which line of maps a map belongs to.
//
// Managers that are put back on old disks go on from an earlier version, and so
// give the same version and view numbers to other maps and views. A number alone
// cannot show that. So each leader draws a random ID for the versions that it
// makes, as PostgreSQL does with its timelines, and two histories have forked if
// they credit one version to different leaders (M4).
type History struct {
	Cluster   string     `json:"cluster"`
	Version   uint64     `json:"version"`
	Timelines []Timeline `json:"timelines,omitempty"` // the latest few, oldest first
}

// Timeline is the versions that one leader made: from From, up to the next Timeline's.
type Timeline struct {
	From uint64 `json:"from"`
	ID   uint32 `json:"id"` // random, and never 0
}

// History returns the history that ends with this map.
func (m *Map) History() History { return History{m.Settings.Cluster, m.Version, m.Timelines} }

// Forked reports whether two histories of one cluster disagree about a version that both have.
func (h History) Forked(o History) bool {
	shared := min(h.Version, o.Version)
	ours, theirs := h.timelineOf(shared), o.timelineOf(shared)
	return h.Cluster == o.Cluster && ours != 0 && theirs != 0 && ours != theirs
}

// Follow returns what a node with history h remembers once it is sent a map, and whether it may
// act on that map. One that has forked could have the node drop the only copy of a write.
func (h History) Follow(sent History) (next History, ok bool) {
	switch {
	case h.Forked(sent):
		return h, false
	case h.Ahead(sent):
		return h, true
	}
	return sent, true
}

// Ahead reports whether h is a later history of the same cluster.
func (h History) Ahead(o History) bool { return h.Cluster == o.Cluster && h.Version > o.Version }

// timelineOf returns 0 for a version from before the timelines that are kept, or before a rebuild.
func (h History) timelineOf(version uint64) uint32 {
	for _, t := range slices.Backward(h.Timelines) {
		if t.From <= version {
			return t.ID
		}
	}
	return 0
}
