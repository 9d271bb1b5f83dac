package scratch

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sealedFS encrypts each file with a key of its own that is only ever in memory, so nobody can read what a killed command leaves.
// Files are written once from start to end, which is all that Pebble does without a log.
type sealedFS struct {
	vfs.FS
	ciphers sync.Map // of cipher.Block, by path
}

func (fs *sealedFS) Unwrap() vfs.FS { return fs.FS }

func (fs *sealedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var key [32]byte
	rand.Read(key[:])
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	fs.ciphers.Store(name, block)
	return &sealedFile{File: file, block: block}, nil
}

func (fs *sealedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	block, found := fs.ciphers.Load(name)
	if !found {
		return nil, &os.PathError{Op: "open", Path: name, Err: os.ErrNotExist}
	}
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &sealedFile{File: file, block: block.(cipher.Block)}, nil
}

func (fs *sealedFS) Rename(from, to string) error {
	if err := fs.FS.Rename(from, to); err != nil {
		return err
	}
	if block, found := fs.ciphers.LoadAndDelete(from); found {
		fs.ciphers.Store(to, block)
	}
	return nil
}

func (fs *sealedFS) Remove(name string) error {
	fs.ciphers.Delete(name)
	return fs.FS.Remove(name)
}

func (*sealedFS) Link(string, string) error { return errors.ErrUnsupported }

func (*sealedFS) OpenReadWrite(string, vfs.DiskWriteCategory, ...vfs.OpenOption) (vfs.File, error) {
	return nil, errors.ErrUnsupported
}

func (*sealedFS) ReuseForWrite(string, string, vfs.DiskWriteCategory) (vfs.File, error) {
	return nil, errors.ErrUnsupported
}

type sealedFile struct {
	vfs.File
	block  cipher.Block
	offset int64 // of the next Read or Write
}

// crypt encrypts or decrypts the bytes at an offset.
func (f *sealedFile) crypt(to, from []byte, offset int64) {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream, before := cipher.NewCTR(f.block, counter[:]), skipped[:offset%aes.BlockSize]
	stream.XORKeyStream(before, before)
	stream.XORKeyStream(to, from)
}

func (f *sealedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	f.crypt(p, p[:n], offset)
	return n, err
}

func (f *sealedFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *sealedFile) Write(p []byte) (int, error) {
	sealed := make([]byte, len(p))
	f.crypt(sealed, p, f.offset)
	n, err := f.File.Write(sealed)
	f.offset += int64(n)
	return n, err
}

func (*sealedFile) WriteAt([]byte, int64) (int, error) { return 0, errors.ErrUnsupported }
