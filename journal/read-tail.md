# Where the slowest reads spend their time

**The decision.** A loop that is half busy calls a helper as soon as 0.25 ms of patient work waits. That takes 0.5 to 0.8 ms off the reads' p99 at the peak, **and costs about 5% more CPU.**
No mend without that cost was found.

## The problem

At the peak the reads' p99 was 4.9 to 5.5 ms, against 4.2 to 4.7 for `e1856781` and a limit of 5. [Switching steps off](new-core.md#after-the-second-pass-measured) found nothing, since runs differed more than variants did.

## The trace (measured)

Every process noted its tasks, pauses and sockets' offsets in a mapped file, and the generator noted one read in 16. That is `bench/trace` in a1787ac1.
All runs here were on a virtual machine of 32 cores that ran nothing else. Every ledger was correct. These six had 100,000 players, lasted 7 s, and waited 0.2 to 2.5 s for the host. Their p99s were 4.55, 4.92, 4.72, 4.17, 5.50 and 4.51 ms.

| Mean ms | The median read | Reads from p98 to p99.5 |
|---|--:|--:|
| In the generator, before it is sent | 0.6 | 1.3 to 1.5 |
| **Unread in the node's socket** | 0.53 | **1.6 to 1.9** |
| In the node, which includes waiting behind a dirty read | 0.09 | 0.5 to 1.5 |
| On its way back through the generator | 0.23 | 0.5 to 0.7 |

While a slow read lay unread, the loop spent 0.5 to 1.0 ms on links, 0.3 to 0.4 on writes and 0.4 to 0.6 on other reads. It rested for only 0.2.

**The cause.** The loop is 0.7 to 0.8 busy on average, but about 1.0 in the first 2 ms of each round, which have the writes, the exchange and the applying. Its crew has two workers only above 0.8, so it kept falling to one,
and a lone worker got help only after 4 ms without a break. So making the loop cheaper had raised the p99, and no single step was to blame (reasoned: the old build was not traced).

Dirty reads were 800 to 1,300 a second for each node, and waited 0.3 ms, with a p99 of 1.8 to 3.2. Spells with a collection had a p99 0.6 to 0.8 ms higher, but were 1 in 15 to 22.

## The options (measured)

The variants took turns *within one run* of 65 or 70 s, every 0.16 to 0.31 s, so all met the same disk and host. Each cell is the p99 of the median spell in ms, and a node's cores. A whole run's p99 is higher, since stalls decide it.

| | c80199eb | 3c9691e9 | edac37aa |
|---|---|---|---|
| Players; waited for the host | 300,000; 84 s | 150,000; 16 s | 150,000; 28 s |
| As it was | 4.71, 1.28 | 4.24, 1.15 | 4.51, 1.16 |
| Clients get a whole slice after the links have had one | 4.54, 1.31 | 4.13, 1.21 | |
| And writers go last | 4.66, 1.32 | | |
| And the links' slice is 60 µs | 4.42, 1.39 | | |
| One worker until it is 0.97 busy | 5.39, 1.25 | | |
| Help after 1 ms without a break | | 3.93, 1.18 | |
| Always a crew of two | 4.39, 1.34 | 3.67, 1.23 | |
| And its helper comes for 0.1 ms of work | | 3.61, 1.23 | |
| A helper for 0.5 ms of work, whatever the crew | | 3.86, 1.18 | 4.02, 1.23 |
| For 0.35 ms | | | 3.97, 1.23 |
| **For 0.25 ms** | | | **3.71, 1.22** |

In the last run the disk stalled for up to 0.4 s. The p99s of all its spells together were 7.0 as it was, and 5.5, 5.5 and **7.5** for the last three rows, by where the stalls fell.

**My wrong guess** was that the order of tasks would mend it for nothing. Reads that pass the links keep the keys dirty for longer: dirty reads rose by 30 to 55%, and the wait only moved from the socket into the node.

The kept rule holds only above half a core, and with four cores or more, so lighter loads pay nothing (reasoned).

## Against the release (measured)

The builds took turns at the peak, with 300,000 players, for 10 s after 3. The new one, c9c1e249, has other work of its day too. No run is left out, and every ledger was correct.

| | Read p99 | Thousands per CPU second | Write p99 | Slowest bare sync | Waited for the host, s |
|---|---|---|---|---|---|
| e1856781 | 4.03, 4.13, 4.69 | 75, 77, 70 | 30, 43, 96 | 17, 61, 56 | 2.3, 1.2, 1.4 |
| New | **4.87, 4.03, 4.25** | **83, 96, 94** | 96, 29, 37 | 75, 21, 41 | 2.8, 1.4, 1.7 |

So the reads' limit held in each run, but with little room beside a stalling disk. **Neither build kept the writes' limit on that disk.**
The gain in CPU is 1.1 to 1.3 times, where runs of 20 s had shown 1.4 before this rule. The rule explains 5% of that. The rest was not traced: these runs are shorter, and follow their loading more closely.

## What stands in the way

- About half of a slow read's time is in the generator, which shares the machine.
- A disk that stalls for tens of ms still takes the reads past 5 ms, through the burst that follows.
- The 5% comes back only once a round's first half fits one thread: a round's links take 1 ms, and its writes 0.6.

## Tested by someone else

Four real nodes with caches of 16 MiB held 40,000 players, with values of 40 bytes to 200 KB. Twelve connections sent `GET` and `MGET`, up to 1,500 deep, and two of them stopped reading for a second at a time.
Writers changed three keys of a player at once. Each reply was checked for its bytes, its order, being current, never going back, and showing one instant.

| | Reads | Wrong | Longest wait for a reply | Largest node |
|---|--:|--:|--:|--:|
| Four chains of three, two kills and two pauses of 2.5 s | 1,085,734 | 0 | 2.6 s | 513 MiB |
| One chain of two, so that two nodes held nothing, with the same faults | 829,641 | 0 | 2.5 s | 463 MiB |
| A roll from e1856781, with `picket upgrade` in the last seconds | 1,252,275 | 0 | 0.2 s | 526 MiB |

Twelve of the multi-process tests of memory, slow readers, forwarding, damage, restarts and upgrading passed. The new tests fail if `MGET` ignores deadlines, or a reply its credit.
Not tried: TLS or a restricted user under that load, a node that is aside, and the early helper, which needs four cores where these runs had three.
