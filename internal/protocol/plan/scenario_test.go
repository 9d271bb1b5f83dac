package plan

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// TestScenarios plays the stories in testdata, with a lease of one second. Each
// line of a "do" block is one of these:
//
//	kill|restart|wipe NODE...    wipe restarts with an empty disk
//	log NODE VIEW SEQ            sets where the node's logs end
//	cut NODE from NODE...        both ways; heal ends every fault but a death
//	lose NODE to NODE...         its packets to those are being lost, and to no others
//	drop NODE to NODE...         the same, but too lately for it to complain
//	late NODE to NODE...         those find it slow, and no others do
//	mute NODE...                 the leader no longer hears it
//	slow|stop|add NODE...        stop asks to leave
//	stall NODE...                it says that it is late
//	zone NODE ZONE               it turns out to be there
//	freeze|wake NODE...          it stands still, or goes on
//	stutter NODE DURATION        it is frozen for 1.5 s in every 4
//	hang|thaw NODE...            its disk stops answering, or answers again
//	cramp NODE...                its disk has no room for a replica
//	fill|empty NODE...           its disk is down to its reserve, or has plenty of room
//	busy NODE...                 it is short of CPU
//	behind NODE...               if it joins, it cannot be brought level
//	promised NODE...             no view opens with it until it restarts
//	deaf NODE...                 it hears nobody, though all hear it
//	lag NODE DURATION            it notices silences later than the others, or sooner
//	load|loaded NODE...          it is loading its keys, or has done so
//	warm NODE...                 it is still loading, but only the keys of other chains
//	mapless|mapped NODE...       it has started and reports no replicas yet, or now does
//	trail NODE ENTRIES GAIN      as a learner it is so far behind, and gains so many at each step
//	gain-bytes NODE BYTES        as a learner it gains so many bytes at each step
//	roll DURATION NODE...        each stops in turn, and is away for that long
//	lost|drain NODE              the operator's commands
//	elect                        a new leader takes over
//	run DURATION                 prints the views, if there is only one chain
//	status                       prints the diagnoses and the quarantines
//	spread                       prints how evenly the nodes are loaded
//
// After a change, run with -rewrite and read the diff.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		t.Parallel()
		var c *cluster
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "start" {
				c = start(t, d)
			}
			c.began = c.now
			for line := range strings.Lines(d.Input) {
				words := strings.Fields(line)
				c.do(words[0], words[1:])
			}
			story := c.story
			c.story = nil
			return strings.Join(story, "\n")
		})
	})
}

// start makes a settled cluster. One chain runs through a, b, c... in that order,
// since the spare nodes are added later and the others are named to fit.
func start(t *testing.T, d *datadriven.TestData) *cluster {
	settings := view.DefaultSettings()
	settings.Chains = 1
	if d.HasArg("witnesses") {
		settings.Format = format.Known.Newest
	}
	nodes, machines, zones, spares, copyTime := 5, 0, 1, []string(nil), "100ms"
	for key, dest := range map[string]any{"chains": &settings.Chains, "replicas": &settings.Replicas, "k": &settings.MinReplicas, "most": &settings.RestartFromMost,
		"nodes": &nodes, "machines": &machines, "zones": &zones, "spares": &spares, "copy": &copyTime} {
		d.MaybeScanArgs(t, key, dest)
	}
	c := newCluster(t)
	c.copyTime = c.duration(copyTime)
	d.MaybeScanArgs(t, "weight", &c.weight)
	d.MaybeScanArgs(t, "wait", &settings.NodeWait)
	d.MaybeScanArgs(t, "witnesses", &c.witnesses)
	c.create(settings, nodes, machines, zones)
	if d.HasArg("bootstrapping") {
		return c
	}
	c.run(10 * step)
	c.do("add", spares)
	c.run(2 * time.Second)
	c.story, c.views = nil, 0
	return c
}

func (c *cluster) create(settings view.Settings, nodes, machines, zones int) {
	var order []Learner
	for i := range nodes {
		info := view.NodeInfo{Name: fmt.Sprint("n", i+1)}
		if nodes <= 26 {
			info.Name = string(rune('a' + i))
		}
		if machines > 0 {
			info.Machine, info.Zone = fmt.Sprint("m", i%machines), fmt.Sprint("z", i%machines%zones)
		}
		c.add(info)
		order = append(order, Learner{Learner: view.Learner{Node: info.Name}})
	}
	c.run(step)
	c.command(Init(c.state, settings))
	if len(c.state.Chains) == 1 {
		c.apply([]Change{{Chain: &Chain{Revision: 1, Learners: order}}})
	}
}

func (c *cluster) command(changes []Change, err error) {
	if err != nil {
		c.story = append(c.story, "error: "+err.Error())
		return
	}
	c.apply(changes)
}

func (c *cluster) duration(text string) time.Duration {
	d, err := time.ParseDuration(text)
	if err != nil {
		c.t.Fatal(err)
	}
	return d
}

func (c *cluster) do(verb string, args []string) {
	switch verb {
	case "run":
		told := len(c.story)
		if c.run(c.duration(args[0])); len(c.state.Chains) > 1 {
			c.story = c.story[:told]
		}
	case "cut":
		for _, other := range args[2:] {
			c.cuts[[2]string{args[0], other}], c.cuts[[2]string{other, args[0]}] = c.now, c.now
		}
	case "lose":
		c.byName[args[0]].lossy = args[2:]
	case "drop":
		c.byName[args[0]].dropping = args[2:]
	case "late":
		for _, other := range args[2:] {
			c.byName[other].findsSlow = args[:1]
		}
	case "stutter":
		for end := c.now.Add(c.duration(args[1])); c.now.Before(end); {
			c.doTo("freeze", args[0])
			c.run(1500 * time.Millisecond)
			c.doTo("wake", args[0])
			c.run(2500 * time.Millisecond)
		}
	case "heal":
		clear(c.cuts)
		for _, n := range c.nodes {
			n.mute, n.slow, n.behind, n.lossy = false, false, false, nil
			n.late = view.Lateness{}
		}
	case "log":
		number, _ := strconv.Atoi(args[1])
		seq, _ := strconv.Atoi(args[2])
		for _, r := range c.byName[args[0]].replicas {
			r.log = view.Position{View: view.Number(number), Seq: view.Seq(seq)}
		}
	case "trail":
		entries, _ := strconv.Atoi(args[1])
		gain, _ := strconv.Atoi(args[2])
		c.byName[args[0]].trails, c.byName[args[0]].gains = view.Seq(entries), view.Seq(gain)
	case "gain-bytes":
		c.byName[args[0]].gainsBytes, _ = strconv.ParseInt(args[1], 10, 64)
	case "roll":
		for _, name := range args[1:] {
			c.doTo("stop", name)
			c.do("run", []string{"200ms"})
			c.doTo("kill", name)
			c.do("run", args[:1])
			c.doTo("restart", name)
			c.do("run", []string{"3s"})
		}
	case "zone":
		c.byName[args[0]].info.Zone = args[1]
	case "lag":
		c.byName[args[0]].lag = c.duration(args[1])
	case "lost":
		c.command(MarkLost(c.state, c.seen, args[:1], c.now))
	case "drain":
		c.command(Drain(c.state, args[0], true))
	case "elect":
		c.seen = NewObservations(c.now)
	case "status":
		c.status()
	case "spread":
		c.spread()
	default:
		for _, name := range args {
			c.doTo(verb, name)
		}
	}
}

func (c *cluster) doTo(verb, name string) {
	switch n := c.byName[name]; verb {
	case "add":
		c.add(view.NodeInfo{Name: name})
	case "kill":
		n.dead, n.diedAt = true, c.now
	case "restart", "wipe":
		if !n.dead {
			n.diedAt = c.now
		}
		n.dead, n.leaving, n.promised = false, false, false
		n.process++
		for _, r := range n.replicas {
			if c.draw(r); verb == "wipe" {
				r.log = view.Position{}
			}
		}
	case "freeze":
		n.frozen, n.diedAt = true, c.now
	case "wake":
		n.frozen, n.woke = false, true
	case "load", "loaded":
		n.loading = verb == "load"
	case "mapless", "mapped":
		n.mapless = verb == "mapless"
	case "hang":
		n.hungAt = c.now
	case "thaw":
		n.hungAt = time.Time{}
	case "cramp":
		n.room = 50
	case "fill":
		n.room = view.NoRoom
	case "empty":
		n.room = 1e6
	case "warm":
		n.warm = true
	case "busy":
		n.busy = true
	case "idle":
		n.busy = false
	case "mute":
		n.mute = true
	case "slow":
		n.slow = true
	case "stall":
		n.late = view.Lateness{Cause: view.StalledDisk, Takes: 20 * time.Millisecond, Peers: time.Millisecond}
	case "promised":
		n.promised = true
	case "behind":
		n.behind = true
	case "deaf":
		for _, other := range c.nodes {
			if other != n {
				c.cuts[[2]string{name, other.info.Name}] = c.now
			}
		}
	case "stop":
		n.leaving = true
	default:
		c.t.Fatalf("unknown verb %q", verb)
	}
}

func (c *cluster) status() {
	counts := map[string]int{}
	for _, d := range Diagnose(c.state, c.seen, c.now) {
		line := strings.TrimSuffix(fmt.Sprintf("%s: %s", d.Health, d.Problem), ": ")
		if len(d.WaitingFor) > 0 && len(c.state.Chains) == 1 {
			line += fmt.Sprint(" ", d.WaitingFor)
		}
		if !d.Until.IsZero() {
			line += fmt.Sprintf(" until %.2fs", d.Until.Sub(c.began).Seconds())
		}
		counts[line]++
	}
	for _, line := range slices.Sorted(maps.Keys(counts)) {
		c.story = append(c.story, fmt.Sprintf("%d %s", counts[line], line))
	}
	quarantines := Quarantines(c.state, c.seen, c.now)
	for _, name := range slices.Sorted(maps.Keys(quarantines)) {
		q := quarantines[name]
		c.story = append(c.story, fmt.Sprintf("%s is quarantined, strike %d: %s; steady for %v of %v", name, q.Strikes, q.Reason, q.Steady, q.Term))
	}
}

func (c *cluster) spread() {
	var replicas, heads, tails, copies []int
	p := survey(c.state, c.seen, c.now)
	p.tally()
	for _, n := range p.nodes {
		if n.reached {
			replicas, heads, tails = append(replicas, n.replicas), append(heads, n.heads), append(tails, n.tails)
			copies = append(copies, n.copiesIn, n.copiesOut)
		}
	}
	onMachine, inZone := 0, 0
	for _, chain := range p.chains {
		machines, zones := map[*domain]int{}, map[*domain]int{}
		for _, m := range chain.members {
			machines[m.node.machine]++
			zones[m.node.zone]++
			onMachine, inZone = max(onMachine, machines[m.node.machine]), max(inZone, zones[m.node.zone])
		}
	}
	span := func(counts []int) string { return fmt.Sprintf("%d-%d", slices.Min(counts), slices.Max(counts)) }
	c.story = append(c.story, fmt.Sprintf("%d views; a node has %s replicas, %s heads, %s tails, %s copies; a chain has up to %d on a machine, %d in a zone",
		c.views, span(replicas), span(heads), span(tails), span(copies), onMachine, inZone))
	c.views = 0
}
