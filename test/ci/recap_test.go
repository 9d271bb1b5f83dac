package main

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestFailuresAreFoundWithTheirDetails(t *testing.T) {
	got := failuresIn([]string{
		"FAIL  Recovers", "      ✓ held", "          aside", "      ✗ first (1 of 2)", "          why", "      ✗ second", "PASS  Durable",
		"    a_test.go:1: so far so good", "    a_test.go:2: got 1,", "        want 2", "    c.go:3: the end of n1's log:", "        noise",
		"--- FAIL: TestA (1.00s)", "panic: at the end", "goroutine 1",
	})
	want := []failure{
		{"      ✗ first (1 of 2)", []string{"          why"}},
		{"      ✗ second", []string{}},
		{"--- FAIL: TestA (1.00s)", []string{"    a_test.go:2: got 1,", "        want 2", "    a_test.go:1: so far so good"}},
		{"panic: at the end", []string{"goroutine 1"}},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %q\nwant %q", got, want)
	}
}

func TestTheLastOfTheOutputHasEveryFailedClaimAndTheStalls(t *testing.T) {
	var failed []outcome
	wanted := map[string]bool{}
	for i := range 2 {
		o := outcome{job: &job{name: fmt.Sprint("drill/", i)}, err: errors.New("exit status 1")}
		for ms := range 20 {
			o.waits.stalls = append(o.waits.stalls, stall{"a sync took", time.Duration(800+100*i+ms) * time.Millisecond, 3 * time.Second})
		}
		for claim := range 4 {
			name := fmt.Sprintf("claim %d of drill %d", claim, i)
			o.output = append(o.output, "  ✗ "+name, "    example of "+name+strings.Repeat(" and so on", 50), "    another")
			wanted["✗ "+name], wanted["example of "+name] = true, true
		}
		wanted["failed: "+o.name], wanted[fmt.Sprintf("a sync took %dms at 3.0s", 819+100*i)] = true, true
		failed = append(failed, o)
	}
	text := recap(failed)
	expect(t, text[len(text)-recapRoom:], wanted)
	expect(t, text, map[string]bool{"another": true})
}
