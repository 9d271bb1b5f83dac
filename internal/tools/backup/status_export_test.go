package backup

import (
	"context"
	"os"
	"path/filepath"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// LeaveOut makes the backup in a folder a partial one, which lacks a chain.
func LeaveOut(ctx context.Context, dir string, id view.ChainID) error {
	s, err := openStorage(ctx, dir, true)
	if err != nil {
		return err
	}
	defer s.Close()
	m, err := s.manifest(ctx)
	if err != nil {
		return err
	}
	m.Chains[id] = ChainFiles{Missing: "it was down"}
	if err := os.Remove(filepath.Join(dir, manifestName)); err != nil {
		return err
	}
	return s.putJSON(ctx, manifestName, m)
}
