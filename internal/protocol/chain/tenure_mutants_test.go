package chain_test

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// TestMutantsOfAMoveGiveWrongAnswers takes out one rule at a time. A client of TestSlotsMoveToAndFro must then get a stale count.
//
//ci:long
func TestMutantsOfAMoveGiveWrongAnswers(t *testing.T) {
	for _, mutant := range []struct{ rule, file, from, to string }{
		{"S1 the head checks each write", "tenure.go", "case !r.gate.Served().Has(slot):", "case false:"},
		{"S1 a member checks each read", "tenure.go", "case !ok || r.gate.Served().Has(slotted.Slot()):", "case ok:"},
		{"S2 a freeze holds writes", "tenure.go", "t.Stage == view.Frozen || ", ""},
		{"S2 from when it is logged", "tenure.go", "return t.Stage == view.Frozen && ", "return false && "},
		{"S4 release only the freeze that is named", "../move/move.go", " || t.Freeze != freeze", ""},
		{"S4 a release makes every key dirty", "gate.go", " || releases(e)", ""},
		{"S4 and voids the tickets", "tenure.go", "r.gate.renew()", ""},
		{"S5 serve reads only after the release", "tenure.go", "r.released == r.tenure.Move && ", ""},
		{"S6 serve only what is sure", "../../model/view/move.go", "t.Slots.Intersect(r.Sure)", "t.Slots"},
		{"S7 cancel nothing that is handed over", "../move/move.go", " || t.Move == move && t.HandedOver()", ""},
	} {
		t.Run(mutant.rule, func(t *testing.T) {
			t.Parallel()
			source, err := os.ReadFile(mutant.file)
			if err != nil || strings.Count(string(source), mutant.from) != 1 {
				t.Fatalf("%s must have %q once (%v)", mutant.file, mutant.from, err)
			}
			dir := t.TempDir()
			mutated, overlay := filepath.Join(dir, "mutated.go"), filepath.Join(dir, "overlay.json")
			replaces, _ := json.Marshal(map[string]any{"Replace": map[string]string{mutant.file: mutated}})
			source = []byte(strings.Replace(string(source), mutant.from, mutant.to, 1))
			if err := errors.Join(os.WriteFile(mutated, source, 0o600), os.WriteFile(overlay, replaces, 0o600)); err != nil {
				t.Fatal(err)
			}
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay, "-run=TestSlotsMoveToAndFro").CombinedOutput()
			if !strings.Contains(string(out), " answers ") {
				t.Errorf("no client got a wrong answer:\n%s", out)
			}
			t.Logf("%s", out)
		})
	}
}
