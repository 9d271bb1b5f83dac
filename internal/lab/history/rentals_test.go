package history

import "testing"

func TestBadRentalsAreCaught(t *testing.T) {
	there, gone := func(at Time) Glance { return Glance{"a", at, true} }, func(at Time) Glance { return Glance{"b", at, false} }
	for broken, r := range map[Promise]Rental{
		"":           {Glances: []Glance{there(5), there(12), gone(13), gone(14)}},
		Durable:      {Glances: []Glance{there(5), gone(9)}},
		Linearizable: {Glances: []Glance{gone(11), there(12)}},
		Recovers:     {Glances: []Glance{there(99)}, Overdue: true},
	} {
		var findings Findings
		r.Earliest, r.Due = 10, 11
		checkRentals(&findings, []*Rental{&r})
		for _, v := range findings.Verdicts() {
			if failed := v.Word() == "FAIL"; failed != (v.Promise == broken) {
				t.Errorf("%+v: %s: %s", r, v.Word(), v.Promise)
			}
		}
	}
}
