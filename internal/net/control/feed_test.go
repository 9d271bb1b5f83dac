package control

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// largeFeed has 16,384 chains on 1,000 nodes in version 1. The first so many have a new view in version 2.
func largeFeed(changed int) (f *feed, first *view.Map) {
	entry := func(id int, number view.Number) *view.Entry {
		v := view.View{Chain: view.ChainID(id), Number: number, Arbiters: view.Arbiters{Witnesses: []string{"n1", "n2", "n3", "n4", "n5"}}}
		for i := range 5 {
			v.Members = append(v.Members, view.Member{Node: fmt.Sprint("n", (id/16+i)%1000), Incarnation: view.Incarnation(rand.Uint64()), Since: 1})
		}
		return view.EntryOf(view.Assignment{View: v, Whole: true})
	}
	m := &view.Map{Version: 1, Settings: view.Settings{Chains: view.SlotCount}}
	for id := range view.SlotCount {
		m.Chains = append(m.Chains, entry(id, 1))
	}
	f, p := new(feed), new(packer)
	f.advance(p.pack(m))
	first, _ = f.since(0).apply(nil)
	first.Index(nil)
	m = &view.Map{Version: 2, Settings: m.Settings, Chains: slices.Clone(m.Chains)}
	for id := range changed {
		m.Chains[id] = entry(id, 2)
	}
	f.advance(p.pack(m))
	return f, first
}

func TestAnUpdateTouchesOnlyTheChainsThatChanged(t *testing.T) {
	f, first := largeFeed(82)
	for _, have := range []uint64{0, 1} { // A manager that has just started sends all.
		u := f.since(have)
		next, err := u.apply(first)
		if err != nil || have > 0 && len(u.patch) > 100*82 {
			t.Fatalf("%d bytes: %v", len(u.patch), err)
		}
		changed := 0
		for range next.ChangedSince(first) {
			changed++
		}
		if changed != 82 {
			t.Errorf("%d entries are new", changed)
		}
	}
}

// BenchmarkUpdate is a node's part, after one node's death and after a zone's.
func BenchmarkUpdate(b *testing.B) {
	for _, changed := range []int{82, view.SlotCount} {
		f, first := largeFeed(changed)
		sent := f.since(1)
		line := encodeLine(sent)
		b.Run(fmt.Sprintf("chains=%d", changed), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				u := update{patch: sent.patch}
				json.Unmarshal(line, &u)
				next, _ := u.apply(first)
				next.Index(first)
				for _, entry := range next.ChangedSince(first) {
					entry.Names("n999")
				}
			}
			b.ReportMetric(float64(len(line)+len(sent.patch)), "bytes-sent")
		})
	}
}
