package sim

import (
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
	for _, m := range mutants {
		t.Run(m.rule, func(t *testing.T) {
			overlay := m.write(t)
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

// write returns the path of an overlay for the go command.
func (m mutant) write(t *testing.T) string {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	original, err := filepath.Abs(filepath.Join("..", "..", m.file))
	must(err)
	source, err := os.ReadFile(original)
	must(err)
	if n := strings.Count(string(source), m.from); n != 1 {
		t.Fatalf("%s has %q %d times; make this entry of mutants_test.go break the rule as it is now written", m.file, m.from, n)
	}
	dir := t.TempDir()
	broken, overlay := filepath.Join(dir, "broken.go"), filepath.Join(dir, "overlay.json")
	must(os.WriteFile(broken, []byte(strings.Replace(string(source), m.from, m.to, 1)), 0o644))
	replace, err := json.Marshal(map[string]any{"Replace": map[string]string{original: broken}})
	must(err)
	must(os.WriteFile(overlay, replace, 0o644))
	return overlay
}
