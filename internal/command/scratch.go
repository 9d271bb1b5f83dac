package command

import (
	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/kv"
)

// fewWords are the most that a read with an OnlyKey has.
const fewWords = 64

// OnlyKey returns the kv key of a short command that names just one, and is no script. Otherwise it returns nil.
// Running such a read takes a time that the key's size bounds.
func (r *Request) OnlyKey() []byte {
	if s := r.plain.spec; s == nil || s.script || s.wholeTag || r.isOfCatalog() || len(r.keys) != 1 || r.words > fewWords {
		return nil
	}
	return r.keys[0]
}

// Scratch is what a read works in. Reads that run one after another are quicker if they share one, which stays in the processor's cache.
type Scratch struct {
	execution *execution
	request   Request // of Lookup.Run
}

// ReadIn is Read for one that is not streamed, and so need not keep a Scratch of its own.
func (r *Request) ReadIn(s *Scratch, state kv.Reader, clock kv.Clock, p Protocol, out []byte) []byte {
	own := r.execution
	r.execution = s.execution
	out = r.read(state, nil, clock, p, out)
	r.execution, s.execution = own, r.execution
	return out
}

// MayRun reports whether a read that is no row seems to be one for Run.
func (l *Lookup) MayRun(words [][]byte) bool {
	s := l.spec
	return s.row == nil && len(words) <= fewWords && s.takes(len(words)-1) && (len(words) == 2 || s.role(1) != 'k')
}

// Run is Answer for any other short read of one key. It takes a Request, but one that no pipeline has to keep.
// If it declines, any further try must get the same seed: see Request.seed.
func (l *Lookup) Run(s *Scratch, words [][]byte, user *acl.User, seed uint64, key kv.Reader, clock kv.Clock, p Protocol, most int, out []byte) (_ []byte, ok bool) {
	if s.Prepare(words, user, seed) == nil || s.request.OnlyKey() == nil {
		return out, false
	}
	return s.Run(key, clock, p, most, out)
}

// NamesSeveral reports whether the words are those of a short MGET or EXISTS of more than one key.
// No glance shows those as of one instant, so its caller takes the steps of Run with another state.
func (l *Lookup) NamesSeveral(words [][]byte) bool {
	return len(words) > 2 && len(words) <= fewWords && (l.spec.name == "mget" || l.spec.name == "exists")
}

// Prepare parses a read for Run, and returns its kv keys, or nil if it is to get an error.
func (s *Scratch) Prepare(words [][]byte, user *acl.User, seed uint64) [][]byte {
	r := &s.request
	if r.Parse(words) != nil {
		return nil
	}
	r.user, r.seed, r.sink = user, seed, closedSink{}
	if r.Permit(words) != nil {
		return nil
	}
	return r.Keys()
}

// Run appends the reply to the read that has been prepared, unless that is an error or is over so many bytes.
func (s *Scratch) Run(state kv.Reader, clock kv.Clock, p Protocol, most int, out []byte) (_ []byte, ok bool) {
	r, start := &s.request, len(out)
	if r.plain.spec.name == "mget" {
		if out, ok = appendUntimed(out, r.plain.keys, state, p, start+most); ok {
			return out, true
		}
	}
	out = r.read(state, nil, clock, p, out[:start])
	return out, r.execution.err == nil && out[start] != '-' && len(out)-start <= most
}

// appendUntimed is MGET with one look at each key. It declines at one that has had a deadline (E3), or once out has passed that end.
func appendUntimed(out []byte, keys [][]byte, state kv.Reader, p Protocol, end int) (_ []byte, ok bool) {
	out = AppendArray(out, len(keys))
	for _, key := range keys {
		h := parseHeader(state.Get(key, nil))
		if h.timed || len(out)+len(h.body) > end {
			return out, false
		}
		out = h.ifString().encode(out, p)
	}
	return out, len(out) <= end
}

// Outgrown reports whether a Run that has declined stopped because its reply was long.
func (s *Scratch) Outgrown() bool { return s.request.execution.err == errSinkClosed }

// SetSeed follows Parse, for a read that Run may have tried already.
func (r *Request) SetSeed(seed uint64) { r.seed = seed }

// closedSink fails a read that has a long reply, or much work to do.
type closedSink struct{}

func (closedSink) Spill([]byte) bool { return false }
func (closedSink) MayTakeLong() bool { return false }
func (closedSink) IsFar() bool       { return false }
