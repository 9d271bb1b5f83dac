package manager

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// findings are what a manager knows beyond the rest of its control.Status.
type findings struct {
	alarm                  string
	awaited                *control.Problem // if it lacks a quorum for its note (M3)
	astray                 []string         // managers
	diagnoses              []plan.Diagnosis
	witnessesUp, witnesses int
	nodesHoldData          bool
}

// problems says what is wrong and what mends it, gravest first.
func problems(s *control.Status, f findings) []control.Problem {
	found := []control.Problem{}
	add := func(what, fix string) { found = append(found, control.Problem{What: what, Fix: fix}) }
	var managersDown, nodesDown []string
	for _, m := range s.Managers {
		if !m.Up {
			managersDown = append(managersDown, m.Name)
		}
	}
	for _, n := range s.Nodes {
		if missed(n) {
			nodesDown = append(nodesDown, n.Name)
		}
	}

	const frozen = "Membership is frozen: whole chains serve, and the others refuse writes."
	switch {
	case s.Leader == "" && f.awaited != nil:
		add("The managers have no majority. "+frozen+" "+f.awaited.What, f.awaited.Fix)
	case s.Leader == "" && len(managersDown) > 0:
		add("The managers have no majority. "+frozen, "Start "+abridge(managersDown)+" with `picket manager`, or mend the network to them.")
	case s.Leader == "":
		add("The managers have no majority. "+frozen, "An election takes about a second. If this lasts, check the network between the managers.")
	case f.awaited != nil:
		add("Membership is frozen, so no chain is repaired. "+f.awaited.What, f.awaited.Fix)
	}
	switch {
	case f.alarm != "":
		add(fmt.Sprintf("Alarm: %v.", f.alarm),
			"Stop every manager, move their folders aside, start them and every node, and run `picket manager rebuild`.")
	case s.Alarm:
		add("Alarm: a node has returned with entries that its chain lacks, which may be acknowledged writes.",
			"Wipe nothing. Choose which history each halted chain keeps, as it says below.")
	case len(s.Chains) == 0 && f.nodesHoldData:
		add("The nodes hold data, but the managers know of no cluster.", "If every manager's disk was lost, run `picket manager rebuild`.")
	case len(s.Chains) == 0:
		add(fmt.Sprintf("The cluster has no chains yet; %s reported.", counted(len(s.Nodes), "node")), "Run `picket init --nodes N`.")
	}
	if problem, short := s.ShortLease(); short {
		found = append(found, problem)
	}
	found = append(found, chainProblems(s, f)...)
	found = append(found, reshaping(s)...)
	if s.Reshaped() && slices.ContainsFunc(f.diagnoses, func(d plan.Diagnosis) bool { return d.Tidying }) {
		add("A split or merge has ended, and the second copy of the moved keys is still being dropped.",
			"None needed. It goes once the chain that has those keys is whole. `picket status --wait 1h` waits for that.")
	}
	for _, n := range s.Nodes {
		if q := n.Quarantine; q != nil && !n.Draining {
			add(fmt.Sprintf("Node %s is quarantined: %s (strike %d).", n.Name, q.Reason, q.Strikes),
				fmt.Sprintf("Check its network, disk and CPU. It returns once it has been steady for %.0f s, and has been for %.0f s.", q.TermSeconds, q.SteadySeconds))
		}
	}
	if full := nodesThat(s, func(n control.NodeStatus) bool { return n.NearlyFull }); len(full) > 0 {
		add(fmt.Sprintf("The disk is nearly full on %s (%s), whose chains refuse writes that add data.", counted(len(full), "node"), abridge(full)),
			"Enlarge the disks, add nodes, or delete data. Replicas move to nodes that have room. Reads and deletes still work, and writes resume by themselves.")
	}
	if blind := s.Traffic.BlindChains; blind > 0 {
		add(fmt.Sprintf("A partial restore has left a blind spot in %s, so new transfers from some slots get IDEXPIRED.", counted(int(blind), "chain")),
			"Make sure that no program can still repeat a transfer from before the loss, and then run `picket chain trust-ids`.")
	}
	clockProblems(s, add)
	for _, n := range s.Nodes {
		for _, difference := range n.Differences {
			what, fix, _ := strings.Cut(difference, ". ")
			add(fmt.Sprintf("A scrub by %s found replicas that differ in %s.", n.Name, what), fix+".")
		}
		if len(n.Aside) > 0 {
			add(fmt.Sprintf("Node %s has set aside writes that their chains went on without, and that may have been acknowledged (%s).", n.Name, abridge(n.Aside)),
				"If any disk was put back from an older copy, compare them with your own records. Otherwise no client was told of them. Then move those files away.")
		}
		if len(n.Damaged) > 0 {
			add(fmt.Sprintf("Node %s has damaged data in %s (%s), and is asking the other nodes for it.", n.Name, counted(len(n.Damaged), "chain"), abridge(n.Damaged)),
				"If this lasts, start every node that holds those chains, and read this one's log. Delete no data folder: each may have the only good copy of something.")
		}
	}
	if hasHadMachines(s) {
		found = append(found, crowding(s)...)
	}
	if len(nodesDown) > 0 {
		add(fmt.Sprintf("Not reporting: %s (%s).", counted(len(nodesDown), "node"), abridge(nodesDown)),
			"Start each with `picket node`. If one is gone for good, power it off and run `picket node lost NAME`.")
	}
	if len(managersDown) > 0 && s.Leader != "" {
		add(fmt.Sprintf("Not answering: %s (%s).", counted(len(managersDown), "manager"), abridge(managersDown)),
			"Start each with `picket manager`; an empty folder will do. If its machine is gone, run `picket manager replace`.")
	}
	if len(f.astray) > 0 && s.Leader != "" {
		add(fmt.Sprintf("Running, but not yet following the leader: %s (%s).", counted(len(f.astray), "manager"), abridge(f.astray)),
			"Stop no other manager meanwhile. If this lasts, check that the leader can reach each one's second port, and read their logs.")
	}
	if f.awaited == nil && f.witnesses > 0 && f.witnessesUp <= f.witnesses/2 {
		add(fmt.Sprintf("Only %d of the managers' %d witnesses answer, so the managers cannot spare one of their own.", f.witnessesUp, f.witnesses),
			"Start the nodes that are down, and check that managers can reach each node's third port.")
	}
	return found
}

func nodesThat(s *control.Status, match func(control.NodeStatus) bool) (names []string) {
	for _, n := range s.Nodes {
		if match(n) {
			names = append(names, n.Name)
		}
	}
	return names
}

func notices(s *control.Status) (found []control.Problem) {
	if !hasHadMachines(s) {
		found = crowding(s)
	}
	if short := nodesThat(s, func(n control.NodeStatus) bool { return n.Memory.TooSmall }); len(short) > 0 {
		found = append(found, control.Problem{
			What: fmt.Sprintf("The active players do not fit in the cache of %s (%s), so their keys are read from the disk again and again.", counted(len(short), "node"), abridge(short)),
			Fix:  "If reads are too slow, restart each with a larger --cache, or add nodes.",
		})
	}
	return found
}

// hasHadMachines reports whether the nodes on record, lost ones too, have a machine for each replica.
// If not, the cluster was laid out so, and a rolling restart must not wait for that to pass.
func hasHadMachines(s *control.Status) bool {
	machines := map[string]bool{}
	for _, n := range s.Nodes {
		machines[cmp.Or(n.Machine, n.Name)] = true
	}
	return len(machines) >= s.Settings.Replicas
}

func crowding(s *control.Status) []control.Problem {
	chains := s.Crowded()
	if len(chains) == 0 {
		return nil
	}
	return []control.Problem{{
		What: fmt.Sprintf("Replicas share a machine in %s (%s), so one failure would take several.", counted(len(chains), "chain"), abridge(chains)),
		Fix:  fmt.Sprintf("Have nodes with room on %d machines, and replicas move apart by themselves. Or lower `picket settings --replicas`.", s.Settings.Replicas),
	}}
}

// keptCopies names the nodes that may not drop a copy yet (C7).
func keptCopies(diagnoses []plan.Diagnosis) []control.Problem {
	var nodes []string
	for _, d := range diagnoses {
		if d.Health == plan.Whole {
			nodes = append(nodes, d.Keepers...)
		}
	}
	if len(nodes) == 0 {
		return nil
	}
	slices.SortFunc(nodes, compareNames)
	return []control.Problem{{
		What: fmt.Sprintf("Copies of chains that have moved on are still kept on %s.", abridge(slices.Compact(nodes))),
		Fix:  "A node drops such a copy once every member of that chain answers it. If this lasts, check its links to the other nodes.",
	}}
}

// missed reports whether a node is away that should not be.
func missed(n control.NodeStatus) bool { return !n.Up && !n.Lost && !(n.Draining && n.Replicas == 0) }

// chainProblems has one entry for all the chains that have the same trouble.
func chainProblems(s *control.Status, f findings) (found []control.Problem) {
	diagnoses := f.diagnoses
	type trouble struct {
		writable     bool
		problem, fix string
		disks        int // of a chain that has lost most of its members, and otherwise 0
	}
	var troubles []trouble
	chains, awaited := map[trouble][]int{}, map[trouble][]string{}
	// That a split's new chain is being created is no trouble.
	slotless := slices.DeleteFunc(slices.Clone(s.Slotless), func(c control.ChainStatus) bool { return c.Health == string(plan.Starting) })
	for _, chain := range slices.Concat(s.Chains, slotless) {
		id := int(chain.ID)
		if id >= len(diagnoses) {
			continue
		}
		d := diagnoses[id]
		t := trouble{chain.Writable, d.Problem, fixFor(s, f, d), 0}
		if d.Health == plan.Short && 2*len(chain.Members) < s.Settings.Replicas {
			t.disks = len(chain.Members)
		}
		if t.writable && d.Health == plan.Whole {
			continue
		}
		if chains[t] == nil {
			if t.writable && t.disks == 0 {
				troubles = append(troubles, t)
			} else {
				troubles = slices.Insert(troubles, 0, t)
			}
		}
		chains[t], awaited[t] = append(chains[t], id), append(awaited[t], d.WaitingFor...)
	}
	for _, t := range troubles {
		effect := "not writable"
		if t.writable {
			effect = "still writable"
		} else if diagnoses[chains[t][0]].Health == plan.Unheard {
			effect = "not known to be writable"
		}
		if t.disks > 0 {
			effect = fmt.Sprintf("AT RISK on %s of %d, and %s", counted(t.disks, "disk"), s.Settings.Replicas, effect)
		}
		what := fmt.Sprintf("%s (%s), %s: %s", counted(len(chains[t]), "chain"), abridge(chains[t]), effect, cmp.Or(t.problem, "its head is not ready"))
		if nodes := awaited[t]; len(nodes) > 0 {
			slices.SortFunc(nodes, compareNames)
			what += "; waiting for " + abridge(slices.Compact(nodes))
		}
		last := slices.MaxFunc(chains[t], func(a, b int) int { return diagnoses[a].Until.Compare(diagnoses[b].Until) })
		if until := diagnoses[last].Until; !until.IsZero() {
			what += " until " + until.UTC().Format(time.TimeOnly) + " UTC"
		}
		found = append(found, control.Problem{What: what + ".", Fix: t.fix})
	}
	return found
}

// fixFor promises that a chain will mend by itself only if the managers are at work on it.
func fixFor(s *control.Status, f findings, d plan.Diagnosis) string {
	switch {
	case f.alarm != "": // The diagnosis rests on views that are out of date, so its remedy might do harm.
		return "Deal with the alarm first. Until then the managers change no chain."
	case d.Remedy != "":
		return d.Remedy
	case s.Leader == "":
		return "This waits for the managers' majority."
	case f.awaited != nil:
		return "This waits until membership is no longer frozen."
	case d.Mending:
		return "None needed: this mends by itself."
	}
	return "This usually passes within seconds. If it lasts, check that the chain's nodes run and reach each other, and read their logs."
}

func counted(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}

// abridge lists the first few items.
func abridge[T any](items []T) string {
	const shown = 5
	var words []string
	for _, item := range items[:min(len(items), shown)] {
		words = append(words, fmt.Sprint(item))
	}
	if len(items) > shown {
		return fmt.Sprintf("%s and %d more", strings.Join(words, ", "), len(items)-shown)
	}
	return strings.Join(words, ", ")
}
