package view

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// The assignments are drawn by reflection, so a field that packing leaves out fails this.
func TestPackingKeepsEveryField(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a := rapid.Make[Assignment]().Draw(t, "assignment")
		whole := EntryOf(a)
		packed, err := whole.Pack().Entry(nil)
		if err != nil {
			t.Fatal(err)
		}
		if got, want := packed.AppendNamed(nil), whole.AppendNamed(nil); !slices.Equal(got, want) || packed.Number() != a.View.Number {
			t.Fatalf("view %d names %q, want %q", packed.Number(), got, want)
		}
		if packed.assignment.Load() != nil {
			t.Fatal("listing its nodes unpacked it")
		}
		if len(a.View.Members) == 0 {
			a.View.Members = nil
		}
		if a.View.Arbiters.Equal(Arbiters{}) { // JSON tells empty lists from none.
			a.View.Arbiters = Arbiters{}
		}
		if got, want := asJSON(packed.Assignment()), asJSON(a); got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	})
}
