package command

// OnlyKey returns the kv key of a short command that names just one, and is no script. Otherwise it returns nil.
// Running such a read takes a time that the key's size bounds.
func (r *Request) OnlyKey() []byte {
	const fewWords = 64
	if s := r.plain.spec; s == nil || s.script || s.wholeTag || len(r.keys) != 1 || r.words > fewWords {
		return nil
	}
	return r.keys[0]
}
