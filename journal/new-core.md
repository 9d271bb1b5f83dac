# The steps toward the limit, together

**The aim of four times the work for each CPU second is missed by far: the peak gained a quarter in a first pass, and [1.4 times after a second](#after-the-second-pass-measured).**
After the first, an operation took 10.5 µs, against 13.0 for `e1856781` and 1.9 for [the yardstick](limit.md).
The typical write is a fifth quicker, and the p99 of writes amid real saves is less than half. Each step's own gain is in its entry:
[stars](stars.md), [schedule](schedule.md), [short-reads](short-reads.md), [writes-in-batches](writes-in-batches.md) and [request-id-files](request-id-files.md).

## The runs (measured)

The two builds took turns on a virtual machine of 32 cores that ran nothing else, with one disk. No run is left out. No request failed, and every ledger was correct. Latencies are in ms.

| Load, and the new build | | µs an operation | Read p99 | Write median | Write p99 | Waited for the host, s |
|---|---|---|---|---|---|---|
| The peak, 300,000 players, 10 s | Old | 13.0, 13.0, 14.1 | 3.9, 4.1, 4.0 | 13.0, 14.2, 12.2 | 32, 36, 35 | 1.7, 1.6, 1.0 |
| e8f9591d | New | **12.1, 9.0, 10.5** | 5.1, 4.3, 4.3 | 11.1, 10.5, 10.9 | 55, 78, 33 | 1.0, 0.5, 0.7 |
| The same for 20 s, with a profile | New | 10.7, 11.2 | 4.1, 4.7 | 9.5, 10.2 | 14, 43 | 14, 5.5 |
| Real saves, 20,000 players, 60 s after 40 | Old | 17.7, 16.1, 15.6 | 5.3, 4.9, 4.7 | 12.7, 12.3, 11.9 | 63, 94, 77 | 74, 6.7, 4.2 |
| dab43629 | New | **12.6, 12.1, 11.5** | 4.0, 3.9, 3.8 | 9.4, 9.5, 9.4 | 29, 38, 27 | 5.0, 2.1, 0.9 |
| Real saves, 5 s | Old | 21.4, 17.3, 16.8 | 16.9, 4.9, 5.1 | 25.8, 13.2, 12.7 | 589, 27, 29 | 30, 5.3, 2.7 |
| 5ef7bfd5, as are all below | New | **13.6, 11.3, 12.4** | 5.9, 4.3, 4.6 | 10.3, 9.5, 9.9 | 17, 14, 16 | 17, 1.5, 1.4 |
| Two reads to a write | Old | 52.4, 52.8, 45.5 | 4.7, 4.6, 3.9 | 14.2, 14.4, 13.5 | 19, 19, 18 | The same runs |
| | New | **47.0, 37.1, 44.3** | 5.4, 4.4, 5.3 | 10.4, 10.1, 10.4 | 17, 16, 17 | |
| Reads alone, saturated | Old | 2.83, 2.78, 2.28 | 12, 12, 10 | | | |
| | New | **1.78, 1.65, 1.72** | 8.4, 7.5, 7.6 | | | |
| 1,000 connections | Old | 54.0, 53.1, 48.0 | 5.5, 4.7, 4.2 | 13.3, 13.1, 12.8 | 19, 18, 17 | |
| | New | **42.0, 51.5, 37.9** | 4.5, 6.6, 4.1 | 8.6, 9.3, 8.5 | 13, 16, 12 | |
| A lone write | Old | 3,275, 3,232, 3,148 | | 2.00, 1.97, 1.87 | 3.5, 3.5, 3.4 | |
| | New | **2,440, 2,653, 3,141** | | 1.48, 1.52, 1.66 | 2.5, 2.7, 4.4 | |
| The peak, 5 s | Yardstick | 1.93, 1.70, 2.44 | 3.9, 3.4, 5.7 | 13.3, 13.2, 13.7 | 18, 19, 20 | |

**Worse than before:** the read p99 at the peak and at two reads to a write is about half a millisecond higher, and passed 5 ms in three runs of six. At the peak with small saves, the write p99 was worse in two runs of three, beside bare syncs of up to 56 ms against 42.
With real saves the new build wrote *more*: 24.9 to 26.8 GB in the minute against 23.0 to 23.9, and 464 to 484 MB/s in the short runs against 316 to 326.
The short runs pay for their loading, and the long ones came before a2f4880a, until which hardly a file was reused ([writing-a-save-once](writing-a-save-once.md)).

After that mend, and 90 s of warm-up, e1c33e07 wrote **12.3 GB in 45 s in each of three runs, against 18.4, 17.5 and 17.2.** Its write p99 was 23, 33 and 50 ms against 93, 152 and 158,
its read p99 4.1, 9.6 and 8.1 against 4.9, 5.0 and 11.3, and an operation took 12.6, 12.7 and 15.3 µs against 16.8, 15.5 and 18.5. That host was busy: the runs waited 9, 127 and 594 s for it, and the old build's 62, 38 and 871.

## After the second pass (measured)

The second pass added [fewer packets](packets-in-a-round.md), [a round's writes read together](writes-in-batches.md), [skipped beats](schedule.md) and rarer write-backs.
The machine and the method were as above. [Twenty-one machines](twenty-one-machines.md) has the table of where the time goes. Nothing ran for thirty minutes.

| Load, and the new build | | µs an operation | Read p99 | Write median | Write p99 | Waited for the host, s |
|---|---|---|---|---|---|---|
| The peak, 300,000 players, 20 s | Old | 13.9, 13.7, 13.4 | 4.2, 4.7, 4.3 | 13.6, 15.2, 14.5 | 35, 308, 40 | 2.0, 2.4, 1.0 |
| 1d467971 | New | **9.6, 10.2, 9.4** | 4.9, 5.5, 5.2 | 11.8, 12.6, 12.0 | 35, 46, 55 | 0.8, 2.0, 2.9 |
| Real saves, 30 s after 40 | Old | 16.5, 16.3, 14.8 | 5.2, 5.2, 4.7 | 11.8, 12.0, 11.7 | 57, 68, 75 | 30, 20, 1.9 |
| 60d8b332, as are all below | New | **12.3, 12.8, 12.3** | 4.3, 5.4, 5.0 | 10.0, 10.8, 10.6 | 24, 290, 47 | 5.9, 15, 33 |
| Two reads to a write | Old | 48.5, 49.8, 46.6 | 4.4, 4.3, 4.0 | 13.5, 13.7, 13.5 | 19, 18, 18 | The same runs |
| | New | **32.8, 33.4, 31.6** | 4.2, 4.2, 4.0 | 10.2, 10.2, 10.1 | 16, 16, 15 | |
| Reads alone, saturated | Old | 2.43, 2.41, 2.38 | 10, 10, 11 | | | |
| | New | **1.45, 1.54, 1.52** | 7.1, 7.4, 6.9 | | | |
| 1,000 connections | Old | 41.6, 40.1, 39.8 | 3.7, 3.7, 3.6 | 12.5, 12.5, 12.5 | 17, 17, 17 | |
| | New | **36.9, 38.5, 36.6** | 4.1, 4.3, 4.1 | 8.5, 8.6, 8.5 | 13, 13, 13 | |
| A lone write | Old | 2,440, 2,749, 2,266 | | 1.56, 1.74, 1.46 | 2.4, 2.9, 2.3 | |
| | New | **2,440, 2,482, 2,334** | | 1.45, 1.49, 1.36 | 2.5, 2.5, 2.4 | |
| The peak, 6 s | Yardstick | 1.72, 1.79, 1.67 | 3.4, 3.5, 3.4 | 13.2, 13.1, 13.0 | 21, 16, 16 | |
| `compare`, 100,000 a second | Old | 25.7, 26.1, 26.4 | 1.9, 1.9, 2.0 | | 15, 15, 15 | 0.1 each |
| | New | **17.3, 17.2, 15.7** | 2.2, 2.3, 2.1 | | 12, 12, 12 | 0.2, 0.4, 0.3 |
| | Valkey, 3 shards | 28.7, 28.9, 28.1 | 2.2, 2.7, 2.4 | | 39, 45, 43 | |
| 300,000 a second | Old | 16.8, 15.0, 14.7 | 4.4, 3.4, 3.0 | | 16, 15, 14 | The same runs |
| | New | **10.1, 9.5, 9.5** | 3.0, 3.1, 3.1 | | 14, 14, 14 | |
| | Valkey, 5 shards | 19.0, 18.8, 19.2 | 19, 18, 17 | | 38, 38, 36 | |

With real saves the disk took 8.6, 8.0 and 9.6 GB, against 11.5, 11.8 and 11.6. The run with a write p99 of 290 ms had a bare sync of 396.

**Worse than the old build:** the read p99 at the peak is 0.9 ms higher, and passed 5 ms in two runs of three. It is 0.4 ms higher with 1,000 connections, where the first pass's gain of 1.3 times did not repeat.

An earlier try of `compare`, on 620ab773, printed no CPU figures by my mistake. Its host was busy: the old build's runs waited 8, 16 and 12 s, and the new one's 29, 14 and 173.
At 300,000 a second the read p99s were 5.2, 8.9 and 9.9 for old, and **9.9, 13.0 and 11.6** for new. At 100,000 they were 3.7, 2.1 and 3.3, against 3.7, 2.8 and 55. So the new build may bear a busy host worse.

**I did not find which step raised the reads' p99.** Variants of 620ab773 took turns at the peak, with 100,000 players for 10 s. The runs differed more than the variants did, so nothing was changed.
The first row's runs waited 5, 2 and 40 s for the host, and the others together 9, 56 and 18.

| | Thousands per CPU second | Read p99 |
|---|---|---|
| The first pass, a4e8176f | 104, 111, 88 | 4.6, 4.0, 7.5 |
| As it is | 117, 119, 97 | 4.6, 4.5, 6.0 |
| A beat of 0.5 ms | 112, 106, 116 | 4.9, 4.8, 4.5 |
| No skipped beats | 112, 103, 128 | 4.9, 5.7, 4.8 |
| Writes not kept for the round | 108, 93, 128 | 4.5, 5.4, 4.3 |

The hot key and the kill ran on a very busy host: each run of 32 s waited 145 to 204 s for it, in all its cores together.

| | Old | New |
|---|---|---|
| The hot key: % of the clean reads | 68, 107, 79 | **42**, 86, 92 |
| Millions of reads a second | 2.5, 3.9, 2.3 | 2.4, 3.5, 6.6 |
| A kill: the worst write, ms | 998, 1,272, 1,145 | 155, 263, 167 |
| Attempts that got `UNAVAILABLE` | 19,999; 30,937; 17,665 | None |

## What stands in the way

This is one node's profile over both runs of 20 s, scaled to 10.9 µs. The yardstick's column is from [its own profile](limit.md#where-the-time-goes), whose rows match only roughly.

| | Share | µs an operation | The yardstick |
|---|--:|--:|--:|
| Peers' frames: receiving, the chains' logic, and fetching their memory | 16% | 1.7 | 0.13, and 0.16 for all packets |
| Sending to peers | 5% | 0.6 | |
| Applying | 6% | 0.7 | 0.13 |
| Parsing, fetching and answering reads | 16% | 1.8 | 0.60 |
| Clients' packets | 13% | 1.4 | 0.68 |
| Writes, from parsing through their lanes to running at the head | 14% | 1.5 | 0.09 |
| Write-backs, flushes and compactions | 11% | 1.2 | 0.02 |
| The log | 6% | 0.6 | 0.30 |
| Go's scheduler, polling, ticks and the rest | 13% | 1.4 | 0.20 |

System calls are 31% of it, and waiting on prefetches 7%. No other function has 3%.

**The wrong guess** was that the yardstick's gains could be had one part at a time, inside the present structure. Each part gave 1.15 to 1.3 times on its own share. But the two largest gains depend on each other.
A beat of 2 ms keeps the reads' p99 only if a turn and an exchange are short, and Picket's loop takes 0.7 to 1 core where the yardstick's whole node takes a quarter. So the beat stayed at 0.625 ms, with three times the packets and wake-ups.
And the loop cannot get that short while each write is 23 separate events on cold memory, in five processes.

What is left to try, in the order of what it could give (reasoned):

1. **Replicate a node's round, and not a chain's entry.** A round brings each chain about one entry, so nothing is shared among entries. Writes cost 58% of the CPU, for 4% of the operations.
   One mark and one commit for each head and round would remove most of the first two rows. It needs a second level of positions, under the chains' views.
2. **Run the head's TXNs from bytes,** as reads now are, with no call and no lane.
3. **Then lengthen the beat,** which is one constant, and drop the locks.
4. **Write back less often.** The tables take a tenth, for keys that are all in memory.

Even all four would leave about 4.5 µs, or three times `e1856781`.

**The second pass built none of the four whole, and lowered these hopes.** A vector of marks would save under 3% ([packets-in-a-round](packets-in-a-round.md)). A round brings 25 writes to 80 chains, so a head has no batch to lock for.
Writing back 40% less often saved under 1%, since few changes merge. What remains is the first item in full: a log whose unit is the node's round, which is a new protocol.

## What the first whole check found

The parts were written side by side, and each then had a tester who had not written it. Two faults that the testers found would have been grave, and neither was in the protocol.
A remembered hash tag made [scripts reach the wrong keys](bugs/scripts_took_the_last_scripts_tag.md), and our own systemd unit would have killed a node for a new system call.

The first whole run of CI shared its cores with those trials, and failed 4 jobs of 643. One was that tag, one an [older race](bugs/restore_races_an_election.md), and one [the drill's own error](bugs/moment_overlooks_a_logged_repeat.md).
The fourth, `TestDrillsCatchBrokenLeases`, met cores that stood still for 0.5 s, and showed that [the staging of `moment` could not survive a change of leader](bugs/moment_staging_hangs_at_an_election.md).
Nodes wrongly called themselves late 15 times in that run. None became a view, and a node now probes its disk before it says so. A false step aside could still fail a drill that expects no view.

The second whole run, on a quiet machine, found that [`DBSIZE` could count an expired key](bugs/count_keeps_an_expired_key.md).

Linux's idle priority gives way only within one terminal's group of processes, so it does not keep other work out of CI's way.
