# The brief at its real size

One run of `950e8265` on 485 small virtual machines, with 30 million players, saves of real size, the whole peak and its faults. Figures are measured unless marked (reasoned).

**No answer was wrong, but the run missed much.** It held three quarters of the data, and was no quicker than `e1856781`'s. Replacing the nodes that had stepped aside filled disks, so that three cells refused writes.
A dead machine held its writes for 14 s. The managers lost their majority with 489 chains part-way, but none of those had members in different views.

## The question, written before the run

[The last large run](where-time-goes.md) held three quarters of the brief's data, was of `e1856781`, and met no fault. The faults have only been met with
[small saves](forty-million.md) or [few players](twenty-one-machines.md). One machine holds a fiftieth of the data, so only many can show:

1. **With 40 million players and saves of real size, where does the time go now,** beside `e1856781` and the bare machines? Do the new commit and stepping aside help among hundreds of noisy machines?
2. **Does every answer stay right at that size and at the peak,** through the hot key, a dead machine, the managers' majority lost amid its repair, and a sick disk? What does each cost the clients?

Five copies are 10 TB, and a machine has about 25 GB of disk. So the smallest cluster that holds them, with room for a repair, has over 500 nodes. If fewer are to be had, those are filled.
One machine is looked at first, for its disk and its firewall. The whole script then runs on processes, and on three cells that are just as full.

## What was run

**The 2 TB have still not been run.** We asked for 641 machines, and more than 500 were refused. So the layout, data and flags are [those of `e1856781`'s run](where-time-goes.md#what-was-run):
444 nodes of two cores in 37 cells, 4,096 chains, 225 million keys and 1.49 TB in five copies, with 16.8 GB on each node. [bench-reference.md](bench-reference.md#where-the-time-goes) has the steps.

- All 37 cells ran the peak, of 625,000 operations a second, for 340 s. The first 120 s had no fault made, and are the table's. The earlier run lacked its slowest cell, which flattered it.
- The managers had no majority while the players were loaded, on purpose, so no node could step aside then.
- One more machine asked for the whole status every 2 s, and ran the hot key and the recording clients.
- Packets went through a tunnel on the machines' own cores, and the hosts were shared. **They were slower than last time,** so small differences between the builds mean nothing.
- A few mends came after this commit. `cfd13ba6` is the one that bears on these figures: it lets an idle node that had been starved return.

## The table

`e1856781`'s figures are in brackets.

| | Start | Load | Peak | Check |
|---|---|---|---|---|
| **Took** | 5.1 s (7.9) | 1,122 s (762) | A read 3.15 ms (2.65), a write 11.6 (10.5) | 345 s (188) |
| **The limit,** counted [as before](where-time-goes.md#the-table) | About 2 s (reasoned) | 105 s (89), at a bare 160 MB/s | 2.7 and 6.2 ms (2.2 and 5.2) | 21 s for the nodes (18). Not known for a generator, which took in more than in its bare test |
| Times the limit | 2.6 (4) | 11 (8.6); 5.0 for the median cell (4.4) | 1.2 and 1.9 (1.2 and 2.0) | 16 (10) |
| **Half had finished** | 3.1 s (6.6) | 530 s (394) | All end together. The median cell's p99: 16 ms for reads, 60 for writes (13, 46) | 195 s (157) |
| **90% had** | 5.1 s (7.6) | 713 s (600) | At 90% of the cells: 36 and 185 ms (37, 117) | 230 s (181) |
| **All had** | 5.1 s (7.9) | 1,122 s (762) | The worst cells: 82 and 228 ms (116, 231) | 345 s (188) |
| **Reads:** slowest 1%; worst | | | **27**; 410 ms (34; 925) | Not timed |
| **Writes** | | Not timed | **120**; 610 ms (80; 939) | |
| A bare echo from a generator: typical; slowest 1% | 4.1; 13 ms, before the start | 3.2; 56 ms (2.4; 28) | 2.7; **31** ms (2.2; 26) | 17; 133 ms |
| A bare echo between nodes | 3.5; 15 ms | 2.8; 34 ms | 1.9; 19 ms (1.7; 13) | 2.2; 24 ms |
| A bare sync: typical; slowest 1%; worst | 0.7; 4.4; 23 ms | 0.8; 12; 183 ms | 0.6; 9; 227 ms (0.5; 5.4; 847) | 0.7; 11; 308 ms |
| **The nodes' cores, until 90% had finished** | | | | |
| **Computing** | 3% | **16%** (18): the store 6, replication 4, Pebble 4 | **10%** (10): the store and Pebble 3.4, waking 2.7, requests 2.2, replication 1.2 | **10%** (9) |
| **Sending** | 1% | **12%** (12): the tunnel 10 | **13%** (11): the tunnel 10 | **8%** (7) |
| **On disk** | 0% | **7%** (6) | **7%** (6): the log 3.1, idle 2.7 | **6%** (5) |
| **Waiting** | **94%** | **49%** (51) | **60%** (65) | **70%** (75) |
| For the host, which took the core | 2% | 6% (6) | 7% (6) | 6% (5) |
| For its cell or its clients | 78% | 22% (19) | 53% (59) | 54% |
| Finished, and for other cells | 14% | 20% (27) | | 10% |
| The kernel's threads and other programs | 2% | 15% | 10% | 7% |
| Taken by the host from the worst machine | | 60% (53) | 60% (64) | 61% (59) |
| **CPU** of Picket alone | | 20 s for each GB that a node stores (16) | **244 µs an operation** (201), 136 of it in the kernel, and 140 more in the tunnel. That includes the copies below | |
| **Why the last were last** | Not looked into | **A slower machine.** A cell's time goes with its slowest bare sync (r = 0.93) and its worst stolen time (0.87). The last had a node that lost 60% | Reads: **a slower generator** (0.73). Writes: **a slower node** (0.86 with its syncs, 0.79 with its stolen time) | **Repairs.** The last two cells were copying replicas onto full disks. The last first had to wait for room for its open writes (reasoned) |

**All 111 ledgers were correct:** 212 million operations, and then every byte of 30 million players. No request failed in the calm 120 s.

**Stepping aside was never idle.** From 9 to 13 nodes were aside throughout the calm, and there were 62 steps aside in all. Of those, 41 were starved of CPU, 11 slow to answer, 7 had a slow or stalled disk, and 3 had their cores stolen.
Yet each of the five cells with the slowest writes had such a node, and their p99 was 183 to 228 ms. We did not find why the writes stayed slow. Of 167 seconds in which a cell had a request of over 250 ms, a bare probe explains one.

### The traffic between zones

The median node took in 0.71 MB/s, so all took about 314. The generators sent 101 of that, which leaves 213 between nodes. A head sends to four members, of which four in five are in another zone.
With two thirds of the clients' 55 MB/s of writes, about **0.21 GB/s** cross zones (reasoned), where [the last sizing](scaling.md#the-sizing) had 0.17. The monthly cost uses that.

## The faults

| Second | Fault | What clients saw | Half, 90% and all; the last |
|--:|---|---|---|
| 120 | **The hot key,** twice, at 49,100 writes a minute, with its five members saturated by readers | Every read was current. It kept **57 and 75%** of its read rate, or 368,000 and 526,000 a second. Its writes had a p99 of 48 ms | |
| 175 | **A dead machine:** its packets were dropped, and its node killed. An operator declared it lost at 190 | **Its chains' writes waited up to 14 s,** against 1.0 in the rehearsal. 846 reads failed. While its replicas were copied, the cell's p99 was 71 ms for reads and 165 for writes | Its 46 chains were whole 49, 92 and 128 s after the death. The next fault fell in that time, and took another node of the cell |
| 202 | **The moment.** One manager was killed, and three machines were cut off from all but the clients. The leader was killed as it logged 92 removals | For 20 s, **489 chains refused writes,** in ten cells. 53,000 reads failed, or 0.4%, all in the two cells that had lost a member | A manager restarted at 222, and one led 0.7 s later. **Every cell's last refusal for want of a member came within 2 s** |
| 281 | **A sick disk,** held to 200 operations a second for 30 s | No request failed. The cell's writes had a p99 of 143 ms, against 51 before, and the worst took 342 | It was aside within 1.5 s. It came back 1.8 s later, still sick, and left again after 1.1 s |

- **The moment was milder than the brief's in one way.** The leader died before any node had heard of the 92 views, so **no chain had members in different views.** They were committed or not, as the next leader would find.
  The two members that were cut off held no lease. The third had already stepped aside. In the rehearsal, on `eba6c2f8`, 65 chains did have two views, and 9 had two heads. No old view had a lease there.
- **It was harsher in another.** 397 chains already lacked a member, and 36 were being copied. About 350 of them lacked it only because a node had stepped aside. So **stepping aside makes an outage of the managers several times as wide.**
- **The death was slow because the leader was.** From about second 170 to 195 it decided only every 2.5 s, and mostly did not answer `picket status`. It quarantined the node after 3.5 s, and issued the views after 11.
  It was using 0.7 of its two cores. It was then moving replicas off full disks, and [its search for room](#the-leaders-search-for-room) is the likely cause. Our own asking for the status may have added to it.
- The generators dropped 149,000 writes unsent, two thirds of them in the cell below.

### The recording clients' verdict: failed

They ran from second 160 on all 4,096 chains, and made 638,000 requests. **No write was lost or doubled, every key was linearizable, no replica acted on an old view, and every transfer ended once.**
Two claims failed: 11,523 attempts were refused for want of disk, and so 34 chains served too few writes to count as tested.

### Full disks, with no fault made

Each disk had about 3.5 GB to spare above its reserve, and a dead node's repair needs 1.5. But two nodes of one cell stepped aside together. The chains that had lost both were repaired at once, and the managers then moved replicas about.
**From second 120 to the end, that cell answered `NOSPACE` to much of its writes,** and one waited 80 s. The dead machine's cell did so from second 294, and a third from 316. Later, nodes that had been aside for five minutes were replaced too.

In all, one dead machine and 62 steps aside led to **2,433 copies, of which about 1,900 only moved a replica.** Four minutes after the peak, 25 disks were nearly full, and the copying went on to the end.
A replica that leaves a node leaves its saves there as garbage until a sweep, and the managers count that as room (reasoned). These disks were 76% full of live data, which the [sizing](../docs/run/scaling.md) avoids.

### The leader's search for room

`BenchmarkFullDisks` has the planner alone, with the same nodes, chains and fullness, three cells nearly full and one node with much room. **A round took 980 ms of CPU,** 94% of it in looking for better places for replicas.
Every disk over 70% full counts as filling, so the planner tried every node for nearly every replica. Yet such a replica may leave its cell only if its disk is also fuller than the others.
It now asks that first, and **the round takes 96 ms.** In a later round, with the roomy node's window full, the gain was only from 100 to 60 ms.

No decision changes. Both builds made the same 9,000 changes in 158 rounds of two such histories, and chose the same node in every search of the package's tests.
That this caused the run's 2.5 s is reasoned: the leader was not profiled, and the run was not repeated.

## What failed before the run

| | What happened | What we did |
|---|---|---|
| On processes | The leader was killed 4 s late, since the script misread its log | Mended the script |
| Three cells of `eba6c2f8`, 5% fuller | That build's loading left over 1 GB of garbage on each node, so the repair alone filled disks. 440 moves followed, 20 of them in one chain, and a cell refused writes for seven minutes. Its ledgers never finished; the other six were correct. **The record failed:** `NOSPACE`, too few writes, and 60 transfers still pending with their coins held | Ran a later build, less full. That was not enough |
| Three cells of `82d3a46f` | One cell loaded at half the others' speed, behind two slow machines. We let the managers resume before it had finished, and they moved chains to it. So its faults were never run | Resumed them only once every part had loaded |
| Leaving out slow machines | A test of 8 s did not single out those two | Left none out |

The machines were held for 748 core-hours: 56 for rehearsals, 87 for starting, and 605 for the run. About 120 of those went in waiting for the last three cells to load.

## What stands in the way

1. **Repairs and balancing fill disks that had room.** A copy that repairs nothing should go only where there is real room, and a full disk should not cause more copies. 1,900 moves for 46 lost replicas is the measure.
2. **The leader can take seconds to decide.** One failover took 11 s, where the aim is 1.5. [One cause](#the-leaders-search-for-room) has since been removed, but no large cluster has confirmed it.
3. **Stepping aside did not shorten the tail here,** and it costs copies, and writes during an outage. The writes' p99 is 19 times their limit.
4. **A lightly loaded node is no cheaper.** It still makes 0.9 writes to its disk and handles four packets for each operation. The same work takes 20 µs on [21 nodes](twenty-one-machines.md), so run few large ones.
5. **These machines cannot show the rest.** Their bare echo misses the reads' limit six times over, and 500 of them cannot hold 2 TB. That needs about 21 machines with large disks and cores of their own.

The [whole report](real-size/report.txt) is kept, with a row for [each node](real-size/nodes.csv) and [each second](real-size/seconds.csv).
