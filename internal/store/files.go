package store

import (
	"errors"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// makeDir creates dir and its missing parents so that they outlast a power cut.
func makeDir(disk vfs.FS, dir string) error {
	info, err := disk.Stat(dir)
	if err == nil && !info.IsDir() {
		return &fs.PathError{Op: "mkdir", Path: dir, Err: syscall.ENOTDIR}
	}
	parent := disk.PathDir(dir)
	if !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return err
	}
	if err := makeDir(disk, parent); err != nil {
		return err
	}
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return syncDir(disk, parent)
}

func syncDir(disk vfs.FS, dir string) error {
	f, err := disk.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

func readFile(disk vfs.FS, path string, data []byte, offset uint32) error {
	f, err := disk.Open(path)
	if err != nil {
		return err
	}
	_, err = io.ReadFull(io.NewSectionReader(f, int64(offset), int64(len(data))), data)
	return errors.Join(err, f.Close())
}

func rewrite(disk vfs.FS, path string, data []byte, offset uint32) error {
	f, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(writeAndSync(f, data, int(offset)), f.Close())
}

func syncFile(disk vfs.FS, path string) error {
	f, err := disk.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
