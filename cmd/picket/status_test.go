package main

import (
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

func TestStatusDoesNotTakeAZoneForAMachine(t *testing.T) {
	var out strings.Builder
	new(statusCommand).print(&out, &control.Status{Nodes: []control.NodeStatus{
		{NodeInfo: view.NodeInfo{Name: "n1", Addr: "a:7000", Zone: "east"}, Up: true},
		{NodeInfo: view.NodeInfo{Name: "n2", Addr: "b:7000", Machine: "db-11"}, Up: true},
	}})
	const want = `
NODE   ADDRESS   ZONE   MACHINE   REPLICAS   HEADS   STATE
n1     a:7000    east   -         0          0       up
n2     b:7000    -      db-11     0          0       up
`
	if !strings.Contains(out.String(), want) {
		t.Errorf("got:\n%s\nwant:%s", &out, want)
	}
}
