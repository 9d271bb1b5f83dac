# When a chain has gone on without a disk, and the disk returns (C5, M4, M5)

## The decision

A rebuild names the chains that may lose writes, and does nothing until the operator names them back. Whenever a chain restarts without one of its disks, the map
records the gap. A copy that returns with a committed entry in that gap keeps itself, and its chain takes no writes until an operator gives one history up.
The managers' alarm stops the writes of every chain.

## The problem

**Measured on `622ca45`.** Stop n1 and n2, write a key, kill everything, and rebuild with the other three in `--lost`. The command said "ready", and the old value was served.
When the three came back, they were copied over as any stale node is, and status said that all was well. `test/histories_test.go` plays it.

## Who notices (all reasoned)

| Option | Verdict |
|---|---|
| The manager compares the log that a returning node reports | Too late: the node drops its copy on the first map that says the chain is whole, before it has reported |
| The learner compares its log with its source's | Sources keep only recent entries, so a copy that is merely old looks the same |
| Each chain's state lists the first entry of every view | Exact, but it changes the entries and the snapshots for an event that should never happen |
| **The map says where the chain restarted from, and the copy checks itself** | Chosen. It costs nothing in a cluster that never did without a disk |

## What counts as a lost write

Any entry beyond the chosen log would be simplest. But after a power cut a head often has entries that nobody else got, and its return would halt a chain that lost nothing.
The simulator shows it: with that rule as a mutant, a chain is halted for no loss. So only entries that are known to have committed count. A restarted node has forgotten its commit point,
but it knows what it has applied, and a head logs nothing after its marker until the marker has committed. A copy that went on in a later view therefore always shows it.
One that is ahead only within the same view may not, and the promises say so. A copy with [nothing but markers](bugs/wal_marker_halts.md) beyond the chosen log has lost no write, and halts nothing.

## Which chains may lose writes

I expected to name a few. But one survivor may carry a chain on, and the nodes keep no views on disk, so any absent node might have been that survivor of any chain.
Only a head that holds its lease now proves otherwise. After a blackout the honest answer is therefore every chain. For the same reason, the best mend was to make the rebuild
needless: [managers that wait keep their views](manager-memory.md#when-the-guard-did-more-harm-than-good).

## Why the alarm halts every chain

Managers that have forgotten cannot say which chains they have forked: view numbers have been used twice, and the true side may be down. Halting only chains that are seen to serve
twice would let the false history grow while the true one is away. The price is that a lone manager on an old disk stops all writes until the rebuild, where before whole chains went on.
Reads go on in both kinds of halt, so that an operator can look at what is there.

## What it does not do

It does not merge histories, or export the one that is given up. After managers have forked, positions no longer tell two logs apart, so a rebuild keeps the higher and
asks for consent to every chain with holders on both sides, even where the managers had issued no view.
