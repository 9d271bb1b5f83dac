package control

import (
	"maps"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Uprooting says that a manager's folder was last used among managers at other addresses. It has been moved, or it is a copy,
// and then the addresses that it holds are those of the original's processes (I8).
type Uprooting struct {
	// Moved has the addresses that `picket manager replace` had given until then.
	Moved map[string]string `json:"moved,omitempty"`
	// Applied is the index that the folder's state had reached. Earlier states lack some of those addresses.
	Applied uint64 `json:"applied,omitempty"`
}

// doubtGap lets the nodes that report together share one new intro. It grows with their number, as the intro's cost does.
const (
	doubtGap        = 20 * time.Millisecond
	doubtGapPerNode = time.Millisecond
)

// Doubt has the hub doubt the addresses in its first map, each until a node reports from it.
// No manager can tell from its folder that it is not a copy, whose map has the original's addresses (I8).
func (h *Hub) Doubt() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.doubting = true
}

// doubtAll is for the first map. The caller holds the lock.
func (h *Hub) doubtAll(m *view.Map) {
	believed := map[string]bool{} // Nodes may have each other's addresses by now.
	for _, sub := range h.subscribers {
		believed[sub.Node.Addr] = believed[sub.Node.Addr] || sub.reported
	}
	for _, node := range m.Nodes {
		if !believed[node.Addr] {
			h.intro.Doubted = append(h.intro.Doubted, node.Addr)
		}
	}
	slices.Sort(h.intro.Doubted)
}

// believe takes an address at which a node has accepted this manager as its own. The caller holds the lock.
func (h *Hub) believe(addr string) {
	if !has(h.intro.Doubted, addr) {
		return
	}
	h.intro.Doubted = slices.DeleteFunc(h.intro.Doubted, func(a string) bool { return a == addr })
	if !h.introDue {
		h.introDue = true
		time.AfterFunc(doubtGap+time.Duration(len(h.subscribers))*doubtGapPerNode, func() {
			h.mu.Lock()
			defer h.mu.Unlock()
			h.introDue = false
			for _, sub := range h.subscribers {
				if !sub.Doubtless {
					sub.introduced = false
					sub.due.Wake()
				}
			}
		})
	}
}

// Settled reports whether the hub has a map, and doubts the address of no chain's member.
func (h *Hub) Settled() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	m := h.feed.latest
	return m != nil && !slices.ContainsFunc(m.Chains, func(e *view.Entry) bool {
		return slices.ContainsFunc(e.AppendNodes(nil), func(node string) bool { return has(h.intro.Doubted, m.Nodes[node].Addr) })
	})
}

func has(sorted []string, addr string) bool {
	_, found := slices.BinarySearch(sorted, addr)
	return found
}

// reviewDoubts drops those that some manager with a map does not share. A node gets doubts only with its first map,
// so one that serves never loses an address. The caller holds the lock.
func (s *Session) reviewDoubts() {
	for _, l := range s.links {
		believed := func(addr string) bool { return !has(l.intro.Doubted, addr) }
		if l.intro.Process != 0 && !l.intro.Blank && slices.ContainsFunc(s.doubted, believed) {
			s.doubted = slices.DeleteFunc(slices.Clone(s.doubted), believed)
			s.mapped.Wake()
		}
	}
}

// without returns the map with these addresses left out, so that the node sends no client there.
func without(m *view.Map, doubted []string) *view.Map {
	if len(doubted) == 0 {
		return m
	}
	m = new(*m)
	m.Nodes = maps.Clone(m.Nodes)
	for name, node := range m.Nodes {
		if has(doubted, node.Addr) {
			node.Addr = ""
			m.Nodes[name] = node
		}
	}
	return m
}

// Locate returns a node's address even if it is doubted.
// Unlike a client, a node may dial it: another cluster's node would refuse (I5).
func (s *Session) Locate(node string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.latest == nil {
		return ""
	}
	return s.latest.Nodes[node].Addr
}

// Believe takes the address of a node that has called, and has our managers. It may be unable to reach them.
func (s *Session) Believe(addr string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if has(s.doubted, addr) {
		s.doubted = slices.DeleteFunc(slices.Clone(s.doubted), func(a string) bool { return a == addr })
		s.mapped.Wake()
	}
}
