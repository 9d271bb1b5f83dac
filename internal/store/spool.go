package store

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

const (
	// spoolFile is the name of each spool, for the moment in which it is still empty.
	spoolFile = "spool"
	// spoolSyncBytes bounds the writes that a sync of the log may find ahead of it.
	spoolSyncBytes = 8 << 20
)

// spools is what a store's spools share.
type spools struct {
	naming sync.Mutex
	bytes  atomic.Int64
}

// spool is a kv.Spool. Its file has no name, and its key is only in memory, so it leaves nothing for a purge to remove.
// The seal also finds any damage.
type spool struct {
	store         *Store
	file          vfs.File
	seal          cipher.AEAD
	sizes         []int // of the sealed pieces that have yet to be read
	read, written int64
	synced        int64
}

// NewSpool returns an empty spool. Its caller must keep to Pinned's Room.
func (s *Store) NewSpool() (kv.Spool, error) {
	var key [32]byte
	rand.Read(key[:])
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	seal, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		return nil, err
	}
	s.space.spools.naming.Lock()
	defer s.space.spools.naming.Unlock()
	path := s.opts.path(dataDir, spoolFile)
	file, err := s.opts.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := s.opts.FS.Remove(path); err != nil {
		file.Close()
		return nil, err
	}
	return &spool{store: s, file: file, seal: seal}, nil
}

// placeInSpool is sealed with each piece, so that none can pass for another.
func placeInSpool(offset int64) []byte { return binary.AppendVarint(nil, offset) }

func (p *spool) Push(piece []byte) error {
	sealed := p.seal.Seal(nil, nil, piece, placeInSpool(p.written))
	p.sizes = append(p.sizes, len(sealed))
	p.written += int64(len(sealed))
	p.store.space.spools.bytes.Add(int64(len(sealed)))
	if _, err := p.file.Write(sealed); err != nil || p.written-p.synced < spoolSyncBytes {
		return err
	}
	p.synced = p.written
	return p.file.SyncData()
}

func (p *spool) Pop() ([]byte, error) {
	if len(p.sizes) == 0 {
		return nil, io.EOF
	}
	sealed, at := make([]byte, p.sizes[0]), p.read
	p.sizes, p.read = p.sizes[1:], at+int64(len(sealed))
	if _, err := p.file.ReadAt(sealed, at); err != nil && err != io.EOF { // The seal finds a piece that was cut short.
		return nil, err
	}
	return p.seal.Open(sealed[:0], nil, sealed, placeInSpool(at))
}

func (p *spool) Close() {
	_ = p.file.Close() // Nothing in it is needed.
	p.store.space.spools.bytes.Add(-p.written)
}
