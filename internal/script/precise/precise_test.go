package precise

import "testing"

func TestPowersThatAreWholeNumbersAreExact(t *testing.T) {
	for root := 1.0; root < 1500; root++ {
		square := root * root
		if cube, fifth := Pow(square, 1.5), Pow(square*square, 1.25); cube != square*root || fifth != square*square*root {
			t.Fatalf("%v has the cube %v and the fifth power %v", root, cube, fifth)
		}
	}
}

func BenchmarkPow(b *testing.B) {
	for b.Loop() {
		Pow(1.15, 73.5)
	}
}
