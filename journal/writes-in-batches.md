# Cheaper writes: at the head, and in applying

**The decision.** A write keeps its one general path. That path does less, and a connection's writes take its steps together.

**The aim is missed by far.** Parsing a TXN and running it take about a quarter less, and applying it, with its fetching, about a seventh.
[The yardstick](limit.md) takes over four fifths less. The changes add about 700 lines, apart from tests.

## The problem, and how we knew

At the peak, queued calls cost 0.87 µs for each operation, running writes 0.50, applying 0.98, and the tables and the feed 0.61. The yardstick spends 0, 0.09, 0.13 and 0.02.

In a profile of `e1856781`'s code at two reads to a write, parsing writes was 3.8% of the nodes, the look for their keys 1.5, running them 8.2, applying 9.0, its fetching 5.0,
write-backs 6.2 and the feed 1.1. It was flat: but for prefetching, no function of those had over 1.1% to itself. The largest ones were first touches of memory.

## What was changed

| Commit | Change |
|---|---|
| e6a5facb | An entry of up to eight ops is applied under one lock, and an op that is alone on its key is not sorted. The fields that applying touches lie together. A write-back merges in one buffer, and its radix sort skips the digits that all keys share |
| 519a8854 | An overlay indexes its entries only when a lookup passes a filter of 256 bits. A request's hash tag is hashed once, and a TXN of one tag needs no sort of its owners |
| 21ad4883 | A draft of up to eight ops is searched one by one. Short words are gathered before the digest, and a UUID is parsed by a table |
| 38ae8c8e | A connection's writes go to their heads together, in three steps that each ask for the memory of the next. The head takes single fields out of the cache (`store.Underlay`). Applying asks for one part of an inventory. Lanes are used again |
| 89bffd5a | A write of up to three words, such as `SET`, is parsed once. It had been parsed in place as if it were a read, and then again. A call's state is split into five types |

**Why the head may read field by field.** A reading copied each record whole, to show it as of one instant. But a write reads under the overlay, which has every entry that
could be applied meanwhile, and hides what those change. So any instant will do for each field. Long writes and duties still use a reading.

## What each gained (measured)

Two clusters ran at once on the same four cores, with 3,000 players, two reads to a write and 15,000 operations a second. Their data was in memory. The machine's load average was over 120,
so the latencies mean nothing, and one build's CPU for an operation moved by a quarter between runs. Cells are shares of a `perf` profile of the five nodes, in percent, for three pairs. Every ledger was correct.

| | Before the first three commits | After | Before 38ae8c8e | After |
|---|---|---|---|---|
| Parsing a write | 3.1, 3.7, 3.7 | 2.3, 2.4, 2.7 | 3.0, 2.7, 2.9 | 2.3, 2.9, 2.5 |
| The look for its keys | 1.1, 1.0, 1.2 | 1.2, 0.9, 1.0 | 1.0, 1.1, 1.1 | 1.0, 1.0, 1.1 |
| Running and logging it | 5.5, 6.1, 6.0 | 5.3, 5.0, 5.4 | 6.1, 5.7, 6.2 | 4.6, 5.2, 5.3 |
| Applying | 7.6, 9.5, 8.9 | 6.3, 6.8, 7.4 | 8.3, 6.6, 6.6 | 7.9, 7.3, 7.6 |
| Its fetching | 3.2, 3.0, 3.4 | 3.1, 3.5, 3.6 | 2.7, 2.8, 2.6 | 2.1, 2.3, 2.6 |

The second column also has the first form of the commit in three hops, and the third has [the indexed records](short-reads.md) besides. The last two differ by that one commit.
`BenchmarkCold` gave 4.6 µs for an apply before e6a5facb and 3.9 after, in one pair. 89bffd5a was not measured alone, and the runs were too short to judge write-backs.

`bench/writes` times other kinds of write, over TLS and as a tenant. This is one pair, side by side on two cores each, under the same crowding. "After" has all the other work of its day too.

| µs of the nodes' CPU for each | Before | After |
|---|--:|--:|
| `SET` | 475 | 318 |
| A purchase | 506 | 324 |
| A transfer | 1,940 | 1,545 |
| A lone write | 6,250 | **7,250** |

An earlier run of each, in turn, had only the newer build under a profiler. It gave 162 and 123 for a `SET` with a lifetime, 203 and 155 for a `MULTI`, 177 and 150 for a script, and 565 and 542 for a save of 10 KB.
But a plain `SET`, which came first, went from 144 to **200**, and a lone write, which came last, from 2,375 to **6,325**. In the pair a lone write took 9 or 10 ms, so its figure is mostly the CPU of idle nodes.
Two more pairs gave 4,880 and **6,600**, and then, with both under a profiler, 8,347 and 6,733. A third of either profile is Go's scheduler and monitor. It needs a quiet machine.

## What failed, and wrong guesses

- **Asking for one part of an inventory showed no gain.** What the fetching saved, applying lost. `BenchmarkCold` with 20,000 players gave 5.9 and 7.8 µs with it, and 6.0 and 5.7 without.
  It stays because it asks for 7 lines of a usual inventory in place of 25, which should count once the players are not in the processor's caches (reasoned). Measure it at the peak, and remove it if it does not.
- **I expected the hand-over to make the look for keys cheaper.** Its share did not move. The gain is in the run, which the same commit's field-by-field reading also changed.
- **A filter was not enough for the draft.** A purchase that adds a member changes one key twice, so it was indexed all the same: 11% of a warm run. The linear search replaced that.
- **A prefetch is not free.** On the crowded machine the prefetching instructions themselves were about 5% of a node. Only touching fewer lines helps.
- **The first profile after the first three commits showed no gain at all.** It came minutes after the one before, on a host that had grown busier. Only pairs could be compared.

## Not built (reasoned)

| | Why not |
|---|---|
| A short path for purchases, beside the general one | It might save 3 of the 5 µs that a warm purchase takes to parse and run, or 0.12 µs an operation. It would be receipts, the horizon, budgets and six commands written twice |
| Notes that point into the entries, in place of copies | The write-back would parse each entry again, from cold memory |
| One list of applied entries for the node, which the feed sorts into chains later | About 1%. Every reader of a chain's blocks would have to drain it first |
| Using a write-back's buffer again | A reader may still hold a note, and zeroing a new one is 0.2% |

## What stands in the way

- **A head still runs each write by itself,** with its own lock, reading of the clock and look at its duties. The duties alone are a tenth of the run.
- **Applying is paid five times,** and touches about 20 lines of a chain's own state before any key: the chain, the feed's block, the log's mark and the notes.
- **A record that outgrows its class of size is moved and indexed anew.** That is a tenth of applying for purchases, and a quarter for transfers, whose outbox changes size with every entry.
- **A transfer is still three entries and a goroutine,** at about five times a purchase.
- **The collector** was 2% of all CPU in `bench/writes`, and allocation 4%. Each member still allocates each entry, which the feed keeps until its block is written.

## A round's writes, together

**Decision: a shared connection that brings only writes is read once in a round** (`eventloop/writers.go`).

A purchase takes about 5 µs to parse and run when warm, and about 37 at the peak. The hand-over was meant to share that among a connection's writes, but it had none to share it with:
at the peak a beat brings each connection less than one (calculated). So every write paid for its own system call, and for fetching the code and the node's state again.
Yet most entries then only waited for the round's exchange.

The peak with 150,000 players, for 10 s, on 32 cores that ran nothing else. The three designs took turns, in this order. Every ledger was correct, and no request failed. d2552937 has all three.

| Such a connection is read (measured) | Thousand operations for each CPU second | Read p99, ms | Write median | Write p99 |
|---|---|---|---|---|
| On every beat, as before | 95.6, 99.3, 112.2 | 4.4, 4.7, 4.4 | 10.1, 10.5, 10.0 | 22, 82, 55 |
| On the three beats from the exchange to the sync | 99.6, 108.7, 120.1 | 4.9, 4.6, 4.6 | 10.7, 10.4, 10.1 | 24, 23, 30 |
| **On the exchange's beat,** and whenever a reply wakes it | 109.5, 113.0, 126.6 | **4.8, 4.9,** 4.3 | **11.0, 11.1,** 10.1 | 24, 55, 17 |

That is 13 to 15% within each turn. But the machine grew quicker as it went, and the chosen design always came last: against the mean of the runs of the first row on either side, it gained 12 and 7%.
It costs writes about 0.7 ms, and the reads' p99 up to 0.4. The writes' p99 followed the disk, whose bare syncs took up to 44 ms.

After those runs, a connection with over 16 writes in a batch was left out, since its writes share enough already, and would hold up reads (reasoned). It now takes 256 writes in a row to count, where it took 32.
Four shared cores could show neither the gain nor a loss: a closed loop of writes alone ran at 22,500 and 23,600 a second before, and 22,700 and 26,900 after.
**Not measured:** a caller who waits for each reply, on such a connection of a busy node, may now miss a round with each write.

**One lock, clock reading and look at the duties for a batch was not built.** A round brings a head 25 writes on 80 chains, so hardly two share a lock or duties. The clock's system call is about half a percent of a node.
The profile of the rest is flat: of the nodes' CPU, parsing is 2.9%, the lane 2.7, running 4.6, the duties 1.3, and the reply 1.3.

## A third look, which changed nothing

Both profiles are of all nodes, for 5 s on four shared cores with the data in memory (measured).

- **Two reads to a write, at 30,000 a second.** System calls were 26%, applying 8.7, running at the head 7.7 and sending to peers 6.7. Outside the kernel, only copying (4.3%) and prefetching (3.1%) had over 1.1% to themselves.
  No caller had 0.6% of the CPU in copies, prefetches or allocations. The largest allocation, each member's copy of an entry, was 0.5%. So no removal could have been told from noise.
- **1,400 operations a second on each of twelve nodes with two threads** took 104 µs each. Go's scheduler was 21% and its monitor thread 10%. Replication's events were 9%, and its packets 9%.
  The loop parks in Go's poller when it has no two cores to spare. [Sparing the watchdog](peak.md#what-failed) and [the monitor](cpu.md) have both been tried.

## What a second reader found

- **[Scripts wrote to wrong keys](bugs/scripts_took_the_last_scripts_tag.md),** since the remembered tag pointed into a buffer that is used again. That is mended.
- **The head's reader held.** `TestConcurrentUse` now reads an `Underlay` under an overlay, while entries are applied, written back, swept and replaced. It passed 360 runs. On the way that test met [an old bug](bugs/store_empty_page_outlived_install.md).
- **The same random pipelines went to `e1856781` and to this code,** with TXNs of up to nine steps that roll back, scripts, `MULTI`, tags that share a slot, and entries of 9,000 fields.
  All 190,000 replies were equal, a third of them amid a roll and its upgrade, with a cache that evicted. A mend of damage beside writes was not tried.
- **Of twelve breaks by hand, three were missed** by the tests that were run on them. One has a test of its own, and one, a write-back's copy of a merged change, has got one. Nothing tests a cold write whose lane is dropped before its hand-over.
- **A lone write costs no more than it did,** as far as a crowded host can show. With both clusters up and taking turns, old and new took 2,392 and 2,590, 2,918 and 2,527, and 2,771 and 1,772 µs.
  `bench/writes lone` gave 2,720 and 3,430, and then 2,980 and 2,890. Both builds make 23 calls to write and 34 to 40 switches of thread for each, while one build's cost moves by a third between runs.

## Tested by someone else: a round's writes

On seven busy cores, each node put a connection off fewer than 500 times in 32 s of `picket bench` with saves. So a build was made that forces beats and rounds on and off several times a second, and counts four writes as a run.
It put connections off 56,000 times among 553,000 TXNs, with two pauses, and none was stranded. Its gain was not measured again.
