# Backups: one instant, any time, one player

A backup is each chain's snapshot, brought forward with the change feed to a *cut*: the ends of all heads' logs at one instant. To find that, heads hold their writes for two round trips.
An archive adds a cut every 30 s. [docs/run/backup.md](../docs/run/backup.md) is for operators, and rules B1 to B5 are in [the protocol](../docs/design/protocol-features.md#backups).

## The problem

Each chain was copied as of its own instant, and a drop of 100 that was restored from such a backup had sold 192. Pausing transfers for the backup mended that for transfers alone, at the price of hours without a trade.
A backup was also all or nothing: 2 TB each night, and only into a new cluster.

## The cut (reasoned; only the chosen side was built)

| Option | Why not |
|---|---|
| Cut each log at a time of day | Entries carry a time, but clocks differ by more than a round trip |
| Markers between chains, as Chandy and Lamport do | Order also passes through clients, and no marker follows it there |
| Hold acknowledgements | A write that is committed but not acknowledged can still be read, or be delivered as a transfer. Reads and couriers would have to be held too |
| **Hold the log** | Chosen. What is not logged cannot leak. It costs the write path one flag, and reads nothing |
| Cut first, and pin every chain there | Pins for hours, and the death of one source spoils it all. With the cut last, each chain is copied when it suits, from any member |

A hold needs no name, and its timer need not be right. The second round asks where the log ends, and an end that has not moved proves the hold. So two commands can cut at once, and an idle chain never spoils a cut.

## The archive and the restores (reasoned)

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is archived | Each entry's effects, in the snapshot's stream format, over the operators' port | The commands that `PICKET FEED` shows lack receipts, outboxes and inboxes |
| Files | One for each chain and cut | One for each cut means fewer objects, but needs an index, and a buffer for all chains |
| Replay | Changes go through the log like a snapshot's rows | Folding them in the command would write less, but needs a store of its own |
| One player | One entry that replaces the keys, and leaves all else | Rolling receipts back would let a retry buy twice |
| Transfers that cross | Listed | Undoing the other half can fail, since those goods may be spent |
| Starting a lost chain | A sealed, all but empty disk on one member, from which C3 recovers | A new command for the manager needs its own rules for fencing, and for an old disk that returns. C3 and C5 have those |
| UUIDv7s spent after a lost chain's last cut | The horizon is raised to the present | Keeping the backup's gives known IDs their first reply, but applies the unknown ones again |

## A lost chain's last moments, and a large player (reasoned)

At first a lost chain went back to the last cut. That freed 30 s of store receipts' IDs and revived 30 s of erasures, or hours' worth if another chain's outage had stopped the cuts.
A transfer that was pending at the cut could also stay so for ever, once its other chain had forgotten the outcome.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Narrowing the window | One file a second for all chains, deleted after the next cut | A cut each second is 400 files a second, 35 million a day, all of which a restore must list. Acknowledging only after the archive has a write would close the window, but puts S3 in every purchase |
| What those files hold | Every change | Only IDs and erasures would be smaller. But an ID that is spent without its write turns a retry into a lost purchase |
| Joining them to a cut | They may overlap it, since an effect says what a field ends up as | Starting afresh at each cut leaves a gap for as long as that cut takes to store |
| A forgotten outcome | The command looks for it, and settles while the chain is sealed | Letting the courier settle on "forgotten" is less code, but weakens T4 for every cluster, and cannot read the archive |
| One that is known nowhere | Pay nothing, and list it | A refund or a payout could each make goods exist twice |
| A player over 8 MiB | Seal the chain, as for any restore | Several entries in an open chain show half a player, and overwrite writes that come between. A lock on one tag would tax every request |

Measured, once, on two busy cores: with two of five nodes wiped under chains of two, 43 chains were lost, and the first came back as of 0.4 s before the kill. [restore-cases.md](restore-cases.md#how-long-it-takes) has the times.
Planning that trial showed a wrong guess, that chains are lost one at a time. Each restore would have waited half a minute for every other lost chain's feed, and then asked for `--partial`. Such a chain will have only what the archive has, so the archive is now enough.

What no archive can do: the last second was on those disks alone. The command prints where its knowledge ends, and `--erase` lets the back end's own records fill in before a client looks.

## Measured

One run each, on a shared 32-core machine with a load of 90 to 135, so the times are noisy. Five nodes, 400 chains and 271 MB, under 25,000 operations a second with a correct ledger.

| | Time | |
|---|---|---|
| Backup to a folder | 3.1 s | 89 MB/s. zstd saved a tenth, since the workload's saves hardly compress |
| Backup to versitygw, encrypted | 4.4 s | 62 MB/s |
| Archive | | about 3.4 MB for each cut, 3 s apart |
| Check of the backup and 11 cuts, 316 MB | 2.6 s | |
| Restore of those into five idle nodes | 27 s | 12 MB/s, which each node writes |
| Restore of one tag, which had no keys | 0.2 s | nearly all of it reading that chain's 0.8 MB |
| Restore of a lost chain | 2.3 s | on another, idle cluster: about 80 MB, into three replicas |

In a second run on cores of their own, a node held its writes for **0.4 to 1.2 ms** for a cut, and 0.75 ms at the median (50 holds). Over 25 s with a backup and nine more cuts, p99 was 1.8 ms for reads and 13.6 ms for writes.
Both runs had one stall of about half a second for all writes. In the second that came before any backup had begun, so the shared disk is the likely cause. In the first it came while the archive ran.

`TestEveryCutIsOneInstant` can fail. With the second round's comparison left out, it found cuts that lacked an acknowledged write, and cuts that lacked one which had been read.

A wrong guess: at first one timer let all of a node's chains go, and it started only once all were held. One replica whose lock was busy would have held up the rest, so each now has its own.

The S3 client and what it brings along took the binary from 56 MB to 73 MB.

## Earlier choices, which still stand (reasoned)

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What a backup is | Each chain's snapshot stream, as a learner gets it | A checkpoint of each node's Pebble is five times the size, and ties a restore to the old placement |
| Which commit point | The source admits a read of every key, freezes, and then checks its lease (R1, R2) | Just asking a member may reach one that was cut off, and miss acknowledged writes |
| How rows get in | Through the head's log, a chunk to an entry | Ingesting on each replica writes less, but needs its own answer to every failover. The log has one already |
| Hiding half a chain | A *seal*: a row in the state, mirrored by a flag in the replica that closes the gate | Reading the row on each request would tax every read for ever. A flag in the manager reaches replicas at no fixed point of the log |
| When to seal | All chains before any is filled | Chain by chain, a client would take a chain that is still empty for restored |
| Carrying on | That row counts the chunks, and changes in the same entry as the rows | Starting a chain again would rewrite the horizon after the head had raised it |
| The horizon (W6) | The backup's replaces the new cluster's | Keeping the new one applies forgotten IDs again. Taking the later of the two refuses IDs that the backup knew. It may fall this once because the chain holds no ID |
| A lost chain | The backup fails, unless `--partial` is given both to it and to the restore. Each then exits with 3 | Leaving chains out by default would let a nightly job go on succeeding with holes. Naming the chains to skip is awkward when a dead rack has taken dozens |
| Verify's commit point | A guess a little ahead, raised until no replica has passed it | A marker entry would make a read-only check need a writable chain |

### Measured then

One run, on a 32-core machine with a load near 100, so these show only that it works. 400 chains and 323 MB, under 5,000 operations
a second with no error and a correct ledger: backup 3.7 s, verify 5.0 s. Restoring into six idle nodes took 14.4 s.

The tests can fail. With the seal not recovered at start-up, a restarted node answered from half a chain. With the horizon left out
of the restore, a forgotten gift was given twice, and a known ID was refused.

## Known limits

A restore has one chunk in flight for each chain, so it is slow on few chains or distant replicas. It replays every change since the backup, and nothing folds an archive into a new backup.
The commands keep the list of an archive's files in memory.

## Restoring small keys, profiled

The aim is 75 MB/s, **and it is missed.** `bench/features restore` ran five nodes and the command on three busy cores, once for each row:

| Backup | `--parallel` | Disk | MB/s | The nodes' CPU |
|--:|--:|---|--:|--:|
| 288 MB | 4 | RAM | 19 | 23 s |
| 192 MB | 4 | real | 17 | 21 s |
| 192 MB | 16 | real | 21 | 20 s |

So a node restores 45 to 63 MB for each CPU second, and five need 6 to 8 cores for the aim. It has not been run on that many, where four chains at a time may be the limit.

In a profile of one node, of only 1 s of samples, system calls were 37%, applying 18%, writing back 8%, and growing slices 7%. The head now makes room for an entry at once, and no gain from that shows in the last two rows.
Each row repeats its key, so a player takes 7.2 KB in a backup and 2.4 KB in the tables. A node receives that, sends it on, logs it into segments that it has first zeroed, and writes it to the feed.
An Op that leaves out a repeated key would save most of that, but the head's overlay needs each Op to stand alone. Installing tables as a copy of a chain does would bypass the feed, which shows restores. Neither was built.
