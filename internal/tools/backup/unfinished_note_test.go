package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// An erasure in the chain that has got those rows would not show in this chain's feed.
func TestASnapshotWithReleasedRowsIsNotCarriedOn(t *testing.T) {
	s, err := openStorage(t.Context(), t.TempDir(), true)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	f := newFollower(new(cluster), s)
	for try, released := range []view.Move{{}, {Epoch: 1, To: 1}} {
		saved := &followed{ChainFiles: ChainFiles{File: File{Try: try}}, tenure: tenure{moved: true, heir: 1}, released: released}
		if err := f.writeNote(t.Context(), 0, saved); err != nil {
			t.Fatal(err)
		}
		var note snapshotNote
		if err := s.getJSON(t.Context(), snapshotName(0, saved.File)+noteSuffix, &note); err != nil || note.mayHaveOthersRows() != (try == 1) {
			t.Errorf("with the rows of %+v, the note is %+v: %v", released, note, err)
		}
	}
	// It has no cluster to ask, so it must not get as far as the chain's changes.
	f.earlier = map[view.ChainID]snapshotNote{0: {Moved: true}}
	if f.carryOn(t.Context(), 0) != nil {
		t.Error("a snapshot whose note does not say is kept")
	}
}

func TestAnEarlierAttemptsSnapshotOfAChainWithNoFileIsALeftover(t *testing.T) {
	dir := t.TempDir()
	s, err := openStorage(t.Context(), dir, true)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	m := &Manifest{Chains: []ChainFiles{{File: File{Content: Content{SHA256: "0"}}}, {Retired: true}, {Missing: "it is down"}}}
	for id := range view.ChainID(3) {
		if err := os.WriteFile(filepath.Join(dir, snapshotName(id, File{})), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if left := s.unnamedBy(t.Context(), m, true); len(left) != 2 || left[snapshotName(0, File{})] {
		t.Errorf("the leftovers are %v", left)
	}
}
