# Idle players stay on the disk

## The problem

About a tenth of a platform's accounts are active, and the sizing kept all of them in memory, five times over. A smaller cache worked, but badly:

- A login of seven keys was seven misses, one after another, each with its own trip to a disk reader. It took about 1,200 µs of CPU, and a warm one 60.
- A cache that had evicted anything could no longer say that a key does not exist.
- Eviction chose by size, so an idle player's wallet outlasted an active one's inventory. Scans and sweeps filled the cache with what they passed.

## A miss fetches the group

A tag's keys lie together, so one range read gets them all. The reads of one slot in a pipeline already run in turn, so the first fetches and the rest hit.
I had expected to need a table of fetches under way, and did not.

But Pebble's bloom filters serve only single keys, so a range reads a block of every level and sublevel.

| Option | |
|---|---|
| A plain range read | 2.6 to 3.8 disk reads a login, where seven single lookups took 1.5 to 1.7. Measured on tables that `f1a3a4a` wrote |
| Filters of groups, by changing the comparer's `Split` | Not built. The layout of blocks depends on that too, so `f1a3a4a` could not read new tables |
| **Two bytes for each of a block's groups, in the table's index** | **1.2 to 1.3 reads.** `f1a3a4a` ignores the property, and a table without it is read in the plain way |

So after an upgrade, cold logins read the disk more than before, until compactions have rewritten the upper levels.

## Knowing what is absent

| Option | |
|---|---|
| A mark that says "all of this group is cached" | Not built. Every eviction must then clear a mark in another shard, before any reader sees the gap. A slip there shows an empty wallet |
| One item for the whole group | Not built. Each hit would checksum the whole player |
| **A roster: a bloom filter of the keys that exist** | It says nothing of what is cached, so no eviction can make it wrong, and tags that share a hash simply share one |

Only the making of a key can falsify a roster. So Apply enrols the key first, in the roster if there is one, and also in the chain's changes, for a roster that is made before the tables have the key.
A group that meets damage or is over the bounds gets a roster with all bits set. Such a group is not fetched whole again, which bounds what a large tag wastes.

## Eviction

A segmented LRU, by samples of 32 neighbouring slots, replaced CLOCK. It needs the same one byte of each slot. Time is counted in bytes that have come in, so a hit writes to its slot at most 32 times for each
turnover of the cache. A count of uses could not tell a login, which reads a key twice in a moment, from a player who stays. It was not measured against CLOCK alone.

**The first version lost active players' seldom-read keys.** They came in with the group, and logins pushed them out before their first read. I found that only after the runs with five replicas below.
`TestLoginsDoNotPushOutTheSeldomReadKeysOfActivePlayers` counts the misses of 40,000 reads by players who take about 70% of the cache. Each row adds to those above it, but for the fourth:

| | Misses, over 3 to 30 runs |
|---|--:|
| The first version | 923 to 955 |
| A group that is fetched while one of its keys is proven becomes proven whole | 184 to 204 |
| An unproven key goes if the sample has two, where it took three | 143 to 195 |
| (The last row's rule, tried at this point: no gain) | 134 to 191 |
| A first read never proves a key. Logins that crossed a tick had been proving theirs | 65 to 168 |
| A key that is fetched alone is proven if its roster is | 52 to 103 |
| Samples of 32 slots, where they had 24 (300 runs) | 5 to 90 |

I had hoped for under 100 in every run. The last row came from independent testing, which found that the test had been given a limit of 400 instead.
A proven key went whenever a sample had fewer than two unproven ones, and a larger sample makes that rarer. The test now allows 70 on average over five runs; samples of 24 averaged 75 to 107.

A larger sample leaves new keys less room to prove themselves. With active players who keep changing, 60,000 reads missed about 2,050 times with 24 slots, 2,090 with 32 and 2,240 with 40
(means of four runs). Each eviction also looks at a third more slots; that cost was not measured.

## Measured

**Logins alone.** One node with 400,000 players (1.2 GB of tables) and a cache of 100 MiB, on four busy cores. One login at a time, so each pays for waking idle threads.
The tables were dropped from the page cache every 2,000 logins. Three rounds of 3,000 on one process; the disk's reads include other programs'.

| | CPU a login, µs | Disk reads | p99, ms |
|---|---|---|---|
| `f1a3a4a` | 1,380, 1,277, 933 | 1.68, 1.57, 1.46 | 9.5, 9.0, 7.5 |
| Groups, on that build's tables | 623, 497, 627 | 3.77, 2.93, 2.55 | 5.4, 2.8, 5.4 |
| Groups, on tables with the property | 453, 363, 440 | 1.30, 1.29, 1.24 | 2.1, 1.4, 2.4 |
| Warm, in each of the three | 60, 57, 77 | 0 | |

The aim of 1.5 reads is met, and **that of 250 µs is missed.** Fetching the group is 39% of the profile: 14 points are `pread`, 17 the rest of Pebble, and 8 caching.
So the floor on this machine is about 130 µs, for a warm login and the `pread`. Most of the remainder is the event loop, and passing the request between threads.

**Five replicas.** `bench/measure cold-logins` on a quiet machine of 32 cores: 150,000 players of whom 90% idle, 200,000 operations and 1,600 logins a second, 6 s of warm-up and 10 of measuring.
The two sizes of cache ran side by side on 16 cores each and shared the disk; the builds took turns. The host made the cores wait for 0.8 to 13.8 s a run. The new build is `7656ea4`, which has other speed work too.

| Cache | Build | Thousands of operations a CPU second | Read p99, ms | Write p99 | Logins' p99 |
|---|---|---|---|---|---|
| 56 MiB | `f1a3a4a` | 22.2, 23.1, 23.9 | 7.0, 7.3, 5.6 | 37, 43, 40 | 10.8, 14.7, 13.7 |
| 56 MiB | New | 25.8, 25.4, 23.4 | 4.5, 6.9, 7.9 | 20, 40, 41 | 4.5, 14.0, 11.6 |
| 2 GiB | `f1a3a4a` | 35.1, 35.7, 36.3 | 4.4, 3.7, 3.6 | 18, 20, 24 | 3.0, 2.6, 2.6 |
| 2 GiB | New | 36.2, 40.4, 39.8 | 4.4, 3.4, 3.6 | 273, 20, 17 | 3.1, 2.5, 2.6 |

**That misses the aim:** 59 to 71% of the work for each core, against 75%, and within the limits once in three. It is hardly better than `f1a3a4a`.
The device did 4.1 to 4.3 reads for each login, all other misses included, and with `f1a3a4a` 3.3; the bytes read fell by a fifth. This was before the mends to eviction above, which may explain the count.

I set this run up badly in three ways. With saves of 256 bytes the active players need about 57 MB (calculated), and the cache had 50. Each replica was still meeting them for the first time.
And the time limit stopped the final check of the ledger in all six runs with the small cache.

Two more pairs had caches that do hold the active players. In each, both clusters ran at once on four overloaded cores, so the latencies say nothing. Each ran once, and all ledgers were correct.

| Eviction | Players | Operations and logins a second | Cache, against 512 MiB | Data over cache, about | Operations a CPU second | Share |
|---|--:|---|--:|--:|---|--:|
| First version | 25,000 | 30,000 and 240 | 18 MiB | 5 | 22,100 against 26,300 | 84% |
| Mended | 40,000 | 25,000 and 200 | 24 MiB | 6 | 15,600 against 21,300 | 73% |

They differ too much to compare the versions. The nodes still read 29 and 33 KB for each login, where a login alone takes 10, since [each read went to any member](read-affinity.md). **The aim is not shown at ten times the cache.**

## Logins at 5,000 a second

The logins above came one at a time. These came at the aim's rate, on 64 connections, each a pipeline of one player's 7.5 keys. One node had 250,000 players, and shared three cores of a busy machine with the client.
Its tables left the page cache ten times a second. Each row is five rounds of 10,000 on one process, and the last is three such. The client checked only that each key was there. `bench/measure logins-alone` is the same load with every answer checked. One run of that, with 100,000 players and 40 MiB, gave 203 µs and a p99 of 9.2 ms.

| | Cache | CPU a login, µs | p99, ms |
|---|--:|---|---|
| Before | 300 MiB | 200 to 214 | 7 to 15 |
| Before | 48 MiB | 441 to 547 | 35 to 43 |
| Nobody spins at a shard for which a goroutine sleeps | 48 MiB | 237 to 276 | 15 to 30 |
| And a chain's size is kept until the tables change; the tables had been compacted too | 48 MiB | 178 to 243 | 8 to 28 |

**So 250 µs is met at that rate, and with the larger cache it had been met all along.** The p99 of 10 ms was kept in 8 rounds of 15, with no other load beside them. A login read 6 to 9 KB.

- **Spinning was 42% of the profile.** A cache of 48 MiB has two shards. A goroutine that slept for one was handed it, and then waited for a core while 32 disk readers each spun for 20 µs.
- **Estimating the chains' sizes was 7%,** on a node that heads 400. Pebble parses a table's properties for each estimate.
- **Lookups of single keys were 11%** just after the players had been loaded, since a group whose roster was still cached was fetched key by key. A miss now fetches the group again, which also replaced the rule about proven rosters.
  The runs in the table followed a restart and had no such lookups, so that gain is not measured.

What is left: `pread` 19%, the rest of Pebble 22%, caching 13%, and the event loop with its sockets 29%.

Members now [write a cold key without reading it](unread-writes.md).

## Independent testing

Three clients kept a model of 7,500 players, whose strings and hashes they made and deleted, and of three large hashes. Three of the four nodes had a cache of 1 MiB.
Under that load the cluster was rolled from `f1a3a4a`, back and forward again, with copies in both directions. It was then upgraded, killed whole, split, damaged in its tables and in `data/in-use`,
and merged while a node restarted. Last it was backed up and restored. In that one run, all 938,000 reads matched the model after 274,500 TXNs.

Apart from that, 867,000 reads of four hashes, on all replicas, met no torn value while 152,000 writes changed their lengths in place.
Tags that share a group's hash were covered only by the store's own tests.
