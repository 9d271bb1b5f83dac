package server

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/top"
	"github.com/tallow-arcade/picket/internal/server/redis"
	"github.com/tallow-arcade/picket/internal/server/traffic"
)

// connections returns the clients', oldest first.
func (s *Server) connections() (all []redis.Connection) {
	s.forEachConn(func(c *conn) {
		if !c.fromNode && (c.stopping.Err() == nil || c.session.Revoked()) {
			all = append(all, redis.Connection{Usage: c.meter.Published(), Cut: c.cut})
		}
	})
	slices.SortFunc(all, func(a, b redis.Connection) int { return cmp.Compare(a.ID, b.ID) })
	return all
}

// calls counts all the commands that clients have sent since the start.
func (s *Server) calls() map[string]traffic.Calls {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := maps.Clone(s.closedCalls)
	for c := range s.conns {
		c.addCallsTo(all)
	}
	return all
}

func (c *conn) addCallsTo(all map[string]traffic.Calls) {
	if c.fromNode {
		return
	}
	for _, calls := range c.meter.Published().Calls {
		sum := all[calls.Command]
		sum.Count += calls.Count
		sum.Failed += calls.Failed
		sum.Rejected += calls.Rejected
		sum.Time += calls.Time
		all[calls.Command] = sum
	}
}

// Busiest returns what this node's clients have lately asked for most. It has more rows than are
// shown, since a key may be among the cluster's busiest without being among any one node's.
func (s *Server) Busiest() top.Report {
	const rows = 30
	if s.node.Chains() == 0 {
		return top.Report{}
	}
	return s.shared.Recent.Busiest(s.node.Map().ChainOf, s.node.Uptime()).Report(rows)
}
