package forward

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// TurnedAway reports whether the error means no effect, and that another node may do better.
func TurnedAway(err error) bool {
	_, moved := err.(Moved)
	return moved || errors.Is(err, chain.ErrElsewhere) || errors.Is(err, ErrUnreachable)
}

// Detour is what a slot's requests have learned from being turned away. This node's view may
// stay stale for as long as the manager is down, but the members know better (V3).
type Detour struct {
	node   string      // where to try instead
	within view.Number // a newer view overrules it
	// uselessHead is the head, by this view or its own word, and has turned a read away.
	uselessHead string
}

// In returns the node to try in place of the view's choice, or "".
func (d *Detour) In(v *view.View) string {
	if d.within != v.Number {
		return ""
	}
	return d.node
}

// Forget ends a detour, which may lead nowhere.
func (d *Detour) Forget() { d.node, d.uselessHead = "", "" }

// Learn follows a request of node self that was turned away at node failed. The next try goes to the head that
// it was told of, or else to the member after the one that failed, which will serve it or name the head.
// Any member will do for a read, so that passes over the nodes that do not answer, and is not led back to a head that cannot serve it.
func (d *Detour) Learn(v *view.View, self, failed string, write bool, err error, answers func(node string) bool) {
	nodes := v.Nodes()
	if len(nodes) == 0 {
		return
	}
	worthTrying := func(node string) bool { return node != failed && (write || node == self || answers(node)) }
	head, _ := err.(Moved)
	if !write && (failed == nodes[0] || failed == string(head)) {
		d.uselessHead = failed
	}
	switch {
	case write && d.within != v.Number && failed != nodes[0]: // The view changed on the way.
		d.node = nodes[0]
	case head != "" && worthTrying(string(head)) && (write || string(head) != d.uselessHead):
		d.node = string(head)
	case !write && errors.Is(err, ErrUnreachable) && !v.Names(self):
		d.node = "" // MemberToRead now avoids the one that failed.
	default:
		next := slices.Index(nodes, failed) + 1
		inTurn := slices.Concat(nodes[next:], nodes[:next])
		d.node = inTurn[max(slices.IndexFunc(inTurn, worthTrying), 0)]
	}
	d.within = v.Number
}

// MemberToRead returns a node for the key. It prefers a member that answers, and then one in the zone of node self.
// Connections start their search at different members.
func (ls *Links) MemberToRead(key Key, v *view.View, nodes map[string]view.NodeInfo, self string, start int) string {
	near, far := "", ""
	for i := range v.Members {
		key.Node = v.Members[(start+i)%len(v.Members)].Node
		switch {
		case !ls.Answers(key):
		case nodes[key.Node].Region != nodes[self].Region:
			far = cmp.Or(far, key.Node)
		case nodes[key.Node].Zone == nodes[self].Zone:
			return key.Node
		case near == "":
			near = key.Node
		}
	}
	return cmp.Or(near, far, key.Node)
}
