package pipeline

import "slices"

// input is a request's words. Its memory serves one request after another.
type input struct {
	words   [][]byte
	bytes   int  // of those
	lasting bool // They lie wherever ParseLasting found them, and not in the arena.
	arena   []byte
}

// list makes room for a list like this one, and counts its bytes.
func (in *input) list(words [][]byte) {
	if len(words) < len(in.words) { // An earlier request's words must not keep an outgrown buffer alive.
		clear(in.words[len(words):])
	}
	bytes := 0
	for _, word := range words {
		bytes += len(word)
	}
	in.words, in.bytes = slices.Grow(in.words[:0], len(words))[:len(words)], bytes
}

// copy takes words that are about to change.
func (in *input) copy(words [][]byte) {
	in.list(words)
	in.arena, in.lasting = slices.Grow(in.arena[:0], in.bytes), false
	own, room := in.words, in.arena[:in.bytes]
	for i, word := range words {
		copy(room, word)
		own[i], room = room[:len(word):len(word)], room[len(word):]
	}
}

// share takes words that never change.
func (in *input) share(words [][]byte) {
	in.list(words)
	in.lasting = true
	for i, word := range words {
		in.words[i] = slices.Clip(word)
	}
}

// memory is about what the input keeps alive.
func (in *input) memory() int { return max(cap(in.arena), in.bytes) + wordOverhead*cap(in.words) }
