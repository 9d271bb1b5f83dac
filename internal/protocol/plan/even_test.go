package plan

import (
	"testing"
	"time"
)

func TestNoViewFollowsOnceAllIsEven(t *testing.T) {
	c := settled(t, 64, 8, 8)
	isEven := func() bool { return Even(c.state, c.seen, c.now) }
	if !isEven() {
		t.Fatal("a settled cluster is not even")
	}
	c.doTo("kill", "a")
	c.run(time.Second)
	c.doTo("restart", "a")
	c.run(time.Second)

	// While one peer calls a node slow, its chains are whole and keep their views.
	c.do("late", []string{"a", "to", "b"})
	c.run(5 * time.Second)
	calm := c.views
	if c.run(5 * time.Second); c.views != calm || isEven() {
		t.Fatalf("%d views in a pause, and even is %t", c.views-calm, isEven())
	}
	c.byName["b"].findsSlow = nil
	for end := c.now.Add(time.Minute); !isEven(); c.run(c.step) {
		if c.now.After(end) {
			t.Fatal("it never becomes even")
		}
	}
	even := c.views
	if c.run(time.Minute); even == calm || c.views != even {
		t.Errorf("%d views came after the pause, and %d more once all was even", even-calm, c.views-even)
	}
}
