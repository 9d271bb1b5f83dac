package move

import (
	"errors"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// A hand-over stops halfway if a member dies while the managers have no majority. The two
// chains' members then keep the slots readable by asking each other how far it has got (S5, S9).

// inquireEvery is how soon a source's member notices a read that waits for the target's word.
const inquireEvery = 2 * time.Millisecond

var errNoWord = errors.New("no member of the target can say whether it has acquired the slots")

// DueInquiry returns what any member should do so that reads go on, or nil. It must not wait for a job of DueStep.
func (m *Mover) DueInquiry() Job {
	a := m.Map().Chain(m.Chain)
	switch t := m.tenure(); {
	case t.Stage == view.Ready && a.Epoch <= t.Move.Epoch && a.View.Names(m.Node):
		return func() error {
			if m.Sleep(Tick) && m.tenure() == t { // As a rule, Acquire has come by now.
				m.learnOfRelease(t.Move)
			}
			return nil
		}
	case t.Stage == view.Frozen && m.is((*chain.Replica).ReleaseInDoubt):
		return func() error { return m.readPastRelease(t.Move) }
	}
	return nil
}

func (m *Mover) knowsReleased(move view.Move) bool {
	return m.KnowsReleased(move) || m.is(func(r *chain.Replica) bool { return r.KnowsReleased(move) })
}

func (m *Mover) hearReleased(move view.Move) {
	m.NoteReleased(move)
	m.With(func(r *chain.Replica) { r.HearReleased(m.Now(), move) })
}

// learnOfRelease asks every member of both chains, since any one may be the last alive that knows (S5).
func (m *Mover) learnOfRelease(move view.Move) bool {
	released := m.knowsReleased(move) || slices.ContainsFunc([]view.ChainID{move.From, move.To}, func(id view.ChainID) bool {
		link, _ := m.Canvass(m.View(id).Nodes(), Request{Ask: AskStanding, Chain: id, Move: move}, func(r Reply) bool { return r.Released })
		if link != nil {
			link.Close()
		}
		return link != nil
	})
	if released {
		m.hearReleased(move)
	}
	return released
}

// readPastRelease asks the target for each group of reads that a release in doubt holds up (S9). It keeps to the member that answers first.
func (m *Mover) readPastRelease(move view.Move) (err error) {
	request, asked := Request{Ask: AskStanding, Chain: move.To, Move: move}, m.Now()
	link, reply := m.Canvass(m.View(move.To).Nodes(), request, func(r Reply) bool { return r.Released || r.Unacquired })
	if link == nil {
		m.With((*chain.Replica).TargetIsSilent)
		return errNoWord
	}
	defer link.Close()
	for !reply.Released {
		if err != nil || !reply.Unacquired {
			return errNoWord
		}
		m.With(func(r *chain.Replica) { r.HearUnacquired(m.Now(), move, asked) })
		for waits := false; !waits; waits = m.is((*chain.Replica).AwaitsTarget) {
			if !m.Sleep(inquireEvery) || !m.is((*chain.Replica).ReleaseInDoubt) || m.tenure().Move != move {
				return nil
			}
		}
		asked = m.Now()
		reply, err = link.Ask(request)
	}
	m.hearReleased(move)
	return nil
}

func (m *Mover) standing(move view.Move) Reply {
	reply := Reply{Released: m.knowsReleased(move)}
	m.With(func(r *chain.Replica) { reply.Unacquired = r.HasNotAcquired(m.Now(), move) })
	return reply
}
