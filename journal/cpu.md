# Where a node's CPU goes

**The decision:** keep Go's scheduler, and spend the effort on fewer wake-ups and fewer waits for memory. A node computes little. Over a third of its CPU is
system calls and waking threads, and much of the rest is waiting for the state of one of 400 chains to come from memory. [The fifth round](#a-fifth-round-paying-for-the-new-features) is the latest.

The aim was 625,000 operations a second on at most 14 cores, with p99 under 5 ms for reads and 25 ms for writes. With the
[log](log-placement.md) and the [cache](value-cache.md) in place, the cluster first took 20 cores and could not keep up.

Everything here is **measured** unless it says otherwise, on a 32-core virtual machine, with `perf` and with throw-away
histograms inside one node. The steps are single runs of 12 to 24 s, and runs of one build differ by about 7% in CPU and
by much more in p99. So small steps below are not proven one by one. The end result is in `docs/run/speed.md` as of `b028ebb`.

| Step | Operations per CPU second | Read p99 | Write p99 |
|---|---|---|---|
| Start | 34,700, falling behind | 4,600 ms | 740 ms |
| Links rest 0.5 ms between writes | 35,900 | 28 | 53 |
| `GOMAXPROCS` 4 rather than 32 | 44,600 | 29 | 50 |
| Heap in huge pages (on a quieter host) | 46,500 | 6.5 | 19 |
| Apply on the spot; raw socket calls; 6 threads | 43,600 | 5.7 | 30 |
| Log rotation off the write path; direct writes on links; 3 lanes of load, not 5 | 41,900 | 4.7 | 11 |
| Rests of 2 ms on links and 2.5 ms in the log; 5 threads; 3 lanes | 46,900 | 3.2 | 11 |

**Waking threads cost more than the work.** At a third of the load the nodes still used 8.6 cores against 13.6. Go wakes
an idle thread whenever a goroutine becomes ready, and in a virtual machine that is dear. Fewer threads gave the largest
single gain, 20%. But with four, a compaction and the collector left none for the network, and any one node's stall reaches
every connection through the reads of dirty keys. So `footprint.Threads` follows the load and keeps two spare: 5 at peak.

**Batches.** A link or the log rests between system calls in proportion to its rate, and not at all when quiet ([rounds](links.md) have since replaced that).
That spends the writes' latency budget, which was ample, and none of the reads': questions to the tail do not wait. Making
them wait too, with 0.5 ms rests, was as cheap (48,000) and had a worse read p99 (3.9 ms).

**A spike each second in write latency.** The log's syncs were quick, so I blamed the disk. It was the log's rotation, which
looked up 400 chains in Pebble between two syncs: 10 to 30 ms. It now does that beside them.

**Huge pages** cut the share of cache lookups from 4.7% to 2.9% of a node. But the first touch of one seems to take up to 10 ms
here, under a replica's lock (reasoned: the stalls came only while the heap grew). A goroutine now touches them ahead of need.
That did **not** cure the first run on a newly started machine, whose read p99 is still 20 to 60 ms for its first half minute or so.

## Guesses that were wrong, or gave nothing that could be told from noise

- The collector. It is 2% of the CPU, and `GOGC` 400 or off changed nothing. The cache holds no pointers.
- Raw system calls on sockets, and applying entries without a goroutine. Both remove hand-offs, and the second removed code,
  but neither showed a gain by itself.
- A 2 GiB cache. Misses are cheap enough, and the growing heap made latency worse.

## A second round

Runs of 9 to 45 s on a machine of their own. Its host was busy for some, which makes a node batch more and look cheaper, so only
runs from the same quiet spell are compared.

| Tried | Operations per CPU second | Read p99, ms | Kept |
|---|---|---|---|
| One buffer for a connection's waiting replies, in place of one for each call (three pairs; other changes came with it) | 43,400 to 43,600 → 44,100 to 44,800 | 4.2 to 4.7 → 4.1 to 4.5 | yes |
| Building with a profile of the peak (`a4d9ff4`; three pairs) | 44,100 to 44,800 → 44,400 to 44,900 | the same | no: a cold build took five CPU minutes |
| One spare thread, not two (three pairs, through compactions) | 44,300 to 46,400 → 45,900 to 48,400 | 3.8 to 6.1 → 4.8 to 14.9 | no |
| One write for a batch that has a dirty read, and rests of 1 ms between a connection's batches of reads and 2 ms of writes (one pair) | 46,600 → 49,400 | 3.6 → 4.0 | the one write |

The rests would cap a client that waits for each pipeline at a thousand pipelines a second (reasoned), so they were dropped. The one
write saves about a sixth of a node's socket writes; its gain alone could not be told from noise. As first written it had a bug that
no closed loop could show: each new dirty read renewed the wait, and a stream of them held a reply for 667 ms. A reviewer found it.

Sending questions to the tail on the lease link, clear of the entries, was tried while the host was too busy to tell, and was not kept.

## A third round

| Tried | Found | Kept |
|---|---|---|
| A read's lease check without a system call (`02d1683`) | The call took 329 ns, and Go's own clocks 66 ns. It was 2.4% of a profile | yes |
| Looking up what Pebble has flushed only when the last look is too old (`12c605c`) | It was 1.2% of a profile | yes |
| Those two and the [throttle](throttle.md) together, in three pairs of 20 s | 45,900, 45,900 and 46,400 operations per CPU second. Before: 45,000 in the one quiet run, and 43,400 and 49,300 in two that were far outside the limits | |
| Fewer ACKs on the one-way links, by turning `TCP_QUICKACK` off | 175,000 and 188,000 segments a second, against 182,000 and 185,000 | no |

The lease clock has to run through a suspend, and Go reads only two that are cheap: one that stands still, and the time of day. The check now builds on a true
reading for up to 10 ms, and takes a new one if those two have parted by 0.1 ms. It errs late, so a lease can only seem shorter. To fool it, the time of day would have to be set
back by the length of a suspend, to within 0.1 ms, inside those 10 ms.

Not built: telling dirty fields from dirty keys. 7.5% of reads wait for the tail, and by profile they cost about a sixth of a node. Perhaps half of them read
a field that no write touches. But a missing field's reply depends on the key's type, which a write can change without touching that field. The gate would have to know
about types, and a mistake there is a wrong answer, for a gain that I put at 4 to 7%.

## A fourth round: waiting for memory

Finding a key in the cache was 7.4% of a node, nearly all of it on two loads that wait for memory. So a connection looked 32 requests ahead and touched their
blocks together, and so did an entry's keys (`1d43ea6`). The lookups fell to 1.5%, but the looking ahead took 5%. These are alternating runs against `267d1bf`, on a machine whose own speed moved by a tenth.

| Operations per CPU second | Before | With it |
|---|---|---|
| `peak` for 60 s | 47,800, 48,500, 43,300 | 48,400, 48,600, 49,300 |
| `peak` for 5 min, with [more garbage](throttle.md#more-garbage-fewer-copies) too | 44,700, 41,700, 41,700 | 44,400, 42,900, 43,400 |
| `write-heavy` | 8,710, 8,660, 8,750 | 8,840, 8,700, 8,670 |
| `all-flood`, whose 2,000 players are mostly in the core's cache already | 385,000, 378,000, 386,000 | 535,000, 350,000, 349,000 |

I had expected 5%. Leaving out the two pairs in which the machine plainly changed, it gained up to 4% at peak and lost 9% on the flood, for 130 lines. It was removed (`7238af2`).

Sending a batch's questions to the tail together, at its end, gave nothing in two pairs. One small thing stayed: a connection's map of lanes never shrank after a burst, and looking
into it was 0.9% of the profile. It is now replaced, and no longer shows there.

## A fifth round: paying for the new features

Expiry, transfers, the change feed and fair shares had made the main job 4 to 9% dearer than at `622ca45`, and 14% at light load. The aim was to win that back, and then to go on toward 65,000 operations per CPU second.

**How it was measured.** Runs of one build on a busy machine differ by a tenth, which hides any single step. So two clusters ran *at the same time* on the same nine cores, each with its own load, for 8 s.
Both then meet the same noise, and their ratio mostly repeats to 1 or 2%. The one that starts second gains up to 1%. The price is that each runs at a fifth of the peak, that the cores are crowded,
and that the processor's caches are shared, which may flatter a change that saves waits for memory. Other work used the disk and the other cores throughout, so the latencies say little.

**Part of the loss was the meter's.** This `picket bench` cannot read the CPU time of `622ca45`'s managers, so it counted them for the new build alone.
They take 0.07 cores: 9% of a light load, and 0.5% of the peak. The figures below against `622ca45` are for the nodes only.

**What the profile showed.** No new function was slow. `perf` put the time on single instructions, each the first to touch some chain's state: the feed's open block, a duty, a mate's name, the newest entry.
Each feature had added one or two such waits to every write or message. So the steps below mostly touch less memory, or touch it together.

| Kept | Why | Gain on `small-saves` |
|---|---|---|
| The lower half of the heap in huge pages (`f97832d`) | That had gone when the cache left the heap, since little on it is live. But that little is what every request touches | 4.5% and 4.5% |
| A chain's changes are a list, which is indexed when someone looks a key up (`51f89e1`) | Each key of each write waited five or so times for its place in a cold map, on five replicas. Only the head and the write-back ever look | 2.4% and 6.2%. In the profile, applying fell from 10.5% to 7% |
| The head fills its overlay only when another write needs it; the gate's hot fields share a line; an ask for a promise does not run `advance`; links are found in a plain map (`6b47fe7`, `77d0b18`) | Most entries are applied before their chain's next write | 4.0% and 2.5% together |
| Saves are read from the page cache by a raw system call (`71c7c40`) | An ordinary one wakes Go's monitor thread | None there. That thread fell from 2.6% of `real-saves` to 1.1% |
| The loop's helpers keep their goroutines (`6a757bd`) | Each new one grew its stack again | 1.3% of a profile |
| Duties are asked at ticks, writes and applied entries, and not at every message (`496a2d3`) | | About 0.5% of a profile |
| Where the log ends is told without reading the last entry (`347a627`) | | 0.3% of a profile, and about 1% on `write-heavy` |
| The feed copies an entry whole unless it has a large value (`d1d3a9e`) | One save made it encode a whole block anew | None there. That function was 3.3% of loading |

The result is `f22b96c` against `622ca45`, in thousands of operations per second of the nodes' CPU. Each row has two pairs, and no run had an error or a wrong ledger.

| | Operations a second | Old | New | Gain | Read p99 in ms, old | New |
|---|--:|---|---|---|---|---|
| `small-saves`, side by side | 120,000 | 39.8, 39.8 | 42.6, 42.6 | 7%, 7% | 12, 9.0 | 9.8, 11 |
| `real-saves` | 100,000 | 31.5, 33.6 | 35.1, 36.2 | 11%, 8% | 14, 8.7 | 11, 11 |
| `shallow-100k` | 25,000 | 10.6, 11.4 | 11.2, 12.3 | 5%, 8% | 22, 31 | 19, 44 |
| `write-heavy` | 25,000 | 7.9, 8.0 | 8.6, 8.5 | 8%, 6% | 37, 7.7 | 29, 7.3 |
| `light` | 2,000 | 2.82, 2.75 | 2.76, 2.84 | −2%, 3% | 2.1, 2.2 | 1.9, 2.2 |
| `small-saves`, in turn | 250,000 | 49.8, 48.3 | 55.3, 51.4 | 11%, 6% | 6.6, 7.2 | 4.1, 5.1 |
| `real-saves`, in turn | 200,000 | 38.9, 38.9 | 46.6, 42.6 | 20%, 9% | 6.7, 8.2 | 3.4, 5.2 |

In the last row, loading 8,000 players took 3.3 s twice, against 4.8 and 3.8. None of this was run at the peak, which nine cores cannot carry.

**Huge pages first made the slowest reads slower,** as they had in the first round: `write-heavy`'s read p99 was 6.3 to 13 ms against 5.0 to 10 beside it. While the heap grew, up to 6% of the CPU went on first touches,
many under a chain's lock. Each collection now has the pages up to the next one's goal supplied in the background (`aedce12`). No first touch then showed on a request's path, and the p99 was 7.6 ms against 7.4.
The price is memory: a node reaches its heap's goal at once, so an idle one of one chain takes 64 MB where it took 42, and one at `light` 0.38 GB where it took 0.22 after ten seconds. Setting `GOMEMLIMIT` turns all of this off.

**The raw read has a risk** (reasoned). On a miss, new kernels start the disk's read inside the call, which can wait if the device's queue is full. A collection that starts just then holds up the node for as long.

| Tried, and not kept | Found |
|---|---|
| Building with a profile, again | 0.6% and 0.4%, which is the second starter's edge. A cold build took 3.6 CPU minutes. It cannot help code that waits for memory |
| Giving up the log writer's processor before each sync, as gVisor does through the runtime's `entersyscallblock` | The monitor thread polls throughout a sync, and is 14% of a light load. It fell only to 11%. Four pairs gave 1.01, 0.98, 1.005 and 0.95 |
| Three threads and one spare, now that compactions are paced (`real-saves`, in turn) | 1% and 3%, with a slowest read of 25 and 19 ms against 11 and 13 |
| The feed's open block inside its chain, and a cache write that skips the table of pages | 1% of a profile, but 0.99, 1.01 and 1.02 in three pairs |

**My wrong guesses:** that the feed's cost was its writing, which is 0.3%, where adding to a block was 1.2%; and that the collector made the p99. It runs every 5 to 20 s, and is 0.4% of `write-heavy`.

**65,000 was not reached.** At 330,000 operations a second, after the first steps, a node was: a third in the kernel; 13% applying entries, now about 9%; 14% clean reads, of which 6 are the cache's waits for memory; and 6% running writes.
The largest thing that is left is the questions to the tail, which I put at 13% with their wake-ups. Asking less often would make dirty reads slower, and [they were made quicker on purpose](hot-keys.md).
Lease messages are about 4% there, and a quarter of a light load. One ask for all the chains that two nodes share would remove most of that, but changes the wire and rule L1.

## Why not 90,000

A profile near the end had no peak left to take: 34% in system calls, 14% in the scheduler, 16% running reads, 15% receiving
and applying entries, 11% in compactions, 6% in the log (some overlap). A third of the CPU is thus the kernel's, for some
20,000 small socket batches a second on each node. Halving the total would take one thread for each core doing its own
polling, or `io_uring`, in place of Go's scheduler. That was not built. Clients that pipeline more deeply get part of it for free:
with one lane of load the figure was 62,000, though outside the latency limits.
