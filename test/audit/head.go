package main

import (
	"errors"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/net/control"
)

// someHead returns a node that heads some chains, and a test for the plain writes to those.
func (a *audit) someHead() (head process, writesToIt func(*op) bool) {
	views := a.views()
	for _, p := range a.some(a.Nodes(), nodes) {
		if slices.ContainsFunc(views, func(v chainView) bool { return v.head == p.Name }) {
			return p, func(o *op) bool { return o.args[0] == "APPEND" && views[a.ChainOf(o.args[1])].head == p.Name }
		}
	}
	must(errors.New("no node says that it is a head"))
	return nil, nil
}

// pauseHead leaves forwarded writes in the head's sockets, for it to find when it wakes as an old head.
func (a *audit) pauseHead() {
	head, writesToIt := a.someHead()
	head.Pause()
	a.outlast(head, writesToIt)
}

func (a *audit) loseHeadInOutage() {
	gone := a.some(a.Managers(), 2)
	gone[0].Kill()
	gone[1].Kill()
	time.Sleep(2 * lease) // for half-told views to spread
	head, writesToIt := a.someHead()
	if a.rand.IntN(2) == 0 {
		head.Pause()
	} else {
		head.Kill()
	}
	from := a.now() + lease // A signal takes time to arrive.
	time.Sleep(3 * lease)
	a.claims = append(a.claims, claim{"nobody takes a silent head's place without a majority", from, a.now(), writesToIt, false})
	must(gone[0].Start())
	must(gone[1].Start())
	a.outlast(head, writesToIt)
}

// outlast waits for a head's removal, and sees that connections which forward then have its writes served.
func (a *audit) outlast(head process, writesToIt func(*op) bool) {
	a.await(func(s *control.Status) bool {
		return s.Writable() && !slices.ContainsFunc(s.Chains, func(c control.ChainStatus) bool { return slices.Contains(c.Members, head.Name) })
	})
	from := a.now()
	time.Sleep(4 * lease)
	a.claims = append(a.claims, claim{"writes follow a chain to its new head", from, a.now(),
		func(o *op) bool { return !o.direct && writesToIt(o) }, true})
}
