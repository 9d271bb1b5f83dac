package view

import "testing"

func TestOnlyALogOfAViewBelowTheEraIsANamesakes(t *testing.T) {
	for tip, want := range map[Position]bool{{}: false, {Seq: 1}: false, {View: 1, Seq: 1}: true, {View: 99, Seq: 500}: true, {View: 101, Seq: 1}: false} {
		if tip.Predates(100) != want || tip.Predates(0) {
			t.Errorf("%v: want %t in the era 100, and false in none", tip, want)
		}
	}
}
