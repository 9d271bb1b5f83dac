package chain

// A star's head sends each entry to every mate, on links that all of its node's chains share. Whatever it queues there
// delays their entries, marks and commits. So writes wait before they run, where a wait leaves nothing in doubt, and
// the chains take turns at a link that is full (W7). No safety rests on this.

// linkTurn is a head's place in the queue for a full link.
type linkTurn uint8

const (
	notQueued linkTurn = iota
	queued
	// served lets one write run whatever the links hold, or a chain might never find all of its own free at once.
	served
)

// LinkMoved says that the link which the replica awaits has sent something, and whether it is this chain's turn.
func (r *Replica) LinkMoved(now Time, turn bool) {
	r.observe(now)
	if r.linkTurn != queued {
		return
	}
	if r.log.committed == r.log.last().Seq { // Otherwise only a commit shows that the chain is not stuck.
		r.movedAt = r.now
	}
	if turn {
		r.linkTurn = served
		r.flow()
		if r.linkTurn == served {
			r.linkTurn = notQueued
		}
	}
}

// awaitsLink reports whether the next write must wait for a link. If so, the chain is in the queue of the fullest.
func (r *Replica) awaitsLink() bool {
	if r.linkTurn == served {
		r.linkTurn = notQueued
		return false
	}
	var fullest Link
	most := 0
	for _, link := range r.links {
		if excess := link.Excess(); excess > most {
			fullest, most = link, excess
		}
	}
	if fullest != nil && r.linkTurn == notQueued {
		r.linkTurn = queued
		fullest.Await(r.chain)
	}
	return fullest != nil
}
