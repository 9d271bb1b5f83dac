package command

// Rewrites estimates the bytes that a write logs beyond its own words, given the size of each key's string.
// A patch of one byte logs its whole value. It knows nothing of what a script does.
func (r *Request) Rewrites(sizeOf func(key []byte) int) (bytes int) {
	switch body := r.body.(type) {
	case *plain:
		bytes = body.rewritten(sizeOf)
	case *txn:
		for i := range body.steps {
			bytes += body.steps[i].rewritten(sizeOf)
		}
	case *transaction:
		for i := range body.queued {
			if q := &body.queued[i]; q.txn != nil {
				bytes += q.txn.Rewrites(sizeOf)
			} else {
				bytes += q.rewritten(sizeOf)
			}
		}
	}
	return min(bytes, maxEffects)
}

func (c *call) rewritten(sizeOf func(key []byte) int) int {
	if c.spec == nil || !c.rewrites {
		return 0
	}
	size := sizeOf(c.key())
	if c.name == "setrange" { // It pads the value up to its offset.
		offset, _ := parseInt(c.args[1])
		size = max(size, int(min(max(offset, 0), MaxValue)))
	}
	return size
}
