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

func TestASquareCostsWhatAProductDoes(t *testing.T) {
	steps := func(source string) (used int) {
		if _, err := (Invocation{Source: []byte(source)}).Run(&stub{}, &used, nil); err != nil {
			t.Fatal(err)
		}
		return used
	}
	if powers, products := steps("local x = 3 return (x^2)^0.5"), steps("local x = 3 return (x*2)*0.5"); powers != products {
		t.Errorf("they take %d and %d steps", powers, products)
	}
}
