package script

import (
	"bytes"
	"crypto/sha1"
	"encoding/hex"
	"sync"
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

type shelf struct {
	bySHA map[string][]byte
	known map[string]bool
	size  int
}

func (s *shelf) add(source []byte) {
	if s.known[string(source)] {
		return
	} else if s.known == nil {
		s.bySHA, s.known = map[string][]byte{}, map[string]bool{}
	}
	s.size += sourceOverhead + 2*len(source)
	for name, old := range s.bySHA { // in no order
		if s.size <= maxSources {
			break
		}
		delete(s.bySHA, name)
		delete(s.known, string(old))
		s.size -= sourceOverhead + 2*len(old)
	}
	s.bySHA[SHA(source)], s.known[string(source)] = append([]byte{}, source...), true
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
	known := s.loaded.known[string(source)] || s.seen.known[string(source)]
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
	if source, found = s.loaded.bySHA[string(sha)]; !found {
		source, found = s.seen.bySHA[string(sha)]
	}
	return source, found
}

// Flush forgets them all.
func (s *Sources) Flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.loaded, s.seen = shelf{}, shelf{}
}
