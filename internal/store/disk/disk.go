// Package disk has what all parts of the store need in order to use its folder.
package disk

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDamaged marks an error as corruption of this node's own files.
var ErrDamaged = errors.New("damaged data")

// Damaged returns an ErrDamaged that says what is wrong.
func Damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// SyncBytes is how much is written to a large file between syncs. More dirty
// pages than that would keep the log's syncs waiting behind them.
const SyncBytes = 1 << 20

// MakeDir creates dir and its missing parents so that they outlast a power cut.
func MakeDir(disk vfs.FS, dir string) error {
	info, err := disk.Stat(dir)
	if err == nil && !info.IsDir() {
		return &fs.PathError{Op: "mkdir", Path: dir, Err: syscall.ENOTDIR}
	}
	parent := disk.PathDir(dir)
	if !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return err
	}
	if err := MakeDir(disk, parent); err != nil {
		return err
	}
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(disk, parent)
}

// SyncDir makes the changes to a folder's list of files outlast a power cut.
func SyncDir(disk vfs.FS, dir string) error {
	f, err := disk.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Remove deletes a file, unless something else has.
func Remove(disk vfs.FS, path string) error {
	if err := disk.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// WriteJSON replaces a small file, in one step that outlasts a power cut.
func WriteJSON(disk vfs.FS, path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return ReplaceFile(disk, path, append(text, '\n'))
}

// ReadFile returns all of a small file.
func ReadFile(disk vfs.FS, path string) ([]byte, error) {
	f, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(f)
	return data, errors.Join(err, f.Close())
}

// ReplaceFile is WriteJSON for any bytes.
func ReplaceFile(disk vfs.FS, path string, data []byte) error {
	f, err := disk.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := disk.Rename(path+".new", path); err != nil {
		return err
	}
	return SyncDir(disk, disk.PathDir(path))
}
