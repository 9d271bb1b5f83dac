package clustertest

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Edit is a replacement in a file under internal/.
type Edit struct{ File, From, To string }

// EditedBinary is like Binary, but the compiler reads edited copies of some files.
func EditedBinary(t testing.TB, edits []Edit) string {
	t.Helper()
	path, err := build(t.TempDir(), "picket", "-overlay", Overlay(t, edits...))
	Must(t, err)
	return path
}

// Overlay returns the file with which the go command's -overlay makes these edits.
func Overlay(t testing.TB, edits ...Edit) string {
	t.Helper()
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	Must(t, err)
	dir, replace := t.TempDir(), map[string]string{}
	for _, e := range edits {
		original := filepath.Join(strings.TrimSpace(string(root)), "internal", e.File)
		source, err := os.ReadFile(cmp.Or(replace[original], original))
		Must(t, err)
		if n := strings.Count(string(source), e.From); n != 1 {
			t.Fatalf("%s has %q %d times; make the edit fit the code as it is now written", e.File, e.From, n)
		}
		replace[original] = filepath.Join(dir, strings.ReplaceAll(e.File, "/", "-"))
		Must(t, os.WriteFile(replace[original], []byte(strings.Replace(string(source), e.From, e.To, 1)), 0o644))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	Must(t, err)
	Must(t, os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o644))
	return filepath.Join(dir, "overlay.json")
}
