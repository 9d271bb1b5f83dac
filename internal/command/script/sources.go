package script

import (
	"bytes"
	"cmp"
	"crypto/sha1"
	"encoding/hex"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// SHA returns the name that EVALSHA knows a script by.
func SHA(source []byte) string {
	sum := sha1.Sum(source)
	return hex.EncodeToString(sum[:])
}

const (
	// maxSources is how many bytes of scripts a node keeps that were loaded, and how many that were only run.
	maxSources     = 16 << 20
	sourceOverhead = 256
)

// Sources are the scripts that one node knows by their SHA-1. It may forget any, since a client that gets NOSCRIPT sends the source.
// The zero Sources is empty. It is safe for concurrent use.
type Sources struct {
	mu sync.RWMutex
	// These are apart, so that a client who runs ever new scripts cannot push out those that others have loaded.
	loaded, seen shelf
}

// shelf drops the scripts that have been idle longest. A client cannot be asked for the source of a script that it runs in a MULTI.
type shelf struct {
	bySHA, bySource map[string]*kept
	size            int
	uses            atomic.Uint64 // serves as its clock
}

type kept struct {
	sha    string
	source []byte
	usedAt atomic.Uint64
}

func sizeKept(source []byte) int { return sourceOverhead + 2*len(source) }

// use reports whether there is a script, and notes its use. It needs only a read lock.
func (s *shelf) use(k *kept) bool {
	if k != nil && k.usedAt.Load() != s.uses.Load() {
		k.usedAt.Store(s.uses.Add(1))
	}
	return k != nil
}

func (s *shelf) has(source []byte) bool { return s.use(s.bySource[string(source)]) }

func (s *shelf) add(source []byte) {
	if s.has(source) {
		return
	} else if s.bySource == nil {
		s.bySHA, s.bySource = map[string]*kept{}, map[string]*kept{}
	}
	if s.size += sizeKept(source); s.size > maxSources {
		s.dropIdlest()
	}
	k := &kept{sha: SHA(source), source: append([]byte{}, source...)}
	s.bySHA[k.sha], s.bySource[string(source)] = k, k
	k.usedAt.Store(s.uses.Add(1))
}

// dropIdlest frees a sixteenth of the shelf, so that it is seldom sorted.
func (s *shelf) dropIdlest() {
	byUse := func(a, b *kept) int { return cmp.Compare(a.usedAt.Load(), b.usedAt.Load()) }
	for _, k := range slices.SortedFunc(maps.Values(s.bySHA), byUse) {
		if s.size <= maxSources-maxSources/16 {
			return
		}
		delete(s.bySHA, k.sha)
		delete(s.bySource, string(k.source))
		s.size -= sizeKept(k.source)
	}
}

// Load keeps a script that a client has asked to be kept.
func (s *Sources) Load(source []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.loaded.add(source)
}

// Note keeps a script that a client runs.
func (s *Sources) Note(source []byte) {
	s.mu.RLock()
	known := s.loaded.has(source) || s.seen.has(source)
	s.mu.RUnlock()
	if !known {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.seen.add(source)
	}
}

// Find returns a script, which must not be changed.
func (s *Sources) Find(sha []byte) (source []byte, found bool) {
	if len(sha) != 2*sha1.Size {
		return nil, false
	} else if bytes.ContainsAny(sha, "ABCDEF") {
		sha = bytes.ToLower(sha)
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, shelf := range [...]*shelf{&s.loaded, &s.seen} {
		if k := shelf.bySHA[string(sha)]; shelf.use(k) {
			return k.source, true
		}
	}
	return nil, false
}

// Flush forgets them all.
func (s *Sources) Flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.loaded, s.seen = shelf{}, shelf{}
}
