package near

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/view"
)

func TestInALargeClusterAMomentsReadsGatherAndASecondsSpread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		epoch = time.Now()
		router, _ := cluster(t, 30, "")
		reader, reads := router.NewReader(), map[*node]int{}
		busiest := func(turns int) (share float64) {
			for range turns {
				readEverySlot(reader, reads)
				time.Sleep(favourFor)
			}
			for _, count := range reads {
				share = max(share, float64(count)/float64(turns*view.SlotCount))
			}
			clear(reads)
			return share
		}
		if moment, second := busiest(1), busiest(200); moment < 0.11 || second > 0.11 {
			t.Errorf("the busiest node has %.2f of a moment's reads, and %.2f of two seconds'", moment, second)
		}
	})
}

func BenchmarkChoosingAmongAThousandNodes(b *testing.B) {
	var ranges []Range
	for i := range 4096 {
		r := Range{First: view.Slot(4 * i), Last: view.Slot(4*i + 3)}
		for j := range 5 {
			n := i/50*12 + (i+j)%12
			r.Members = append(r.Members, Member{Addr: fmt.Sprint(n), Zone: fmt.Sprint("z", n%3)})
		}
		ranges = append(ranges, r)
	}
	router := NewRouter(ranges, Options[*node]{Zone: "z0", RefreshEvery: time.Hour, NewNode: newNode, Probe: probe})
	defer router.Close()
	for b.Loop() {
		router.NewReader().Pick(0)
	}
}
