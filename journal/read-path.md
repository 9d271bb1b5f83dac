# Reads are gathered, and answered from the cache in place

The gathering has since given way to [a short path](short-reads.md).

**The decision:** a connection gathers up to 32 reads, and takes them through each step together: ask for the slots, ask for the items,
admit and run, confirm. Every read command goes this way, and each is written once, against `kv.Reader`.

**The aim was three times the reads per CPU second, and it is missed.** The figures are [below](#what-it-gained-measured).

## The problem

A read cost 9,000 cycles alone, where the hardware needs about 1,000. It copied its words, took a pooled `Reading` and a pin, copied
the key's whole record to look at one field, and read the clock. Its six to eight misses to memory came one after another.

## The options

| | Why, or why not |
|---|---|
| A fast path for GET, HGET, SISMEMBER and HGETALL, in front of the pipeline | A prototype did 959,000 reads per CPU second against 332,000. But it was a second copy of four commands, read the table with no lock, and skipped the session's checks and the count of hot keys. It was not measured again beside the kept design |
| Parse ahead without consuming, as a hint (reasoned) | What is parsed ahead has to be thrown away whenever a limit stops the connection, so a throttled client would be parsed many times over |
| **Put reads off inside the pipeline** (kept) | Each request is still parsed and checked once, in order. Only the running of a read is put off, until 32 have gathered, the input ends, or another kind of request comes |

Three things make it sound:

- **The lease.** Replies go into the output unconfirmed. One reading of the clock, taken after the last, is then checked against each
  read's own gate and ticket. At the first that fails, the output is cut back, and that read is queued.
- **No races.** `Cache.Aim` finds a slot's address from a copy of the table's list of pages that never changes, and only hints.
  `Probe.Fetch` and `Probe.View` hold the shard's shared lock. A command runs under that lock only if it has one key, 64 words or fewer, and is no script.
- **Anything unusual starts again on a copy.** A `Glance` gives up amid an entry, at a value in a blob, and at a key that is not whole in the cache.

**What failed.** At first, another kind of request made all the gathered reads run or queue at once. Three tests of hot keys failed: the connection
is meant to pause after two dirty reads, and it queued eight, and started the write behind them. Now that request is put off, as if it had not been read.

## What it gained (measured)

One node on two cores of a busy machine, with 30,000 players and 4,096 reads in flight. One run each, minutes apart, so differences of under a fifth mean little.

| Each on top of the last | Thousands of reads per CPU second |
|---|--:|
| `f1a3a4a` | 533 |
| Gathering, prefetching, no copy of the record, one look at the clock | 570 |
| Fewer instructions (below), and no lock to ask for a slot | 683 |
| Words left in the connection's buffer, a call's busy fields together, and [the new loop](loops.md) | 842 |

| Share of a profile | Before | After | |
|---|--:|--:|---|
| HGETALL | 19.1% | 9.4% | One loop over the packed record, with moves of a fixed size, in place of five calls for each field |
| The slot's checksum | 2.5% | 1.2% | Eight bytes at a time by shifts, with no table |
| Asking for the slot | 3.8% | 1.9% | No lock |

On a machine of 32 cores whose host was busy, `reads-alone` gave 375,000 against 258,000, side by side, before the last step.
After it, in turn on a quieter one, it gave **428,000 against 247,000**, and 5.2 million reads a second against 3.6. That is one run each.

**My wrong guess** was that the misses to memory were nearly all of it. With 30,000 players, overlapping them gained almost nothing, and what
remained was flat: no function is over 7%. On cores that are shared with other work, instructions cost about twice what the roofline assumes.

## Where the time goes now

This is a profile of `reads-alone` on five nodes, from before the last step above.

| | Share |
|---|--:|
| The kernel | 15% |
| Splitting, parsing and submitting a request | about 22% |
| Asking for memory, which stalls once the processor has too many misses open | 15% |
| Admitting, finding and checking the item, and running the command | 36% |

The prototype would pay about 60% of that too (reasoned). The rest is the price of one general path: a `Request`, an `execution`, and calls through interfaces.

Not tried: a checksum for each part of a record, so that HGET need not read a whole inventory; an index in the record; gathering across connections, for clients that do not pipeline.

## Independent testing

A second reader wrote a client that checks each reply as it comes. Its 24 connections send pipelines of 1 to 400 requests, cut at random bytes.
They mix reads of one key and of several, writes of up to 90 KB, TXNs, MULTI, inline commands, malformed ones, and changes between RESP2 and RESP3.
A read must show its connection's last write, be no older than any reply that came before it was sent, never go back in time, and show all of a TXN or none.

Each run had four nodes, three replicas, and 5,000 to 8,000 writes a second.

| Faults | Millions of replies | Wrong |
|---|--:|--:|
| Pauses and cuts of 2.5 s, all nodes killed at once, and orders to split and merge | 3.5 | 0 |
| A roll from `f1a3a4a` by SIGKILL, one node rolled back, `picket upgrade`, and then those faults | 2.8 | 0 |
| Those faults on ramfs, which has no direct I/O | 3.6 | 0 |
| Eight power cuts: the cluster's ext4 was shut down without flushing its journal | 3.2 | 0 |
| The roll and the power cuts again, with `33e1ee3`, after [the last tuning](peak.md) | 4.0, 2.3 | 0 |
| None, but a mutant lets a gathered read pass its lane | 0.2 | 19,002 |

Not tried on real processes: expiry, damaged cache items, a cache that is too small, and read-only users.
