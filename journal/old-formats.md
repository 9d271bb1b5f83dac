# How many old formats a release carries

## The problem

The code ran beside four format levels, through thirteen gates in seven packages, and some thirty clauses of the manual said what differed below 7 or 8.
Every change to the store or the protocol had to think of all four. And the gates hid things: a new folder was marked 5, so most of the store's tests ran with the oldest formats.
Two of them passed only because their large values had a CRC, where a cluster of format 7 or later has a hash. They now make such a reference on purpose.

No test had a real earlier release write a folder. The one test of upgrades invents a next format, which tries the mechanism and no real difference.

## The options

| Option | Judged, by reasoning |
|---|---|
| Keep all levels | A fifth was about to come |
| Drop the old levels wholly, and move by backup and restore | It breaks the promise that stored data opens, and loses the feed |
| Rewrite old folders at the start | There is nothing to rewrite: old and new bytes are told apart by themselves, and the readers are small |
| Keep every reader, and drop every behaviour for older *processes* | Chosen |

So there are two floors. `Known.Oldest` is 8, and says who may be in the cluster. `FirstStored` is 5, and says what opens (U4).

## What followed

- **A folder is marked 8 as it opens,** since its replay already writes marks, hashes and lists of keys. So a node of format 7 that is started on this release by mistake can go back only as far as `f1a3a4a`.
  To mark it only at the first map would have kept three of the gates.
- **The leader raises the cluster in one step.** The two steps of `picket upgrade` wait for every node, so one that is away would have kept a restarted cluster from serving. They guard against a process that does not know the level, and none such can talk to this one.
- **Managers check only that a caller is not too old.** They had checked both ends against the stored level, so new managers on a state of format 7 would have refused each other.
- **The recount stays.** It looks like a gate, but mends hashes that a release before format 7 may have left in any folder or backup. Only its question of whether such a head can still run is gone.

## The tests

`test/releases_test.go` builds four earlier commits. Each writes every type, large keys, deadlines, receipts, an erasure and a pending transfer, half into its tables and half into its log,
and takes backups and an archive. This release must give the same answers and the same feed from all of those, at format 8, at 9, and after a crash.
Another test rolls from `f1a3a4a`, back, forward and through `picket upgrade`, under that release's own load generator.

## Independent testing

**Gates.** No reader of stored bytes went with the gates. But `internal/tools/backup` still had five ways around heads and commands of format 5, which no level had guarded. They are gone.

**On real processes,** nothing was lost or misread:

| Case | Seen |
|---|---|
| Format 5, and 7, restarted on this release with a node and a manager absent | It rose to 8 and served. The absent ones exited on their old release, naming the step, and rejoined on this one |
| `f1a3a4a` at format 7, rolled though the manual says not to | The first new manager exited. Once the other two were new, they raised the cluster to 8, and the nodes of `f1a3a4a` served throughout. It then rolled on, and back |
| The same with nodes that know only format 7 | The new managers found no majority, and whole chains served. Starting everything on this release mended it |
| TXNs and transfers with both kinds of ID, refusals and erasures, made by this release at format 8 | `f1a3a4a` gave the same replies to repeats and the same feed, from the folders. From this release's backup and archive it gave the same replies |
| Sorted sets and scripts at format 8: alone, in MULTI, in a TXN and in a transfer | All that were tried were refused |
| Archives of formats 7 and 8, cut amid thousands of transfers | This release restored them with the sum whole, and a repeat of every transfer moved each amount once |

**`picket upgrade` was refused by a new leader,** 12 ms into its term, for a node that "does not answer" and was running. A test met that once on a busy machine.
For its first two leases a leader now tells the command to try again.

## Raising the floor to 10

The steady state is about to be rebuilt, and each gate would have had to be rebuilt with it. So `Known.Oldest` rose from 8 to 10 in the same way, and format 11 began.
**543 lines of the product went and 135 came,** in 85 files (measured); a review had guessed 1,000. Gone are `TRYAGAIN` and the rewording of refusals, `NeedsNine`, whole maps as JSON,
protobuf frames for all but views, and the judging of commands that know no moves. A command must now know format 10, and a restore the cluster's own.

**The gates hid things again.** Any test that left the format at 0 ran the oldest behaviour:

- The planner's stories of 20 and 30 nodes had run with no cells, which no cluster of format 9 does. Four expected outputs changed, and [a second reader compared them](changed-checks.md).
- The chain's stories had never sent a probe (M10). Their harness now delivers them.
- The store's tests ran without bundles of IDs unless they asked, and the server's without signatures or evidence.

Old folders are still written by the real releases, built from the history, and not kept as samples. A sample would save a build for each format,
but it would hold its managers' addresses and its deadlines, and would be a copy to the rules that look for copies (reasoned, not tried).

## Trying an upgrade

Releases up to `622ca45` have no format levels, so their data moves by backup and restore. For the later ones, this
builds the real releases from the history, and tries the roll and each format's folders:

    go test ./test -v -run 'TestRollFromTheLastRelease|TestDataOfFormat'
