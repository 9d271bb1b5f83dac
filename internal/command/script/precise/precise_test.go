package precise

import (
	"math/big"
	"testing"
)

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

func TestWholePowersAreTheNearestFloat(t *testing.T) {
	for base := int64(2); base <= 150; base++ {
		exact := big.NewRat(1, 1)
		for exponent := 1.0; exponent <= 100; exponent++ {
			want, _ := exact.Mul(exact, big.NewRat(base, 1)).Float64()
			if got := Pow(float64(base), exponent); got != want {
				t.Errorf("%d^%v is %v, want %v", base, exponent, got, want)
			}
		}
	}
}
