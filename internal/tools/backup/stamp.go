package backup

import (
	"slices"
	"time"
)

// stampMargin covers the time that a cut takes, and the error of clocks that are kept right.
const stampMargin = time.Second

// stamp is a cut's time by the command's clock, which --to goes by, and what to add to that for the cluster's.
type stamp struct {
	at   time.Time
	skew time.Duration
}

func newStamp(own time.Time, heads []timeRange) stamp {
	at := stampOf(own, nil)
	return stamp{at, stampOf(own, heads).Sub(at)}
}

// stampOf returns the time of a cut, by which an export judges what had expired. That is the command's own time
// if some head bears it out, and otherwise the heads' median.
func stampOf(own time.Time, heads []timeRange) time.Time {
	heads = slices.DeleteFunc(slices.Clone(heads), func(head timeRange) bool { return head.Latest.IsZero() })
	agrees := func(head timeRange) bool {
		return own.After(head.Earliest.Add(-stampMargin)) && own.Before(head.Latest.Add(stampMargin))
	}
	at := own
	if len(heads) > 0 && !slices.ContainsFunc(heads, agrees) {
		slices.SortFunc(heads, func(a, b timeRange) int { return a.Earliest.Compare(b.Earliest) })
		at = heads[(len(heads)-1)/2].Earliest
	}
	return at.UTC().Truncate(time.Millisecond).Add(time.Millisecond)
}
