package manager

import (
	"testing"

	"github.com/tallow-arcade/picket/internal/net/control"
)

// A node that is told so has its scans cover every chain, and a tour of the masters would list each key many times.
func TestARestartBeforeInitTellsNoNodeThatItHasLostItsFolder(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.await("the manager has recorded every node", func(s *control.Status) bool { return len(s.Nodes) == len(c.nodes) })
	c.stop("m1")
	c.start("m1")
	c.init()
	for _, n := range c.nodes {
		c.eventually(n.info.Name+" has a map", func() bool { return n.version() > 0 })
		if n.session.LostFolder() {
			t.Errorf("%s is new, and was told that it has lost its folder", n.info.Name)
		}
	}
}
