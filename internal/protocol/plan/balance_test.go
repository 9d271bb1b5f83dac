package plan

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestD7AChainWhoseReplicasDifferWithNoMajorityIsNotMoved(t *testing.T) {
	c := settled(t, 1, 5, 0)
	c.byName["b"].undecided = []view.ChainID{0}
	c.do("add", []string{"f"})
	c.run(step)
	c.do("drain", []string{"a"})
	if c.run(20 * time.Second); !c.state.Chains[0].View.Names("a") || c.state.Chains[0].View.Names("f") {
		t.Fatalf("the members are %v", c.state.Chains[0].View.Nodes())
	}
	c.byName["b"].undecided = nil
	if c.run(20 * time.Second); c.state.Chains[0].View.Names("a") {
		t.Errorf("once they agree, the members are %v", c.state.Chains[0].View.Nodes())
	}
}
