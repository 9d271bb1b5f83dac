package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/lineage"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// This file mends a log that lacks entries (D4). The package lineage decides how: this fetches what it asks for, and does what it says.

// Sure is lineage.Copy.Sure, for a chain that is Lacking. It does no I/O.
func (c *Chain) Sure() view.Position { return c.sure }

func (c *Chain) damagedCopy(checkpoint disk.Checkpoint) *lineage.Copy {
	return &lineage.Copy{Checkpoint: checkpoint.Position, InTables: checkpoint.Committed, Committed: c.log.Committed(), Tip: c.log.Tip(),
		Log: damagedLog{c, checkpoint.Position}}
}

// damagedLog is a chain's log as a lineage.Log.
type damagedLog struct {
	chain      *Chain
	checkpoint view.Position
}

func (l damagedLog) Find(seq view.Seq) (kv.Entry, bool) { return l.chain.log.Find(seq) }

func (l damagedLog) Intact() []kv.Entry {
	c := l.chain
	entries, err := c.log.After(l.checkpoint, c.log.Tip().Seq, int(c.store.opts.LogBytes))
	if !errors.Is(err, ErrDamaged) {
		c.store.check(err)
	}
	return entries
}

// mendLog ends Lacking, or says what it waits for.
func (m *mending) mendLog() error {
	m.writing.Lock()
	checkpoint := m.checkpoint
	m.writing.Unlock()
	judge := lineage.Mend(m.peers.Past(m.id), *m.damagedCopy(checkpoint))
	var answers []Supply // of the holders, when they last lacked an entry
	ask := func(askers *mending, want view.Position) (entries []kv.Entry, lacking []Supply) {
		askers.askAround(Need{Last: want, After: checkpoint.Seq}, func(supply Supply) bool {
			entries, lacking = supply.Entries, append(lacking, supply)
			return len(entries) > 0
		})
		return entries, lacking
	}
	verdict := judge.Settle(func(want view.Position) ([]kv.Entry, []lineage.Peer) {
		entries, lacking := ask(m, want)
		if len(entries) == 0 {
			answers = lacking
		}
		return entries, peersOf(answers)
	})
	if verdict.Action == lineage.Wait || verdict.Action == lineage.SetAllAside {
		// The other nodes may supply entries, but have no say in whether to do without one.
		outsiders := &mending{Chain: m.Chain, ctx: m.ctx, peers: m.peers, others: m.peers.Others(m.id)}
		verdict = judge.Settle(func(want view.Position) ([]kv.Entry, []lineage.Peer) {
			entries, _ := ask(outsiders, want)
			if len(entries) == 0 {
				entries, _ = ask(m, want)
			}
			return entries, peersOf(answers)
		})
	}
	return m.carryOut(verdict, checkpoint, answers)
}

func peersOf(answers []Supply) (peers []lineage.Peer) {
	for _, s := range answers {
		peer := lineage.Peer{Node: s.from, Tip: s.Tip, Lacking: s.Lacking, Committed: s.Committed, Reach: s.Reach}
		if !s.Lacking && s.Reach.Seq == 0 { // It runs the release before format 9.
			peer.Reach = s.Tip
		}
		peers = append(peers, peer)
	}
	return peers
}

func (m *mending) carryOut(v lineage.Verdict, checkpoint disk.Checkpoint, answers []Supply) error {
	if v.Action == lineage.Wait {
		return errors.Join(v.Err(), m.setStrandedAside(v))
	}
	if v.Reach.Seq > 0 || v.Action != lineage.Keep {
		if v.Action != lineage.Keep && m.hasWhatIsWanted(answers) || m.logHasWhatIsWanted(answers) {
			return errors.New("this copy lacks entries for good, but is kept while another node may need a value from it")
		}
		if err := m.addScar(v.Scar); err != nil {
			return err
		}
	}
	if len(v.Aside) > 0 || len(v.Unread) > 0 {
		if err := m.setAside(v.Aside, v.Unread); err != nil {
			return err
		}
	}
	if v.Action == lineage.SetAllAside && max(checkpoint.Seq, checkpoint.Committed) > 0 {
		if err := m.SetStateAside(m.ctx); err != nil {
			return err
		}
	}
	if v.Action == lineage.Keep {
		m.log.Mend(checkpoint.Position, v.Entries)
		m.applyLogged(v.Entries, checkpoint)
	} else {
		m.store.check(m.Drop())
	}
	m.log.SetMended()
	return nil
}

// setStrandedAside leaves the copy as it is, so that its slots stay halted until an operator has settled them.
func (m *mending) setStrandedAside(v lineage.Verdict) error {
	if !v.Stranded || m.strandedAside.Load() {
		return nil
	}
	if err := m.setAside(v.Aside, v.Unread); err != nil {
		return err
	}
	err := m.SetStateAside(m.ctx)
	m.strandedAside.Store(err == nil)
	return err
}

// hasWhatIsWanted reports whether one of the others may be short of a value that this copy has (D6).
func (m *mending) hasWhatIsWanted(others []Supply) bool {
	held := m.heldValues()
	return slices.ContainsFunc(others, func(s Supply) bool {
		return s.Searching || slices.ContainsFunc(s.Wanted, func(op kv.Op) bool { return held(op.Key, op.Field, op.Value) != nil })
	})
}

// logHasWhatIsWanted is hasWhatIsWanted for the log alone. A peer takes a value from there only by its hash (D3).
func (m *mending) logHasWhatIsWanted(others []Supply) bool {
	logged := sync.OnceValue(m.unappliedValues)
	isLogged := func(op kv.Op) bool {
		ref := blob.Ref(op.Value)
		return blob.IsRef(ref) && ref.Identifies() && slices.ContainsFunc(logged()[place{string(op.Key), string(op.Field)}], ref.Matches)
	}
	return slices.ContainsFunc(others, func(s Supply) bool {
		return s.Searching && len(logged()) > 0 || slices.ContainsFunc(s.Wanted, isLogged)
	})
}

// testimony returns the Committed and the Reach of this copy as a lineage.Peer.
func (c *Chain) testimony() (committed view.Seq, reach view.Position) {
	committed, reach = c.Applied(), c.log.Tip()
	if c.Lacking() {
		if committed = c.log.Committed(); reach.Seq < committed { // Damage has taken even the word of where the log ended.
			return committed, view.Position{}
		}
	}
	if noted := c.Scar().Reach; noted.Compare(reach) > 0 {
		reach = noted
	}
	return committed, reach
}

// A log that is cut for damage leaves a file with its Scar. The file needs no removing:
// the node next joins the chain in a later view, whose entries all rank above it.

func (c *Chain) scarPath() string { return c.store.opts.path(dataDir, reachDir, fmt.Sprint(c.id)) }

// Scar is zero unless the log has been cut for damage. It does no I/O.
func (c *Chain) Scar() lineage.Scar {
	if scar := c.scar.Load(); scar != nil {
		return *scar
	}
	return lineage.Scar{}
}

func (c *Chain) addScar(scar lineage.Scar) error {
	o := c.store.opts
	if scar = scar.And(c.Scar()); scar == c.Scar() {
		return nil
	} else if err := disk.MakeDir(o.FS, o.path(dataDir, reachDir)); err != nil {
		return c.store.explain(err)
	} else if err := disk.WriteTwice(o.FS, c.scarPath(), scar); err != nil {
		return c.store.explain(err)
	}
	c.scar.Store(&scar)
	return nil
}

// loadScar finds none if the file is missing, or spoilt twice over. The disk then counts as an old one, as any may.
func (c *Chain) loadScar() {
	if scar := new(lineage.Scar); disk.ReadEither(c.store.opts.FS, c.scarPath(), scar) == nil {
		c.scar.Store(scar)
	}
}
