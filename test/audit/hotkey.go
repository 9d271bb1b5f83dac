package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// heatKey reads one account so hard that its tail stands still (R6), and then takes the tail or another member away, twice.
// The links are slow, so that a member hears of a commit well after the writer may have.
func (a *audit) heatKey() {
	for range 2 {
		a.mend()
		account := "drop" + newToken()
		members := a.membersOf(account)
		a.link(members, members, fault.Lane{Delay: time.Millisecond})
		a.link(members[replicas-1:], members[1:3], fault.Lane{Delay: 4 * time.Millisecond})
		stop := a.crowd(account)
		a.awaitStandstills()

		members = a.membersOf(account) // The manager may have moved a head meanwhile.
		victim := members[[]int{0, 2, replicas - 1, replicas - 1}[a.rand.IntN(4)]]
		switch a.rand.IntN(3) {
		case 0:
			victim.Kill()
		case 1:
			victim.Pause()
		case 2:
			a.cut([]process{victim}, a.Processes())
		}
		time.Sleep(3 * lease / 2)
		a.heal() // A paused or cut member wakes to the reads that its clients have left with it.
		time.Sleep(lease)
		stop()
	}
}

// membersOf returns the nodes of an account's chain, head first.
func (a *audit) membersOf(account string) (members []process) {
	status := a.await((*control.Status).Whole)
	for _, name := range status.Chains[a.ChainOf(keysOf(account)("log"))].Members {
		members = append(members, a.Nodes()[slices.Index(names(a.Nodes()), name)])
	}
	return members
}

// crowd gives each node three clients of an account: one that only reads, one that will not wait, and one that writes among its reads.
func (a *audit) crowd(account string) (stop func()) {
	read := op{account: account, args: []string{"STRLEN", keysOf(account)("log")}}
	reads := func(t *traffic) []op { return slices.Repeat([]op{read}, 1+t.IntN(96)) }
	mixed := func(t *traffic) []op {
		write := op{account: account, args: []string{"APPEND", keysOf(account)("log"), newToken()}}
		return slices.Concat(reads(t), []op{write}, reads(t))
	}
	var stops []func()
	for _, p := range a.Nodes() {
		impatient := a.connect(p, false)
		impatient.noWait = true
		stops = append(stops, a.meanwhile(a.connect(p, false), 3*time.Millisecond, reads), a.meanwhile(impatient, 10*time.Millisecond, reads),
			a.meanwhile(a.connect(p, false), 20*time.Millisecond, mixed))
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

// awaitStandstills fails a run in which the episode would show nothing of R6.
func (a *audit) awaitStandstills() {
	const enough = 50
	standstills := func() (total float64) {
		for _, p := range a.Nodes() {
			n, err := a.counter(p, "tail_standstills_total")
			must(err)
			total += n
		}
		return total
	}
	for began, before := a.now(), standstills(); a.now()-began < patience; time.Sleep(100 * time.Millisecond) {
		if n := standstills() - before; n >= enough {
			fmt.Printf("%10s %.0f standstills in %v\n", "", n, (a.now() - began).Round(time.Millisecond))
			return
		}
	}
	a.failures = append(a.failures, errors.New("a hot key's tail did not stand still"))
}
