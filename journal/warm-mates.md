# After a power cut, read from whoever has loaded

**Decision.** A member that has not loaded a chain's keys forwards the reads that would miss to one that has. Members say which they are in their promises.
A node loads first the chains that it heads, then those that no member has loaded, and the rest at a low priority.
And the managers no longer take a node that has just restarted for a survivor, which had left one node at the head of everything.

Every figure is from one run, on a virtual machine that was busy with other work. The same build's figures differ by a factor of two and more.

## The problem

On 135 machines, read p99 was 6 to 22 s for three minutes ([the run](scaling.md#a-node-that-is-loading-falls-behind)). In small: five nodes with one core each held 400,000 players in 15 chains, 1.4 GB each.
Their files were dropped from the kernel's cache, all were started together, and 100,000 requests a second began once the chains had recovered. Players were drawn evenly.
Warm, that takes 0.4 of each core. Cold, read p99 was seconds for 20 s. A node that we profiled while it was behind gave 47% of its core to misses and 12% to its loader. That is the picture of the real run.

## The roofline (reasoned from those profiles)

A node loads its 3 million keys in about 4.5 core-seconds, or 1.5 µs a key. A miss takes roughly 40 µs. But reads need each chain in only one memory of five.
If the members take different chains, that is **0.9 s**, part of which passes while the managers elect a leader. At the real size, with 4.1 GB a node and 23 s a GB, it is 19 s in place of 94.

## What was tried

The generator's default has few connections, each with a deep pipeline. `--lanes 24` is nearer to many game servers.

| 24 lanes | Worst read p99 | Read p99 over 1 s for | Failed reads |
|---|--:|--:|--:|
| `29d0b81` | 9.8 s | over 21 s | 519,000 |
| Warm mates, heads 8, 7, 0, 0, 0 | 1.6 s | 3 s | 0 |
| **And a low priority for the rest**, the same heads | 0.56 s, and under 0.1 from the next second | never | 2 |
| The same, at a busier time | 2.1 s | 5 s | 0 |

| Few connections | Heads | Worst read p99 | Read p99 over 1 s for |
|---|---|--:|--:|
| `29d0b81`, two runs | all on one node, and then passed on | 4.6 and 5.1 s | 18 s and over 18 |
| Only the managers' fix | 8, 7, 0, 0, 0 | 4.4 s | over 17 s |
| Forward to the head, warm or not; two runs; not kept | as the first row; 8, 7, 0, 0, 0 | 2.8 and 5.9 s | 9 and 16 s |
| Warm mates, two runs | even | 1.5 and 1.6 s | 6 s |
| And at most two cold misses at a time; not kept | even | 2.0 s | 9 s |
| Warm mates and `nice` 19, two runs | even | 0.5 and 3.1 s | never, and over 8 s |
| **Warm mates and `nice` 10,** two runs | even | 0.6 and 1.6 s | never, and 5 s |
| The same, three runs at a busier time | 8, 7, 0, 0, 0 | 4.2, 6.7 and 9.6 s | 11 s, over 12 and over 19 |
| With 2 KiB set aside for a forwarded read; an experiment | even | 0.5 s, and under 0.08 from the next second | never |

**Forwarding to the head needs no word between members,** since the head loads first anyway. But a node with more than its share of heads then gets five times the misses of those chains, and has the most to load. It shed 136,000 requests.

**Once the misses were gone, the loader starved the requests.** It and the kernel's supply of pages took 63% of the core, and the backlog stayed until the loading ended. So it reads at `nice` 10 when nobody waits for the chain.
It still takes the chain's lock at the usual priority, or requests would wait for a thread that waits for a core. A priority cannot be raised again, so each megabyte gets a thread of its own.

## Every restart of all made the heads uneven

The first runs recovered all 15 chains from one node's log, although the logs were equal. A node reports as soon as it starts, and has replicas to report on only once it has a map.
In between it counted as present, and its members as running. So as each node showed its new incarnations it was removed in favour of those that had yet to, and the last was left first in every chain.
[power-cut](power-cut.md) blamed the order in which machines *stop*. That is true too, but this needs no more than starting. A view now keeps only a group with a member whose own incarnation has been heard, and the heads stay as they were.

## What is left

- **A connection has at most about 60 forwarded reads under way,** since each sets 64 KiB aside for its reply. On a saturated core a trip takes over 10 ms, so a connection with over 5,000 reads a second falls behind.
  That is the gap between the two tables, and with very uneven heads such a client can fare worse than before. The experiment in the last row did not keep to the bound on memory. Less credit for all would cost every large reply a second trip.
- A member is chosen without regard to its zone. A read that a node outside the chain forwards to a cold member is served there.
- None of this has been run at the real size.
