package origin

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAStampFollowsAFolderButNotItsCopy(t *testing.T) {
	stamp := func(dir string, err error) Stamp {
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
	root := t.TempDir()
	dir, renamed, copied := filepath.Join(root, "a"), filepath.Join(root, "b"), filepath.Join(root, "c")
	first := stamp(dir, os.Mkdir(dir, 0o700))
	if got := stamp(dir, Keep(dir, first)); got != first {
		t.Errorf("using the folder changed %v to %v", first, got)
	}
	if got := stamp(renamed, os.Rename(dir, renamed)); got != first {
		t.Errorf("renaming the folder changed %v to %v", first, got)
	}
	if got := stamp(copied, os.CopyFS(copied, os.DirFS(renamed))); got.File == first.File {
		t.Errorf("a copy has the same stamp, %v", got)
	}
	if got, err := Recall[Stamp](copied); err != nil || *got != first {
		t.Errorf("the copy recalls %v, %v", got, err)
	}
}

func TestOnlyANewMountExcusesAChangedAnchor(t *testing.T) {
	earlier := Stamp{File: "7 1.0", Mount: "boot 3 1.0"}
	for now, want := range map[Stamp]bool{
		earlier:                              true,
		{File: "7 1.0", Mount: "next 3 2.0"}: true,
		{File: "7 1.0", Mount: "boot 4 2.0"}: true,
		{File: "7 1.0", Mount: "boot 3 2.0"}: false,
		{File: "8 2.0", Mount: "next 3 2.0"}: false,
	} {
		if now.SameFiles(earlier) != want {
			t.Errorf("%v after %v: want %t", now, earlier, want)
		}
	}
}
