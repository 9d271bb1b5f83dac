package chain

import "time"

// This file is A5. A head that steps aside cannot first go to the end of its chain, since that view would wait for its disk.
// So it keeps the replies that it owes, and learns as a learner what became of their entries. A learner is fed only
// committed entries, so its log then either holds that very entry as committed, or has been cut for one that is.

// keptFetchEvery is how often a learner that owes replies asks what has committed.
const keptFetchEvery = 3 * time.Millisecond

// followKeptReplies is releaseReplies for a replica that is not a member.
func (r *Replica) followKeptReplies() {
	if len(r.owed)+len(r.undone) == 0 {
		return
	}
	// A reply with no effects needs a lease, or a later write that has committed (W4). With neither to come, it runs again.
	logged := len(r.owed)
	for logged > 0 && !r.owed[logged-1].logged {
		logged--
	}
	for _, w := range append(r.owed[logged:len(r.owed):len(r.owed)], r.undone...) {
		w.Done(ErrElsewhere)
	}
	clear(r.owed[logged:])
	r.owed, r.undone = r.owed[:logged], nil
	if !r.mayFallBack() { // W5
		r.releaseReplies()
	}
	if n := len(r.owed); n > 0 && r.owed[n-1].restsOn > r.log.committed && r.learning && !r.fetching {
		r.host.TickAfter(keptFetchEvery)
	}
}

// giveUpKeptReplies is for a replica that will not be fed their entries: it is no learner, or its log is being replaced.
func (r *Replica) giveUpKeptReplies() { r.owed = r.failReplies(r.owed, never) }
