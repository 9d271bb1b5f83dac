package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
)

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
