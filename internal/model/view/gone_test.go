package view

import "testing"

func TestOnlyAnEarlierReleaseSeesAMemberInAGoneChainWithAGap(t *testing.T) { // C9
	for _, gaps := range [][]Gap{nil, {{After: Position{View: 2, Seq: 5}, Until: 4}}} {
		packed := EntryOf(Assignment{View: View{Chain: 1, Number: 9}, Holding: Holding{Slots: &Range{8192, 16383}, Epoch: 2, Retired: true, Gone: true}, Gaps: gaps}).Pack()
		if keepsCopies := packed.Members != ""; keepsCopies != (gaps != nil) {
			t.Errorf("with the gaps %v, the members are packed as %q", gaps, packed.Members)
		}
		expectNoMemberOnceUnpacked(t, packed)
	}
}

func TestAnEarlierReleaseKeepsItsCopyOfAChainWhoseIDWasPassedOver(t *testing.T) { // M5
	packed := EntryOf(Assignment{View: View{Chain: 2, Number: 1}, Holding: Holding{Retired: true, Gone: true}}).Pack()
	if packed.Members == "" {
		t.Error("it is packed with no member")
	}
	expectNoMemberOnceUnpacked(t, packed)
}

func expectNoMemberOnceUnpacked(t *testing.T, packed Packed) {
	t.Helper()
	e, err := packed.Entry(nil)
	if err != nil {
		t.Fatal(err)
	}
	if len(e.AppendNodes(nil))+len(e.Assignment().View.Members) > 0 || e.Pack() != packed {
		t.Errorf("it is read as %v, and passed on as %+v", e.Assignment().View, e.Pack())
	}
}
