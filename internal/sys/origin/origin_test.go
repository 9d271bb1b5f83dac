package origin

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAStampFollowsAFolderButNotItsCopy(t *testing.T) {
	stamp := func(dir string, err error) string {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		s, err := Of(dir)
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	type record struct{ Stamp string }
	root := t.TempDir()
	dir, renamed, copied := filepath.Join(root, "a"), filepath.Join(root, "b"), filepath.Join(root, "c")
	first := stamp(dir, os.Mkdir(dir, 0o700))
	if got := stamp(dir, Keep(dir, record{first})); got != first {
		t.Errorf("using the folder changed %v to %v", first, got)
	}
	if got := stamp(renamed, os.Rename(dir, renamed)); got != first {
		t.Errorf("renaming the folder changed %v to %v", first, got)
	}
	if got := stamp(copied, os.CopyFS(copied, os.DirFS(renamed))); got == first {
		t.Errorf("a copy has the same stamp, %v", got)
	}
	if got, err := Recall[record](copied); err != nil || got.Stamp != first {
		t.Errorf("the copy recalls %v, %v", got, err)
	}
}
