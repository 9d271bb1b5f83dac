package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// readsResume is the longest that promise 4 lets silent members stop the reads of a clean key.
const readsResume = 2 * time.Second

// quietAccounts writes to one new account on each chain. Nobody writes to them again, so their keys stay clean.
func (a *audit) quietAccounts() (accounts [chains]string) {
	var ops []op
	for len(ops) < chains {
		account := "quiet" + newToken()
		if chain := a.ChainOf(keysOf(account)("log")); accounts[chain] == "" {
			accounts[chain], ops = account, append(ops, logged(account))
		}
	}
	c := a.connect(a.Nodes()[0], false)
	defer c.close()
	insist(c, ops)
	for i := range ops { // One may have been applied at an earlier attempt than the one before it.
		a.add(ops[i : i+1])
	}
	return accounts
}

// watch keeps reading accounts from one replica. The other clients soon all wait for some write.
func (a *audit) watch(p process, accounts ...string) (stop func()) {
	return a.meanwhile(a.connect(p, true), 10*time.Millisecond, func(*traffic) (ops []op) {
		for _, account := range accounts {
			ops = append(ops, op{account: account, args: []string{"STRLEN", keysOf(account)("log")}})
		}
		return ops
	})
}

// readThroughOutage silences one node, and later a second, while the managers have no majority (L5).
// Each replica that served a quiet account before must go on doing so.
func (a *audit) readThroughOutage() {
	accounts, all := a.quietAccounts(), a.some(a.Nodes(), nodes)
	victims, others := all[:2], all[2:]
	time.Sleep(lease) // for the arbiters that the last episode restarted to be briefed (L6)
	for _, p := range a.some(a.Managers(), 2) {
		p.Kill()
	}
	time.Sleep(lease) // for half-told views to spread
	began := a.now()
	var stops []func()
	for _, p := range others {
		stops = append(stops, a.watch(p, accounts[:]...))
	}
	time.Sleep(lease / 2)
	from := a.now()
	for _, p := range victims {
		[]func(){p.Kill, p.Pause, func() { a.cut([]process{p}, a.Processes()) }}[a.rand.IntN(3)]()
		time.Sleep(readsResume + lease + lease/2) // The promises last a lease, and only then could reads stop.
	}
	to := a.now()
	a.heal()
	for _, stop := range stops {
		stop()
	}
	longest, err := checkSteadyReads(a.since(began), accounts[:], from, to)
	fmt.Printf("%10s reads stopped for at most %v\n", "", longest.Round(time.Millisecond))
	a.failures = append(a.failures, err)
}

// checkSteadyReads holds each replica that served one of these accounts before from to serving it until to.
func checkSteadyReads(ops []op, accounts []string, from, to time.Duration) (longest time.Duration, err error) {
	type replica struct{ node, account string }
	served := map[replica][]time.Duration{}
	for _, o := range ops {
		if r := (replica{o.node, o.account}); !o.served() || !slices.Contains(accounts, o.account) {
			continue
		} else if o.done < from {
			served[r] = []time.Duration{from}
		} else if o.done < to && served[r] != nil {
			served[r] = append(served[r], o.done)
		}
	}
	if len(served) < len(accounts) {
		return 0, fmt.Errorf("only %d replicas served reads before any node fell silent", len(served))
	}
	for r, times := range served {
		for i, next := range append(times[1:], to) {
			if longest = max(longest, next-times[i]); next-times[i] > readsResume {
				err = fmt.Errorf("not served: with members silent in an outage, %s read nothing of %s from %v to %v", r.node, r.account, times[i], next)
			}
		}
	}
	return longest, err
}

// takeOver leaves one member to carry a chain on (V7). A second restarts, and the other three run on with a
// manager of their own. They still reach every witness but hear of no new view, so only the bar stops their reads.
func (a *audit) takeOver() {
	account := "takeover" + newToken()
	log := keysOf(account)("log")
	var members []process
	for _, name := range a.await((*control.Status).Whole).Chains[a.ChainOf(log)].Members {
		members = append(members, a.Process(name))
	}
	members = a.some(members, replicas)
	survivor, restarted, stranded := members[0], members[1], members[2:]
	others := slices.DeleteFunc(a.Nodes(), func(p process) bool { return slices.Contains(stranded, p) })
	managers := a.some(a.Managers(), 3)
	for _, p := range stranded {
		defer a.watch(p, account)()
	}

	deafness := fault.Deafness{Nodes: names(others), Chains: map[view.ChainID]bool{}}
	for chain := range view.ChainID(chains) {
		deafness.Chains[chain] = true
	}
	a.cut(managers[:1], slices.Concat(managers[1:], others))
	a.cut(stranded, append([]process{survivor}, managers[1:]...))
	a.board.Change(names(stranded), func(_ string, faults *fault.Faults) { faults.Deafness = deafness })
	must(restarted.Restart())

	c, write := a.connect(survivor, false), []op{logged(account)}
	defer c.close()
	insist(c, write)
	a.add(write)
	from := a.now()
	fmt.Printf("%10s %s has taken over, after %v\n", "", survivor.Name, (from - write[0].call).Round(time.Millisecond))
	time.Sleep(2 * lease)
	a.claims = append(a.claims, claim{"members that a takeover has left out serve nothing", from, a.now(),
		func(o *op) bool { return o.account == account && slices.Contains(names(stranded), o.node) }, false})
	a.heal()
}
