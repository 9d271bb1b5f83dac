package backup

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/tallow-arcade/picket/internal/durable"
	"github.com/tallow-arcade/picket/internal/view"
)

// FormatVersion changes when a release could misread an older one's backup.
const FormatVersion = 2

// oldestFormat is the first that this release restores. Format 2 added only new kinds of rows.
const oldestFormat = 1

const manifestName = "manifest.json"

// Manifest describes a backup. It is written last, so a folder without one is no backup.
type Manifest struct {
	Version int `json:"version"`
	// Began is on the command's clock. The backup has every write acknowledged before it.
	Began    time.Time     `json:"began"`
	Finished time.Time     `json:"finished"`
	Settings view.Settings `json:"settings"`
	Chains   []ChainFile   `json:"chains"` // indexed by ChainID
}

// ChainFile describes one chain's snapshot.
type ChainFile struct {
	Position view.Position `json:"position"`
	Bytes    int64         `json:"bytes"`
	SHA256   string        `json:"sha256"`
	// Missing says why a partial backup has no file for this chain.
	Missing string `json:"missing,omitempty"`
}

func chainPath(dir string, id view.ChainID) string {
	return filepath.Join(dir, fmt.Sprintf("chain-%05d.snapshot", id))
}

// ID names the backup by its content.
func (m *Manifest) ID() string {
	sum := sha256.New()
	for _, file := range m.Chains {
		sum.Write([]byte(file.SHA256))
	}
	return hex.EncodeToString(sum.Sum(nil)[:8])
}

// Bytes is the size of all the chains' files.
func (m *Manifest) Bytes() (total int64) {
	for _, file := range m.Chains {
		total += file.Bytes
	}
	return total
}

// Missing lists the chains that a partial backup lacks.
func (m *Manifest) Missing() (chains []view.ChainID) {
	for id, file := range m.Chains {
		if file.Missing != "" {
			chains = append(chains, view.ChainID(id))
		}
	}
	return chains
}

func readManifest(dir string) (*Manifest, error) {
	path := filepath.Join(dir, manifestName)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s, so it is not a backup, or one that never finished", dir, manifestName)
	} else if err != nil {
		return nil, err
	}
	m := new(Manifest)
	switch err := json.Unmarshal(encoded, m); {
	case err != nil:
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	case m.Version < oldestFormat || m.Version > FormatVersion:
		return nil, fmt.Errorf("%s has version %d and this release reads %d to %d; use the release that wrote it", path, m.Version, oldestFormat, FormatVersion)
	case len(m.Chains) != m.Settings.Chains:
		return nil, fmt.Errorf("%s is damaged: it lists %d of %d chains", path, len(m.Chains), m.Settings.Chains)
	}
	return m, nil
}

// write makes the manifest appear whole, and only after the chains' files are safe.
func (m *Manifest) write(dir string) error {
	encoded, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	if err := errors.Join(durable.SyncDir(dir), durable.SyncDir(filepath.Dir(filepath.Clean(dir)))); err != nil {
		return err
	}
	return durable.ReplaceFile(filepath.Join(dir, manifestName), append(encoded, '\n'))
}

// tally measures the bytes of a chain's file as they pass.
type tally struct {
	bytes int64
	sum   hash.Hash
}

func newTally() *tally { return &tally{sum: sha256.New()} }

func (t *tally) Write(b []byte) (int, error) {
	t.bytes += int64(len(b))
	return t.sum.Write(b)
}

func (t *tally) file(p view.Position) ChainFile {
	return ChainFile{Position: p, Bytes: t.bytes, SHA256: hex.EncodeToString(t.sum.Sum(nil))}
}
