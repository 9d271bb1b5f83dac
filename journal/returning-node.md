# A node that returns at peak

`bench/measure kill` kills a node at 625,000 operations a second, and starts it again 4 s later. The failover took a second.
The return then broke the cluster for the rest of the run: requests of 8 to 14 s, and up to four million TRYAGAIN. No answer was wrong.

**Both first guesses were wrong.** I blamed the node's empty cache, and took the hundreds of view changes for members that flapped.
The managers' log showed that none had: the changes were the node's 400 joins and the moves that even out heads, one or two to a round.
And the timeline showed that the stall began seven seconds before the first join, when the node served no read at all.

**The sources stalled, not the newcomer.** A returning node asks for the entries that all its chains missed. They are on disk only,
since the log bypasses the kernel's cache, and each is a read of its own: some 150,000. A source did those under the replica's
lock, on the goroutine that receives the link. So dirty reads, lease rounds and all the link's other chains waited for the disk.

| Measured, one run each, on a crowded machine | Slowest read | Slowest write | Failed with TRYAGAIN | From the restart until all have joined |
|---|--:|--:|--:|---|
| Before | 5.7 s | 9.3 s | 601,000 | Unfinished after 25 s |
| Entries are read before the lock is taken (`node/lookup.go`) | 1.2 s | 1.1 s | 45,000 | 2 s |
| And the cache is warmed at start (`store/warm.go`) | 0.8 s | 1.6 s | 31,000 | |

On a quiet machine, five runs of the last gave 70 to 540 ms for the slowest read and 110 to 580 ms for the slowest write during the
return. The TRYAGAINs that remain come in the failover, from [reads that give way](lease.md).

## Choices (reasoned)

- **The protocol did not change.** The node holds the request back, reads the entries, and then delivers it, and any message may be
  delayed. An asynchronous `Host.Entries` would have added states for the simulator to explore. A window on returning learners
  would have left each stall as long, and kept chains short for longer.
- **The first guess came true second.** With the stall gone, 400 chains joined within a second and every read missed. The warm-up is
  one pass over the keys that have only small values. It needs no list of hot keys kept on disk, and the [sizing](../docs/run/scaling.md)
  gives the cache room for all such keys. Where it has not, the pass caches some cold ones, which the first misses push out.
- A chain that arrives as a snapshot is not warmed. Those join one or two at a time.

What is left is a burst: the node takes in all that it missed at once, and joins while its disk and its heap are still catching up.
