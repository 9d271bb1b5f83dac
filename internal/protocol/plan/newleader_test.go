package plan

import "testing"

func TestANewLeaderKeepsEmptyPlacesUntilItCanTellWhoIsAway(t *testing.T) {
	c, lease := slowCopies(t, 32, 9)
	c.do("kill", []string{"a"})
	c.run(lease)
	c.now = c.now.Add(15 * lease) // with no majority
	c.seen = NewObservations(c.now)

	c.run(awayAfter.of(lease) - 2*step)
	if begun, _ := c.copying(4); begun > 0 {
		t.Errorf("%d copies began as the writes resumed", begun)
	}
	c.run(lease)
	if begun, _ := c.copying(4); begun == 0 {
		t.Error("no copy has begun")
	}
}
