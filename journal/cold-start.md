# What bounds a cold start

**Decision.** Nothing was changed. Opening the store waits for the disk to read the log, and loading is bound by CPU, at about 10 core-seconds for each GB.
Why writes wait during the load is reasoned below, and has not been shown.

## Measured

One store held 500,000 players in 400 chains: 3.75 million keys, 1.38 GB in memory, and a full log of 1 GiB. It was killed under 25,000 writes a second,
and opened four times with its files dropped from the kernel's cache. It had 12 cores, and no traffic. Other work kept the machine and its disk busy, so the times are noisy.

| | Time | CPU |
|---|--:|--:|
| Opening | 1.6 s, and once 13 s | 2.1 and 7.2 s |
| Opening, with 16 reads of the log at a time | 1.6 and 1.7 s | 3.9 s |
| Loading | 2.9 to 4.5 s, or 2.1 to 3.3 s a GB | 12 to 15 s |

Recovery reads all of the log, which is written past the kernel's cache. Its own CPU was 0.7 s, and the replay's 1.0 s. So a disk that reads 250 MB/s needs 4 s.
Reading side by side gained nothing on the disk's good runs, and was not kept.

| Of the CPU in loading | |
|---|--:|
| Putting keys in the cache; a third of that is the wait for a slot's memory | 35% |
| Pebble's iterator; three quarters of that is reading and caching blocks | 34% |
| The kernel's supplying fresh pages for the cache | 15% |

Ten loaders kept only about four cores busy. We do not know how much of that was the busy machine. The 9 s a GB that real machines showed is what this CPU time gives with one core to spare.

## Reasoned

- A head runs a write against its state under the replica's lock. Until the chain is loaded, each key is a read of the disk, one after another, and behind the loaders' reads.
- A write-back of a chain that is not loaded must read each changed key, and only four run at a time. Once 128 MiB of changes wait, the node holds writes at all of its heads, loaded or not.

To try next: load the chains that a node heads first; and a smaller log, now that [the feed supplies nodes that were away](waiting-for-a-node.md). That would make the tables flush more often, so it needs measuring at the peak.
