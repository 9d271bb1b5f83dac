# The links between replicas, and one mechanism that batches

**The problem.** A write reaches a replica as three messages (the entry, the durable mark, the commit point) and costs it a sync.
Each of those woke a thread, and waking costs more than the work. Every link and the log had a meter and a rest of their own,
and none of them rested below about 8,000 writes a second. So at 35,000 operations a second, of which 1,400 are writes, nothing was batched.

**How it was measured.** Unless said, a run is 400 chains on five nodes, with the generator, on one virtual machine of 8 cores: 5,000 players,
256-byte saves, 5 s after a warm-up. Each machine ran every variant in a random order, and a ratio is operations per CPU second against
the kept design on the same machine, as the median of the runs. Single ratios move by 10% and more. The machines differ, so compare within a table only.

| Load | Operations a second | Writes a second | Connections to a node |
|---|--:|--:|---|
| light | 2,000 | 80 | one pipeline |
| shallow | 35,000 | 1,400 | 64 |
| pipelined | 125,000 | 5,000 | two pipelines |
| write-heavy | 50,000 | 10,000 | two pipelines |

## Three designs (measured)

1. **Each for itself** (up to `06de66d`): a goroutine for each link, which paces its own writes, and a log that paces its own syncs.
2. **Rounds** (kept, `node/rounds.go`): the log's goroutine sends the entries, syncs, sends the marks, and sleeps until 2.5 ms have passed.
   Each incoming link still has a reader. Questions to the tail, lease messages and everything else go at once.
3. **One loop** (`18343b9`): the same goroutine also reads the links that carry entries, and `SO_RCVLOWAT` keeps arrivals from waking anyone.

| With the [event loop](event-loop.md); eight runs each | Each for itself | Rounds | One loop |
|---|---|---|---|
| shallow: operations per CPU second | 12,000 | 13,800 | 15,300 |
| times that a node's threads sleep in a second | 7,300 | 5,000 | 3,600 |
| read p99, and write p50 / p99, ms | 11, 9.1 / 29 | 6.1, 11 / 22 | 5.1, 11 / 20 |
| pipelined: operations per CPU second | 30,300 | 32,700 | 33,900 |
| read p99, and write p50 / p99, ms | 16, 12 / 31 | 6.2, 9.3 / 19 | 6.3, 12 / 21 |
| write-heavy: operations per CPU second | 11,600 | 11,700 | 12,500 |
| read p99, and write p50 / p99, ms | 6.9, 10 / 22 | 6.2, 11 / 21 | 5.4, 13 / 25 |
| light: write p50, ms | 2.2 | 2.2 | 2.1 |

So rounds gain about 12% where the old rests did nothing, and nothing at 10,000 writes a second, where those had begun to work. At 25,000 the two were
within 2%, with the earlier server. These machines were short of CPU at all but light load. On roomier ones the shallow load's median write went from 2 ms to about 8: that is the price.

The links have [since moved](one-loop.md) to the clients' event loop, which has neither of the faults below.

**One loop is the cheapest, and still lost.** Two other series put its gain over rounds at 5 to 7%. But it applies all of a node's entries on one
thread, and a commit point waits for the receiver's round too. At 25,000 writes a second it saved nothing, and the median write took 24 ms against 14.
Offered 100,000 a second, it fell over a second behind where rounds kept a median of 53 ms (one run each, on 32 cores that other work had overloaded, so only a hint).
And as built it does not work under TLS, which a deployment uses. With rounds, TLS cost 3 to 12%.

A write thus costs a busy node not one wake-up but a share of about eleven: a round has a timer, two waits for the disk, and up to two arrivals from each of four neighbours (reasoned).

## When to batch

**My first rule** was to rest if the last sync had several entries, as PostgreSQL's `commit_siblings` does. A sync is so short here that at 1,400 writes a second it
seldom had two, and the rule hardly fired. **A threshold on the rate** fires, but punishes clients that wait for each reply, who lose in throughput what each write loses in time.
Fourteen such clients look just like 1,400 independent writes a second. So `pace.Governor` tries, and stops if the rate falls.

| 16 clients with one request each; six runs | Never batch | Always batch | The governor |
|---|--:|--:|--:|
| Operations a second | 46,400 | 26,100 | 43,800 |
| Write p50 / p99, ms | 2.1 / 5.7 | 7.7 / 12 | 2.2 / 9.2 |

Such clients thus pay for the trials: 5 to 10% of their rate, and 3 ms of write p99. Reasoned, and left open: a loss of under a quarter is not noticed, nor are waiting clients
that join a load which is already batched. And a sudden load is carried for up to 1.5 s without rounds.

Holding the links until the sync ends would tie them to the disk, so a timer sends them anyway when a sync is late.

## Each trick taken away (measured, with the earlier server; six runs each)

| Without | light | shallow | pipelined | write-heavy | |
|---|--:|--:|--:|--:|---|
| Holding the links | 0.96 | 0.94 | 0.94 | 0.86 | kept |
| The log's rest | 0.98 | 0.84 | 0.99 | 0.96 | kept |
| Raw system calls on sockets (the clients' too) | 0.68 | 0.77 | 0.91 | 0.88 | kept |
| Writing from the goroutine that flushes (28 runs) | 0.97 | 0.94 | 0.95 | | kept; it also saves a light write 0.14 ms |
| That and `Flush`: each message wakes its link | 0.84 | 0.96 | 0.98 | 0.99 | kept, for the lease rounds |
| The send before each sync | 1.06 | 1.02 | 1.02 | 1.02 | kept: a busy write is 1 to 3 ms quicker with it |
| `footprint.Threads`, against 32 threads (event loop; 12 runs) | | 0.91 | 0.97 | 0.97 | kept |

At light load the first two and the sixth change nothing, so those cells show the noise.

- **The extra thread during compactions is gone.** With saves of 10 KB for 22 s, ten pairs gave 1.00, and a read p99 of 13 ms without it against 12.
- **Fewer threads,** two at least and one spare, saved 7 to 9% on small saves. With the large ones read p99 rose from 12 to 32 ms, so the limits stay.
- **The yield in a pipeline of writes** halved the probes that the overload drill had refused, in eight pairs. The event loop has since taken its place.
- **Rounds of 3.5 ms** saved 0 to 5%, and cost a write 2 ms. At 1 ms, half the gain on the shallow load was lost.

The mesh is now flushed once for each sync, and not once for each chain. That came with the rounds, and was not measured alone.

## The codec (measured; `BenchmarkCodec`, three alternating runs)

The three messages of one hop take 850 to 920 ns to encode and decode by hand, 2,000 to 2,300 with protobuf's own code, and 710 to 770 with the code
that `vtprotobuf` generates. So that is kept. `internal/net/control` speaks JSON through the standard library, and needed no change.

## What is left

A profile at 25,000 writes a second has no peak: 27% is system calls, 25% the store, 5% running the TXN, 5% the codec and 3% the overlay. So the write path
of `chain`, `kv` and `command` was left as it was. At light load a quarter of a node is its lease messages, and a sixth is Go's monitor thread, which I take
to be woken by each sync. Asynchronous I/O would avoid that, but would bypass the file system through which tests inject faults. It was not built.

Two aims were **not shown**, for want of a quiet machine. At light load the median write took 1.7 to 2.3 ms with every build on the 8-core machines, `b028ebb` included.
On 32 cores that other work kept full, two runs of 6 s carried 100,000 writes a second with a median of 26 to 27 ms and a p99 of 82 to 120, on 9.9 cores.
`b028ebb` took 31 to 36 ms and 130 to 390, on 9.0. Runs so short have no deep compactions.

## All replicas against the tail, on separate machines (measured)

Both aims are **missed**, by the old build and the new. Each group had five nodes and three generators, each on a machine of its own, and ran both builds in turn for 8 s a run.
Traffic went through tunnels, which use the machines' cores and make a round trip 2 to 3 ms. Every ledger was correct.

| Median read, ms; 400 chains, 20,000 players, 8 cores a node; four groups | The tail alone | All replicas |
|---|---|---|
| 625,000 a second, `b028ebb` | 3.4, 3.9, 3.1, 3.2 | 10.4, 23.6, 8.3, 9.3 |
| 625,000 a second, `93a593a` | 4.3, 6.0, 3.0, 3.5 | 16.8, 15.4, 10.2, 11.8 |
| 200,000 a second, `b028ebb` | –, 4.0, –, 2.4 | 5.5, 10.7, 3.5, 3.7 |
| 200,000 a second, `93a593a` | 2.0, –, 2.1, – | 3.3, 5.8, 3.0, 2.2 |

The dashes are runs that started late and gave no result. The aim was a median within a tenth of the tail's. At the peak it is about three times, and the new build was the slower in three groups of four.
The likely cause (reasoned): replies keep their order, and with so few players a pipeline nearly always holds a dirty read. Then every read waits for a round trip to the tail, or for
two if its question has to follow another. Nothing on the links can hide that. A client that pipelines over a slow network does better to read from the tail.

| Thousands of reads a second; one chain, 2 cores a node; four groups | The tail alone | All five | Times, at the median |
|---|---|---|--:|
| 16,384 in flight on 12 pipelines to a node, `b028ebb` | 468, 435, 387, 442 | 1,073, 1,128, 1,148, 1,204 | 2.7 |
| The same, `7272aae` | 330, 379, 364, 399 | 992, 1,047, 1,084, 976 | 2.9 |
| 8,192 in flight on each of three pipelines to a node, `b028ebb` | 438, 410, 463, 501 | 1,712, 1,794, 1,738, 1,693 | 3.8 |
| The same, `7272aae` | 334, 282, 247, 373 | 1,445, 1,458, 1,664, 1,526 | 4.7 |

The aim was 4.5 times. The last row does not meet it: that build shed millions of reads with TRYAGAIN, which slowed the tail most. It shed some thousands in the second row too, and its tail was
slower than the old one's in every group. These runs have almost no writes, so the links play no part in them.
