package near

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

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
