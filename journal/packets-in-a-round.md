# Fewer packets in a round

**The decision.** Between a round's exchange and its sync, a star's new entries leave once for each turn, and not after each client's task.
That and two smaller steps gave about 7% more work for each CPU second at the peak, which is little more than those runs' noise. No rule and no wire form changed.

These runs came before 2361a31f, which reads connections that only write once in a round. That spares the same packets, so the two gains do not add,
and this one now serves connections that mix reads and writes. Those were not timed.

**Missed.** The aim was to make the node's round the unit of replication. A write is still 23 events, and `chain.Replica` is not split.

## The problem (measured)

The plan was one vector of marks and commits for each peer and round. A profile of all five nodes showed how little that could give.
The load had twelve reads to a write, at 150,000 a second on four crowded cores, so the writes' shares are larger than at the peak.

| | Share of the nodes' CPU |
|---|--:|
| Sending packets to peers | 7.5% |
| Reading them, without the wake-ups | 3.1% |
| Applying, in the store | 7.3% |
| Fetching memory for groups of events, half of it for the store | 3.8% |
| Ticks | 2.8% |
| Decoding signals, nearly all of it the entries' new memory | 1.8% |
| A sync's event, without applying and fetching | 1.2% |
| Taking an entry into the log | 1.2% |
| Encoding signals | 0.6% |

Marks and commits are already fixed records with no object. The largest item of replication is the packets. A count of them showed about five for each peer and round,
where an exchange and its commits need two. Those with entries alone were the most common: the links were open for a third of the round, and each task that wrote flushed all four.

## The options (measured)

`many-players` at the peak with 50,000 players, for 8 s, on a virtual machine of 32 cores that ran nothing else. Each build ran twice in a row, three times in turn. Every ledger was correct.

| | | Thousands per CPU second | Read p99, ms | Median write, ms |
|---|---|---|---|---|
| First of the two | a4e8176f | 102, 110, 104 | 4.4, 4.4, 5.9 | 9.5, 9.6, 10.2 |
| | **Entries by the turn** (b8428e37) | 111, 118, 110 | 4.2, 4.0, 4.2 | 9.5, 9.5, 9.6 |
| Second | a4e8176f | 109, 110, 118 | 4.3, 4.3, 4.1 | 9.6, 9.6, 9.5 |
| | Questions by the turn too | 116, 122, 124 | 4.1, 4.0, 4.0 | 9.5, 9.5, 9.5 |

Both pairs give 1.07, so holding the questions added nothing, and was removed. The old build waited longer for the host: 24 to 37 s against 7 to 16. That may flatter the gain.
On another such machine, the kept steps gave 107 and 108 in their two quiet runs, with no old build beside them.

The same commit has the two smaller steps, which were not timed by themselves. Fetching for a group takes each replica's lock once less, and the fields that every event uses in the node's `replica` lie together.
On the crowded cores neither changed its share of the profile beyond the noise. Packets with entries alone fell there from 2,400 to 3,700 for a node in 4 s, to 1,800 to 2,400.

## What failed

- **A dirty read that waits out the turn before its replica hears of it** (05920260), since its commit is on its way. In turn with 0997bbb1, on a host that was busy for half of the runs:

  | | Thousands per CPU second | Read p99, ms | Thousands of TCP segments in a run |
  |---|---|---|---|
  | Busy host, without | 103, 91, 91, 96 | 7.8, 18, 9.4, 7.5 | 2,293, 2,161, 2,370, 2,286 |
  | With | 89, 90, 90 | 14, 13, 11 | 2,061, 2,194, 2,228 |
  | Quiet host, without | 107, 108 | 4.6, 4.1 | 2,384, 2,394 |
  | With | 124, 113, 119 | 4.3, 4.2, 4.4 | 2,357, 2,362, 2,334 |

  The quiet runs look like a gain of a tenth. But 1.6% fewer segments cannot explain that, and the build without it had given 110 to 118 before. It is worth another trial on a steady host.
- **Fetching the ticks' memory in groups** (b8428e37). Their share was 3.2% against 2.9%. A tick's misses are behind pointers: each mate's standing, the lineage, the duties and the store.

## Not built (reasoned)

| Idea | Why not |
|---|---|
| One mark and one commit for each head and round | Each chain must still dirty its keys and apply its entries. What it would save is under 3% of the profile above, for a second level of positions |
| Entries only in the exchange | The head would mark a round before the others, unless it put off its own sync. That adds 1.4 ms to the mean write |
| Entries only in the last turn before the sync | The loop would have to announce that turn. It saves at most one packet for each peer and round |
| No ticks for a busy chain | About 1% at the peak, and a lost message is found only by a tick |

## Tested by someone else

The loads of [writes in batches](writes-in-batches.md#tested-by-someone-else-a-rounds-writes) ran with this pace, and so did `TestRollFromTheLastRelease`. Nothing failed. Not tried: TLS, and delay between nodes.
