# Upgrades, and settings that change

**Decision.** One format level covers the wire and both kinds of folder. It rises on the operator's word, in two steps: first every process marks its folder,
and only then does any write the new format (U1 to U3). A promise carries its own length, so the lease changes with no agreement at all (L7).
Each view carries its own `replicas` and `min-replicas`, so those change chain by chain (L8). A node is forgotten only once no chain names it (M8).

Only the chosen designs were built. The other options below were rejected by reasoning, and have no numbers.

## Formats

The problem was read off the code: four version numbers, each checked for equality. Any change to the wire meant stopping everything, and any change to a disk meant a restore.

| Option | Why not |
|---|---|
| A range for each of the four formats | An entry's effects are on the wire, in the log and in the tables at once, so real changes cross them. The operator would have four numbers to raise in the right order |
| A level for the life of a process, as Kafka once had | A second rolling restart for each upgrade |
| A level for each connection | Raising it would close forwarding links, and leave the writes on them in doubt |
| One step: check that all are new, and switch | A node that is rolled back between the check and its next map would be sent entries that it misreads. Hence the mark, which is how CockroachDB's fence versions work |

The price is that a reader must tell two forms apart by their bytes. A backup keeps its own version, since it outlives its cluster.
The first level is 5, above all four old numbers, so that old and new releases refuse each other's folders and greetings.

**Measured.** `TestUpgradeAndRollBack` builds a second release whose next format changes the checksum of every replica message and log record. It rolls eight processes
forward, back and forward again, raises the level, and kills two, under 32 writers that may lose nothing. None was lost. In one run, on a machine at a load of about 90,
the slowest write took 25 to 185 ms in the planned steps, and 2.0 s (its lease) when a node was killed. No second release has shipped yet, so dropping an old format has never been tried.

## The lease

Both sides of a promise used to take its length from their own settings. If those differ, a giver with 1 s frees itself while a holder with 3 s still reads.

- **Two steps, as for formats:** givers lengthen first, holders shorten first. It needs every process up, and a node that restarts and takes an old map from a lagging manager undoes it.
- **The ask says how long** (chosen). Nobody need agree. What is left is whoever must *assume* promises that it has no record of: a replica or an arbiter that has
  just started, and the manager for a lost witness. They use the longest lease that the cluster has ever had. A replica's own map may be stale, so the view that names it carries that number too.

The longest lease never falls. Letting it would need proof that no process still asks for the old length, which is the agreement that this design avoids.
So a restart waits 3 s for good after a lease of 3 s, and `picket settings` refuses more than 10 s.

**Measured.** The simulator's operator changes the lease amid all the faults. It catches three mutants: a giver that goes by its own lease, which is the old code (seed 116, a stale read),
a short promise that ends a long one (seed 236), and an arbiter that starts from the present lease (seed 692). The replica's start-up wait has only a unit test,
and the longer wait for a lost witness has no check aimed at it.

## Replicas

L2, L5 and V7 count a quorum from `replicas` and `min-replicas` on both sides. A member that still believes in five may do without two promises, while a manager that believes
in three keeps two members with no bar. So at first the command refused to change them.

- **Two steps across the cluster,** as for formats, need every process up, just when an operator may want fewer replicas because some are gone.
- **Keep the largest ever,** as for the lease, is less code. But then a cluster could never go back to surviving on one disk.
- **Both numbers in each view** (chosen). The planner honours the larger of old and new until the new view has opened, as it already did for arbiters. This was feared to touch most of the planner. It took one
  file of 45 lines, since only V2, V7 and C3 need the view's numbers, and repair may go by the settings.

A chain grows first and takes the higher `replicas` afterwards. The other way round, W5 would count it as short for the hours that 400 copies take, and a manager outage would stop every write.
A view that has no sizes means those of the cluster's creation, so nothing changes on the wire until an operator asks. An earlier release would ignore them, hence format 6.

**Measured.** The simulator draws sizes from 1 to 7 amid all the faults, and splits the nodes just as they change. 12,000 such stories passed. It catches five mutants, four of them within 100 seeds. The fifth forgets the old
`min-replicas` before the new view opens, and shows as a stale lease at seed 1700. On five real nodes with 400 chains and 300 MB, on two cores, going from five replicas to two took 7 s, and back to five 16 s.
The story's first failures were its own: it asked for more replicas than it would leave nodes, and held chains of one to promises about clocks and spare members.
