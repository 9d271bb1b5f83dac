package store

import (
	"context"
	"errors"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// blobCheckFS reports a blob file that is missing or has a bad footer, before
// Pebble opens it. Pebble 2.1.7 panics at those, on every start, and the node
// would never get to replace its data.
type blobCheckFS struct {
	vfs.FS
	store *Store
}

func (d blobCheckFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(name, ".blob") {
		d.store.check(checkBlobFooter(d.FS, name))
	}
	return d.FS.Open(name, opts...)
}

func (d blobCheckFS) Unwrap() vfs.FS { return d.FS }

// value returns the iterator's value. Pebble also panics, without trying to
// open it, at a blob file that was already missing when it started.
func (s *Store) value(it *pebble.Iterator) []byte {
	defer func() {
		if p := recover(); p == "unknown metadata type: <nil>" {
			s.check(damaged("a blob file is missing"))
		} else if p != nil {
			panic(p)
		}
	}()
	value, err := it.ValueAndErr()
	s.check(err)
	return value
}

// lostFile reports whether pebble.Open failed at a file that is missing or cut
// short, which Pebble does not count as corruption.
func lostFile(err error) bool {
	return err != nil && (errors.Is(err, fs.ErrNotExist) || strings.Contains(err.Error(), "object size mismatch"))
}

func checkBlobFooter(disk vfs.FS, name string) error {
	f, err := disk.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return damaged("%v", err)
	} else if err != nil {
		return err
	}
	defer f.Close()
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return err
	}
	_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	return err
}
