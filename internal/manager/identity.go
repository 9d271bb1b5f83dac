package manager

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/net/control"
)

// cluster returns the one that this manager runs, or "". With an empty disk it learns that from its note, well before it has a map.
func (m *manager) cluster() string {
	return cmp.Or(m.machine.state().Plan.Settings.Cluster, control.ClusterOf(m.noteReplicator.introduce("").Group))
}

// introduce says who this manager is, and which manager it means, if any.
func (n *noteReplicator) introduce(to string) control.Caller {
	n.mu.Lock()
	defer n.mu.Unlock()
	return control.Caller{Manager: n.roster.self, Managers: n.roster.names, To: to, Group: n.keeper.Note().Panel.Group, Placed: n.roster.placed(),
		Sender: control.Sender{Process: n.hub.Process(), Addr: n.roster.given[n.roster.self]}, Peers: slices.Collect(maps.Values(n.roster.given))}
}

// admit says why a caller, on either port, is not one of this manager's own (I2). A refusal that is
// not Unavailable tells the caller that it was started wrongly, and from most managers stops it.
func (n *noteReplicator) admit(c control.Caller, onlyReads bool) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	self, group, known := n.roster.self, n.keeper.Note().Panel.Group, n.managers[c.Manager]
	if known == nil || c.Managers != nil && !slices.Equal(c.Managers, n.roster.names) {
		return control.Errorf(control.WrongCluster, "%s knows the managers %s, and no other named %s among %s",
			self, strings.Join(n.roster.names, ","), c.Manager, cmp.Or(strings.Join(c.Managers, ","), "them"))
	}
	reached := known.reached == c.Process && c.Process != 0
	if known.err != nil || known.reached != c.Process {
		known.due.Wake() // It seems to be back.
	}
	elsewhere := c.Process != 0 && !reached && c.Addr != n.roster.addr(c.Manager)
	switch {
	case group != "" && c.Group != "" && c.Group != group:
		return control.Errorf(control.WrongCluster, "this folder is of cluster %s, but manager %s runs cluster %s", c.Group, self, group)
	case n.roster.replaced(c):
		return control.Errorf(control.Invalid, "`picket manager replace` has moved %s to %s, and this process is at %s",
			c.Manager, n.roster.addr(c.Manager), c.Addr)
	case c.To != "" && c.To != self:
		return control.Errorf(control.Unavailable, "%s is at this address, not %s", self, c.To)
	// Without two groups to compare, only the address says that the caller is of ours. With them, it may be
	// a replacement that we have not heard of, or a copy. That has none of our peers, or runs beside the original.
	case elsewhere && (group == "" || c.Group == "" || !n.roster.hasAny(c.Peers) || known.process != 0 && !onlyReads):
		refusal := control.Errorf(control.Unavailable, "%s looks for %s at %s, and this process is at %s", self, c.Manager, n.roster.addr(c.Manager), c.Addr)
		refusal.Process = n.hub.Process()
		return refusal
	}
	return nil
}
