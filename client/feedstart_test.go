package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

// Chain 1's cursor is taken, then its keys go to chain 0, and only then is that chain's taken.
func TestNewestCursorsLeaveNoGapAcrossAMove(t *testing.T) {
	for name, move := range map[string]func(*feedModel){
		"a merge": func(m *feedModel) { m.move(m.chains[1], m.chains[0], 0) },
		"through a new chain": func(m *feedModel) {
			m.move(m.chains[1], m.addChain(2), 0)
			m.move(m.chains[2], m.chains[0], 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := &feedModel{keyOf: []int{-1}}
			m.write(m.addChain(0, 0))
			m.write(m.addChain(1, 1))
			var moved atomic.Bool
			c := (&scriptedNode{feed: func(words []string) string {
				if words[1] == "FEED" && words[2] == "0" && !moved.Load() {
					return "-CLUSTERDOWN no member answers"
				}
				reply := m.answer(words)
				if words[1] == "FEED" && words[2] == "1" && !moved.Load() {
					m.Lock()
					defer m.Unlock()
					move(m)
					moved.Store(true)
				}
				return reply
			}}).dial(t)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			cursors, err := c.Cursors(ctx, Newest)
			if err != nil {
				t.Fatal(err)
			}
			m.Lock()
			m.write(m.chains[0])
			m.Unlock()

			var heard []int
			ended := map[int]bool{}
			err = c.Follow(ctx, cursors, func(page Page) error {
				for _, e := range page.Entries {
					if write := int(e.Time.UnixMilli()); m.keyOf[write] == 1 {
						heard = append(heard, write)
					}
				}
				if page.Behind == 0 {
					ended[page.Chain] = true
				}
				if len(ended) == len(m.chains) {
					return io.EOF
				}
				return nil
			})
			var written []int
			for write, key := range m.keyOf {
				if key == 1 {
					written = append(written, write)
				}
			}
			if err != io.EOF || len(heard) == 0 || !slices.Equal(heard, written[len(written)-len(heard):]) {
				t.Errorf("of the writes %v, the reader got %v: %v", written, heard, err)
			}
		})
	}
}

// splitModel has two chains, and the second has got key 1 from the first.
func splitModel() (m *feedModel, source, target *modelChain) {
	m = &feedModel{keyOf: []int{-1}}
	m.addChain(0)
	source = m.addChain(1, 0, 1)
	m.write(source)
	target = m.addChain(2)
	m.move(source, target, 1)
	return m, source, target
}

// readAll follows the feeds to their ends, and fails at a gap.
func (m *feedModel) readAll(t *testing.T, c *Client, cursors []Cursor) (latest map[int]int, _ error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	r := &modelReader{feedModel: m, cursors: slices.Clone(cursors), latest: map[int]int{}}
	err := c.Follow(ctx, cursors, func(page Page) error {
		m.Lock()
		defer m.Unlock()
		if err := r.hear(page); err != nil || !r.hasReadAll() {
			return err
		}
		return io.EOF
	})
	if err == io.EOF {
		err = nil
	}
	return r.latest, err
}

func TestOldestCursorsOutlastTheirEntriesButNotAnArrival(t *testing.T) {
	for _, arrivalAges := range []bool{false, true} {
		m, source, target := splitModel()
		c := (&scriptedNode{feed: m.answer}).dial(t)
		cursors, err := c.Cursors(t.Context(), Oldest)
		if err != nil || slices.ContainsFunc(cursors, isWord) {
			t.Fatal(cursors, err)
		}
		m.Lock()
		source.age(1)
		if arrivalAges {
			target.age(len(target.entries))
		}
		m.Unlock()
		if latest, err := m.readAll(t, c, cursors); arrivalAges && !errors.Is(err, ErrFellOff) || !arrivalAges && (err != nil || len(latest) != 2) {
			t.Errorf("if the arrival ages (%t), the reader has %v: %v", arrivalAges, latest, err)
		}
	}
}

// The slack ends where the feed did at the look-up.
func TestOldestCursorsDoNotSlidePastALaterWrite(t *testing.T) {
	m := &feedModel{keyOf: []int{-1}}
	only := m.addChain(0, 0)
	m.write(only)
	c := (&scriptedNode{feed: m.answer}).dial(t)
	cursors, err := c.Cursors(t.Context(), Oldest)
	if err != nil {
		t.Fatal(err)
	}
	m.Lock()
	m.write(only)
	only.age(2)
	m.write(only)
	m.Unlock()
	if latest, err := m.readAll(t, c, cursors); !errors.Is(err, ErrFellOff) {
		t.Errorf("from %v, the reader has %v: %v", cursors, latest, err)
	}
}

func TestOldestIsRefusedBesideACursorThatItCannotFollow(t *testing.T) {
	m, _, target := splitModel()
	c := (&scriptedNode{feed: m.answer}).dial(t)
	cursors, err := c.Cursors(t.Context(), Oldest)
	if err != nil {
		t.Fatal(err)
	}
	m.Lock()
	target.age(len(target.entries))
	m.write(target)
	m.Unlock()
	cursors[2] = Oldest
	if latest, err := m.readAll(t, c, cursors); !errors.Is(err, ErrFellOff) || len(latest) > 0 {
		t.Errorf("the reader has %v: %v", latest, err)
	}
}

// As a member with a longer feed returns, Oldest steps back.
func TestAStartNeverStepsBack(t *testing.T) {
	m, source, target := splitModel()
	oldest, entries := source.oldest, source.entries
	source.age(len(source.entries) - 1)
	target.age(len(target.entries))
	m.write(target)
	c := (&scriptedNode{feed: m.answer}).dial(t)
	cursors, err := c.Cursors(t.Context(), Oldest)
	if err != nil {
		t.Fatal(err)
	}
	m.Lock()
	source.oldest, source.entries = oldest, entries
	m.Unlock()
	if _, err := m.readAll(t, c, cursors); err != nil {
		t.Error(err)
	}
}

// Another chain has split off at each answer.
func TestEndlessSplitsHoldUpNoNewReader(t *testing.T) {
	m := &feedModel{keyOf: []int{-1}}
	m.addChain(0)
	m.addChain(1, 0)
	m.beforeAnswer = func() {
		if len(m.chains) < 1000 {
			m.addChain(len(m.live))
		}
	}
	cursors, err := (&scriptedNode{feed: m.answer}).dial(t).Cursors(t.Context(), Newest)
	if err != nil || len(cursors) > 50 {
		t.Errorf("it ends with %d chains: %v", len(cursors), err)
	}
}

func TestChainsAreCountedWithoutSlotZero(t *testing.T) {
	down := (&scriptedNode{feed: func([]string) string { return hangUp }}).start(t)
	up := (&scriptedNode{feed: func([]string) string { return ":2" }}).start(t)
	const row = "\r\n*3\r\n:%d\r\n:%d\r\n*2\r\n+127.0.0.1\r\n:%d"
	slots := fmt.Sprintf("*2"+row+row, 0, 8191, down.Addr().(*net.TCPAddr).Port, 8192, 16383, up.Addr().(*net.TCPAddr).Port)
	up.slots.Store(&slots)
	down.slots.Store(&slots)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if chains, err := up.dial(t).countChains(ctx); err != nil || chains != 2 {
		t.Fatal(chains, err)
	}
}
