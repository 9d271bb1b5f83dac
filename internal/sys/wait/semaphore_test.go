package wait

import (
	"slices"
	"testing"
)

func TestClaimsAreGrantedInTheOrderThatTheyCame(t *testing.T) {
	s := NewSemaphore(10)
	var woken []string
	claim := func(name string) *Claim { return s.NewClaim(func() { woken = append(woken, name) }) }
	first, huge, leaver, small := claim("first"), claim("huge"), claim("leaver"), claim("small")
	if !first.Take(10) || huge.Take(100) || leaver.Take(1) || small.Take(1) {
		t.Fatal("only the first claim should have been granted")
	}
	leaver.Withdraw()
	first.Keep(9)
	if first.Take(1) || small.Take(1) || !huge.Take(100) {
		t.Fatal("the huge claim, and no other, should have had its turn")
	}
	huge.Release()
	small.Withdraw() // It had been granted.
	if !first.Take(1) || !slices.Equal(woken, []string{"huge", "small", "first"}) || s.Contended() || s.free != 0 {
		t.Errorf("%v were woken, and %d units are free", woken, s.free)
	}
}
