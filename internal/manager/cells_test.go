package manager

import (
	"slices"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

func TestALargeStatusComesWholeToACallerThatReachesOnlyFollowers(t *testing.T) {
	c := newCluster(t, 3, 3)
	settings := testSettings
	settings.Chains = largeStatus + 1
	c.check(c.admin.Init(c.ctx(), control.InitRequest{Nodes: len(c.nodes), Settings: settings}, nil))
	c.eventually("a follower abridges its answer, and the client asks again", func() bool {
		follower := c.managers(c.leader())[0]
		client, abridged := control.NewClient([]string{c.peers[follower]}, transport.TCP{}), new(control.Status)
		defer client.Close()
		client.Call(c.ctx(), c.peers[follower], control.StatusPath, control.StatusRequest{AsksLeader: true}, abridged)
		status, err := client.Status(c.ctx())
		if err == nil && status.Abridged {
			t.Fatal("the caller was given an abridged status")
		}
		return err == nil && abridged.Abridged && len(abridged.Chains) == 0 && status.Leader != follower && len(status.Chains) == settings.Chains
	})
}

func TestThePageGetsOneCellsChainsAndACountOfAll(t *testing.T) {
	status := &control.Status{Cells: view.Cells{{ID: 1, Slots: []view.Range{{Last: 1999}}}, {ID: 2, Slots: []view.Range{{First: 2000, Last: 2002}}}}}
	for slot := range view.Slot(2003) {
		status.Chains = append(status.Chains, control.ChainStatus{ID: view.ChainID(slot), Slots: [2]view.Slot{slot, slot}, Writable: slot != 7})
	}
	narrow(status, 2001)
	want := []control.Tally{{Cell: 1, Writable: true, Chains: 1999, Example: 1999}, {Cell: 1, Chains: 1, Example: 7}, {Cell: 2, Writable: true, Chains: 3, Example: 2002}}
	if !slices.Equal(status.Tallies, want) || len(status.Chains) != 3 || status.Chain(2001) == nil {
		t.Errorf("got %d chains, and %+v", len(status.Chains), status.Tallies)
	}
}
