# The new commit and stepping aside, on 21 machines

`1d467971` ("new", at format 11) took turns with `e1856781` ("old") on the same machines. Figures are measured unless marked (reasoned).

**Nothing was halved.** An operation costs a tenth less CPU. The typical write is a fifth shorter in two pairs of three, and reads are no quicker.
The tails belong to the machines whose hosts take their cores, and stepping aside hardly catches those. It does catch a slow disk in 0.2 s, and a crash costs a quarter of what it did.
It also flaps, and can hold up reads for 2 s. No answer was wrong.

## The question, written before the run

[The commit](commit-and-aside.md), [the schedule](schedule.md) and [stepping aside](stepping-aside.md) have only run on one machine. There all nodes share a clock, a disk and
their cores, a hop takes microseconds, and a node is only slow if a drill makes it so. On [21 machines](where-time-goes.md#the-peak-on-21-machines), `e1856781` took 30 µs an operation and 48 ms a write,
and one machine's stalls held writes for 13.7 s. Only separate machines can show:

1. Is the CPU for an operation halved, and the typical write?
2. Are both p99s halved, and does any write take over 1.5 s?
3. Do nodes step aside among real noisy machines? How often, and rightly? Does it help, or flap?

The aims are stated for 21 nodes, so that is the smallest cluster that answers. The machines differ from day to day, so both builds take turns on the same ones, three times each.
The last pair also meets a capped disk, a slow link and a killed process.

## What was run

21 virtual machines of six cores had a node each, in three zones, with `--cache 2GiB --feed-size 512MiB` and 400 chains, which made two cells. Three of two cores had the managers.
Nine of four cores each ran one part of the new build's `picket bench --players 200000 --rate 625000 --hot-shift 10s --warmup 10s --read-from near`, with saves of real size.
Each run had a new cluster, and each pair one seed. `bench/many` kept the record, with ten bare echoes and ten bare syncs a second on every machine. The machines were held for 58 core-hours.

- **It is a quarter of the earlier run's players, for 90 s in place of 200.** A node had 2.5 GB, all of it in memory, and Pebble had little to compact. So compare the builds with each other, and not with that run.
- **No disk stalled by itself.** The slowest bare sync took 91 ms, against 2,307 then. So these runs do not show what either build does with such a stall.
- Packets went through a tunnel in user space, which cost the nodes' machines 15 to 16 µs more for each operation. The hosts were shared, and took other cores in each run. The zones had no delay between them.

## Every run, with no fault made

These are all six, in their order. The third pair went on into [the faults](#with-faults). All 54 ledgers were correct, for 494 million operations, and these seconds had no error.

| | Old | New | Old | New | Old | New |
|---|--:|--:|--:|--:|--:|--:|
| **The nodes' CPU for an operation, µs** | 22.1 | 19.2 | 21.7 | 20.3 | 22.1 | 19.8 |
| Of that in the kernel | 10.8 | 9.7 | 10.4 | 10.4 | 10.8 | 9.9 |
| **A write in the median second, ms:** typical | 23.7 | 18.9 | 24.2 | 24.8 | 25.7 | 19.4 |
| Its p99 | 84 | 63 | 69 | **122** | 97 | 53 |
| The worst write | 446 | 212 | 440 | 485 | 342 | 446 |
| **A read in the median second, ms:** typical | 3.1 | 3.6 | 3.6 | 3.6 | 3.4 | 3.7 |
| Its p99 | 42 | 38 | 43 | 52 | 40 | 33 |
| The worst read | 713 | 365 | 422 | **2,294** | 506 | 346 |
| Reads that were turned away as dirty or not local, % | 3.8 | 2.6 | 3.7 | 3.8 | 3.7 | 2.4 |
| Bytes to the disks for an operation | 614 | **871** | 615 | **878** | 608 | **875** |
| Claims of lateness; steps aside | | 3; 0 | | 9; 5 | | 0; 0 |
| A bare echo from a generator, ms: typical; p99 | 2.5; 29 | 2.4; 26 | 2.6; 31 | 2.4; 32 | 2.3; 17 | 2.5; 23 |
| A bare echo between nodes | 2.4; 25 | 2.2; 20 | 2.3; 25 | 2.7; 45 | 2.4; 33 | 2.2; 15 |
| A bare sync: typical; p99; worst | 0.5; 8; 73 | 0.5; 6; 58 | 0.5; 7; 59 | 0.5; 16; 91 | 0.5; 10; 54 | 0.5; 5; 53 |
| % of cores taken by the host: the median node; the worst | 11; 35 | 9; 29 | 7; 33 | 11; 54 | 11; 53 | 10; 23 |
| From the worst generator | 29 | 51 | 49 | 47 | 40 | 52 |

The hosts differed more than the builds. In each pair, the build whose worst node lost less had the better p99 for writes. So here are all the runs' spans of 2 s, sorted by what the worst node lost in each.

| The host took | Spans, old and new | A typical write, ms | The writes' p99 | The reads' p99 |
|---|---|---|---|---|
| Under 35% | 16, 27 | 20.7, 18.0 | 58, 50 | 32, 34 |
| 35 to 50% | 45, 54 | 24.1, 19.7 | 67, 59 | 34, 33 |
| Over 50% | 71, 51 | 26.0, 24.2 | 111, 118 | 49, 52 |

| The aim | Found |
|---|---|
| Half the CPU | **Missed:** 0.87, 0.94 and 0.90 of the old |
| Half the typical write | **Missed:** 0.80, 1.02 and 0.75 |
| Half the writes' p99 | **Missed:** 0.75, 1.78 and 0.55. On like hosts, 0.86 to 1.06 |
| Half the reads' p99 | **Missed:** 0.92, 1.21 and 0.83 |
| No write over 1.5 s | Met, with 0.49 s, and 0.77 among the faults. But the old build met it too |

The new build's 42% more bytes were [zeros for new segments, a debt of its loading](writing-a-save-once.md#the-debt-of-a-load).

## Where the new build's time goes

| The three runs | Start | Load | Peak | Check |
|---|---|---|---|---|
| **Took** | 1.0, 1.0, 1.2 s | 16, 21, 29 s. The old build: 23, 29, 41 | A read 3.6 ms; a write 19, 25, 19 | 8.6, 7.5, 4.6 s |
| **The limit** | Not counted | About 14 s | 2.4 and 6.3 ms | Not counted |
| How it was counted | | A node takes in 2.5 GB. Bare, before the first run, the median machine receives and sends 179 MB/s, and writes 324 | A read is a bare echo. A write adds three hops of 1.1 ms, and a bare sync | |
| Times the limit | | 1.1 to 2.1 | 1.5, and 3 to 4 | |
| **Half had finished; 90%; all** | Within 0.2 s of each other | The nine generators, within 0.2 s of each other | All end together. The slowest 1%: 33 to 52 ms for reads, 53 to 122 for writes | Half after 2.9 to 3.3 s; the last of nine as above |
| **The nodes' cores** | Too short to sample | | | Too short to sample |
| **Computing** | | 21%, with Picket's calls on sockets and files | **6.6%:** the store and Pebble 2.1, requests 1.6, polling and waking 1.5, replication 1.2 | |
| **Sending** | | 7%: the tunnel | **10%:** the tunnel 7.8, calls on sockets 2.2 | |
| **On disk** | | 2%, idle for it | **2.8%:** the log's calls 0.9, blob files' 0.7, idle for it 1.1 | |
| **Waiting** | | 60% | **68%** | |
| For the host, which took the core | | 11% | 13% | |
| For requests, the round or a mate | | 49% | 55% | |
| The kernel's threads and other programs | | 10% | 13% | |

The shares are the kernel's counters on all 21 machines. At the peak, Picket's own 10.5% is divided by 51 profiles of 10 s. What an idle core waited for was not traced.
The rig had counted the event loop's calls on sockets as polling. That is mended for these figures:

| µs of an operation | Old | New |
|---|--:|--:|
| Calls on sockets | 4.6 | 4.1 |
| Polling, sleeping and waking | 3.0 | 2.9 |
| Calls on the log and other files | 3.0 | 3.2 |
| The store and Pebble | 4.7 | 3.9 |
| Clients' requests | 3.3 | 3.1 |
| Replication | 2.5 | 2.3 |
| The rest | 0.8 | 0.3 |

### Why the last were last

- **Writes: a slower node.** The p99 of each 2 s goes with the share that the host took from the worst node then (r = 0.53 to 0.79, in all six runs). Each node is in 95 chains, so it holds a quarter of the writes.
- **Reads: a slower generator, and the network.** A generator's typical read goes with the share taken from it (0.93): 2.3 to 4 ms at a tenth or less, and 12 to 17 ms at a half.
  In the new build's first and third runs, the nodes answered 99.5% of reads within 5 ms of reading them. A bare echo's p99 was 23 to 32 ms, or about two thirds of the reads'.
- **Loading: waiting for others.** Every generator writes to every node, so all end with the slowest (reasoned). Both builds loaded more slowly from pair to pair, and we do not know why.

## Stepping aside, unasked

In 270 s there were 12 claims and five steps aside, by two nodes, all in the second run. Each took 0.11 to 0.14 s from the claim to the views.

| Second | Node | Its reason | The host was taking | Back after | The worst read then |
|--:|---|---|--:|--:|--:|
| 48 | n12 | Slow answers: 25 ms against 2 | 64% | 2.9 s | 1.0 s |
| 67 | n12 | Its disk stalled for 38 ms | 72% | 2.2 s | 1.0 s |
| 68 | n1 | Its disk stalled for 29 ms | 39% | 1.2 s | 1.9 s |
| 73 | n1 | Its disk stalled for 52 ms | 60% | 2.0 s | 1.6 s |
| 83 | n12 | Starved: it waited 1.4 s a second for cores, against 0.2 | 62% | 5.2 s | 2.3 s |

- **Rightly? Yes.** No sound node left. But three of the five blamed a disk, on a machine that lacked its cores.
- **It comes late, or never.** From second 18 to 86, n12's host took 55 to 73% of its cores. It first left after 30 s, and was aside for 10 s in all.
  Among the third run's faults, n19 lost 63% for 56 s, while writes took up to 766 ms. It made ten claims in that time, and each was taken back before it became a view.
- **It flaps.** n12 came back three times, no better, and as the tail of all its chains. It then answered 4,000 to 5,400 questions a second, where it had answered 1,200 at most.
- **It did not help.** Only in n12's last absence did the writes' p99 fall, to 65 to 105 ms from 93 to 140. A second with a departure or a return had 116 to 334, but for the last.
- **It stalls reads.** Each departure was followed by reads of 1 to 2.3 s, with no error, where no other run without a fault had one over 0.72 s. The slowest had been sent to the node that was aside.
  Clients go on sending it reads until they next ask for the layout: within 1 s for the generator, and **within 10 s for the Go client,** which was not run. It turns each away, gets it again on a second connection, and forwards it.
  Only one of the 2,301 reads that n12 timed around its last absence took over 0.5 s, so they waited before it read them. Probably a starved node cannot forward as fast as it had answered (reasoned).
  That guess was wrong: [the cause was the window of forwarded reads](bugs/reads_queue_at_a_node_that_is_aside.md). Its mend has not run on these machines.

## With faults

Each fault met another node, so that it found a full member. The first two lasted 20 s. This is one run of each build.

| In the median second, ms: typical; p99; and the worst | | Writes | Reads | What Picket did |
|---|---|---|---|---|
| **A disk held to 200 operations a second.** Its bare syncs took 50 ms | Old | 31; 143; 322 | 2.8; 30; 279 | Removed it after 18 s, with 79 `INDOUBT` |
| | New | 22; 70; 195 | 3.4; 34; 160 | **Aside after 0.2 s,** with no error. It stayed out, and had lost 87 of its 96 places when it came back |
| **40 ms added to all that a node sends** | Old | 25; 113; 216 | 2.9; 47; 150 | Nothing |
| | New | 33; 154; 618 | 4.9; 69; 1,139 | Aside after 1.7 s. **Back 17 s later, still late, and out again after 0.4 s** |
| **`kill -9`** | Old | The worst 1,401 | The worst 950; 9,341 failed | Waited for the lease |
| | New | The worst **375** | The worst 261; **none failed** | Its mates knew at once, and the views came 0.14 s later |

- The hosts blur all three. In the first, the worst node lost 48% for the old build and 30% for the new. In the second it was 37% and **61%,** and the read of 1.1 s was a starved generator's.
  So that row shows no gain, and cannot show a loss.
- The crash's aim of 150 ms was missed. The seconds before it had worst writes of 72 and 88 ms.
- **The return while still late** came 1.1 s after the first newcomer joined one of its chains, and broke off the other copies. Newcomers came from both cells. A node that has not just heard from most of its peers
  calls itself quick (`Watch.judge`), so new peers probably ended its lateness for the one second of its term (reasoned).
- The node with the slow disk logged its claim 198 times in 20 s, though it was aside already.

## What stands in the way

1. **Half of an operation's CPU is the kernel's, and did not move.** Sockets, waking and files take 10.2 µs, where the aim for everything was 11. A node has 30,000 operations a second here, and sends about 11,500 packets.
   The new core saves where many requests share a turn, and here few do (reasoned). Fewer and busier nodes, or a longer beat for a node that is lightly loaded, are what is left.
2. **A write takes three times its limit even on the calmest hosts:** 18 ms against 6.3. At most 14% were answered within 10 ms at the head. A round is 5 ms, and a hop of over 1 ms must often miss the exchange that it was meant for (reasoned).
   Single writes were not traced, and a shorter `--round` was not tried.
3. **A node does not count the time that its host takes.** That share explains the writes' tail, and is in `/proc/stat`. The rules see only its effects, which come and go, and they shrink once the node is aside (reasoned).
   But some node had lost over half in 122 of the 264 spans, at times several at once, while a cell may put only two aside.
4. **Leaving and returning cost too much to do often.** Clients should hear at once that a node has left a chain, and a node that returns should not be the tail of all its chains.
5. **These machines cannot show the reads' aim.** Half of the old p99 is 21 ms, and a bare echo's was 17 to 32.
