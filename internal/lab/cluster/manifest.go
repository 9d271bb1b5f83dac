package cluster

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

const manifestName = "cluster.json"

// Manifest is the content of cluster.json, from which any tool can kill, pause
// or restart any process.
type Manifest struct {
	Managers  string            `json:"managers"` // as --managers takes them
	Processes []ManifestProcess `json:"processes"`
}

// ManifestProcess describes one Process.
type ManifestProcess struct {
	Name string   `json:"name"`
	Role Role     `json:"role"`
	PID  int      `json:"pid"`
	Addr string   `json:"addr"`
	Dir  string   `json:"dir"`
	Argv []string `json:"argv"`
}

// ReadManifest reads the manifest of the cluster in dir.
func ReadManifest(dir string) (*Manifest, error) {
	path := filepath.Join(dir, manifestName)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	manifest := new(Manifest)
	if err := json.Unmarshal(data, manifest); err != nil {
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	return manifest, nil
}

// Count returns the number of processes of a role.
func (m *Manifest) Count(role Role) (n int) {
	for _, p := range m.Processes {
		if p.Role == role {
			n++
		}
	}
	return n
}

// WriteManifest records the processes as they are now. StartAll and AddNode call
// it; Process.Start does not.
func (c *Cluster) WriteManifest() error {
	manifest := Manifest{Managers: strings.Join(c.ManagerAddrs(), ",")}
	for _, p := range c.Processes() {
		manifest.Processes = append(manifest.Processes,
			ManifestProcess{Name: p.Name, Role: p.Role, PID: p.PID(), Addr: p.Addr, Dir: p.Dir, Argv: p.Argv})
	}
	data, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	path := filepath.Join(c.config.Dir, manifestName)
	if err := os.WriteFile(path+".new", append(data, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path) // A reader never sees half a file.
}
