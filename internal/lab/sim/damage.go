package sim

import (
	"maps"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/lineage"
)

// This file stands in for the store's damaged logs and their mender (D4). The package lineage judges them, as it does the real ones.

// damage is what has befallen one chain's log. While any record is lost, stored.applied is its checkpoint.
type damage struct {
	lost                []view.Seq
	inTables, committed view.Seq
	scar                lineage.Scar
}

func (s *stored) lacking() bool { return s != nil && len(s.lost) > 0 }

func (s *stored) tip() view.Position { return positionAt(s.log(), view.Seq(len(s.log()))) }

func (s *stored) Find(seq view.Seq) (kv.Entry, bool) {
	if s == nil || seq <= s.trimmed || int(seq) > len(s.entries) || slices.Contains(s.lost, seq) {
		return kv.Entry{}, false
	}
	return s.entries[seq-1], true
}

// Intact doubts all that comes before a lost marker, since that record may have replaced others.
func (s *stored) Intact() []kv.Entry {
	first := slices.Min(s.lost)
	if e := s.entries[first-1]; e.PrevView != e.View {
		return nil
	}
	return s.entries[s.applied : first-1]
}

func (s *stored) damagedCopy() *lineage.Copy {
	return &lineage.Copy{Checkpoint: positionAt(s.entries, s.applied), InTables: s.inTables, Committed: s.committed, Tip: s.tip(), Log: s}
}

func (s *stored) asPeer(node string) lineage.Peer {
	if s == nil {
		return lineage.Peer{Node: node}
	}
	peer := lineage.Peer{Node: node, Tip: s.tip(), Lacking: s.lacking(), Committed: s.applied, Reach: s.tip()}
	if s.lacking() {
		peer.Committed = s.committed
	}
	if s.scar.Reach.Compare(peer.Reach) > 0 {
		peer.Reach = s.scar.Reach
	}
	return peer
}

// spoil takes up to so many records from each log of a node that is down. The last ones are likeliest to go.
func (d *disk) spoil(most int) {
	for _, id := range slices.Sorted(maps.Keys(d.chains)) {
		s := d.chains[id]
		if !s.lacking() {
			s.committed, s.state = s.applied, nil
			s.applied -= view.Seq(d.rand.IntN(int(min(s.applied-s.trimmed, oneOf[view.Seq](d.world, 0, 5, 50))) + 1))
			s.inTables = oneOf(d.world, s.applied, s.applied, s.applied, s.committed)
		}
		for range 1 + d.rand.IntN(most) {
			if logged := len(s.entries) - int(s.applied); logged > 0 {
				seq := view.Seq(len(s.entries) - d.rand.IntN(min(logged, oneOf(d.world, 1, 1, 3, logged))))
				d.tracef("%v/chain %d loses the record of %v", d.node, id, positionAt(s.entries, seq))
				s.lost = append(slices.Clip(s.lost), seq)
			}
		}
	}
}

// reportDamage tells of the feeds that have run out, of the logs that have been cut, and of those that no replica speaks for.
func (n *node) reportDamage(report *view.NodeReport) {
	for i, said := range report.Replicas {
		if s := n.disk.chains[said.Chain]; s != nil {
			report.Replicas[i] = said.WithFloor(s.scar.Floor)
		}
		report.Replicas[i].Spent = n.chains[said.Chain].feedSpent
	}
	for _, id := range slices.Sorted(maps.Keys(n.disk.chains)) {
		if s := n.disk.chains[id]; s.lacking() {
			if len(report.Damaged) == 0 {
				report.Tips, report.Sure = map[view.ChainID]view.Position{}, map[view.ChainID]view.Position{}
			}
			report.Damaged, report.Tips[id], report.Sure[id] = append(report.Damaged, id), s.tip(), s.damagedCopy().Sure()
		}
	}
	if n.mapVersion > 0 {
		report.Stored = report.Damaged
	}
}

// mender is one attempt to mend a log. It asks the nodes one after another, so their answers are of different times.
type mender struct {
	*node
	id    view.ChainID
	judge *lineage.Mending
}

// startMending follows the node's first map.
func (n *node) startMending() {
	for _, id := range slices.Sorted(maps.Keys(n.disk.chains)) {
		if n.disk.chains[id].lacking() {
			n.after(n.upTo(50*ms), (&mender{node: n, id: id}).begin)
		}
	}
}

func (m *mender) begin() {
	if s := m.disk.chains[m.id]; s.lacking() {
		m.judge = lineage.Mend(lineage.PastOf(m.latest.Chain(m.id)), *s.damagedCopy())
		m.goOn()
	}
}

func (m *mender) goOn() {
	if !m.disk.chains[m.id].lacking() {
		return
	}
	switch v := m.judge.Next(); v.Action {
	case lineage.Fetch:
		m.ask(v.Want, m.nodes, nil)
	case lineage.Wait:
		m.setAside(v)
		m.reach(DamagedLogWaited)
		m.after(m.about(100*ms), m.begin)
	default:
		m.carryOut(v)
	}
}

// ask has the first of the nodes supply an entry, or say where its log ends. Only a holder's word on that counts.
func (m *mender) ask(want view.Position, nodes []*node, peers []lineage.Peer) {
	if len(nodes) == 0 {
		m.judge.Fetched(want, nil, peers)
		m.goOn()
		return
	}
	m.after(m.hop(), func() {
		if from := nodes[0]; from != m.node && from.up && !from.paused && m.linked(m.node, from) && m.linked(from, m.node) {
			s := from.disk.chains[m.id]
			if e, found := s.Find(want.Seq); found && e.Position == want {
				m.reach(LostEntryFetched)
				m.judge.Fetched(want, []kv.Entry{e}, nil)
				m.goOn()
				return
			}
			if from.isNamedIn(m.latest.Chain(m.id)) {
				peers = append(peers, s.asPeer(from.info.Name))
			}
		}
		m.ask(want, nodes[1:], peers)
	})
}

func (m *mender) setAside(v lineage.Verdict) {
	o, s := m.chains[m.id], m.disk.chains[m.id]
	for _, e := range v.Aside {
		o.aside[e.Position] = true
	}
	for _, seq := range v.Unread {
		o.aside[positionAt(s.entries, seq)] = true
	}
	for _, e := range s.entries[:s.applied] {
		o.aside[e.Position] = o.aside[e.Position] || v.Action == lineage.SetAllAside || v.Stranded
	}
}

func (m *mender) carryOut(v lineage.Verdict) {
	o, s := m.chains[m.id], m.disk.chains[m.id]
	mended := &stored{damage: damage{scar: s.scar.And(v.Scar)}}
	if v.Action == lineage.Keep {
		mended.entries, mended.trimmed = slices.Concat(s.entries[:s.applied], v.Entries), s.trimmed
		mended.applied = min(s.committed, view.Seq(len(mended.entries)))
		if last := positionAt(mended.entries, mended.applied); !o.committed(last) {
			m.fail(OneHistory, "%v applies %v as it mends chain %d", m.node, last, m.id)
		}
	}
	m.setAside(v)
	m.tracef("%v/chain %d mends its log, which ended at %v and now ends at %v", m.node, m.id, s.tip(), mended.tip())
	m.reachIf(mended.tip() != s.tip() && !o.committed(s.tip()), LostWriteGivenUp)
	m.reachIf(int(mended.tip().Seq) < len(s.entries) && o.committed(positionAt(s.entries, mended.tip().Seq+1)), DamagedLogGaveWay)
	m.reachIf(view.InGap(m.latest.Chain(m.id).Gaps, s.tip()), DamagedLogInGap)
	o.checkDestroyed(m.node, s.entries, mended.entries)
	m.disk.chains[m.id] = mended
	o.noteRestart(m.node)
	m.startMended(m.id)
}

func (n *node) startMended(id view.ChainID) {
	r := n.startReplica(id)
	r.logic.Assign(n.time(), n.shaped(n.withGapsAged(n.latest.Chain(id))))
	r.inspect()
}
