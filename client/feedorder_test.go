package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestAHeldOldestCursorFallsOff(t *testing.T) {
	m := &feedModel{keyOf: []int{-1}}
	m.addChain(0, 0)
	source := m.addChain(1, 1, 2)
	heir := m.addChain(2)
	m.move(source, heir, 1)
	age := func(c *modelChain) {
		c.oldest, c.entries = c.Newest(), nil
		m.write(c)
	}
	age(heir)

	// Chain 0 is down until the heir's reader has asked after it a few times, and the heir's write has aged out.
	var asked atomic.Int32
	c := (&scriptedNode{feed: func(words []string) string {
		if words[len(words)-1] == "NEXTMOVE" && words[2] == "0" && asked.Add(1) == 3 {
			m.Lock()
			age(heir)
			m.Unlock()
		}
		if words[1] == "FEED" && words[2] == "0" && asked.Load() <= 3 {
			return "-CLUSTERDOWN no member answers"
		}
		return m.answer(words)
	}}).dial(t)

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	end, err := c.page(ctx, 100, read, "", 1, Newest)
	if err != nil {
		t.Fatal(err)
	}
	err = c.Follow(ctx, []Cursor{Oldest, end.Cursor, Oldest}, func(page Page) error {
		if page.Chain == 2 {
			return errors.New("the heir's feed goes on after a gap")
		}
		return nil
	})
	if !errors.Is(err, ErrFellOff) {
		t.Fatal(err)
	}
}

func TestAHeldPageFallsOffThoughItsWaitNeverEnds(t *testing.T) {
	m := &feedModel{keyOf: []int{-1}}
	m.addChain(0, 0)
	source := m.addChain(1, 1, 2)
	heir := m.addChain(2)
	m.move(source, heir, 1)
	age := func() {
		heir.oldest, heir.entries = heir.Newest(), nil
		m.write(heir)
	}
	age()
	var asked atomic.Int32
	c := (&scriptedNode{feed: func(words []string) string {
		if words[len(words)-1] == "NEXTMOVE" && words[2] == "0" && asked.Add(1) == 3 {
			m.Lock()
			age()
			m.Unlock()
		}
		if words[1] == "FEED" && words[2] == "0" {
			return "-CLUSTERDOWN no member answers"
		}
		return m.answer(words)
	}}).dial(t)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	end, err := c.page(ctx, 100, read, "", 1, Newest)
	if err != nil {
		t.Fatal(err)
	}
	if err = c.Follow(ctx, []Cursor{Oldest, end.Cursor, Oldest}, func(Page) error { return nil }); !errors.Is(err, ErrFellOff) {
		t.Fatal(err)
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
	if cursors, err := up.dial(t).Cursors(ctx, Oldest); err != nil || len(cursors) != 2 {
		t.Fatal(cursors, err)
	}
}

func TestAnUnrelatedChainThatIsDownHoldsNoPage(t *testing.T) {
	m := &feedModel{keyOf: []int{-1}}
	m.addChain(0, 0)
	source := m.addChain(1, 1, 2)
	heir := m.addChain(2)
	m.move(source, heir, 1)
	heir.oldest, heir.entries = heir.Newest(), nil
	m.write(heir)
	c := (&scriptedNode{feed: func(words []string) string {
		if words[1] == "FEED" && words[2] == "0" {
			return "-CLUSTERDOWN no member answers"
		}
		reply := m.answer(words)
		if parts, isAhead := strings.CutPrefix(reply, "*4"); isAhead {
			return "*5" + parts + "\r\n$1\r\n\x01"
		}
		return reply
	}}).dial(t)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	came := errors.New("the heir's page has come")
	err := c.Follow(ctx, []Cursor{Oldest, Oldest, Oldest}, func(page Page) error {
		if page.Chain == 2 && len(page.Entries) > 0 {
			return came
		}
		return nil
	})
	if err != came {
		t.Fatal(err)
	}
}

// Two splits have aged out. Then chain 4 splits off chain 1, and chain 3 merges into it, at epochs below that of chain 2's merge.
func TestRecentMovesHoldNoFirstPage(t *testing.T) {
	m := &feedModel{keyOf: []int{-1}}
	m.addChain(0, 0, 1)
	m.addChain(1, 2, 3, 4)
	m.move(m.chains[0], m.addChain(1), 1)
	m.move(m.chains[1], m.addChain(3), 2)
	for _, c := range m.chains {
		c.oldest, c.entries = c.Newest(), nil
		m.write(c)
	}
	m.move(m.chains[1], m.addChain(3), 1)
	m.move(m.chains[3], m.chains[4], 0)
	m.chains[0].tenure.Settled = 20
	m.move(m.chains[2], m.chains[0], 0)

	for chain := range 4 {
		// No other chain's reader gets anywhere, as if its backlog had no end.
		c := (&scriptedNode{feed: func(words []string) string {
			if words[1] == "FEED" && words[2] != fmt.Sprint(chain) && !slices.Contains(words, "NEXTMOVE") {
				return "-CLUSTERDOWN no member answers"
			}
			return m.answer(words)
		}}).dial(t)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		came := errors.New("the first page has come")
		if err := c.Follow(ctx, slices.Repeat([]Cursor{Oldest}, 5), func(Page) error { return came }); err != came {
			t.Fatalf("chain %d: %v", chain, err)
		}
	}
}

// The chain gives slots up to 8191 away, and then slots up to 4095. Later it gets some up to 12287, and gives those away too.
func TestABacklogOfLowerSlotsHoldsNoPage(t *testing.T) {
	replies := map[string]string{
		"FIRST":  "*5\r\n+1-9-0\r\n+OUT\r\n:1\r\n:0\r\n*3\r\n:8191\r\n+1-10-0\r\n:0",
		"1-10-0": "*5\r\n+1-19-0\r\n+OUT\r\n:3\r\n:0\r\n*3\r\n:4095\r\n+1-20-0\r\n:0",
		"1-20-0": "*4\r\n+1-29-0\r\n+IN\r\n:5\r\n:0",
	}
	c := (&scriptedNode{feed: func(words []string) string { return replies[words[slices.Index(words, "MOVES")-1]] }}).dial(t)
	for h, want := range map[hold]bool{{epoch: 4, slot: 8191}: false, {epoch: 4, slot: 8192}: true, {epoch: 8, slot: 8192}: false} {
		f := &follower{Client: c}
		for past, from := range map[Cursor]Cursor{"": First, "1-10-0": "1-10-0", "1-20-0": "1-20-0"} {
			for attempt := 1; pause(t.Context(), attempt); attempt++ {
				if _, err := f.nextMove(t.Context(), "", search{0, past}, from, time.Now(), 0); !errors.Is(err, ErrUnavailable) {
					break
				}
			}
		}
		if f.isClear(t.Context(), 0, h, time.Now()) != want {
			t.Errorf("for %+v, it is not %v", h, want)
		}
	}
}
