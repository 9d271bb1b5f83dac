package operator

import (
	"errors"
	"fmt"
	"time"

	"github.com/tallow-arcade/picket/internal/protocol/timeofday"
	"github.com/tallow-arcade/picket/internal/sys/leaseclock"
)

// ActAcceptTime gives a node the operator's word for the time of day, as the one of its Clocks (E1). It names no chain.
const ActAcceptTime Action = "accept-time"

func acceptTime(clock *timeofday.Clock, r Request) error {
	if len(r.Clocks) != 1 {
		return errors.New("the request names no time")
	}
	if !clock.Accept(r.Clocks[0].Sub(time.Unix(0, 0))) {
		return Final(fmt.Errorf("its clocks show %s", clock.Read().Shown(leaseclock.Now()).UTC().Format(time.RFC3339)))
	}
	return nil
}

// TimeRange is what a node knows of the time of day. It is wide while the clocks disagree, and zero if the node trusts none.
type TimeRange struct {
	Earliest time.Time `json:"earliest"`
	Latest   time.Time `json:"latest"`
}

func rangeOf(clock *timeofday.Clock) TimeRange {
	latest, doubt := clock.Read().At(leaseclock.Now())
	if doubt.Span >= latest {
		return TimeRange{}
	}
	return TimeRange{(latest - doubt.Span).Time(), latest.Time()}
}
