package backup

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// The rivals are processes, since fileblob has a lock that hides the race within one.
func TestOnlyOneProcessWritesEachCut(t *testing.T) {
	const cuts, rivals, folderVariable = 200, 6, "PICKET_TEST_ARCHIVE"
	if dir := os.Getenv(folderVariable); dir != "" {
		s, err := openStorage(t.Context(), dir, false)
		if err != nil {
			t.Fatal(err)
		}
		for number := range int64(cuts) {
			if s.putJSON(t.Context(), cutName(number), Cut{}) == nil {
				fmt.Println("written")
			}
		}
		return
	}
	dir := t.TempDir()
	var written atomic.Int64
	var running sync.WaitGroup
	for range rivals {
		running.Go(func() {
			rival := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
			rival.Env = append(os.Environ(), folderVariable+"="+dir)
			out, err := rival.CombinedOutput()
			if err != nil {
				t.Errorf("%v: %s", err, out)
			}
			written.Add(int64(strings.Count(string(out), "written")))
		})
	}
	if running.Wait(); written.Load() != cuts {
		t.Errorf("%d cuts were written %d times", cuts, written.Load())
	}
}

func TestARivalsCutOfTheSameMillisecondIsNotOurs(t *testing.T) {
	s, err := openStorage(t.Context(), t.TempDir(), false)
	if err != nil {
		t.Fatal(err)
	}
	at := time.Now().UTC().Truncate(time.Millisecond)
	write := func(end view.Seq) error {
		cut := Cut{At: at, Changes: map[view.ChainID][]File{0: {{Position: view.Position{Seq: end}}}}}
		r := archiver{own: new(ownership), Archiving: Archiving{Added: func(Cut) {}}, follower: &follower{storage: s}, unwritten: &cut}
		return r.write(t.Context())
	}
	if err := errors.Join(write(1), write(1)); err != nil {
		t.Errorf("writing a cut, and again as if that were in doubt: %v", err)
	}
	if err := write(2); !errors.Is(err, errRival) {
		t.Errorf("writing another cut in its place: %v", err)
	}
}
