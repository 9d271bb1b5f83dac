# What an entry of the feed ages by

## The problem

The feed compared each entry's date with the time of day, and neither rises steadily. Tests set clocks wrong, and found in turn that readers
fell off a feed of the last minute, that a gap opened in its middle, and that an erased player came back into it. Each fix added a rule: no entry is older than one before it;
unless that one is from the future; unless it was the time that was behind; and so on. Four faults were left, and each had a proof that no disk could tell it from a case that needs the opposite:
"this clock is two days ahead" looks like "this node was down for two days". A fifth came from the node's taking the time of a chain that it had left.

Those proofs hold only because the promise was in days of the calendar. If time for which nothing runs does not count, both cases want the same answer.

## The design

An entry expires when either of two measures reaches the retention. Each is at most the entry's true age, so nothing goes early. Each falls along the log, so what has gone is a prefix.

1. **The chain's running time, in the log** (F4). Each raise of the horizon also says how long this head has run since its last one. That is every five minutes, and takes no new entry while the clocks are right.
2. **The node's running time since it stored the entry** (F5). A stamp follows each block's label, and a small file has the running total.

Expired blocks leave the chain's list, so readers, `OLDEST` and copies make no check of their own.

## The options

All were judged by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Store the mark of a misdated block | It mends one of the five, and adds a rule |
| The node's running time alone | A copy, a replay and a catch-up each make an entry new again. A chain that moves every day would serve it for good |
| The log's alone | A chain that is down, sealed or without a trusted time logs nothing, and would hold up the shared files of all others. A head of format 8 logs nothing either. And it is no finer than five minutes |
| The log's, as a total age in the state | A restore brings another chain's total, which may be lower. Stretches need no state: any tail of the log gives the ages of its own entries, so copies need no new field |
| Log it every 32nd of the retention | It needs a node's flag in the duty. And with a short retention, a reader that pauses on an idle chain falls off for entries that show nothing |
| Every member times the last stretch, so that a new head loses none | It needs a field in the replica, to gain five minutes in a day at each failover. The node's measure covers that, except after a copy or a replay |
| Both measures | Chosen |

## What had to be right

- **The first stretch after an entry does not count.** A head may be paused for two days, take a write, and then log those two days.
- **A replay must not revive.** A file can go while the log still has its entries, which a start then applies again. So the last expired entry is saved first, and files go by the saved time.
- **A node that keeps restarting.** The total is saved after 1, 2, 4 seconds and so on, and then each minute. So each run counts for at least half of its length, from a second on.
- **No format level.** Format 8 takes the running time for a row like any other. It skips a stamp, which is as long as a label and has the checksum inverted. Labels keep their dates for it.
- **Old files** have no stamps. At first they counted from the next block that has one, since dates cannot be trusted. That brought expired entries back: see the last section.

## The price

- Erased data stays as much longer as its nodes are stopped.
- Entries from before the upgrade can be served for up to one more retention, on a replica that copies or replays them, or if a newer one shares their block.
- An entry may be served for ten minutes too long, where it was exact while the clocks were right.
- An index has 116 bytes for each block, in place of 58. A node syncs one small file a minute.
- Left: a node that has only unstamped blocks, and stores no new one, counts them afresh at each start. Its chains must be down all that time, since any entry brings a stamp.

## Measured

The four scripts of `test/known` and the one of the former member held unchanged, once each. They were then replaced by `TestF5EntriesAgeByRunningTimeAlone`,
which takes two nodes through crashes, lost writes, copies and pauses on a fake clock, and checks both bounds after every event.
The simulator checks that a chain logs no more time than has passed, and catches both mutants of F4 within its first seeds.
The feed's own code is not simulated. Eleven mutants of it were tried by hand, such as counting the first stretch, forgetting the total, and taking old files for expired, and its tests caught each.

## Independent testing

On five real nodes, with a retention of 12 or 15 s.

**What broke**

- **An upgrade brought an erased player back.** `f1a3a4a` had stopped serving the entry, and after a clean stop and start all five nodes served it again.
  That release ends a block only at 64 KiB or at a write-back, so on a quiet chain one block spans weeks, and it judged each entry by its date.
  Blocks without stamps now keep the ages that their dates give them, and the first may have expired in part. Those ages count back from the newest date or from the node's clock,
  whichever is earlier, and no entry is older than one before it. So one wrong date or clock ends no entry that the old release would have served.
- **`picket purge` named too early a time** for a retention of under five hours (reasoned, then shown on a fake clock). A copy serves an entry until the log ends it, up to ten minutes late,
  and a copy of that copy keeps it for a retention. The time now has those ten minutes.

- **A node of `f1a3a4a` that was killed** took its replayed log for new: see [that bug](bugs/upgrade_after_crash_revives_feed.md).

**What held**

| Case | Seen |
|---|---|
| `ages` torn, overwritten, missing, or not writable, on four nodes at once | All started, and the entry had gone 17 s after it was written, with the stop. Another crash brought nothing back |
| A node wiped and copied 8 s into the retention | No node served the entry after 12.4 s |
| A roll-back 5 s into the retention | `f1a3a4a` served the entry until 12.0 s, and none that had expired |

A disk that was really full was not tried; the file that could not be replaced stood in for it.

## Where an entry outlasts its retention

- Each change of the chain's head can add five minutes, on a replica that has since restarted or copied the entry.
- Entries that a release before format 9 has stored keep their ages. A replica that copies them takes them for new.
  So does a quiet chain, or a replay after a crash, for those that have yet to expire. All are gone one retention after the upgrade.
