package eventloop

// manyRequests in a batch, and not as many as in the last, are a sign of many callers. One caller's pipelines are short or alike.
const manyRequests = 8

// patience tells whether a connection's input may wait for the beat, because many callers share it. The surest sign is that
// it sends while it is owed replies. Most of its batches show no sign, so it goes by a score, which one batch in 32 keeps up.
type patience struct {
	score          int
	patient        bool
	size, lastSize int // the requests of the present batch, and of the one before
}

// note begins a batch.
func (p *patience) note(overlapped bool) (patient bool) {
	const step, enough, most = 32, 100, 512
	if overlapped || p.size >= manyRequests && p.lastSize > 0 && p.size != p.lastSize {
		p.score = min(p.score+step, most)
	} else {
		p.score = max(p.score-1, 0)
	}
	p.size, p.lastSize = 0, p.size
	p.patient = p.score >= enough || p.patient && p.score > 0
	return p.patient
}
