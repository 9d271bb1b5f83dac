package importer

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// The command may be killed while some keys are on disk, and have been changed, and others wait for their sync.
func TestTheSavedFileHasOnlyWholeKeys(t *testing.T) {
	const fields = 300
	r := &replaced{dir: t.TempDir(), notice: func(string) {}}
	defer r.close()
	members := map[string]member{}
	for i := range fields {
		members[fmt.Sprint(i)] = member{value: "a sword", deadline: noDeadline}
	}
	must(t, r.save(hashOf("changed", members)))
	_, err := r.add(hashOf("waiting", members))
	must(t, err)
	saved, err := os.ReadFile(r.file.Name())
	must(t, err)
	if lines := strings.Count(string(saved), "\n"); lines == 0 || lines%fields != 0 || !strings.HasSuffix(string(saved), "\n") {
		t.Errorf("it has %d lines, and ends with %q", lines, saved[max(0, len(saved)-40):])
	}
}
