package control

import (
	"slices"
	"testing"

	"github.com/tallow-arcade/picket/internal/view"
)

func TestAnAddressIsBelievedWhicheverNodeReportsFromIt(t *testing.T) {
	hub, addr := newTestHub(t, nil)
	hub.Doubt()
	run(t, nodeOf("c", "b:1"), addr)
	eventually(t, "n1 reports from the address that n2 had", heardFrom(hub, "b:1", 0))
	m := newMap("c")
	m.Nodes = map[string]view.NodeInfo{"n1": {Addr: "a:1"}, "n2": {Addr: "b:1"}}
	hub.Publish(m)
	hub.mu.Lock()
	defer hub.mu.Unlock()
	if !slices.Equal(hub.intro.Doubted, []string{"a:1"}) {
		t.Errorf("it doubts %v", hub.intro.Doubted)
	}
}
