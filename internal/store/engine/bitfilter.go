package engine

import "sync/atomic"

// bitFilter is a bloom filter that keeps each hash within one word. If it is empty, it may have any.
type bitFilter []uint64

// hashesPerWord let about one in eighty of the other hashes through.
const hashesPerWord = 5

func newBitFilter(hashes int) bitFilter { return make(bitFilter, hashes/hashesPerWord+1) }

func (f bitFilter) place(hash uint64) (word *uint64, bits uint64) {
	bits = 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
	return &f[hash>>32*uint64(len(f))>>32], bits
}

func (f bitFilter) add(hash uint64) {
	word, bits := f.place(hash)
	atomic.OrUint64(word, bits)
}

func (f bitFilter) mayHave(hash uint64) bool {
	if len(f) == 0 {
		return true
	}
	word, bits := f.place(hash)
	return atomic.LoadUint64(word)&bits == bits
}
