package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// modelChain is a chain's log and state, from which the server's own code makes pages.
type modelChain struct {
	id            view.ChainID
	oldest        view.Position
	view          view.Number
	entries       []kv.Entry
	state         *kv.Memory
	tenure        view.Tenure
	keys          []int
	retired, gone bool
}

func (c *modelChain) Oldest() view.Position { return c.oldest }
func (c *modelChain) GiveUp(view.Seq)       {}

func (c *modelChain) Newest() view.Position {
	if len(c.entries) == 0 {
		return c.oldest
	}
	return c.entries[len(c.entries)-1].Position
}

func (c *modelChain) Entries(from view.Seq) []kv.Entry {
	if from <= c.oldest.Seq || from > c.Newest().Seq {
		return nil
	}
	return c.entries[from-c.oldest.Seq-1:][:1]
}

func (c *modelChain) log(effects kv.Batch) view.Position {
	last := c.Newest()
	c.entries = append(c.entries, kv.Entry{Position: view.Position{View: c.view, Seq: last.Seq + 1}, PrevView: last.View, Effects: effects})
	c.state.Apply(effects)
	return c.Newest()
}

// age drops up to so many of the oldest entries.
func (c *modelChain) age(entries int) {
	if aged := min(entries, len(c.entries)); aged > 0 {
		c.oldest, c.entries = c.entries[aged-1].Position, c.entries[aged:]
	}
}

func (c *modelChain) step(stage view.Stage) {
	c.tenure.Stage, c.tenure.Slots = stage, slotsOf(c.keys)
	c.log(kv.MoveStep(c.tenure, nil))
}

// slotsOf gives each key the slot of its number.
func slotsOf(keys []int) view.Range {
	if len(keys) == 0 {
		return view.NoSlots
	}
	return view.Range{First: view.Slot(keys[0]), Last: view.Slot(keys[len(keys)-1])}
}

// feedModel is a cluster whose writes are numbered. An entry's time is its write's number.
type feedModel struct {
	sync.Mutex
	*rand.Rand
	chains, live []*modelChain // by ID, and in slot order
	keyOf        []int         // by write
	lastRelease  bool          // Its nodes do not know DETAILS.
	beforeAnswer func()
}

func (m *feedModel) addChain(at int, keys ...int) *modelChain {
	c := &modelChain{id: view.ChainID(len(m.chains)), view: 1, state: kv.NewMemory(), keys: keys}
	m.chains, m.live = append(m.chains, c), slices.Insert(m.live, at, c)
	return c
}

func (m *feedModel) write(c *modelChain) {
	for _, key := range c.keys {
		var effects kv.Batch
		effects.Add(kv.Op{Kind: kv.Clear, Key: fmt.Appendf([]byte{kv.SpaceIDList}, "tag%d", key)})
		c.log(effects)
		c.entries[len(c.entries)-1].Time = kv.Timestamp(len(m.keyOf))
		m.keyOf = append(m.keyOf, key)
	}
}

func (m *feedModel) move(from, to *modelChain, kept int) {
	move := view.Move{Epoch: max(from.tenure.Settled, to.tenure.Settled) + 1, From: from.id, To: to.id, Slots: slotsOf(from.keys[kept:])}
	to.tenure.Move, to.tenure.Copy = move, to.log(nil)
	m.write(from)
	m.write(to)
	from.tenure.Move, from.tenure.Freeze = move, from.log(nil)
	to.tenure.Freeze = from.tenure.Freeze
	if len(to.keys) == 0 {
		to.tenure.Born = to.log(nil)
	}
	from.keys, to.keys = from.keys[:kept], slices.Concat(to.keys, from.keys[kept:])
	from.step(view.Released)
	to.step(view.Acquired)
	for _, c := range []*modelChain{from, to} {
		c.tenure.Settled = move.Epoch + 1
		c.step(view.Idle)
		m.write(c)
	}
}

// change does one thing at random. Only a lossy one takes entries away.
func (m *feedModel) change(lossy bool) {
	i := m.IntN(len(m.live))
	switch c, event := m.live[i], m.IntN(10); {
	case event < 3 && len(c.keys) > 1:
		m.move(c, m.addChain(i+1), 1+m.IntN(len(c.keys)-1))
	case event < 5 && i > 0:
		m.move(c, m.live[i-1], 0)
		c.retired, m.live = true, slices.Delete(m.live, i, i+1)
	case event < 8 && lossy:
		c = m.chains[m.IntN(len(m.chains))]
		c.age(m.IntN(2*len(c.entries) + 1))
		c.gone = c.gone || c.retired && len(c.entries) == 0 && m.IntN(2) == 0
	case event == 8 && lossy: // It is lost, and restored.
		c.oldest, c.entries, c.view = view.Position{Seq: 1}, nil, c.view+1
		if c.tenure.Born.Seq > 0 {
			c.tenure.Born = c.oldest
		}
		c.step(view.Idle)
		m.write(c)
		c.log(kv.NoteRestoredEpoch(c.tenure.Settled))
	default:
		m.write(c)
	}
}

func (m *feedModel) answer(words []string) string {
	m.Lock()
	defer m.Unlock()
	if words[1] == "CHAINS" {
		return fmt.Sprint(":", len(m.chains))
	}
	if m.lastRelease && slices.Contains(words, "DETAILS") {
		return "-ERR syntax error"
	}
	if m.beforeAnswer != nil {
		m.beforeAnswer()
	}
	var args [][]byte
	for _, word := range words[2:] {
		args = append(args, []byte(word))
	}
	feed, err := command.ParseFeed(args, view.Settings{FirstChains: 2})
	if err != nil {
		return "-" + err.Error()
	}
	c := m.chains[feed.Chain]
	feed.Life = command.Life{IDs: len(m.chains), Born: c.tenure.Born, Retired: c.retired, Gone: c.gone}
	feed.NoteMoves(c.state)
	page, err := feed.Page(c, nil)
	if err != nil {
		return "-" + err.Error()
	}
	return strings.TrimSuffix(string(page), "\r\n")
}

// A reader starts on a cluster with a random past, which goes on changing as it does, and then restarts at random.
// It must get all of each key's writes from some point on, in order, or else an error.
func TestFollowAgainstAModel(t *testing.T) {
	var runs sync.WaitGroup
	for first := range uint64(20) {
		runs.Go(func() {
			for seed := first; seed < 400; seed += 20 {
				t.Run(fmt.Sprint(seed), func(t *testing.T) { followModel(t, seed) })
			}
		})
	}
	runs.Wait()
}

// modelReader saves its cursors as a program does, and checks what it hears.
type modelReader struct {
	*feedModel
	cursors []Cursor
	latest  map[int]int  // by key, the last write heard
	unheard map[int]bool // the kept writes that a reader from Oldest has no reason to skip
	// It may skip none of the writes from owedFrom on, which were made once its cursors were chosen. That is 0 until then.
	owedFrom, heardOwed int
}

func (r *modelReader) hear(page Page) error {
	if len(page.Entries) > 0 && slices.ContainsFunc(r.cursors, isWord) {
		return fmt.Errorf("chain %d gives entries while a word is saved", page.Chain)
	}
	r.owedFrom = cmp.Or(r.owedFrom, len(r.keyOf))
	for _, e := range page.Entries {
		write := int(e.Time.UnixMilli())
		if delete(r.unheard, write); write >= r.owedFrom {
			r.heardOwed++
		}
		key := r.keyOf[write]
		if last := r.latest[key]; last > 0 && write != r.nextWrite(key, last) {
			return fmt.Errorf("chain %d gives write %d of key %d after write %d", page.Chain, write, key, last)
		}
		r.latest[key] = write
	}
	for len(r.cursors) <= page.Chain {
		r.cursors = append(r.cursors, "")
	}
	r.cursors[page.Chain] = page.Cursor
	return nil
}

// writesSinceDepartures returns those that each chain keeps from after slots last left it.
func (m *feedModel) writesSinceDepartures() map[int]bool {
	writes := map[int]bool{}
	for _, c := range m.chains {
		for _, e := range slices.Backward(c.entries) {
			if t, _ := kv.TenureIn(e.Effects); t.Stage == view.Released {
				break
			} else if e.Time > 0 {
				writes[int(e.Time)] = true
			}
		}
	}
	return writes
}

// nextWrite returns the key's first write after the given one, or 0.
func (m *feedModel) nextWrite(key, after int) int {
	if i := slices.Index(m.keyOf[after+1:], key); i >= 0 {
		return after + 1 + i
	}
	return 0
}

func (r *modelReader) hasReadAll() bool {
	return len(r.cursors) == len(r.chains) && !slices.ContainsFunc(r.chains, func(c *modelChain) bool {
		cursor := r.cursors[c.id]
		return cursor != End && (isWord(cursor) || seqOf(cursor) != c.Newest().Seq)
	})
}

func followModel(t *testing.T, seed uint64) {
	m := &feedModel{Rand: rand.New(rand.NewPCG(seed, 0)), keyOf: []int{-1}, lastRelease: seed%5 == 4}
	m.addChain(0, 0, 1, 2, 3)
	m.addChain(1, 4, 5, 6, 7)
	whole := seed%7 == 0 // No entry is lost, so the reader must get every write.
	for range 4 + m.IntN(20) {
		m.change(!whole)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	c := (&scriptedNode{feed: m.answer}).dial(t)
	r := &modelReader{feedModel: m, cursors: slices.Repeat([]Cursor{Oldest}, len(m.chains)), latest: map[int]int{}}
	changesLeft, agedSinceStart, heard := 6, false, 0
	m.beforeAnswer = func() {
		if changesLeft == 0 || m.IntN(8) > 0 {
			return
		}
		if changesLeft--; seed%3 == 0 && !whole {
			m.chains[m.IntN(len(m.chains))].age(1 + m.IntN(4))
			agedSinceStart = true
		} else {
			m.change(false)
		}
	}
	var err error
	r.unheard = m.writesSinceDepartures()
	if from := []Cursor{Oldest, Newest}[seed/2%2]; seed%2 == 0 && (from == Oldest || !whole) {
		if r.cursors, err = c.Cursors(ctx, from); from == Newest {
			clear(r.unheard)
		}
	}
	for done := false; !done && (err == nil || err == io.EOF); {
		err = c.Follow(ctx, slices.Clone(r.cursors), func(page Page) error {
			m.Lock()
			defer m.Unlock()
			if done {
				return io.EOF
			} else if err := r.hear(page); err != nil {
				return err
			}
			heard += len(page.Entries)
			if done = r.hasReadAll(); done {
				changesLeft = 0
			}
			if done || (len(page.Entries) > 0 || page.Cursor == End) && m.IntN(4+len(m.chains)) == 0 {
				return io.EOF
			}
			return nil
		})
	}
	m.Lock()
	defer m.Unlock()
	if errors.Is(err, ErrFellOff) && agedSinceStart {
		return
	} else if err != io.EOF {
		t.Fatalf("at %v: %v", r.cursors, err)
	}
	for key, last := range r.latest {
		if m.nextWrite(key, last) != 0 {
			t.Errorf("the reader is left with write %d of key %d, which is not its last", last, key)
		}
	}
	if owed := len(m.keyOf) - r.owedFrom; r.heardOwed != owed {
		t.Errorf("the reader has %d of the %d writes since it started", r.heardOwed, owed)
	}
	// The last release does not say where slots went, so a move amid the start may be skipped too.
	if len(r.unheard) > 0 && !agedSinceStart && !m.lastRelease {
		t.Errorf("the reader has skipped %d writes for no reason", len(r.unheard))
	}
	if writes := len(m.keyOf) - 1; whole && heard != writes {
		t.Errorf("the reader has %d of the %d writes, though all are kept", heard, writes)
	}
}
