# Where the time goes

One run of `e1856781` on 484 small virtual machines, with 30 million players, saves of real size and 97% of the peak.
Figures are measured unless marked (reasoned).

**The machines mostly waited, and one slow machine set the pace for its whole cell.** A typical read was near the
network's limit, and a typical write took twice its own. An operation cost 201 µs of CPU, since hardly any two shared a
packet or a sync. Neither latency limit was kept, and a bare echo did not keep the reads' either. No answer was wrong.

## The question, written before the run

Every run so far has had its data in memory, or nearly: at most 40 GB, a fiftieth of the brief's 2 TB. One machine of 32 cores cannot hold more, so two things are left
that only many machines can show.

1. **With all 40 million players and saves of real size, where does the time go?** Five copies are 10 TB. Most saves must then come from a disk, and most players are idle to
   any cache. How far are starting, loading, the peak and reading everything back from what the same machines can do bare?
2. **What makes the last machines last,** when there are hundreds of them, and every write waits for five?

The machines to be had hold about 24 GB each. Less a node's reserve, log and feed, that leaves about 19 GB, so the smallest cluster that holds the data with a tenth to spare
has 600 nodes: 50 cells of twelve, with one core each, and a generator for each cell. Two cells are tried first, just as full.

## What was run

**It is three quarters of the brief's data, not all of it.** We asked for 588 machines, and at most 500 were to be had.
Those would hold 33 million players. [Two false starts](#what-failed) then left time for only 30 million.

| | |
|---|---|
| Data | 30 million players, 225 million keys, 1.49 TB in five copies, on 4,096 chains |
| Nodes | 444 of two cores and 8 GiB, in 37 cells and three zones. Each had 16.8 GB of live data in a folder of 18.1, and 3.5 GB of page cache |
| Their flags | `--cache 1536MiB --feed-size 256MiB --write-window 8MiB` |
| The others | Three managers of two cores. For each cell a generator of four, with one part for each zone |
| The load | `--own-cell --read-from near --hot-shift 10s --tick 500us --timeout 10s`, at 625,000 a second for 120 s |

- **The slowest cell missed the peak.** It finished loading 22 s after the warm-up had begun. So the peak and the check
  are of 36 cells, 29.2 million players and 604,600 operations a second, and their tails are somewhat flattered.
- **The managers had no majority while the players were loaded,** [on purpose](#what-failed). They had one from 15 s
  before the warm-up.
- Packets went through a tunnel in user space, which used the machines' own cores. The hosts were shared, and the
  machines' speeds differed by two times and more.
- Every wallet and inventory was in a node's cache, against our guess above. Only saves came from the disks, and those
  answered in 0.11 ms, so the hosts' memory probably held many of them (reasoned).

## The table

| | Start | Load | Peak | Check |
|---|---|---|---|---|
| **Took** | 7.9 s | 762 s | A read 2.65 ms, a write 10.5 ms | 188 s |
| **The limit** | About 2 s (reasoned) | 89 s | 2.2 and 5.2 ms | 18 s for the nodes; about 165 s for a generator |
| How it was counted | 443 nodes had reported to a leader after 2.1 s. Making the chains needs only a few round trips more | A node takes in 16.8 GB and passes most of it on. Bare, the median machine does both at 188 MB/s, and writes at 319 | A read is a bare echo from a generator. A write adds three one-way hops between nodes, of 0.83 ms, and a bare sync | A node sends 3.4 GB, at 188 MB/s. A generator takes in its cell's 40 GB, at a bare 244 MB/s |
| Times the limit | 4 | 8.6; 4.4 for the median cell | 1.2 and 2.0 | 10; 1.1 by the generators |
| **Half had finished** | 6.6 s | 394 s | All end together. The median cell's p99: 13 ms for reads, 46 for writes | 157 s |
| **90% had** | 7.6 s | 600 s | At 90% of the cells: 37 and 117 ms | 181 s |
| **All had** | 7.9 s | 762 s | The worst cells: 116 and 231 ms | 188 s |
| **Reads:** typical; slowest 1%; worst | | | 2.65; **34**; 925 ms | Not timed |
| **Writes** | | Not timed | 10.5; **80**; 939 ms | |
| A bare echo from a generator: typical; slowest 1% | 2.3; 15 ms, before the start | 2.4; 28 ms | 2.2; **26** ms | 14; 40 ms |
| A bare echo between nodes | 2.1; 32 ms | 2.5; 39 ms | 1.7; 13 ms | 1.9; 17 ms |
| A bare sync: typical; slowest 1%; worst | 0.5; 3.8; 22 ms | 0.65; 11; 2,804 ms | 0.48; 5.4; 847 ms | 0.49; 13; 2,458 ms |
| **The nodes' cores, until 90% had finished** | | | | Its first 74 s |
| **Computing** | 2% | **18%:** the store 7, replication 4, Pebble 3, waking 2 | **10%:** polling and waking 4, the store 2.5, requests 1.4, replication 1 | **9%:** waking 3, requests 3, the store 3 |
| **Sending** | 1% | **12%:** the tunnel 10.6 | **11%:** the tunnel 9.8 | **7%:** the tunnel 6.3 |
| **On disk,** in calls on files or idle for one | 0% | **6%:** blob files 1.6, the log 1.4, idle 1.3 | **6%:** the log 2.8, idle 2.3 | **5%:** blob files 3.6, idle 1 |
| **Waiting** | **95%** | **51%** | **65%** | **75%** |
| For the host, which took the core | 2% | 6% | 6% | 5% |
| For its cell or its clients | 83%: for the last node | 19%: for the cell's slowest member | 59%: for requests | 69%: for the generator |
| Finished, and for other cells | 9% | **27%** | | |
| The kernel's threads and other programs | 2% | 13% | 9% | 4% |
| Taken by the host from the worst machine | | 53% | 64% | 59% |
| **CPU** of Picket alone | | 16 s for each GB that a node stores | **201 µs an operation,** 108 of it in the kernel, and 138 more in the tunnel. The limit is [1.7 µs in large batches, and 17 without](#the-limit-of-the-design) | |
| **Why the last were last** | **Waiting for others:** `init` waits for every node, and our own bare test held up the slowest machine for 3.7 s | **A slower machine.** The five last cells each had one or two that were idle for at most 12% of the time, and the hosts took 12 to 53% of those. The cells had equal data, and were idle for a third of the time or more | Reads: **a slower generator.** The hosts took 28 to 62% from those of the five worst cells. Writes: **a slower node,** whose cores were taken or whose disk stalled | **A slower generator:** the hosts took 11 to 26% from those of the five last cells, against 6% |

The shares are the kernel's counters on every machine, read every 2 s. Picket's own time is divided by its profiles, of
which 281, 82 and 48 fell in the last three phases; at most 60 of each were used. What an idle core waited for is read
from the comparison of cells below, and was not traced for single requests.

All 108 ledgers were correct: 72.6 million operations at the peak, with no error, and then every byte of 29.2 million
players. The cell that missed the peak was not read back.

### The last, more closely

- **Loading.** Over the 37 cells, the time goes with the nodes' mean idleness (r = 0.98): the slower a cell, the less its
  machines did. It also goes with the share that was taken from its worst machine (0.74), and not with its data (-0.08).
  Each node is in 46 of its cell's 111 chains, so the open writes soon all wait for the slowest. In the second-last
  cell that machine had streamed a bare 13 MB/s, where the median had 188.
- **Reads.** A cell's p99 goes with the share taken from its generator (0.86). The nodes answered 98.2% of reads within
  2.5 ms of reading them, and 99.2% within 5. One read in a thousand asked the tail. So the reads' tail is mostly the
  network's and the generators', whose own lag had a p99 of 5 ms.
- **Writes.** The nodes answered 74% within 10 ms, and 94% within 25. A cell's p99 goes with its worst node's stolen time
  (0.57) and its worst disk's bare sync (0.57). Of 4,320 seconds in a cell, 73 had a request of over 250 ms. In 29 of
  them a bare sync there took over 125 ms, and in 6 a bare echo did. The other 38 are unexplained; the probes ran only two
  and five times a second. Picket took no member out during the peak.

### What an operation cost at the peak

A node had about 1,400 operations a second, and logged about 280 entries. For each operation its machine handled 3.7
packets, and made 0.95 writes to its disk: nearly five for each entry. The disks took 3.4 KB an operation, about 13 times
the entries' own bytes, since each small write fills whole pages (reasoned). They made 1.5 reads for each save that was
read. Polling, sleeping and waking were 28% of Picket's CPU, and the log's calls 20%.
In this entry, polling and waking include the event loop's calls on sockets, which the rig [has since told apart](twenty-one-machines.md#where-the-new-builds-time-goes).

### A stalled disk makes a node silent

Reading everything back was harder on the disks than the peak. In its first 74 s, **15 nodes were quarantined, 22 times in
all, as "silent or cut off".** In that time a bare sync took 0.6 to 2.5 s on every one of them, while the slowest bare echo took
at most 56 ms. So the machines and their links were up, and the nodes stopped answering their peers while their disks
stalled (reasoned), though no client was writing. We did not find which call blocks. The reads went to other members, and none failed
for good.

## What failed

| | What happened | What we did |
|---|---|---|
| Machines of one core | A node loaded 15 MB/s with the defaults, 14 with a write window of 4 MiB, 16 with `GOMAXPROCS=4` too, and 20 with a window of 16 MiB. With two cores and 4 MiB it loaded **52.** At the peak, writes took 33 ms against 12.5 | Two cores, which cost less in all |
| An even number of parts | Players have four or five saves in turn, so every other cell got a quarter more data | An odd number of cells. `picket bench` still does this |
| **Balancing while the cells load** | The managers even out the cells' disks to 1.5 points. So they move chains to whichever cell is behind, which is often the slowest, and whose own players are still to come. Two unequal cells moved 187 replicas, and the garbage and the copies filled two disks | |
| The same with `--copy-rate 1MiB` | The copies' sources kept 4 GiB of log in place of one | Two of the three managers are paused while the players load. Whole chains go on without them, and did so when a node was stopped for 4 s |
| **The first false start** | Our script paused only one manager. The moves began after 30 s, and 93 replicas had moved 5 s later. Some nodes were then due 52 replicas, where 50 fit | Began again |
| **The second false start** | With 33 million players, 18 nodes filled their disks, and refused writes as they should. `--own-cell` had tried the suffixes 0, 1, 2 and so on until a tag fell in the cell. A slot is a CRC, which is linear, so some slots won far more often. One node had 11% over its share | The suffix is now random. The nodes' folders then lay between 17.8 and 18.6 GB. Earlier runs with `--own-cell` or `--own-chains` were open to this skew |
| The slowest cell | We set the peak's time when it had 0.1 GB left, and those took it 40 s. The managers had just come back, and were reordering chains and moving one | `peak` now fails on a generator that has not loaded |
| Loading, at the nodes | They answered `INDOUBT` 379,000 times, and `UNAVAILABLE` 92,000 times in the load and the check together. The generators sent those again | Not looked into |

The machines were held for 693 core-hours: 36 for rehearsals, 107 for starting them, 223 for the false starts, and 327
for the run. The rehearsals had only two cells, where a tag needs few tries, and showed no skew.

## Three smaller measurements of the same build

### The peak on 21 machines

Twenty-one shared machines of six cores held 800,000 players on 400 chains, under the whole peak for 660 s. Loading took
at most 146 s. All nine ledgers were correct, for 412 million operations. These are the first 200 s, with no fault made.

| ms | Typical | Slowest 1% | Worst |
|---|--:|--:|--:|
| A bare echo | 3.9 | 24 | 262 |
| A bare sync | 0.6 | 12 | 2,307 |
| A read, in the median second | 5.6 | 70 | 2,130 |
| A write, whose limit was about 11 (reasoned) | 48 | 195 | 13,763 |

The nodes used 15% of their cores, or 30 µs an operation. The hosts took one core from the median machine, and 3.8 from
the worst. Every wait of over a second came with a stall of one disk. Picket removed one such node after 12 s, and did
nothing about another. Each node was in 95 chains, so one slow machine held a quarter of all writes.

A disk that was held to 800 operations a second, and 40 ms added to one node's packets, were lost in that noise, and
Picket acted on neither. When a machine was destroyed, the worst write took 1.3 s and 2,787 reads failed. The managers
waited 61 s for it, and had made its 95 copies 54 s later.

### Single requests, followed through five nodes

On one machine of 32 cores and one disk, with 100,000 players, throw-away instrumentation followed one write in 16 and one
read in 61 for 428 s of the peak. The p99 was 5.8 ms for reads and 379 for writes, at 17 µs an operation.

| A write's ms | Typical | Around the p99 |
|---|--:|--:|
| Sent, and not yet read by the head | 0.9 | **199** |
| Waiting for its turn there | 0.1 | 19 |
| Four hops | 1.7 | 2.2 |
| The log's writer is in an earlier commit | 1.5 | **61** |
| The writer sleeps until its round | **3.1** | 1.0 |
| Making and writing the frame, and the first sync | 1.7 | **45** |
| The note, and the second sync | 0.9 | 11 |
| The marks' way to the tail, and the commit's way back | 2.3 | 5.9 |
| The generator's lag, earlier replies, and the reply | 1.8 | 6.1 |
| In all | 13.9 | 351 |

- **The disk was the cause.** Five nodes wrote 444 MB/s to it, 2.85 bytes for each byte of entries. A bare sync took over
  10 ms in 214 of the 230 bad seconds, and in 2 of the 198 good ones. The same bytes with no Picket missed the limit in 101
  seconds of 110. With only the logs on the disk, or only one node, the write p99 was 19 ms.
- **Picket stretches the stalls.** The head stops reading writes, probably because its window is full. And the log
  sometimes waits for the tables to be flushed before it gets its next segment, for up to 1.3 s.
- **No switch helped:** not dropping the second sync, the feed or the window. With no rounds, in memory, a write took 8 ms
  less, for a fifth fewer operations in a CPU second.
- **A read** took 1.5 ms, and 5.5 around the p99. Of those, 1.9 passed before the node read it, and 1.1 waiting for the
  tail. Only 4% of such reads were dirty, but 62% waited behind one that was.

### The limit of the design

A throw-away prototype of 2,500 lines, with no failover, took turns with Picket on 32 quiet cores, under the same
generator and with real syncs. One thread owns each of its nodes, and takes a turn every 2 ms. A head sends each batch
straight to all members, which tell each other first that it is synced, and then that its keys are marked.

| µs of CPU an operation, in each run | The prototype | Picket |
|---|---|---|
| The peak, with small saves | 1.99, 1.72, 1.71 | 13.0, 13.4, 14.2 |
| The same, with Picket's choices switched on | 5.15, 4.79, 5.06 | |
| The peak, with real saves | 2.58, 2.53, 2.44 | 14.7, 17.5, 18.1 |
| Two reads to a write | 5.66, 5.92, 5.42 | 44.2, 47.0, 51.2 |
| 1,000 connections with one request each | 18.1, 16.7, 15.3 | 44.7, 42.7, 41.1 |

So design and code share the gap about equally. By themselves, 400 chains in place of five streams cost 1.14 times, the
second sync 1.04, sleeping through Go's scheduler 1.24, three workers with locks 1.24, and not prefetching 1.28. With no
beat at all it took 6.7 µs, and asking the tail as Picket does, 3.5. Waiting for a commit in place of asking gave a read
p99 of 11 ms on Picket's chain, and a commit in one step gave 33 when a disk stalled; in two steps it stayed near 4.
What the prototype leaves out would add about 1.1 µs (reasoned), so about 3.1 looks within reach.

## What the table says to change (reasoned)

1. **Put a slow member aside, quickly.** The machines wait, so it is coordination that has to change. In both runs on many
   machines the tail of the writes was one machine's, and here that also doubled the loading. A member whose cores or
   disk stall for 100 ms stays in all its chains today.
2. **Shorten a write's path.** It takes 10.5 ms where three hops and a sync need 5.2. The chain's five hops and two syncs
   would make 7.3, and the rounds probably most of the rest. Send from the head to all, and commit in two steps.
3. **Keep the disk off the thread that answers peers,** and find the call that silenced 15 nodes. Never let the log wait for
   the tables either.
4. **Make a lightly loaded node cheap.** The same build takes 13 to 17 µs an operation on five nodes, 30 on 21, and 201 on
   432. Here half of that is waking and the log's calls, which beats shared by all nodes would spread over more work. The
   rest of the remedy is to run few large nodes.
5. **Do not balance by a fullness that is changing fast.** Moving chains to a cell because it fills more slowly gives
   the slowest machines more to do. A large import would meet this too.
6. **Write a save once.** Loading wrote 2.5 bytes for each one stored, and on one shared disk the bytes alone broke the limit.

These machines cannot show the read limit of 5 ms, since their bare echo misses it. The check measures the generators, and
needs several machines for each cell before it says anything about the nodes.

## Doing it again

[bench-reference.md](bench-reference.md#where-the-time-goes) has the steps, with this run's flags. The generator was
built from the commit "Spread a part's players evenly over its cell". Allow 25 GB of disk for every 75,000 players, and
one machine more for every twelve: 40 million need 45 cells and 588 machines. Set the peak's time only once every part has
loaded, and pack the nodes' records after the check has ended, which we had no time to wait for.

The run's [whole report](where-time-goes/report.txt) is kept, with a row for [each node](where-time-goes/nodes.csv) and
[each second of the peak](where-time-goes/seconds.csv).
