package redis

import (
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/view"
)

const (
	// MovedFor is how long a slot is MOVED, and the least time between two such slots.
	MovedFor = time.Second
	// MovedAfter is the number of misrouted requests that earn a MOVED although the map has not changed.
	MovedAfter = 100
)

// hints decides when a misrouted request gets a MOVED rather than being forwarded,
// since cluster clients refresh their map on nothing else.
type hints struct {
	// followsMap is set by commands that only cluster clients send. It says nothing
	// of other connections from the same host, which may be other programs'.
	followsMap bool
	mapSeen    uint64
	misrouted  int
	// A client sends a MOVED request again only after those that it had pipelined
	// behind it. To keep their order, the slot's next requests are MOVED too.
	slot  view.Slot
	until time.Duration
}

// Moved returns the MOVED that a data command gets in place of running, if any. That can start only with
// a request that is alone on its connection. A direct session gets a MOVED when one is earned, and none from here.
func (s *Session) Moved(request *command.Request, alone bool, now time.Duration) error {
	if s.watching() { // The client would take the rest of its transaction to a node that knows of no WATCH.
		return nil
	}
	h, slot, chains := &s.hints, request.Slot(), s.node.Chains()
	if now < h.until && slot == h.slot {
		if err := s.node.Redirect(slot, false); err != chain.ErrChanging {
			return err
		}
	}
	// A cluster client asks for the map on only one connection of its pool. So a draining
	// node hints to all, at the price of an error for a plain client, which is about to get one anyway.
	draining := s.node.Draining.Load()
	if !h.followsMap && !draining || s.Direct || chains == 0 {
		return nil
	}
	v := s.node.View(slot.Chain(chains))
	if len(v.Members) == 0 || v.Members[0].Node == s.node.Name || !request.IsWrite() && v.Names(s.node.Name) {
		return nil
	}
	if draining && h.followsMap { // Some learn one slot from each.
		return s.node.Redirect(slot, false)
	}
	version := s.node.Map().Version
	if h.misrouted++; !alone || now < h.until || h.mapSeen == version && h.misrouted < MovedAfter {
		return nil
	}
	*h = hints{followsMap: h.followsMap, mapSeen: version, slot: slot, until: now + MovedFor}
	return s.node.Redirect(slot, false)
}
