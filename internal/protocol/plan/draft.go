package plan

import (
	"iter"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// draft is the next record of one chain. It shares its slices with the stored
// record, so they are replaced and never edited.
type draft struct {
	*planner
	Chain
	members     []member // of View
	weight      *history
	cell        *cell
	changedAt   time.Time
	changed     bool
	issued      bool     // View is new in this batch
	suspects    []string // see noteSuspects
	heldBackBy  []string // see mayKnowMore
	wantsNotice bool     // some step of this round has waited for the witnesses, or would have
	inherited   []string // those of Rivals that hold a history of another chain
}

// member is a member of the newest view, with the evidence on it.
type member struct {
	view.Member
	node *node
	// says is its testimony on this view, if the leader reaches it and it has one.
	says *testimony
	// word is its node's latest on this chain, about any view.
	word *testimony
	// gone says that this incarnation has certainly ended.
	gone   bool
	exited bool // see noteExits
}

// group is a set of members, a bit for each place in the view.
type group uint16

func (g group) has(i int) bool { return g&(1<<i) != 0 }
func (g group) size() int      { return bits.OnesCount16(uint16(g)) }

// read starts a draft afresh from a stored record.
func (p *planner) read(stored *Chain) *draft {
	c := p.desk[stored.View.Chain]
	room := c.members[:0]
	*c = draft{}
	c.planner, c.Chain = p, *stored
	if n := len(c.History); n > 0 {
		c.changedAt = c.History[n-1].At
	}
	c.History = nil
	c.readMembers(room)
	c.noteOpened()
	c.noteExits()
	c.heldBackBy = c.mayKnowMore()
	if len(c.members) == 1 {
		c.members[0].node.soleMember = true
	}
	p.chains = append(p.chains, c)
	return c
}

func (c *draft) readMembers(room []member) {
	c.members = slices.Grow(room, len(c.View.Members))[:len(c.View.Members)]
	for i, named := range c.View.Members {
		m := &c.members[i]
		*m = member{Member: named, node: c.byName[named.Node]}
		m.word = c.lastWordOf(m.node)
		// A view is issued after its members have started. So another incarnation
		// that knows this view is a later one, however long its report was delayed.
		t := c.ifCurrent(m.word)
		m.gone = m.node.Lost || t != nil && t.Incarnation != m.Incarnation || c.restartedDamaged(m)
		if !m.gone && m.node.reached {
			m.says = t
		}
	}
}

// lastWordOf returns the node's latest report on this chain, or nil.
func (c *draft) lastWordOf(n *node) *testimony {
	if n.heard == nil {
		return nil
	}
	return n.heard.replica(c.View.Chain)
}

// testimonyOf returns the node's latest report on this chain, if it is about the newest view.
func (c *draft) testimonyOf(n *node) *testimony { return c.ifCurrent(c.lastWordOf(n)) }

func (c *draft) ifCurrent(t *testimony) *testimony {
	if t != nil && t.View == c.View.Number {
		return t
	}
	return nil
}

// outsiderReport is testimonyOf for a replica that is not a member.
func (c *draft) outsiderReport(n *node) *testimony {
	if t := c.testimonyOf(n); t != nil && c.View.Index(n.Name, t.Incarnation) < 0 {
		return t
	}
	return nil
}

// noteOpened stores what the members say has opened, and lets C3 forget the views before it.
func (c *draft) noteOpened() {
	opened := c.Opened
	for _, m := range c.members {
		if t := m.word; t != nil && t.Opened <= c.View.Number {
			opened = max(opened, t.Opened)
		}
	}
	if opened == c.Opened {
		return
	}
	c.Opened, c.changed = opened, true
	if c.open() {
		c.Outgoing, c.OutgoingSizes = view.Arbiters{}, view.Sizes{}
		c.Equals, c.Stays, c.Moved = nil, nil, view.Member{}
		if !c.Recovering {
			c.WrittenOff = nil
		}
	}
	// A view of fewer than min-replicas must not become the only place to look for the data.
	if len(c.members) >= c.binding().MinReplicas {
		c.Former = without(c.Former, func(f Former) bool { return f.Until < opened })
	}
}

func (c *draft) everyone() group { return 1<<len(c.members) - 1 }

func (c *draft) those(match func(*member) bool) (g group) {
	for i := range c.members {
		if match(&c.members[i]) {
			g |= 1 << i
		}
	}
	return g
}

func (c *draft) named(names []string) group {
	return c.those(func(m *member) bool { return slices.Contains(names, m.Node) })
}

func (c *draft) among(g group) iter.Seq2[int, *member] {
	return func(yield func(int, *member) bool) {
		for i := range c.members {
			if g.has(i) && !yield(i, &c.members[i]) {
				return
			}
		}
	}
}

func (c *draft) names(g group) (names []string) {
	for _, m := range c.among(g) {
		names = append(names, m.Node)
	}
	return names
}

func (c *draft) list(g group) string { return strings.Join(c.names(g), ", ") }

func (c *draft) running() group { return c.those(func(m *member) bool { return !m.gone }) }
func (c *draft) present() group {
	return c.those(func(m *member) bool { return !m.gone && m.node.present })
}
func (c *draft) reporting() group {
	return c.those(func(m *member) bool { return !m.gone && m.node.reporting })
}

// alive returns the members whose own incarnations the leader hears. A node that has just restarted is present before it shows that
// its members are gone. To keep those would remove the others one by one after a power cut, and leave the last at the head of all its chains.
func (c *draft) alive() group {
	return c.present() & c.those(func(m *member) bool {
		t := m.word
		return t != nil && t.Incarnation == m.Incarnation
	})
}

// proven returns the members that hold every committed write. A view opens only
// once all of its members have synced its marker, so one's word proves them all.
func (c *draft) proven() group {
	return c.those(func(m *member) bool {
		return !m.gone && (m.Since <= c.Opened || m.Member == c.Chosen || slices.Contains(c.Equals, m.Member))
	})
}

// mayKeep is V2: it reports whether a view of these members can carry the chain on.
func (c *draft) mayKeep(keep group) bool {
	if c.bootstrapping() {
		return keep != 0 // V6
	}
	return c.keepsEnoughProven(keep)
}

// moved returns the member that has been moved to the end. It was proven, and nothing has committed without it since.
// All those before it are proven, so it heads a view only if none of them stays.
func (c *draft) moved() group {
	return c.those(func(m *member) bool { return !m.gone && m.Member == c.Moved })
}

// founders returns the members that C3 started the chain with. Proven or not, they are in every view that may be in use.
func (c *draft) founders() group {
	return c.those(func(m *member) bool { return !m.gone && m.Since == c.Chosen.Since })
}

// keepsEnoughProven needs one member for the data. The rest of min-replicas are for the leases (L2), and a founder
// will do for that. It allows for a view from C3 that has fewer than min-replicas members.
func (c *draft) keepsEnoughProven(keep group) bool {
	proven := keep & (c.proven() | c.moved())
	return proven != 0 && (proven|keep&c.founders()).size() >= min(c.binding().MinReplicas, len(c.members))
}

// issue makes the next view: the members kept, in their order, and then the newcomers (V2).
// If that view has to wait for a bar (V7) or for the witnesses (M11) it is not made, and a later round will ask for it again.
func (c *draft) issue(keep group, newcomers []view.Member, reason string) {
	if keep != 0 && (len(c.heldBackBy) > 0 || c.wantsNotice) { // Two steps must not keep replacing each other's notices.
		return
	}
	next := view.View{Chain: c.View.Chain, Number: max(c.View.Number, c.Era) + 1, LongestLease: c.settings.LongestLease(), Sizes: c.View.Sizes}
	for _, m := range c.among(keep) {
		next.Members = append(next.Members, m.Member)
	}
	for _, m := range newcomers {
		m.Since = next.Number
		next.Members = append(next.Members, m)
	}
	next.Star = c.wantsStar(next.Members)
	if next.Restart = c.View.Restart; keep == 0 {
		next.Restart = c.restart()
	}
	next.Provisional = c.bootstrapping() && (keep == 0 || !c.keepsEnoughProven(keep))
	if keep != 0 { // A view that keeps nobody follows C3, by which every member has stopped, C8 or V6.
		unbarred := c.awaitsBar(keep, &next)
		unnoticed := c.leavesOutRival(&next) && c.awaitsNotice(c.names(keep), (keep&c.proven()).size())
		if unbarred || unnoticed {
			return
		}
	}
	c.Notice = nil
	c.nameArbiters(&next)

	c.Former = without(c.Former, func(f Former) bool { return next.Names(f.Node) })
	for _, m := range c.members {
		if !next.Names(m.Node) {
			c.Former = append(c.Former, Former{Node: m.Node, Since: m.Since, Until: c.View.Number})
		}
	}
	if !next.Names(c.Replaced) || len(next.Members) <= c.settings.Replicas {
		c.Replaced = ""
	}
	c.noteAbsences(next.Nodes())
	c.Learners = without(c.Learners, func(l Learner) bool { return next.Names(l.Node) })
	c.View, c.History = next, []Event{{View: next.Number, At: c.now, Members: next.Nodes(), Reason: reason}}
	c.changedAt, c.changed, c.issued = c.now, true, true
	c.readMembers(nil)
}

func (c *draft) setLearners(learners []Learner) {
	if !slices.Equal(learners, c.Learners) {
		c.Learners, c.changed = learners, true
	}
}

// without returns a copy of list that lacks the matching items.
func without[T any](list []T, match func(T) bool) (rest []T) {
	for _, item := range list {
		if !match(item) {
			rest = append(rest, item)
		}
	}
	return rest
}

func count[T any](list []T, match func(T) bool) (matches int) {
	for _, item := range list {
		if match(item) {
			matches++
		}
	}
	return matches
}

// atLeast reports whether so many items match, and looks no further than it must.
func atLeast[T any](wanted int, list []T, match func(T) bool) bool {
	for i := 0; i < len(list) && wanted > 0; i++ {
		if match(list[i]) {
			wanted--
		}
	}
	return wanted <= 0
}
