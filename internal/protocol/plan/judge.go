package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// One chain sees too little to tell who is sick. When a node loses packets, its
// links stall one at a time, and the two ends of a stalled link blame each other
// in the same words. Only across chains, and over some seconds, does it show that
// all the bad links have one end in common. So M6 judges nodes, here, and the
// chains carry the verdicts out (quarantine.go).
//
// A node is judged against its peers. Only a sound peer's word counts, and a peer is
// sound if most of its own links are. When everything is bad, nobody is to blame.

// Fault is what a node's peers hold against it.
type Fault string

// The faults that a report can name.
const (
	Silent Fault = "silent or cut off"
	Slow   Fault = "slow"
	Lossy  Fault = "losing packets"
)

var faults = []Fault{Silent, Slow, Lossy}

// complaint is one node's word against another that shares a view with it.
type complaint struct {
	from, about *node
	fault       Fault
	since       time.Time
}

// dossier is what the chains say of one node now.
type dossier struct {
	// blamed says that some member complains of it, however briefly.
	blamed bool
	// These leave out the quarantined nodes, which explain their own bad links.
	peers          []*node // it shares a view with them
	made, received []complaint
	// troubled says that most of its links have lately been bad in some way, whichever end complained.
	troubled bool
}

// gatherComplaints fills in the dossiers.
func (p *planner) gatherComplaints() {
	filed := map[complaint]bool{}
	for _, c := range p.chains {
		for _, m := range c.members {
			if m.says != nil {
				c.fileAbout(m.node, m.says.Silent, Silent, filed)
				c.fileAbout(m.node, m.says.Slow, Slow, filed)
			}
		}
	}
	if len(filed) == 0 && !slices.ContainsFunc(p.nodes, func(n *node) bool { return len(n.lossyLinks()) > 0 }) {
		return
	}
	for _, c := range p.chains {
		for _, a := range c.members {
			for _, b := range c.members {
				if a.node != b.node && !b.node.Quarantined && !slices.Contains(a.node.peers, b.node) {
					a.node.peers = append(a.node.peers, b.node)
				}
			}
		}
	}
	p.meetOutsiders()
	for _, n := range p.nodes {
		n.troubled = n.mostOfItsPeers(without(n.peers, func(peer *node) bool { return !p.latelyBad(n, peer) && !p.latelyBad(peer, n) }))
		for _, peer := range n.peers {
			if slices.Contains(n.lossyLinks(), peer.Name) { // A sender cannot tell at which end its packets go missing.
				since := n.episode(peer, Lossy).began
				p.file(complaint{n, peer, Lossy, since}, filed)
				p.file(complaint{peer, n, Lossy, since}, filed)
			}
		}
	}
}

// meetOutsiders gives peers to a node that loses packets and is in no view: the members of the chains that it follows.
// M2 may have removed it for one stall before M6 could judge it, and its bad links then keep it from joining again.
func (p *planner) meetOutsiders() {
	for _, n := range p.nodes {
		if len(n.peers) > 0 || n.Quarantined || len(n.lossyLinks()) == 0 {
			continue
		}
		for _, c := range p.chains {
			if !c.hasLearner(n) {
				continue
			}
			for _, m := range c.members {
				if m.node != n && !m.node.Quarantined && !slices.Contains(n.peers, m.node) {
					n.peers = append(n.peers, m.node)
				}
			}
		}
	}
}

func (n *node) lossyLinks() []string {
	if !n.reached {
		return nil
	}
	return n.heard.report.Lossy
}

func (c *draft) fileAbout(from *node, names []string, fault Fault, filed map[complaint]bool) {
	if len(names) == 0 || from.Quarantined {
		return
	}
	for _, m := range c.among(c.named(names) & c.running()) {
		if t := m.word; m.node.reached && (t == nil || t.Incarnation != m.Incarnation) {
			continue // The node has restarted, and does not answer for its last process.
		}
		m.node.blamed = true
		c.file(complaint{from, m.node, fault, from.episode(m.node, fault).began}, filed)
	}
}

func (p *planner) file(k complaint, filed map[complaint]bool) {
	if k.from != k.about && !k.from.Quarantined && !k.about.Quarantined && !filed[k] && p.passed(k.since, p.mustStand(k)) {
		filed[k] = true
		k.from.made, k.about.received = append(k.from.made, k), append(k.about.received, k)
	}
}

// mustStand is how long a complaint must stand before it counts. Under a bulk load the node with
// the most work is slow while its peers are not, and taking it out would only pass that work to the next.
func (p *planner) mustStand(k complaint) leases {
	switch {
	case k.fault == Silent:
		return 0
	case k.fault == Lossy:
		return lossyFor
	case p.busy(k.about) || k.about.loading():
		return slowForBusy
	case p.large:
		return slowForLarge
	}
	return slowFor
}

// judge quarantines the nodes that are sick, and releases those that are steady again.
func (p *planner) judge() {
	accusers := map[*node][]*node{}
	for _, n := range p.nodes {
		accusers[n] = p.accusers(n)
	}
	for _, n := range p.nodes {
		if n.Quarantined {
			p.review(n)
		} else if fault, evidence := p.verdict(n, accusers); fault != "" && p.hasRoomFor(n) {
			p.quarantine(n, fault, evidence)
		}
	}
}

// verdict returns what the node is to be quarantined for, if anything.
func (p *planner) verdict(n *node, accusers map[*node][]*node) (fault Fault, evidence string) {
	if len(n.made)+len(n.received) == 0 || n.leaving {
		return "", ""
	}
	sound := without(accusers[n], func(a *node) bool { return a.troubled })
	lossy := without(sound, func(a *node) bool {
		return !slices.ContainsFunc(n.received, func(k complaint) bool { return k.from == a && k.fault == Lossy })
	})
	switch {
	case n.reporting && n.mostOfItsPeers(lossy):
		return Lossy, fmt.Sprintf("its links to %d of its %d peers are losing packets", len(lossy), len(n.peers))
	case n.connected && p.overloaded(append(slices.Clip(n.peers), n)): // That explains lateness, but not loss.
		// M2 is about to give up an end of a lone cut link anyway, but not the same end in every chain.
		if ends := p.cutLinks(n, longHearing); len(ends) == 1 {
			return p.verdictOnCut(n, ends, accusers)
		}
		return "", ""
	case len(n.received) > 0 && n.mostOfItsPeers(sound):
		return n.received[0].fault, fmt.Sprintf("%d of its %d peers found it %s", len(sound), len(n.peers), n.symptom())
	}
	return p.verdictOnCut(n, p.cutLinks(n, linkHearing), accusers)
}

func (p *planner) verdictOnCut(n *node, ends []*node, accusers map[*node][]*node) (fault Fault, evidence string) {
	if len(ends) > 0 && p.isWorstEnd(n, ends, accusers) {
		return Silent, fmt.Sprintf("its link to %s stayed %s", strings.Join(namesOf(ends), ", "), Silent)
	}
	return "", ""
}

// hasRoomFor bounds the harm of wrong verdicts: nodes that run are quarantined on at most a fifth of the
// machines, rounded up. Beyond that M2 still removes a member that is silent, for as long as it is.
func (p *planner) hasRoomFor(n *node) bool {
	if !n.connected {
		return true
	}
	machines, out := map[*domain]bool{}, map[*domain]bool{n.machine: true}
	for _, o := range p.nodes {
		if o.Lost || o.Drained && !o.reached {
			continue
		}
		if machines[o.machine] = true; o.Quarantined && o.connected {
			out[o.machine] = true
		}
	}
	return len(out) <= (len(machines)+4)/5
}

// accusers returns the peers that complain of the node now, or have lately found it silent.
func (p *planner) accusers(n *node) []*node {
	return without(n.peers, func(peer *node) bool {
		return !slices.ContainsFunc(n.received, func(k complaint) bool { return k.from == peer }) &&
			!p.lately(peer.episode(n, Silent).began, peer, n)
	})
}

// latelyBad reports whether one node has lately had any complaint of another, however brief.
// It takes less to doubt a peer's word than to convict a node.
func (p *planner) latelyBad(from, about *node) bool {
	return slices.ContainsFunc(faults, func(fault Fault) bool { return p.lately(from.episode(about, fault).ended, from, about) })
}

// episode returns the latest time that this node complained of another, which is zero if it never has.
func (n *node) episode(about *node, fault Fault) episode {
	if n.heard == nil {
		return episode{}
	}
	return n.heard.episodes[grievance{about.Name, fault}]
}

// lately reports whether what passed between two nodes at that time still counts.
func (p *planner) lately(t time.Time, a, b *node) bool {
	return !p.passed(t, recallFor) && t.After(p.cleanSlate(a)) && t.After(p.cleanSlate(b))
}

// cleanSlate is when the node last started or was released. What came before is not held against anyone.
func (p *planner) cleanSlate(n *node) time.Time {
	if n.heard == nil {
		return p.local(n.Since)
	}
	return later(p.local(n.Since), n.heard.startedAt)
}

// mostOfItsPeers counts the node too, so that one of a pair can never outvote the other.
func (n *node) mostOfItsPeers(some []*node) bool { return 2*len(some) > len(n.peers)+1 }

// symptom tells an operator where to look. A member calls itself slow only for its disk.
func (n *node) symptom() string {
	if n.heard != nil && slices.ContainsFunc(n.heard.replicas, func(t testimony) bool { return slices.Contains(t.Slow, n.Name) }) {
		return "slow, and it blames its disk"
	}
	return string(n.received[0].fault)
}

// cutLinks returns the nodes at the other end of this one's complaints, and of those about it, once a silence
// has outlasted the stalls of a lossy network. A link that is only slow or lossy still works, and is not worth a node.
// A lasting silence is left to M2 unless both ends report, since the end that complains may be the only one alive.
func (p *planner) cutLinks(n *node, hearing leases) (ends []*node) {
	cut := false
	for _, k := range slices.Concat(n.made, n.received) {
		if !k.from.reporting || !k.about.reporting {
			return nil
		}
		if end := k.otherThan(n); !end.Quarantined && !slices.Contains(ends, end) {
			ends = append(ends, end)
		}
		cut = cut || k.fault == Silent && p.passed(k.since, hearing)
	}
	if !cut {
		return nil
	}
	return ends
}

func (k complaint) otherThan(n *node) *node {
	if k.from == n {
		return k.about
	}
	return k.from
}

// isWorstEnd reports whether the node is the one to give up for these links: none of the
// other ends has trouble with anyone else. Of the two ends of a lone link, it is the one that drops packets
// on more of its links, or else is short of CPU, or else has the worse record, so that every chain gives up the same end, and the same one next time.
func (p *planner) isWorstEnd(n *node, ends []*node, accusers map[*node][]*node) bool {
	for _, end := range ends {
		if slices.ContainsFunc(slices.Concat(end.made, end.received), func(k complaint) bool { return k.otherThan(end) != n }) {
			return false
		}
	}
	other := ends[0]
	if len(ends) == 1 && n.droppingLinks() != other.droppingLinks() {
		return n.droppingLinks() > other.droppingLinks()
	}
	if len(ends) == 1 && p.busy(n) != p.busy(other) {
		return p.busy(n)
	}
	return len(ends) > 1 || cmp.Or(cmp.Compare(len(accusers[n]), len(accusers[other])),
		cmp.Compare(p.strikes(n), p.strikes(other)), cmp.Compare(n.Name, other.Name)) > 0
}

// droppingLinks counts the node's links that have just lost packets, in either direction. Four losses in
// a row of one packet look like a cut, and may come before any link has been lossy for long enough to be complained of.
func (n *node) droppingLinks() int {
	drops := func(from, to *node) bool { return from.reached && slices.Contains(from.heard.report.Dropping, to.Name) }
	return count(n.peers, func(peer *node) bool { return drops(n, peer) || drops(peer, n) })
}

// overloaded reports whether half of these nodes are short of CPU, or lately were. Any of
// them may then answer late for a while, and a repair would only add to their work.
func (p *planner) overloaded(nodes []*node) bool {
	return 2*len(without(nodes, p.busy)) <= len(nodes)
}

func (p *planner) busy(n *node) bool {
	return n.heard != nil && !p.passed(n.heard.busyAt, overloadFades)
}

func namesOf(nodes []*node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}
