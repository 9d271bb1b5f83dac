# The drills' full claims and their results

[The manual](../docs/design/drills.md) says how to run the drills, and [drills.md](drills.md) has their design.
These results come from several builds.

## Promise, drill and result

| Promise | Drill | What it does, and what must hold | Result |
|---|---|---|---|
| 4, 3 | `moment` | Five outages of ten leases on 400 chains: in a removal, in a join, in the removal of a node that runs on and is sent writes, just before a death, and just after two, with no view issued. Two end with a bare majority. Whole chains give no error, short ones refuse writes with UNAVAILABLE, silent members stop reads of clean keys for at most 2 s, every node serves every chain's small, large and streamed keys, scans and feed (the last two unless a silent tail has left a write in doubt), no view is issued, and writes resume in time. In a sixth, the one node that was told of the new views must pass them on | Passes, with 64 to 254 chains half told. Reads are held for under 0.2 s, and writes resume in 0.8 to 2.3 s |
| 1, 2 | `kill` | One node, two, and one with the leading manager. Other chains give no error | Passes. Writes resume in 1.4 to 2.3 s |
| 2, 3 | `pause` | Past the lease, with reads waiting; around the lease's end; the leader | Passes |
| 3 | `partition` | From all, each way alone, between neighbours, from the managers (nobody is removed), and in two | Passes |
| 1 to 4 | `regions` | Three [regions](../docs/run/regions.md), 80, 160 and 220 ms apart. The leader's is cut off. Then one is killed, and the managers lose their majority too. It measures writes before and after | Passes |
| 1 | `survivor` | Four disks of five destroyed, for each survivor | Passes |
| 2, 3 | `takeover` | The managers are left with one or two members of a chain, while the rest run on. If those keep most witnesses they read, and nobody takes over. Otherwise they read nothing after the takeover, even once witnesses have restarted (L5, L6, V7) | Passes. Two take over from three in 2.1 to 2.2 s |
| 1 | `node-disk` | Empty and old disks. Nothing is served while the only good disk is away (C3) | Passes |
| 3, 4 | `manager-disk` | Empty and old disks. A majority that has forgotten views elects nobody (M3) | Passes |
| 1, 4 | `blackout` | Everything killed at once: at rest, in a repair, and during the recovery | Passes. Writes resume in 1.9 to 3.0 s |
| 1 | `full-disk` | One disk, then all. The node acknowledges nothing more, stops, and says why | Passes |
| 1, 2 | `flipped-bits` | In the log, tables and blobs, while another node copies. The damage is found, and mended in place | Passes |
| 1, 2 | `rot` | Random bits in the blobs, tables and logs of all five nodes at once, running and stopped. Every replica is read to its end, and then one carries all chains alone | Passes |
| | `slow` | A slow disk and a late node are removed, and stay out while they are slow | Passes. Removed in 2.5 to 3.7 s |
| | `stutter` | One node of five is frozen for 1.5 s in every 4, for a minute. Nobody else is removed, no chain has over 12 views, the node stays out, and status names it and the reason | Passes. One view a chain |
| | `lossy` | The same, for a node that loses 15% of its packets | Passes. One view a chain |
| | `cut-link` | The same, for a link between two nodes of seven that stays cut. One end goes, and spares fill its places within 10 s (an aim) | Passes. Whole again in 4.5 s |
| 1, 2 | `clock` | One node's time of day jumps a year ahead and back. It restarts, and is then left alone with its chains. No rental goes early, beyond [the bound](../docs/use/expiry.md#wrong-clocks) | Passes |
| | `overload` | Twice the measured capacity, beside ordinary clients. Nobody gets an error, each connection's writes keep their order, memory is bounded, and no view changes. As an aim, no ordinary request takes 1.5 s | Passes on 12 cores. Under 600 MiB a node |
| | `greedy` | The same, beside each of: saves, writes that miss the cache, a flood of GETs, values of 1 MiB, large hashes, one counter, a set of a million, and clients that stall. Those alone are cut off | Passes. [Old against new](fair-shares.md#measured) |
| 2, 5 | `hot-key` | 50,000 TXNs a minute on one key and then ten times that, under saturating reads: deep, shallow, and mixed with other keys and commands. As an aim, pipelined reads keep 90% of their rate on loopback, and what is behind a hot read waits no longer than it does. A miss counts if it is beyond the noise of six alternating pairs | Keeps every promise at full size, but [misses that aim](hot-keys.md#one-mechanism-in-the-gate), [by this much](speed-history.md#when-fair-shares-were-new). So it passes only with `--no-aims` |
| 6 | `sell-out` | A drop of 100 takes 50,000 TRANSFERs a minute while its chain's head is killed, once with the drop as their home and once with the player. It sells exactly 100, and each claimant has what it was told | Passes |
| 1, 5 | `catch-up` | A copy under load, through the death of its source, its target and the managers | Passes, also at full size: 5 GB in 35 s |
| 1 | `repair` | Two nodes of nine destroyed. Most of the others share the copying, under limits, and the shortest chains go first | Passes |
| 1, 2, 5 | `feed` | Each chain's [feed](../docs/use/feed.md) is followed, and a player on it [erased](../docs/run/erasing.md) again and again, through a storm, a blackout and the loss of every disk in turn. Each member's feed is then read from its start. It has every request once, in order and as its client was told, and no export or reply shows what was erased | Passes |
| 1, 2, 4, 5 | `grow` | The cluster [doubles](../docs/run/growing.md) its nodes and chains and goes back, with no failed request. In between, two managers and a node die amid 32 merges, and nodes are killed amid splits | Passes |
| all | `chaos` | Storms of overlapping faults. Writes resume within 10 s of each | Passes: 303 storms in 30 minutes (`--for 30m --seed 9102`, on `412a030`), resumed within 3.7 s |

With its first four outages, and before reads went on through them, `moment` passed seeds 11001 to 11020 on `ee9a0f9` and 12001 to 12020 on `412a030`, two at a time, at load averages of 60 to 290.
The other figures are from a few runs each, on a 32-core machine that was busy with other work or on two of its cores.
The journal has [the bugs that the drills found](README.md#bugs), and [a verdict](independent-check.md#tests-that-their-authors-changed) on each drill that was changed after it failed.

Once, with the cores about three times overbooked, writes in `moment` (seed 7003) resumed in 4.2 s: within the promise, but not the aim.

## The probes

- **The probes** ([`internal/lab/history`](../internal/lab/history)) keep one account on each chain and record
  all that they send and get. With `PICKET DIRECT` they read from every replica and from former ones, write to
  deposed heads, retry what is in doubt, send some requests twice at once, and repeat old request IDs.
  Amounts are large random numbers, so a balance names the exact set of writes behind it.
  They also have a trader on each chain, which swaps coins for gems with the others, and walks away from half of its transfers.
  On eight chains, two clerks append to a stream with `WATCH` and `EXEC`, through any node. Each line says how many its clerk had seen, so a `WATCH` that missed a write shows.

## How the moment is reached

Members pass a new view on within a millisecond (V3), so a half-told chain does not last by itself.
The drill keeps the managers' messages from every node until the new views are issued. It then lets half of the
nodes hear, and has the others lose whatever these say about the changed chains. It kills two managers of three,
leaves the chains split for a whole lease under load, asks the other half for their views, and lets them hear again.
A chain counts as half told only if one member had the new view before the kill and another lacked it afterwards.

## Cores

CI runs the drills a few at a time, each on cores of its own: 5, or 8 to 12 for `moment`. `overload`, `greedy` and `hot-key` get the whole machine.
In `picket-lab scale`, each node has two threads, and a lower priority than the managers.

## What each drill claims

Every drill checks promises 1, 2, 3, 5 and 6, and the table says what each adds. The load is usually 500 operations a second for each core,
and `--load-of 32` gives that of 32 cores, as in CI. An aim is stricter than its promise, such as 3 s where the promise is 10 s.

| Drill | What it does, and what must hold |
|---|---|
| `moment` | The managers lose their majority while 400 chains change views, and amid moves of heads. Whole chains give no error, short ones refuse writes, reads of clean keys stop for at most 2 s, and writes resume in time (promise 4) |
| `kill` | One node dies with its watcher, as on a dead machine, then two, then one with the leading manager. Other chains give no error |
| `crash` | A node's process is killed while its watcher lives: one, two, and one that starts again at once. Its mates get proof, and writes wait for no lease |
| `pause` | Nodes and the leader are frozen, past the lease and around its end |
| `partition` | A node is partitioned from all, in each direction, from a neighbour or from the managers. The cluster is split in two |
| `regions` | Of three [regions](../docs/run/regions.md), one is partitioned. Then one is killed, and the managers lose their majority |
| `survivor` | Four disks of five are destroyed and declared lost, for each survivor |
| `takeover` | The managers reach only one or two members, while the rest run on. Either the rest keep reading or the few take over, never both |
| `node-disk` | Nodes start on empty and old disks. Nothing is served while the only good disk is away |
| `manager-disk` | Managers start on empty and old disks. A majority that has forgotten views elects nobody |
| `blackout` | Everything is killed at once: at rest, in a repair, and during the recovery |
| `full-disk` | One disk fills, then all. The node acknowledges nothing more, stops, and says why |
| `flipped-bits`, `rot` | Bits flip in logs, tables and blobs, in `rot` on all five nodes at once. The damage is found and repaired |
| `stall` | One disk after another stalls. Its node steps aside, no write fails, and it returns with no copy |
| `late` | A node with a slow disk steps aside, and so does one with a slow link. It reports on one that keeps pausing. The managers lose their majority while a node is aside. Last, it reports on one that is starved of CPU |
| `alike` | All disks stall together, then all are slow, and then all cores are busy. No node steps aside |
| `slow` | A slow disk and a late node are removed, and stay out while they are slow |
| `stutter`, `lossy`, `cut-link` | A node keeps freezing, loses 15% of its packets, or loses one link. It is removed, it stays out, and status says why. No other node is removed, unless [the host stopped it](../docs/design/drills.md#a-noisy-host) |
| `clock` | One node's clock jumps a year ahead and back. No rental ends early, beyond [the bound](../docs/use/expiry.md#wrong-clocks) |
| `overload` | Clients send twice the capacity. Nobody gets an error, writes keep their order, memory is bounded, and no view changes |
| `greedy` | The same holds beside floods, large values and clients that stall. Only the stalled clients are disconnected |
| `hot-key` | One key takes 50,000 TXNs a minute, then ten times that, under saturating reads |
| `sell-out` | A drop of 100 takes 50,000 TRANSFERs a minute while its head is killed. It sells exactly 100 |
| `catch-up` | A copy survives the death of its source, its target and the managers |
| `repair` | Two nodes of nine are destroyed. Most others share the copying, and the shortest chains go first |
| `feed` | Each [feed](../docs/use/feed.md) is followed, and a player [erased](../docs/run/erasing.md), through many faults. The feed has every request once and in order, and no export or reply shows erased data |
| `grow` | The cluster [doubles](../docs/run/growing.md) and shrinks back with no failed request. In between, nodes and managers die amid moves |
| `chaos` | Storms of overlapping faults strike. Writes resume within 10 s of each |

## How each promise is checked

| Promise | Check of the probes' record |
|---|---|
| 1. No lost write | At the end, each replica has the receipt of every acknowledged write |
| 2. Linearizable | Porcupine checks each account. A write that got only `UNAVAILABLE` or `MOVED` has left no receipt |
| 3. Fenced | A running node's view never goes back. Only a node with a lease serves reads, and only the head takes writes. No leading manager forgets a view or issues its number twice. One request in five is checked, between two `PICKET VIEW`s |
| 5. At most once | Each receipt is for its amount exactly once, and every repeat gets the first reply |
| 6. Transfers | Each transfer ends without being sent again, its outcome never changes, and every replica's goods add up |
| [Expiry](../docs/use/expiry.md) | No rental goes over 10 ms early, none comes back, and all that are due go |

A drill also fails if no request tested one of its claims, if a chain had too little traffic or was not audited, if a
reply is undocumented, or if Porcupine gives up. The checker is itself tested on [bad histories](../internal/lab/history/check_test.go),
on [a cluster whose disks are rolled back](../internal/lab/drill/drill_test.go), and on [five broken lease rules](../internal/lab/drill/mutants_test.go).

A broken link silently holds bytes back, and delivers them when it heals. A lossy link stalls as TCP would: for 200 ms, and
twice as long at each repeated loss. Clients reach both sides of a partition.

## Weak spots

- At full size, `hot-key` keeps every promise, but [misses its aim](hot-keys.md#one-mechanism-in-the-gate) that
  pipelined reads keep 90% of their rate. So it passes only with `--no-aims`. CI runs it at a twentieth of that size.
- A killed tail is noticed within about 140 ms under load, and 375 ms otherwise. If the managers have no majority, a key
  that is written 30 times a second is then left unreadable about half the time.
- `overload` and `greedy` need a disk of their own: if it stalls for over a second, writes fail and members are removed.
  A node that gets no CPU for two leases is removed too.

## A thousand nodes

    picket-lab scale --nodes 1000 --chains 16384 --dir /dev/shm

This starts the nodes in three zones, and measures their start, their cost at rest and the status. It then kills a node,
plays `moment`, and kills a zone, and prints how soon writes resume after each. The victims' chains and one in 128 of the
others have probes. It needs Linux, 32 cores and 80 GB, and CI does not run it. [The journal](thousand-nodes.md) has the results.
