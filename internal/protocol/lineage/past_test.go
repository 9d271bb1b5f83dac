package lineage

import (
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// The model has no rebuild and forgets no gap, and its map is never stale.
func TestACopyInDoubtGivesWayOnlyToAMemberFromAfterTheDoubt(t *testing.T) { // C7
	forked := view.Assignment{View: view.View{Number: 7, Members: []view.Member{{Node: "member", Since: 5}}}, Forked: 5}
	forgot := view.Assignment{View: forked.View, Gaps: []view.Gap{{GivenUp: true, Forgot: 5}}}
	for _, a := range []view.Assignment{forked, forgot} {
		for _, test := range []struct {
			own, peers uint8 // the views in which their logs end
			node       string
			lacking    bool
			want       Action
		}{
			{4, 5, "member", false, SetAllAside},
			{4, 5, "member", true, Wait},
			{4, 5, "learner", false, Wait},
			{4, 8, "member", false, Wait}, // beyond the map
			{4, 4, "member", false, Keep},
			{5, 5, "member", false, Keep},
			{5, 8, "member", false, Wait},
		} {
			d := disk{log: line{test.own, test.own, test.own}, lost: [maxEntries]bool{1: true}}
			tip := view.Position{View: view.Number(test.peers), Seq: 9}
			v := Mend(PastOf(&a), Copy{Tip: d.log.tip(), Log: d}).Settle(func(view.Position) ([]kv.Entry, []Peer) {
				return nil, []Peer{{Node: test.node, Tip: tip, Reach: tip, Lacking: test.lacking}}
			})
			if v.Action != test.want || v.Action == SetAllAside && (len(v.Aside) != 1 || len(v.Unread) != 1) {
				t.Errorf("%+v, forked at %d: %+v", test, a.Forked, v)
			}
		}
	}
}

func TestADamagedCopyOfAChainThatNeverGotItsSlotsIsSetAside(t *testing.T) { // C9
	for want, last := range map[Action]*view.Range{Drop: {Last: 99}, SetAllAside: nil} {
		gone := view.Assignment{View: view.View{Number: 7}, Holding: view.Holding{Slots: last, Epoch: 2, Retired: true, Gone: true}}
		d := disk{log: line{4, 4, 4}, lost: [maxEntries]bool{1: true}}
		v := Mend(PastOf(&gone), Copy{Tip: d.log.tip(), Log: d}).Settle(func(view.Position) ([]kv.Entry, []Peer) { return nil, nil })
		if v.Action != want || want == SetAllAside && (len(v.Aside) != 1 || len(v.Unread) != 1) {
			t.Errorf("with the last slots %v: %+v", last, v)
		}
	}
}

// The head of view 2 lacked the write 1.2, and view 3 may then have committed it. The chain has gone on from view 2's
// marker, so every other log outranks that write, and none has it. The model has no old disks, and so never comes here.
func TestAWriteThatOnlyALostViewCommittedIsSetAside(t *testing.T) { // C7, D4
	member := disk{log: line{1, 2, 4}}
	a := view.Assignment{View: view.View{Number: 4, Members: []view.Member{{Node: "member", Since: 4}}},
		Gaps: []view.Gap{{After: member.log.at(2), Until: 4}}}
	for name, test := range map[string]struct {
		own           disk
		aside, unread int
	}{
		"the write is lost":       {disk{log: line{1, 1, 3}, lost: [maxEntries]bool{1: true}}, 0, 1},
		"the marker is lost":      {disk{log: line{1, 1, 3}, lost: [maxEntries]bool{2: true}}, 1, 0},
		"two writes are lost":     {disk{log: line{1, 1, 1, 3}, lost: [maxEntries]bool{1: true, 2: true}}, 0, 2},
		"no marker is in the gap": {disk{log: line{1, 1}, lost: [maxEntries]bool{1: true}}, 0, 0},
	} {
		v := Mend(PastOf(&a), Copy{Tip: test.own.log.tip(), Log: test.own}).Settle(func(want view.Position) ([]kv.Entry, []Peer) {
			if e, found := member.supplies(want); found {
				return []kv.Entry{e}, nil
			}
			return nil, []Peer{{Node: "member", Tip: member.log.tip(), Reach: member.log.tip()}}
		})
		if v.Action != Keep || len(v.Aside) != test.aside || len(v.Unread) != test.unread {
			t.Errorf("%s: %+v", name, v)
		}
	}
}
