package workload

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
)

const (
	saveHeaderBytes = 4 // the version
	// The limits on the mean keep every save longer than its header and within a value's 1 MiB.
	minSaveBytes, maxSaveBytes = 100, 500_000
)

// saveMaker makes saved games that no compressor can shrink, and that can be
// verified without being kept: each is a stretch of one block of random bytes,
// chosen by its player, number and version.
type saveMaker struct {
	noise          []byte
	shortest, span uint64
}

func newSaveMaker(c Config) saveMaker {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], c.Seed)
	noise := make([]byte, 8<<20) // far more than a compressor looks back over
	rand.NewChaCha8(seed).Read(noise)
	shortest := c.SaveBytes / 10
	return saveMaker{noise, uint64(shortest - saveHeaderBytes), uint64(2*(c.SaveBytes-shortest) + 1)}
}

func (m saveMaker) make(p *Player, save int, version int32) (header [saveHeaderBytes]byte, body []byte) {
	binary.BigEndian.PutUint32(header[:], uint32(version))
	var random rand.PCG
	random.Seed(uint64(p.number), uint64(save)<<32|uint64(uint32(version)))
	length := m.shortest + random.Uint64()%m.span
	start := random.Uint64() % (uint64(len(m.noise)) - length)
	return header, m.noise[start : start+length]
}

// verify returns the version that data claims to be, and whether it is that to the last byte.
func (m saveMaker) verify(p *Player, save int, data []byte) (version int32, intact bool) {
	if len(data) < saveHeaderBytes {
		return 0, false
	}
	version = int32(binary.BigEndian.Uint32(data))
	_, body := m.make(p, save, version)
	return version, bytes.Equal(body, data[saveHeaderBytes:])
}
