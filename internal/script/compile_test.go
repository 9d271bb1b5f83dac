package script

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestTheStepsOfARunDoNotDependOnTheCache(t *testing.T) {
	source := fmt.Appendf(nil, "local texts = '%d%s' for i = 1, 3600000 do end", rand.Uint64(), strings.Repeat("x", 200<<10))
	var used [2]int
	var hosts [2]stub
	for i := range used {
		if _, err := (Invocation{Source: source}).Run(&hosts[i], &used[i], nil); err != nil {
			t.Fatalf("run %d: %v", i+1, err)
		}
	}
	if used[0] != used[1] {
		t.Errorf("the runs took %v steps", used)
	}
	if more := hosts[0].spent - hosts[1].spent; more != stepsToCompile*len(source) {
		t.Errorf("the host heard of %d steps for compiling %d bytes", more, len(source))
	}
}
