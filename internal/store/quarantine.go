package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/tallow-arcade/picket/internal/store/disk"
)

// leavingDir gathers the parts of dataDir, within it, since dataDir itself may be a mount or a link. While it exists, the store does not open.
const leavingDir = "leaving"

// Quarantine sets a store's data aside, beside any that was set aside before. It is for damage that leaves
// nothing to go on from, such as that to both copies of the list of tables. The next Open finds the same identity and no chains.
func Quarantine(opts Options) error {
	o := opts.withDefaults()
	lock, err := lockFolder(o)
	if err != nil {
		return err
	}
	defer lock.Close()
	parts, err := o.FS.List(o.path(dataDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := disk.MakeDir(o.FS, o.path(dataDir, leavingDir)); err != nil {
		return err
	}
	for _, part := range parts {
		if slices.Contains([]string{leavingDir, damagedDir, "lost+found"}, part) {
			continue
		}
		if err := o.FS.Rename(o.path(dataDir, part), o.path(dataDir, leavingDir, part)); err != nil {
			return err
		}
	}
	if err := errors.Join(disk.SyncDir(o.FS, o.path(dataDir, leavingDir)), disk.SyncDir(o.FS, o.path(dataDir))); err != nil {
		return err
	}
	for _, dir := range o.damagedDirs() {
		if err = o.moveLeavingTo(dir); !errors.Is(err, syscall.EXDEV) {
			break
		}
	}
	return err
}

// damagedDirs returns where data is set aside. The second is for a dataDir on a disk of its own.
func (o Options) damagedDirs() []string {
	return []string{o.path(damagedDir), o.path(dataDir, damagedDir)}
}

func (o Options) moveLeavingTo(dir string) error {
	aside := o.FS.PathJoin(dir, time.Now().UTC().Format("20060102T150405.000000000"))
	if err := disk.MakeDir(o.FS, dir); err != nil {
		return err
	}
	if err := o.FS.Rename(o.path(dataDir, leavingDir), aside); err != nil {
		return err
	}
	o.Logger.Warn("set the data aside; keep it until every chain is whole again and `picket verify` passes, "+
		"since it may hold the only good copy of something", "path", aside)
	return errors.Join(disk.SyncDir(o.FS, dir), disk.SyncDir(o.FS, o.path(dataDir)))
}

// checkNotLeaving refuses data of which only some parts may be left.
func checkNotLeaving(o Options) error {
	if _, err := o.FS.Stat(o.path(dataDir, leavingDir)); err == nil {
		return fmt.Errorf("%w: an earlier run had begun to set the data aside", ErrDamaged)
	}
	return nil
}
