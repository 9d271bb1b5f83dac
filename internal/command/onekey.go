package command

import "github.com/tallow-arcade/picket/internal/model/kv"

// OnlyKey returns the kv key of a short command that names just one, and is no script. Otherwise it returns nil.
// Running such a read takes a time that the key's size bounds.
func (r *Request) OnlyKey() []byte {
	const fewWords = 64
	if s := r.plain.spec; s == nil || s.script || s.wholeTag || r.isOfCatalog() || len(r.keys) != 1 || r.words > fewWords {
		return nil
	}
	return r.keys[0]
}

// Scratch is what a read works in. Reads that run one after another are quicker if they share one, which stays in the processor's cache.
type Scratch struct{ execution *execution }

// ReadIn is Read for one that is not streamed, and so need not keep a Scratch of its own.
func (r *Request) ReadIn(s *Scratch, state kv.Reader, clock kv.Clock, p Protocol, out []byte) []byte {
	own := r.execution
	r.execution = s.execution
	out = r.read(state, nil, clock, p, out)
	r.execution, s.execution = own, r.execution
	return out
}
