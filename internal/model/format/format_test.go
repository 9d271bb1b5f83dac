package format

import (
	"fmt"
	"strings"
	"testing"
)

func TestFoldersOutlastTheLevelsThatRun(t *testing.T) {
	for level := FirstStored - 1; level <= Known.Newest+1; level++ {
		if err := CheckFolder("it", level); (err == nil) != (5 <= level && level <= Known.Newest) {
			t.Errorf("level %d: %v", level, err)
		}
	}
}

func TestARangeTakesOnlyWhatItKnows(t *testing.T) {
	r := Range{6, 7}
	for level, want := range map[Level]string{0: "<nil>", 5: "too new", 6: "<nil>", 7: "<nil>", 8: "too old"} {
		if got := fmt.Sprint(r.Check("it", level)); !strings.Contains(got, want) {
			t.Errorf("level %d: %s, want %s", level, got, want)
		}
	}
	for theirs, want := range map[Range]bool{{}: false, {5, 5}: false, {5, 6}: true, {7, 9}: true, {8, 9}: false, {7, 6}: false} {
		if err := r.Meet(theirs); (err == nil) != want {
			t.Errorf("meeting %v: %v", theirs, err)
		}
	}
}
