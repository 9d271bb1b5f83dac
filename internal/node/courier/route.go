package courier

import (
	"errors"
	"time"

	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/forward"
)

const (
	// detourAfter outlasts a usual failover, which no detour would shorten.
	detourAfter = 3 * time.Second
	// From then on, one try in so many still goes the direct way.
	directOneIn = 4
)

// route chooses the way for each try of one delivery.
type route struct {
	failingSince time.Time
	turns        int
}

func (r *route) isDetour() bool { return r.turns%directOneIn != 0 }

// note takes the outcome of a try that began at the given time.
func (r *route) note(tried time.Time, err error) {
	if !errors.Is(err, forward.ErrUnreachable) && !errors.Is(err, chain.ErrInDoubt) {
		*r = route{}
		return
	}
	if r.failingSince.IsZero() {
		r.failingSince = tried
	}
	if time.Since(r.failingSince) > detourAfter {
		r.turns++
	}
}
