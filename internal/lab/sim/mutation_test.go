package sim

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// mutantSeeds is how many seeds the simulator gets to catch a broken rule.
const mutantSeeds = 30_000

var caught = regexp.MustCompile(`seed (\d+): caught by \[(.*)\]`)

// TestEachBrokenRuleIsCaught proves that the checks can fail. It breaks one rule
// at a time in a copy of the shipped source, which the compiler reads in place of
// the original, so the product needs no switches. Without -long it checks only
// that each mutant still fits the source.
func TestEachBrokenRuleIsCaught(t *testing.T) {
	for i, e := range edits {
		if i > 0 && edits[i-1].rule == e.rule {
			continue
		}
		t.Run(e.rule, func(t *testing.T) {
			overlay := breakRule(t, e.rule)
			if !*long {
				return
			}
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay,
				"-run", "^TestSeeds$", ".", "-seeds", fmt.Sprint(mutantSeeds)).CombinedOutput()
			found := caught.FindSubmatch(output)
			if found == nil {
				t.Fatalf("not caught:\n%s", output)
			}
			t.Logf("seed %s: %s", found[1], found[2])
		})
	}
}

// breakRule returns the path of an overlay for the go command.
func breakRule(t *testing.T, rule string) string {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, replace := t.TempDir(), map[string]string{}
	for _, e := range edits {
		if e.rule != rule {
			continue
		}
		original, err := filepath.Abs(filepath.Join("..", "..", e.file))
		must(err)
		source, err := os.ReadFile(cmp.Or(replace[original], original))
		must(err)
		if n := strings.Count(string(source), e.from); n != 1 {
			t.Fatalf("%s has %q %d times; make this entry of mutants_test.go break the rule as it is now written", e.file, e.from, n)
		}
		replace[original] = filepath.Join(dir, filepath.Base(original))
		must(os.WriteFile(replace[original], []byte(strings.Replace(string(source), e.from, e.to, 1)), 0o644))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	must(err)
	must(os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o644))
	return filepath.Join(dir, "overlay.json")
}
