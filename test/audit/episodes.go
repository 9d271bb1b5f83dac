package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/fault"
)

type process = *cluster.Process

// An episode starts on a whole cluster, and leaves the mending to its caller. Disks are
// harmed only while all chains are whole, and at most four, so that promise 1 always applies.
type episode struct {
	name string
	run  func(*audit)
}

const resizing = "the sizes of chains change amid faults"

var episodes = []episode{
	{"the managers lose their majority during a replacement", (*audit).moment},
	{"a node is cut off from all but its clients", (*audit).isolate},
	{"faults overlap", (*audit).storm},
	{"four nodes are wiped at once", (*audit).wipeFour},
	{"everything stops, and two nodes and a manager return with old disks", func(a *audit) {
		var restores []func() error
		for _, p := range append(a.some(a.Nodes(), 2), a.some(a.Managers(), 1)...) {
			restore, err := p.SaveDisk()
			must(err)
			restores = append(restores, restore)
		}
		a.mend()
		a.KillAll()
		for _, restore := range restores {
			must(restore())
		}
	}},
	{"a node's files are damaged", (*audit).damage},
	{"a manager is wiped while a node is paused", func(a *audit) {
		a.some(a.Nodes(), 1)[0].Pause()
		a.sleep(time.Second)
		must(a.some(a.Managers(), 1)[0].Wipe())
		must(a.StartAll())
		time.Sleep(2 * lease)
	}},
	{"a node stops on SIGTERM during a backup", (*audit).backUp},
	{"three nodes return with their data", func(a *audit) {
		for _, p := range a.some(a.Nodes(), nodes-replicas+1) { // so many that no chain is whole until one of them has rejoined it
			p.Kill()
		}
		a.sleep(3 * lease)
	}},
	{"a head is paused, and other nodes forward its writes", (*audit).pauseHead},
	{"a head falls silent while the managers have no majority", (*audit).loseHeadInOutage},
	{"the managers lose their majority before a head has heard of a removal", (*audit).outpaceHead},
	{"two nodes fall silent in turn while the managers have no majority", (*audit).readThroughOutage},
	{"a lone survivor takes over from members that are still being read", (*audit).takeOver},
	{"a node is killed just after a sweep of its blob files", (*audit).killAfterSweep},
	{"a hot key's tail stands still, and then members fail", (*audit).heatKey},
	{"clients give their connections up", (*audit).quitAtOnce},
	{"nodes leave on request", (*audit).leaveInTurn},
	{"machines lose their power seconds apart", (*audit).losePowerInTurn},
	{resizing, (*audit).resize},
}

func (a *audit) some(processes []process, n int) []process {
	a.rand.Shuffle(len(processes), func(i, j int) { processes[i], processes[j] = processes[j], processes[i] })
	return processes[:n]
}

func (a *audit) sleep(atMost time.Duration) { time.Sleep(time.Duration(a.rand.Int64N(int64(atMost)))) }

func names(processes []process) (names []string) {
	for _, p := range processes {
		names = append(names, p.Name)
	}
	return names
}

func (a *audit) wipeFour() {
	victims := a.some(a.Nodes(), 4)
	for _, p := range victims {
		p.Kill()
	}
	for _, p := range victims {
		must(p.Wipe())
	}
	a.sleep(3 * time.Second)
}

func (a *audit) isolate() {
	victim := a.some(a.Nodes(), 1)
	a.cut(victim, a.Processes())
	from := a.now() + lease
	time.Sleep(3 * lease)
	a.claims = append(a.claims, claim{"a node without a lease serves nothing", from, a.now(),
		func(o *op) bool { return o.node == victim[0].Name }, false})
}

func (a *audit) storm() {
	for range 10 {
		all := a.some(a.Processes(), len(a.Processes()))
		p, split := all[0], 1+a.rand.IntN(len(all)/2)
		switch a.rand.IntN(8) {
		case 0:
			p.Kill()
		case 1:
			must(p.Restart())
		case 2:
			p.Pause()
		case 3:
			a.cut(all[:split], all[split:])
		case 4:
			a.link(all[:1], all[split:], fault.Lane{Cut: true})
		case 5:
			a.link(all[:split], all, fault.Lane{Delay: time.Duration(a.rand.Int64N(int64(lease / 2)))})
		case 6:
			delay := time.Duration(a.rand.Int64N(int64(lease / 2)))
			a.board.Change(names(all[:2]), func(_ string, faults *fault.Faults) { faults.Disk.SyncDelay = delay })
		case 7:
			a.heal()
		}
		a.sleep(3 * lease / 2)
	}
}

// damage garbles, shortens or removes one file that holds data.
func (a *audit) damage() {
	p := a.some(a.Nodes(), 1)[0]
	p.Kill()
	a.damaged = append(a.damaged, p)
	var files []string
	must(filepath.WalkDir(filepath.Join(p.Dir, "data"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files = append(files, path)
		}
		return err
	}))
	path := files[a.rand.IntN(len(files))]
	data, err := os.ReadFile(path)
	must(err)
	how := a.rand.IntN(3)
	fmt.Printf("%10s %s %s\n", "", []string{"garbling", "halving", "removing"}[how], path)
	switch how {
	case 0:
		for i := a.rand.IntN(len(data)/16 + 1); i < len(data); i += len(data)/16 + 1 {
			data[i] ^= 0x10
		}
		must(os.WriteFile(path, data, 0o600))
	case 1:
		must(os.Truncate(path, int64(len(data)/2)))
	case 2:
		must(os.Remove(path))
	}
	// Reading every replica brings the damage out now, and not when this one is the last.
	if a.mend(); picket(a.Cluster, "verify") != nil {
		a.mend()
		must(picket(a.Cluster, "verify"))
	}
}

// moment checks promise 4, at the moment on which the system stands or falls.
func (a *audit) moment() {
	must(a.some(a.Nodes(), 1)[0].Wipe())
	a.sleep(2 * lease)
	if gone := a.some(a.Managers(), 2); a.rand.IntN(2) == 0 {
		a.cut(gone, a.Processes())
	} else {
		gone[0].Kill()
		gone[1].Kill()
	}
	time.Sleep(2 * lease) // for half-told views to spread
	before, from := a.views(), a.now()
	time.Sleep(4 * lease)
	to := a.now()
	if after := a.views(); !slices.Equal(before, after) {
		a.failures = append(a.failures, fmt.Errorf("views changed without a majority, from %v to %v", before, after))
	}
	a.heal()
	back := a.now()
	for chain, v := range before {
		on := func(command string) func(*op) bool {
			return func(o *op) bool { return o.args[0] == command && int(a.ChainOf(o.args[1])) == chain }
		}
		text := fmt.Sprintf("chain %d has %d members and the managers no majority", chain, v.members)
		a.claims = append(a.claims, claim{text, from, to, on("APPEND"), v.members == replicas},
			claim{fmt.Sprintf("chain %d takes writes within 10 s of a majority", chain), back, back + 10*time.Second, on("APPEND"), true})
		if v.members == replicas {
			a.claims = append(a.claims, claim{text, from, to, on("MGET"), true})
		} else {
			a.claims = append(a.claims, claim{text, from, to, on("TXN"), false})
			a.shortChains++
		}
	}
	time.Sleep(10 * time.Second)
}
