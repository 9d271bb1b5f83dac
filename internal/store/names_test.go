package store

import (
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/store/disk"
)

// namesFS is a MemFS that counts the hard links of segments and blob files, and keeps them across a power cut.
type namesFS struct {
	*vfs.MemFS
	mu sync.Mutex
	// names has all the names that each such file has ever had, since a power cut may bring one back.
	names map[string]*[]string
}

func newNamesFS() *namesFS {
	return &namesFS{MemFS: vfs.NewCrashableMem(), names: map[string]*[]string{}}
}

func (fs *namesFS) Link(from, to string) error { return fs.name(from, to, fs.MemFS.Link) }

func (fs *namesFS) Rename(from, to string) error { return fs.name(from, to, fs.MemFS.Rename) }

func (fs *namesFS) name(from, to string, change func(from, to string) error) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if err := change(from, to); err != nil {
		return err
	}
	if fs.names[from] == nil && slices.Contains([]string{".log", ".blob", ".free"}, path.Ext(from)) {
		fs.names[from] = &[]string{from}
	}
	if all := fs.names[from]; all != nil {
		fs.names[to] = all
		if !slices.Contains(*all, to) {
			*all = append(*all, to)
		}
	}
	return nil
}

// present returns those of a file's names that it has on a disk.
func (fs *namesFS) present(name string, on *vfs.MemFS) []string {
	return slices.DeleteFunc(slices.Clone(*fs.names[name]), func(other string) bool {
		_, err := on.Stat(other)
		return err != nil || fs.names[other] != fs.names[name]
	})
}

func (fs *namesFS) Stat(name string) (vfs.FileInfo, error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	info, err := fs.MemFS.Stat(name)
	if err != nil {
		return nil, err
	}
	stat := &syscall.Stat_t{Nlink: 1}
	if fs.names[name] != nil {
		stat.Nlink = 0
		for range fs.present(name, fs.MemFS) {
			stat.Nlink++
		}
	}
	return namedInfo{info, stat}, nil
}

type namedInfo struct {
	vfs.FileInfo
	stat *syscall.Stat_t
}

func (i namedInfo) Sys() any { return i.stat }

// afterPowerCut joins again the names of one file, of which CrashClone makes separate copies.
func (fs *namesFS) afterPowerCut(keptPercent int, random *rand.Rand) *namesFS {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	cut := &namesFS{MemFS: fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: random}), names: map[string]*[]string{}}
	for name, all := range fs.names {
		if name != (*all)[0] {
			continue
		}
		left := fs.present(name, cut.MemFS)
		for _, other := range left[min(1, len(left)):] {
			if cut.Remove(other) != nil || cut.Link(left[0], other) != nil {
				panic("cannot link " + other)
			}
			dir, _ := cut.OpenDir(path.Dir(other))
			dir.Sync()
			dir.Close()
		}
	}
	return cut
}

// A power cut amid an offer leaves a file both names. The next start removes the free one, and a sweep offers the file again.
func TestAFileThatRegainsANameHasItOnce(t *testing.T) {
	fs := newNamesFS()
	f, err := fs.Create("1.blob", vfs.WriteCategoryUnspecified)
	must(t, err)
	must(t, f.Close())
	must(t, fs.Link("1.blob", "1.blob.free"))
	must(t, fs.Remove("1.blob.free"))
	must(t, fs.Rename("1.blob", "1.blob.free"))
	must(t, disk.SyncDir(fs, "/"))

	for _, on := range []*namesFS{fs, fs.afterPowerCut(100, rand.New(rand.NewPCG(1, 0)))} {
		info, err := on.Stat("1.blob.free")
		must(t, err)
		if names := info.Sys().(*syscall.Stat_t).Nlink; names != 1 {
			t.Errorf("the file has %d names, want 1", names)
		}
	}
}
