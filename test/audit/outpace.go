package main

import (
	"fmt"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// outpaceHead checks promise 4 from an outage's first instant. A head that has heard neither of
// a death nor of the view that follows it logs a write, which that short view then commits.
func (a *audit) outpaceHead() {
	account := fmt.Sprint("cold", a.rand.IntN(1000))
	log := keysOf(account)("log")
	chain := a.ChainOf(log)
	full := a.await((*control.Status).Whole).Chains[chain]
	head, victim := a.Process(full.Members[0]), a.Process(full.Members[1+a.rand.IntN(replicas-1)])

	a.link(a.Processes(), []process{head}, fault.Lane{Cut: true})
	victim.Kill()
	a.await(func(s *control.Status) bool { return s.Leader != "" && s.Chains[chain].View > full.View })
	for _, p := range a.some(a.Managers(), 2) {
		p.Kill()
	}
	from := a.now()
	var writing sync.WaitGroup
	writing.Go(func() { // The other clients are all waiting for replies by now.
		c, ops := a.connect(head, true), []op{{account: account, args: []string{"APPEND", log, newToken()}}}
		defer c.close()
		if c.send(ops) {
			a.add(ops)
			fmt.Printf("%10s %v\n", "", &ops[0])
		}
	})
	time.Sleep(lease / 8)
	a.link(a.Processes(), []process{head}, fault.Lane{})
	time.Sleep(2 * lease)
	writing.Wait()

	// After any further view, the chain may have been whole for a while.
	if v := a.views()[chain]; v.number <= int(full.View)+1 && v.members < replicas {
		a.shortChains++
		a.claims = append(a.claims, claim{fmt.Sprintf("chain %d lost a member before the managers lost their majority", chain), from, a.now(),
			func(o *op) bool { return o.args[0] == "APPEND" && a.ChainOf(o.args[1]) == chain }, false})
	}
}
