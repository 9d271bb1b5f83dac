package plan

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// offer is a replica outside the view, with the log that it could bring to the next one.
type offer struct {
	node        *node
	incarnation view.Incarnation
	log         view.Position
	diverged    bool
}

// needsRecovery is C3's condition. Only members that are certainly gone count
// against the chain: one that is merely unheard may be serving clients.
func (c *draft) needsRecovery() bool {
	return c.Recovering || c.running() != c.everyone() && !c.mayKeep(c.running()) || c.mostHaveRestarted()
}

// recover is C3. It asks for the logs, and issues a view once it has them all, or enough for C8.
func (c *draft) recover() {
	offers, missing := c.offers()
	partial := len(missing) > 0 && c.mayDoWithout(missing, offers)
	c.writeOffForRestore(offers)
	if len(c.emptied(offers)) > 0 {
		c.askForLogs()
		return
	}
	if len(missing) > 0 && !partial || len(offers) == 0 {
		c.askForLogs()
		return
	}
	if partial {
		offers = c.constantOffers(missing, offers)
	}
	best, incomplete := offers[0], partial || slices.ContainsFunc(c.asked(), c.lacksLog)
	if !incomplete {
		followers, late := c.absentFollowers(best)
		if late && len(offers)+len(followers) <= c.safeSize() && !c.passed(lastStart(offers), lateStartFor) {
			c.askForLogs()
			return
		}
		offers = append(offers, followers...)
	}
	var members []view.Member
	equal := 0 // how many, from the head on, have the best log
	for _, o := range offers {
		if o.diverged && !best.diverged {
			continue // As a member it would have its log cut (C5).
		}
		if o != best && (o.log.View < c.Forked || o.log.View < c.Unchecked && best.log.View >= c.Unchecked) {
			continue // Its log might pass for a part of the best one.
		}
		if c.Stranded && o.log.View < c.Chosen.Since && best.log.View >= c.Chosen.Since {
			continue // It missed the last restart, since it or one before it was too far behind. That would repeat.
		}
		if len(members) < c.settings.Replicas {
			if o.log == best.log && equal == len(members) {
				equal++
			}
			members = append(members, view.Member{Node: o.node.Name, Incarnation: o.incarnation})
		}
	}
	if partial && len(members) < c.mostMembers() { // Only the new view's own members wait out their promises.
		c.askForLogs()
		return
	}
	if restarted := (&view.View{Members: members}).Nodes(); partial && c.awaitsNotice(restarted, len(restarted)) {
		c.askForLogs()
		return
	}
	rebuilt := slices.ContainsFunc(c.members, func(m member) bool { return m.Incarnation == 0 }) // Nobody knows which disks to ask for (M5).
	fromCopies := c.restsOnCopies(offers)
	c.Recovering, c.Stranded, c.Learners, c.Heir = false, false, nil, ""
	c.Stays = c.staysOf(members)
	c.issue(0, members, fmt.Sprintf("recovered from the log of %s, which ends at %v", best.node.Name, best.log))
	c.Chosen, c.Equals = c.View.Members[0], c.View.Members[1:equal]
	c.noteGap(best, incomplete || rebuilt)
	c.Gaps[len(c.Gaps)-1].FromCopies = fromCopies
}

// restsOnCopies reports whether some offers are restored, and no true disk bounds what was acknowledged (C5).
// Only a member of every view from Opened onward has had each such write.
func (c *draft) restsOnCopies(offers []offer) bool {
	constant := c.names(c.those(func(m *member) bool { return m.Since <= c.Opened }))
	isRestored := func(o offer) bool { return o.node.heard.report.Restored }
	bounds := func(o offer) bool { return !isRestored(o) && slices.Contains(constant, o.node.Name) }
	return slices.ContainsFunc(offers, isRestored) && !slices.ContainsFunc(offers, bounds)
}

// absentFollowers returns the absent members that are back and nearly level with the best log, and whether others may yet be.
// Machines lose their power seconds apart, and the chain removes the first to go. Safety does not need them, but
// as learners they would join only once their keys are loaded, and the few that lasted would bear all of the load till then.
func (c *draft) absentFollowers(best offer) (followers []offer, late bool) {
	for _, n := range c.absentees() {
		switch t := c.outsiderReport(n); {
		case slices.Contains(c.asked(), n.Name):
		case !n.reached || t == nil || t.Log == nil:
			late = true
		case n.usable() && !n.Quarantined && !t.Diverged && t.Log.Compare(best.log) <= 0 && t.Log.Seq+followWithin >= best.log.Seq:
			followers = append(followers, offer{n, t.Incarnation, *t.Log, false})
		}
	}
	sortByLog(followers)
	return followers, late
}

func lastStart(offers []offer) (last time.Time) {
	for _, o := range offers {
		last = later(last, o.node.heard.startedAt)
	}
	return last
}

// asked returns the nodes that may hold the newest write.
func (c *draft) asked() []string {
	asked := c.View.Nodes()
	for _, f := range c.Former {
		asked = append(asked, f.Node)
	}
	return asked
}

// lacksLog reports whether a node that C3 no longer waits for is lost, or has an empty disk.
func (c *draft) lacksLog(name string) bool {
	n := c.byName[name]
	return n.Lost || c.outsiderReport(n).Log.Seq == 0
}

// offers returns the logs that can be used, best first, and the nodes to wait for.
func (c *draft) offers() (offers []offer, missing []string) {
	for _, name := range c.asked() {
		n := c.byName[name]
		switch t := c.outsiderReport(n); {
		case n.Lost:
		case t == nil || t.Log == nil:
			missing = append(missing, name)
		case t.Log.Seq > 0:
			offers = append(offers, offer{n, t.Incarnation, *t.Log, t.Diverged})
		}
	}
	if len(offers) == 0 {
		return nil, missing
	}
	sortByLog(offers)
	// A node that has stopped again matters only if the log that it reported was the best.
	// It may have learned more since, but nothing that a surviving member lacks.
	best := offers[0]
	offers = without(offers, func(o offer) bool { return !o.node.reached || o.node.leaving })
	if len(offers) == 0 || offers[0].log != best.log {
		missing = append(missing, best.node.Name)
	}
	return offers, missing
}

// askForLogs fences the members that still run. It lists the former members as
// learners, since a node with an empty disk reports only on chains that name it.
func (c *draft) askForLogs() {
	var learners []Learner
	for _, f := range c.Former {
		learners = append(learners, Learner{Learner: view.Learner{Node: f.Node}})
	}
	c.setLearners(learners)
	c.writeOffLost()
	if !c.Recovering {
		c.Recovering, c.changed = true, true
	}
}

// sortByLog puts the best log first. Equal logs keep their order, and so heads stay even.
func sortByLog(offers []offer) {
	slices.SortStableFunc(offers, func(a, b offer) int { return b.log.Compare(a.log) })
}
