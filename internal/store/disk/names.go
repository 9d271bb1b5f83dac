package disk

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Names returns how many hard links a file has, or 0 if its file system does not say.
func Names(disk vfs.FS, path string) (int, error) {
	info, err := disk.Stat(path)
	if err != nil {
		return 0, err
	}
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return int(stat.Nlink), nil
	}
	return 0, nil
}
