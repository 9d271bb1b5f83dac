package near

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/view"
)

type node struct {
	Health
	delay atomic.Int64
}

// cluster spreads 400 chains of five over three zones, two members to a zone at most.
func cluster(size int, zone string) (*Router[*node], []*node) {
	random := rand.New(rand.NewPCG(1, 2))
	nodes := make([]*node, size)
	for i := range nodes {
		nodes[i] = &node{Health: Health{Zone: fmt.Sprint("z", i%3)}}
	}
	var ranges []Range[*node]
	for id := range view.ChainID(400) {
		var chain Range[*node]
		chain.First, chain.Last = id.Slots(400)
		inZone := map[string]int{}
		for _, i := range random.Perm(size) {
			if n := nodes[i]; inZone[n.Zone] < 2 && len(chain.Members) < 5 {
				inZone[n.Zone]++
				chain.Members = append(chain.Members, n)
			}
		}
		ranges = append(ranges, chain)
	}
	router := NewRouter[*node](zone)
	router.SetLayout(ranges)
	return router, nodes
}

func readEverySlot(r *Reader[*node], reads map[*node]int) map[*node]int {
	for slot := range view.Slot(view.SlotCount) {
		n, _ := r.Pick(slot)
		reads[n]++
	}
	return reads
}

func TestReadsStayInTheirZone(t *testing.T) {
	router, _ := cluster(21, "z1")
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
	router, nodes := cluster(30, "")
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
		router, nodes := cluster(6, "z0")
		reader, sick := router.NewReader(), nodes[0]
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go router.Run(ctx, func(_ context.Context, n *node) (time.Duration, error) { return time.Duration(n.delay.Load()), nil })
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
		if time.Sleep(3 * probeEvery); usesSick(50*ms, ms) {
			t.Error("it was taken back while it was slow")
		}
		sick.delay.Store(int64(ms))
		if time.Sleep(probeEvery); !usesSick(ms, ms) {
			t.Error("it was not taken back")
		}
		if sick.Fail(); usesSick(ms, ms) {
			t.Error("a node that failed is still used")
		}
		time.Sleep(probeEvery)
		usesSick(3*judgeEvery, ms)
		if time.Sleep(judgeEvery + ms); readEverySlot(reader, map[*node]int{})[sick] > 0 {
			t.Error("a node that does not answer is still used")
		}
		time.Sleep(judgeEvery)
	})
}
