package redis

import (
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/server/resp"
)

// RefusalWord returns the word that starts a refusal on this connection, for a request with an ID or without.
//
// Until `picket upgrade`, callers may be of the release that knows only TRYAGAIN, and takes any other word for a request's final answer.
// Its nodes and its Go client never retry out of order, so they keep TRYAGAIN. A stock library would, so a purchase
// that comes through one gets INDOUBT, on which its caller sends the same ID again.
func (s *Session) RefusalWord(hasID bool) string {
	switch {
	case s.node.Format() >= format.Nine:
		return resp.Unavailable
	case s.fromNode() || s.goClient:
		return resp.TryAgain
	case hasID:
		return "INDOUBT"
	}
	return resp.Unavailable
}

// PicksNodes reports whether the caller would sooner be refused at once than wait for this node, since it knows where else to go.
func (s *Session) PicksNodes() bool { return s.goClient || s.Direct }
