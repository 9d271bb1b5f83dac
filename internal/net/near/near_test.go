package near

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

type node struct {
	Health
	delay atomic.Int64
	dead  atomic.Bool
}

func newNode(m Member) *node { return &node{Health: Health{Member: m}} }

func probe(_ context.Context, n *node) (time.Duration, error) {
	if n.dead.Load() {
		return 0, errors.New("it is dead")
	}
	return time.Duration(n.delay.Load()), nil
}

// cluster spreads 400 chains of five over three zones, two members to a zone at most. The first node is in z0.
func cluster(t *testing.T, size int, zone string) (*Router[*node], []*node) {
	random := rand.New(rand.NewPCG(1, 2))
	var ranges []Range
	for id := range view.ChainID(400) {
		var chain Range
		slots := view.EvenSlots(id, 400)
		chain.First, chain.Last = slots.First, slots.Last
		inZone := map[string]int{}
		for _, i := range random.Perm(size) {
			if m := (Member{Addr: fmt.Sprint(i), Zone: fmt.Sprint("z", i%3)}); inZone[m.Zone] < 2 && len(chain.Members) < 5 {
				inZone[m.Zone]++
				chain.Members = append(chain.Members, m)
			}
		}
		ranges = append(ranges, chain)
	}
	layout := func(context.Context, string) ([]Range, error) { return ranges, nil }
	router := NewRouter(ranges, Options[*node]{Zone: zone, RefreshEvery: time.Hour, NewNode: newNode, Layout: layout, Probe: probe})
	t.Cleanup(router.Close)
	return router, slices.SortedFunc(slices.Values(router.Nodes()), func(a, b *node) int { return cmp.Compare(a.Addr, b.Addr) })
}

func readEverySlot(r *Reader[*node], reads map[*node]int) map[*node]int {
	for slot := range view.Slot(view.SlotCount) {
		n, _ := r.Pick(slot)
		reads[n]++
	}
	return reads
}

func TestReadsStayInTheirZone(t *testing.T) {
	router, _ := cluster(t, 21, "z1")
	reads := readEverySlot(router.NewReader(), map[*node]int{})
	for n := range reads {
		if n.Zone != "z1" {
			t.Errorf("%d reads went to %s", reads[n], n.Zone)
		}
	}
	if len(reads) != 7 {
		t.Errorf("it read from %d of its zone's 7 nodes", len(reads))
	}
}

func TestEachClientUsesFewNodesAndTogetherTheyUseAll(t *testing.T) {
	router, nodes := cluster(t, 30, "")
	if used := len(readEverySlot(router.NewReader(), map[*node]int{})); used > 24 {
		t.Errorf("one client reads from %d nodes of 30", used)
	}
	const clients = 300
	reads := map[*node]int{}
	for range clients {
		readEverySlot(router.NewReader(), reads)
	}
	for _, n := range nodes {
		if share := float64(reads[n]*len(nodes)) / (clients * view.SlotCount); share < 0.5 || share > 1.5 {
			t.Errorf("a node has %.2f of an even share", share)
		}
	}
}

func TestASlowOrDeadNodeIsLeftUntilItRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		epoch = time.Now()
		router, nodes := cluster(t, 6, "z0")
		reader, sick := router.NewReader(), nodes[0]
		// usesSick has every node answer one read, with the given delays, and waits for the verdict.
		usesSick := func(itsDelay, othersDelay time.Duration) bool {
			for _, n := range nodes {
				delay := othersDelay
				if n == sick {
					delay = itsDelay
				}
				n.delay.Store(int64(delay))
				n.StartTiming()
				time.AfterFunc(delay, func() { n.StopTiming(true) })
			}
			time.Sleep(judgeEvery)
			synctest.Wait()
			return readEverySlot(reader, map[*node]int{})[sick] > 0
		}
		const ms = time.Millisecond
		if !usesSick(50*ms, 40*ms) || !usesSick(60*ms, 40*ms) {
			t.Error("a node was set aside when all were slow")
		}
		if !usesSick(50*ms, ms) {
			t.Error("a node was set aside for one slow reply")
		}
		if usesSick(50*ms, ms) {
			t.Error("a slow node is still used")
		}
		if time.Sleep(3 * probeEvery[slow]); usesSick(50*ms, ms) {
			t.Error("it was taken back while it was slow")
		}
		sick.delay.Store(int64(ms))
		if time.Sleep(probeEvery[slow]); !usesSick(ms, ms) {
			t.Error("it was not taken back")
		}
		sick.dead.Store(true)
		if router.Fail(sick); usesSick(ms, ms) {
			t.Error("a node that failed is still used")
		}
		sick.dead.Store(false)
		time.Sleep(judgeEvery)
		usesSick(3*judgeEvery, ms)
		if time.Sleep(judgeEvery + ms); readEverySlot(reader, map[*node]int{})[sick] > 0 {
			t.Error("a node that does not answer is still used")
		}
		time.Sleep(judgeEvery)
	})
}

func TestAFailoverIsFoundWhicheverNodeIsAskedFirst(t *testing.T) {
	chain := func(addrs ...string) []Range {
		r := Range{Last: view.SlotCount - 1}
		for _, addr := range addrs {
			r.Members = append(r.Members, Member{Addr: addr})
		}
		return []Range{r}
	}
	for range 50 {
		synctest.Test(t, func(t *testing.T) {
			const failover = 600 * time.Millisecond
			died := time.Now()
			layout := func(ctx context.Context, addr string) ([]Range, error) {
				switch {
				case addr == "a":
					<-ctx.Done()
					return nil, ctx.Err()
				case time.Since(died) < failover:
					return chain("a", "b", "c"), nil
				}
				return chain("b", "c"), nil
			}
			router := NewRouter(chain("a", "b", "c"), Options[*node]{RefreshEvery: time.Hour, NewNode: newNode, Layout: layout, Probe: probe})
			defer router.Close()
			head := router.Members(0)[0]
			for time.Sleep(Overdue); !router.FailedOver(head); time.Sleep(RecheckEvery) {
			}
			if took := time.Since(died); took < failover || took > failover+refreshPatience+3*RecheckEvery {
				t.Errorf("the head was given up after %v", took)
			}
		})
	}
}

func TestANodeThatHasLeftOneChainIsNotGivenUp(t *testing.T) {
	a, b := Member{Addr: "a"}, Member{Addr: "b"}
	layout := func(first ...Member) []Range {
		return []Range{{Last: 99, Members: first}, {First: 100, Last: view.SlotCount - 1, Members: []Member{a, b}}}
	}
	synctest.Test(t, func(t *testing.T) {
		router := NewRouter(layout(a, b), Options[*node]{RefreshEvery: Overdue, NewNode: newNode, Probe: probe,
			Layout: func(context.Context, string) ([]Range, error) { return layout(b), nil }})
		defer router.Close()
		head := router.Members(0)[0]
		if time.Sleep(2 * Overdue); router.Members(0)[0] == head || router.FailedOver(head) {
			t.Error("the layout did not change, or the node was given up")
		}
	})
}
