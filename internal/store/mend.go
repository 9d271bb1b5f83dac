package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/lineage"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/engine"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Peers are the other nodes, as Mend needs them.
type Peers interface {
	// Past returns what the newest map says of the chain.
	Past(view.ChainID) lineage.Past
	// Holders lists the other nodes that its newest view names, that are copying the chain, or that still have a copy of it.
	Holders(view.ChainID) []string
	// Others lists the rest of the nodes that may have a copy, and would not say so. They are asked last.
	Others(view.ChainID) []string
	// Ask returns what that node's Store.Supply does.
	Ask(ctx context.Context, node string, need Need) (Supply, error)
	// LogMended says that a chain is no longer Lacking.
	LogMended(view.ChainID)
}

const (
	// Mend tries again after a pause that doubles, since what it lacks may be on a node that is down.
	minMendPause, maxMendPause = 50 * time.Millisecond, 2 * time.Second
	complainEvery              = time.Minute
	maxChainsMended            = 8    // at a time
	maxOthersCalled            = 64   // at a time, for each
	maxKeysAsked               = 4096 // in one question
	// catchUpWait is how long a chain has to reach the entry at which a peer has supplied its keys.
	catchUpWait = 250 * time.Millisecond
	// giveWayAfter is the least that a round runs before it ends early, for a chain that has been damaged since it began.
	giveWayAfter = time.Second
)

// Mend fetches whatever damage has taken, until ctx ends.
func (s *Store) Mend(ctx context.Context, peers Peers) {
	pause, complainAt := minMendPause, time.Now().Add(complainEvery/6)
	for {
		var mends errgroup.Group
		mends.SetLimit(maxChainsMended)
		var round []*mending
		chains := s.Damage().Chains
		others, stopWatching := s.watchOtherChains(chains)
		for _, id := range chains {
			m := &mending{Chain: s.Chain(id), ctx: ctx, peers: peers, holders: peers.Holders(id), giveWay: others}
			round = append(round, m)
			mends.Go(m.mend)
		}
		err := mends.Wait()
		stopWatching()
		if s.saveFills(round...); errors.Is(err, errGaveWay) && ctx.Err() == nil {
			continue
		} else if err == nil {
			s.unmarkIfWhole()
			pause, complainAt = minMendPause, time.Time{}
			select {
			case <-s.damage.mender:
				complainAt = time.Now().Add(complainEvery / 6)
				continue
			case <-ctx.Done():
				return
			}
		} else if time.Now().After(complainAt) {
			s.opts.Logger.Error("no other node has supplied what is damaged here; start every node that holds these chains, "+
				"and delete no data folder, since each may have the only good copy of something", "chains", s.Damage().Chains, "error", err)
			complainAt = time.Now().Add(complainEvery)
		}
		if !s.damage.mender.Wait(ctx, pause) {
			return
		}
		pause = min(2*pause, maxMendPause)
	}
}

// watchOtherChains closes its channel once a chain is damaged that is not among these. Asking for keys
// that every replica has lost can take minutes, and that chain would wait for the end of the round.
func (s *Store) watchOtherChains(chains []view.ChainID) (damaged <-chan struct{}, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	found := make(chan struct{})
	var watching sync.WaitGroup
	watching.Go(func() {
		for wait.Sleep(ctx, giveWayAfter) {
			if slices.ContainsFunc(s.Damage().Chains, func(id view.ChainID) bool { return !slices.Contains(chains, id) }) {
				close(found)
				return
			}
		}
	})
	return found, func() { cancel(); watching.Wait() }
}

var errGaveWay = errors.New("it has given way to another chain")

func (m *mending) mustGiveWay() bool {
	select {
	case <-m.giveWay:
		return true
	default:
		return false
	}
}

// saveFills ends some attempts. All chains' holes are in one file, which may be large, so that is written once for them all.
func (s *Store) saveFills(round ...*mending) {
	if slices.ContainsFunc(round, func(m *mending) bool { return m.filled }) {
		s.engine.SaveFills()
	}
	for _, m := range round {
		m.beingMended.Store(false)
	}
}

// mending is one attempt to mend a chain.
type mending struct {
	*Chain
	ctx     context.Context
	peers   Peers
	giveWay <-chan struct{}
	holders []string // those that have not failed to answer
	others  []string // those that are to be asked once the holders do not suffice
	fetched bool     // some value
	filled  bool     // some hole or gap
	stalled bool     // the chain has failed to catch up with one of them, so it is not waited for at every hole
}

// mend must be followed by saveFills.
func (m *mending) mend() error {
	m.beingMended.Store(true)
	defer func() { m.beingMended.Store(m.filled) }()
	values := m.badValues()
	if len(values) > 0 { // First, since a holder may take seconds not to answer.
		m.store.blobs.NoteLost(true)
	}
	if m.Lacking() {
		if err := m.mendLog(); err != nil {
			return fmt.Errorf("chain %d: %w", m.id, err)
		}
		m.mended("its log")
		m.peers.LogMended(m.id)
	}
	// Only now, since the log may wait for an answer from every holder.
	m.others = m.peers.Others(m.id)
	var failure error
	values = slices.DeleteFunc(values, m.mendValue)
	for _, v := range m.mendFromLog(values) {
		v.sought = true
		m.addBadValue(v)
		failure = fmt.Errorf("chain %d lacks a value of the key %q", m.id, v.key)
	}
	if m.fetched { // The peer may drop its copy next, and the log does not have these values.
		m.writeBack()
		m.store.engine.Flush()
	}
	sought := m.store.engine.HolesAndGaps(m.id)
	left := m.mendHoles(m.store.engine.Holes(m.id))
	if len(left) > 0 {
		m.mendBySums()
		left = m.store.engine.Holes(m.id)
	}
	if m.mustGiveWay() { // What it has filled stays so. The rest does not count as sought.
		return errGaveWay
	} else if len(left) > 0 {
		failure = fmt.Errorf("chain %d: %w", m.id, engine.Hole{Span: left[0]})
	}
	for _, gap := range m.store.engine.Gaps(m.id) {
		some, all := m.mendGap(gap)
		if m.filled = m.filled || some; !all {
			failure = fmt.Errorf("chain %d lacks some fields of the key %q", m.id, gap.Key)
		}
	}
	if failure == nil || m.stalled { // A peer that is ahead will do, once the chain has caught up.
		sought = engine.Loss{}
	}
	m.sought.Store(&sought)
	return failure
}

func (m *mending) mended(what string) {
	m.store.damage.mended.Add(1)
	m.store.opts.Logger.Info("mended a chain from other nodes", "chain", m.id, "what", what)
}

// askAround gives each holder's supply to use, until that reports success.
func (m *mending) askAround(need Need, use func(Supply) bool) bool {
	need.Chain = m.id
	return m.askEach(slices.Clone(m.holders), need, use) || m.askEach(m.callOthers(), need, use)
}

// callOthers makes holders of the others that answer, and returns those. It calls
// them side by side: many may be dead for good, and every chain's next attempt waits for this one.
func (m *mending) callOthers() (answered []string) {
	var calls errgroup.Group
	calls.SetLimit(maxOthersCalled)
	failures := make([]error, len(m.others))
	for i, node := range m.others {
		calls.Go(func() error {
			_, failures[i] = m.peers.Ask(m.ctx, node, Need{Chain: m.id})
			return nil
		})
	}
	calls.Wait()
	for i, node := range m.others {
		if failures[i] == nil {
			answered = append(answered, node)
		}
	}
	m.holders, m.others = append(m.holders, answered...), nil
	return answered
}

func (m *mending) askEach(nodes []string, need Need, use func(Supply) bool) bool {
	for _, node := range nodes {
		supply, err := m.peers.Ask(m.ctx, node, need)
		if supply.from = node; err != nil || !supply.Puts.Valid() {
			m.holders = slices.DeleteFunc(m.holders, func(n string) bool { return n == node })
		} else if use(supply) {
			return true
		} else if !supply.Keys.IsEmpty() && supply.At.Seq == 0 && supply.Tip.Seq == 0 { // It has no copy, so to ask it for each further key would only take time.
			m.holders = slices.DeleteFunc(m.holders, func(n string) bool { return n == node })
		}
	}
	return false
}

// mendValue reports whether the field no longer has the bad value.
func (m *mending) mendValue(v badValue) bool {
	need := Need{Keys: engine.SpanOf(v.key), OneField: true, Field: v.field}
	if v.ref.Identifies() {
		need.Ref = v.ref
	}
	done := !m.refersTo(v) || m.askAround(need, func(supply Supply) bool {
		value := supply.Logged
		take := func(state *kv.Memory) { value, _ = state.Get(v.key, v.field) }
		if value == nil && v.ref.Identifies() { // So the peer may be any distance behind.
			take(supply.state())
		}
		if value == nil || !v.ref.Matches(value) {
			m.withSupply(supply, take)
		}
		// A field only ever moves on from a reference. So if it has the bad one still, it had it when the value was true.
		if value == nil || !v.ref.Matches(value) || !m.replaceValue(v.key, v.field, v.ref, value) {
			return !m.refersTo(v)
		}
		m.mended("a value")
		m.fetched = true
		return true
	})
	if done {
		m.forgetBadValue(v)
	}
	return done
}

// mendFromLog looks in this node's own log for values that no peer has, and returns those that are left.
// That may read all of the log, so it looks for each only once. Only a hash can tell the right version (D3).
func (m *mending) mendFromLog(values []badValue) (left []badValue) {
	wanted := map[place]badValue{}
	for _, v := range values {
		at := place{string(v.key), string(v.field)}
		if _, taken := wanted[at]; taken || v.sought || !v.ref.Identifies() {
			left = append(left, v)
		} else {
			wanted[at] = v
		}
	}
	for seq, base := m.Applied(), m.log.Base(); seq > base && len(wanted) > 0 && m.ctx.Err() == nil; seq-- {
		e, _ := m.log.Find(seq)
		for op := range e.Effects.Ops() {
			at := place{string(op.Key), string(op.Field)}
			if v, is := wanted[at]; is && v.ref.Matches(op.Value) && m.replaceValue(v.key, v.field, v.ref, op.Value) {
				m.store.damage.mended.Add(1)
				m.store.opts.Logger.Info("mended a value from this node's log", "chain", m.id)
				m.fetched = true
				m.forgetBadValue(v)
				delete(wanted, at)
			}
		}
	}
	return slices.AppendSeq(left, maps.Values(wanted))
}

// refersTo reports whether the field may still have the bad value.
func (c *Chain) refersTo(v badValue) bool {
	r := c.Read()
	defer r.Close()
	stored, _ := r.stored(v.key, v.field)
	return r.Err() != nil || bytes.Equal(stored, v.ref)
}

// mendHoles returns the parts that nobody has supplied, unless it has had to give way.
func (m *mending) mendHoles(holes engine.Spans) (lost engine.Spans) {
	for most := maxKeysAsked; len(holes) > 0 && !m.mustGiveWay(); {
		done, left := m.mendKeys(holes[:min(len(holes), most)])
		if done == 0 {
			done, left = 1, m.mendAlone(holes[0])
		}
		// If one peer gets no further, the others should not read the same keys over and over.
		holes, most, lost = holes[done:], min(4*done, maxKeysAsked), append(lost, left...)
	}
	return lost
}

// mendKeys asks for the first holes together, as far as each is one key: a table may have had a million. It returns
// how many it has dealt with, and those of them that nobody has supplied. With none, the first has to be asked for alone.
func (m *mending) mendKeys(holes engine.Spans) (done int, left engine.Spans) {
	for size := 0; done < len(holes) && size < maxSupplyBytes && holes[done].IsOneKey(); done++ {
		size += len(holes[done].From)
	}
	if done < 2 {
		return 0, nil
	}
	asked, filled := holes[:done], make([]bool, done)
	need := Need{Keys: engine.Span{From: asked[0].From, To: asked[done-1].To}, Only: asked, Split: true}
	m.askAround(need, func(supply Supply) bool {
		if supply.Rest != nil {
			supply.Keys = supply.Keys.Before(supply.Rest.Key)
		}
		reached := len(asked) - len(asked.From(supply.Keys.To))
		var fresh engine.Spans
		for i, key := range asked[:reached] {
			if !filled[i] && !supply.Lost.Has(key.From) {
				fresh = append(fresh, key)
			}
		}
		if len(fresh) > 0 && m.withSupply(supply, func(state *kv.Memory) { m.fillHoles(fresh, nil, state) }) {
			for i, key := range asked[:reached] {
				filled[i] = filled[i] || fresh.Has(key.From)
			}
			m.filled = true
			m.mended("some keys")
		}
		done = min(done, reached) // This peer has yet to say whether it has the others.
		return !slices.Contains(filled[:max(done, 1)], false)
	})
	for done < len(asked) && filled[done] {
		done++
	}
	for i, key := range asked[:done] {
		if !filled[i] {
			left = append(left, key)
		}
	}
	return done, left
}

// mendAlone returns the parts of a hole that nobody has supplied. Those must not cost the keys behind them.
func (m *mending) mendAlone(hole engine.Span) (lost engine.Spans) {
	var passedOver engine.Spans
	for !hole.IsEmpty() && !m.mustGiveWay() {
		left, next := m.mendHole(hole, &passedOver)
		if m.filled = m.filled || !bytes.Equal(left.From, hole.From); !left.IsEmpty() {
			lost = append(lost, left.Before(next))
		}
		hole.From = next
	}
	// Only now, so that the good keys wait for no search among the lost ones.
	return append(lost, m.mendHoles(passedOver)...)
}

// mendHole fills a hole from the front, and returns what is left of it. No single holder need have it all: what one
// has lost too is added to passedOver, or else ends its supply. next is where one of them may be able to go on.
func (m *mending) mendHole(hole engine.Span, passedOver *engine.Spans) (left engine.Span, next []byte) {
	next = hole.To
	for !hole.IsEmpty() && m.askAround(Need{Keys: hole, Split: true, PastHoles: true}, func(supply Supply) (filled bool) {
		if supplied := (engine.Spans{supply.Keys}).Without(supply.Lost); len(supplied) > 0 {
			m.withSupply(supply, func(state *kv.Memory) { filled = m.fillHoles(supplied, supply.Rest, state) })
		}
		if !filled {
			if (engine.Span{From: engine.SpanOf(hole.From).To, To: next}).Has(supply.DamageEnds) {
				next = supply.DamageEnds
			}
			return false
		}
		hole.From, next, *passedOver = supply.Keys.To, hole.To, append(*passedOver, supply.Lost...)
		return true
	}) {
	}
	if hole.IsEmpty() {
		m.mended("a span of keys")
	}
	return hole, next
}

// mendGap is mendHole for some fields of a key. It reports whether it has filled any, and all.
func (m *mending) mendGap(gap engine.Gap) (some, all bool) {
	if m.dropIfStale(gap) {
		return true, true
	}
	for !all && m.askAround(Need{Gap: gap}, func(supply Supply) (filled bool) {
		if m.withSupply(supply, func(state *kv.Memory) { filled = m.fillGap(supply.Gap, state) }); filled {
			some, all, gap.From = true, bytes.Equal(supply.Gap.To, gap.To), supply.Gap.To
		}
		return filled
	}) {
	}
	if all {
		m.mended("some fields of a key")
	}
	return some, all
}

// dropIfStale ends the gap of a key that has since been deleted or replaced, and so needs no peer.
func (c *Chain) dropIfStale(gap engine.Gap) bool {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.writeBackLocked()
	tables := c.store.engine.Read(c.id)
	stale := !tables.Record(gap.Key).IsStub() && tables.Err() == nil
	tables.Close()
	return stale && c.fillGap(gap, kv.NewMemory())
}

// fillGap is fillHoles for a gap, and reports whether it could.
func (c *Chain) fillGap(gap engine.Gap, state *kv.Memory) bool {
	fields := record.NewDelta()
	for op := range state.Dump().Ops() {
		if !gap.Has(op.Field) {
			continue
		} else if blob.Wanted(op) {
			op.Value = c.putValue(op)
		}
		fields = fields.Add(op.Field, op.Value)
	}
	w := writeBack{Chain: c, batch: c.store.engine.NewBatch(c.id), finished: true}
	ok := w.batch.FillGap(gap, fields)
	w.commit(c.checkpoint)
	c.store.large.deleteChain(c.id)
	return ok
}

// withSupply brings a peer's keys up to this chain's checkpoint, with the entries between, and calls
// use while the tables stand there (D3). It reports false if no entries lead from the one to the other.
func (m *mending) withSupply(supply Supply, use func(*kv.Memory)) bool {
	if supply.Keys.IsEmpty() {
		return false
	}
	for giveUp := time.Now().Add(catchUpWait); m.Applied() < supply.At.Seq; {
		if m.stalled = m.stalled || time.Now().After(giveUp); m.stalled || !wait.Sleep(m.ctx, time.Millisecond) {
			return false
		}
	}
	state := supply.state()
	m.writing.Lock()
	defer m.writing.Unlock()
	m.writeBackLocked()
	for at := supply.At; at != m.checkpoint.Position; {
		entries := m.appliedAfter(at, m.checkpoint.Seq)
		if len(entries) == 0 {
			return false
		}
		var effects kv.Batch
		for _, e := range entries {
			for op := range e.Effects.Ops() {
				if op.Kind == kv.Forget || supply.Keys.Has(op.Key) {
					effects.Add(op)
				}
			}
			at = e.Position
		}
		state.Apply(effects)
	}
	use(state)
	return true
}

// appliedAfter returns some of the entries that lead from a position up to another, from the log or else from the feed.
func (c *Chain) appliedAfter(at view.Position, upTo view.Seq) []kv.Entry {
	entries, err := c.log.After(at, upTo, maxSupplyBytes)
	if err != nil || len(entries) > 0 || at.Seq >= upTo {
		return entries
	}
	if entries = c.feed.Entries(at.Seq + 1); len(entries) == 0 || entries[0].Prev() != at {
		return nil
	}
	return entries[:min(len(entries), int(upTo-at.Seq))]
}

// fillHoles gives the tables what the state has in the spans, in place of all that they have there. If there is a rest, that becomes a gap.
// It reports whether it could. The caller holds writing.
func (c *Chain) fillHoles(spans engine.Spans, rest *engine.Gap, state *kv.Memory) bool {
	ops := slices.Collect(state.Dump().Ops())
	isSplit := func(key []byte) bool { return rest != nil && bytes.Equal(key, rest.Key) }
	ops = slices.DeleteFunc(ops, func(op kv.Op) bool { return !spans.Has(op.Key) || isSplit(op.Key) && rest.Has(op.Field) })
	if rest != nil && !slices.ContainsFunc(ops, func(op kv.Op) bool { return isSplit(op.Key) }) {
		return false // They have been deleted since, so nothing says whether the key exists.
	}
	for i, op := range ops {
		if blob.Wanted(op) {
			ops[i].Value = c.putValue(op)
		}
	}
	w := writeBack{Chain: c, batch: c.store.engine.NewBatch(c.id), finished: true}
	w.batch.Fill(spans)
	for key, fields := range record.Deltas(new(record.Record), ops) {
		whole := record.Merge(nil, record.Empty, fields)
		if !engine.HasRecord(key) {
			w.batch.ChangeRows(key, fields)
			w.wrote(key, nil)
			continue
		}
		if isSplit(key) {
			w.batch.FillAllBut(*rest, whole)
			whole = record.Stub
		} else if w.batch.ChangeRecord(key, whole); !whole.IsSmall() {
			whole = record.Stub
		}
		w.wrote(key, whole)
	}
	c.forgetLayout(spans, w.written)
	w.commit(c.checkpoint)
	c.store.large.deleteChain(c.id)
	c.afterFill()
	return true
}

// forgetLayout drops what memory knows of how the tables hold these keys. A key that was rows may come back as a record.
func (c *Chain) forgetLayout(spans engine.Spans, filled []written) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.epoch++
	for _, w := range filled {
		if w.stored != nil {
			c.enrol(w.key)
			c.store.small.Put(c.id, w.key, uncached)
		}
	}
	c.foldAll()
	for key, ch := range c.active.folded {
		if spans.Has([]byte(key)) && engine.HasRecord([]byte(key)) {
			c.active.folded[key] = change{delta: ch.delta}
			c.store.small.Put(c.id, []byte(key), uncached)
		}
	}
}

// afterFill gives the chain back the shortcuts that its holes had cost it.
func (c *Chain) afterFill() {
	tables := c.store.engine.Read(c.id)
	defer tables.Close()
	if bytes.Equal(c.lastTimed, engine.AboveTimed) {
		last := tables.LastTimed()
		c.mu.Lock()
		c.lastTimed = last
		c.mu.Unlock()
	}
	if c.completeButForHoles && len(c.store.engine.Holes(c.id)) == 0 {
		c.complete.Store(true)
	}
}
