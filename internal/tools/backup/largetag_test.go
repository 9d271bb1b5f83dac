package backup

import (
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

func TestALargeTagNeedsRoomOnEachMember(t *testing.T) {
	status := &control.Status{Chains: []control.ChainStatus{{Members: []string{"n1"}}},
		Nodes: []control.NodeStatus{{NodeInfo: view.NodeInfo{Name: "n1"}, Disk: control.Disk{FreeBytes: 100 << 20, SizeBytes: 1 << 30}}, {Disk: control.Disk{SizeBytes: 1}}}}
	if small, large := checkRoom(status, 0, 20<<20), checkRoom(status, 0, 30<<20); small != nil || !isFinal(large) {
		t.Errorf("20 MiB get %v, and 30 get %v", small, large)
	}
}
