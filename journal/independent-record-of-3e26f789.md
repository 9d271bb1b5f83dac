# The independent record of `3e26f789`, and of the commits just before

[test/record](../test/record) noted what clients sent and got under faults, and checked that with its own model. A second recorder, the shop's, uses no feed.
Whoever ran them wrote none of the product's code. The aim was where the star's commit, stepping aside and proofs of exit meet moves, transfers, regions, backups and a roll from `e1856781`.

**Thirteen runs of `3e26f789` held, and one stopped on a wrong setting. Their 2,553,092 requests show no lost or doubled write, and no stale read.**
Before that, 4 of 26 runs failed, and two more ended without a verdict. Each was traced to the script, and all are [below](#the-failures).
Two or three runs shared four or five cores of a crowded host, with their data in memory, so nothing here speaks of speed. Each seed was chosen before its run.

## The promises

"New" is since `e1856781`. A record sees only replies, so it judges views and leases by their effects.

| Promise | From | Verdict on `3e26f789` |
|---|---|---|
| No acknowledged write is lost, and a refused one has no effect | Brief; promise 1 | Held |
| Each read is current, and never undone. A command, TXN or `EXEC` is one instant | Brief; promise 2 | Held |
| No write from the wrong head, and no read without a lease | Brief; promise 3 | Held, by their effects |
| With no majority, whole chains serve, short ones refuse writes, and clean keys are read | Brief; promise 4 | Held, in five outages that were probed at every running node. One had whole chains |
| Writes resume within 10 s of the majority's return | Brief; promise 4 | Held in those five: 0.9 to 1.8 s, and once 5.5 s on overloaded cores |
| A request ID applies once, and a repeat or `OUTCOME` gets the first reply | Brief; promise 5 | Held |
| A transfer takes effect on all sides once, or on none, and ends | Promise 6 | Held. Its 15 s were not timed |
| A replacement misses no write, and a hot key is read rightly | Brief | Held, at megabytes and not 5 GB |
| A node that returns on an old or empty disk gives no wrong answer | Assumptions | Held for empty disks. **Old disks were not checked:** only the failed run 1207 drew one |
| One connection's commands on a slot keep their order | Pipelines | Held |
| The feed has no gap or repeat, also through moves. Nothing expires early | Feed; expiry | Held |
| A backup, or an archive's cut, is one instant. A restore keeps the request IDs | Backup | Held |
| A user gets `NOPERM` for exactly what is forbidden | Security | Held |
| **New:** a star keeps all of that when its head dies with entries that only some members have | W3, V4 | Held |
| **New:** a head that steps aside replies only for what has committed, and its chains stay right as it leaves and returns | A5 to A7 | Held |
| **New:** a proof of exit, also a late or missing one, costs no answer | L13 | Held |
| **New:** a transfer with no give runs its script once. A limit at home holds | Transfers | Held |
| **New:** a cluster rolls from `e1856781`, partly back, and on to format 11 while it serves | Upgrading | Held |
| **New:** no read shows a key whose deadline has passed | Expiry | Held once no node ran `e1856781`, for reads of one string. [See below](#what-looked-wrong) |
| No process crashes, no request hangs for 25 s, and the cluster ends whole with equal replicas | | Held |

**Not checked:** every limit on latency, throughput and memory; the real size; how soon a late node leaves; stolen cores; delay between regions; 30 chains part-way at once; imports; `restore --tag`;
erased bytes in files; the Python and TypeScript packages; which of two swaps wins. Wrong clocks and a rebuild were listed for run 1228, but never drawn.
TLS and damaged files ran only on the commits before.

## New faults

| Fault | What it does |
|---|---|
| `aside` | Makes one or two nodes late, by a slow or stalling disk, pauses, starvation or a narrow link. A second fault strikes as they leave or once they have, and a third as they return |
| `behead` | Cuts a head from some members for up to 0.3 s, and kills it. Then perhaps another member |
| `crashes` | Kills and starts a node again and again. Its watcher may be dead, or be woken only once the next process runs |

A late node was not always aside when the second fault struck, so the tables count the times that one was. Some strikes come at once on purpose. In others the node stayed for all of 6 s,
as [it may](../docs/use/promises.md#for-operators) beside peers that are crowded too. No node left for a narrow link, in seven tries.

## Runs of `3e26f789`

Most also split or merged chains. "Tools" are the feed's reader, backups and an archive. "Receipts" are the new forms of transfer.

| Seed | Nodes, settings | What struck | Aside | Requests | Verdict |
|---|---|---|--:|--:|---|
| 1301 | 6 on ext4; tools, receipts | `aside` by disks, `behead`, no majority | 2 | 315,795 | Held |
| 1302 | 6 on ext4; a roll, tools, receipts | `aside` by disks, no majority | 2 | 312,685 | Held |
| 1303 | 7 on ext4; regions, receipts | All three, and lost regions | 3 | 202,563 | Held |
| 1304 | 6; the shop | All three, with pauses; no majority | 3 | 414,937 | Held |
| 1305 | 5 on ext4, with the race detector; receipts | `aside` by narrow links, `behead` | 0 | 113,830 | Held |
| 1306 | 6 | `aside` by starvation | 1 | 169,450 | Held |
| 1311 | 7; users, tools, restores | Stutters, a blackout, two empty disks, a cut | | 138,266 | Held |
| 1312 | 5; receipts | Four outages with two silent members, `behead`, strikes on moves, all nodes killed | | 281,220 | Held |
| 1313 | 5 on ext4; 40,000 cold tags, a cache of 16 MiB, hot reads | Planned stops, and the hot key's chain | | 230,284 | Held |
| 1314 | 5; the shop, from `e1856781`'s folders | `behead`, `crashes`; four restores | | 263,221 | Held |
| 1315 | 7 | An outage with two members cut off | | 39,158 | Held |
| 1316 | 5 | All nodes killed once. It was meant for old disks, but ended before any returned | | 28,532 | Held |
| 1317 | 5 | Two empty disks. It too was meant for old ones, and drew none | | 43,151 | Held |
| 1318 | 5 | Nothing: `SIZES` left the script no number of chains to go to | | | **No verdict** |

### What looked wrong

- **The checker prints how late a read showed a due key,** and gave 14, 342 and 126 ms for runs 1301 to 1303. That figure goes by the first version that explains a read, and misses a `PERSIST` or a later deadline.
  A copy of the checker that allows for those, and is not committed, gave 0 for 1301 and 1303. The 342 ms came amid the roll, at a node that ran `e1856781`, and the figure was 0 after the upgrade.
  The other runs with the model printed 0. Five runs before printed 1 to 189 ms, and were not looked into.
- **In 1315 two chains refused their feeds** for the whole outage. Their tails were silent, which is a [documented limit](../docs/use/promises.md#after-several-failures-at-once).
- **In 1305 and 1315, up to 8.5 s passed** between all chains being whole and a probe of every node and chain ending. The cores were overloaded, and the cause was not traced.

## Runs before

| Seed | Commit | Nodes, settings | What struck | Aside | Requests | Verdict |
|---|---|---|---|--:|--:|---|
| 1201 | `eba6c2f8` | 7; users, tools, restores | No majority, blackouts, kills of up to four, cuts | | 257,300 | **Failed** in the last restore. The record passes |
| 1201 | The same, with the script mended | | | | 205,219 | Held |
| 1202 | `eba6c2f8` | 6 on ext4 | Hanging disks, power cuts, stutters | | 304,446 | Held |
| 1203 | `eba6c2f8` | 6 on ext4; tools, receipts | `aside`, `crashes` | 3 | 316,564 | **Failed** on three exports' totals. The record passes the mended checker |
| 1204 | `eba6c2f8` | 6 on ext4; a roll, tools, receipts | `aside` | 2 | 468,256 | Held |
| 1205 | `eba6c2f8` | 7 on ext4; regions, receipts | All three, and lost regions | 3 | 362,350 | Held |
| 1206 | `eba6c2f8` | 7 on ext4; users, tools, restores, receipts | `aside`, `behead` | 2 | 543,355 | **No verdict** on the last restore. The record passes |
| 1207 | `eba6c2f8` | 5; receipts | `behead`, `crashes`, all nodes killed with old disks | | | **Failed:** chains waited for an operator. The record was cut short, and not checked |
| 1207 | The same, with the script mended | | | | 356,487 | Held |
| 1208 | `eba6c2f8` | 5 on ext4; tools, receipts | `aside`, `behead` | 2 | 340,940 | Held |
| 1209 | `eba6c2f8` | 6; the shop | All three, no majority | 4 | 443,567 | Held |
| 1210 | `eba6c2f8` | 6; regions, a roll | | | | **Stopped** by hand |
| 1210 | The same, with the script mended | | Lost regions | | 393,783 | Held |
| 1214 | `eba6c2f8` | 5; the shop, from `e1856781`'s folders | `aside`, `behead`; four restores | 1 | 210,662 | Held |
| 1215 | `d2fa089a`, with the race detector | 5 on ext4; receipts | All three | 1 | 217,392 | Held |
| 1221 | `d2fa089a` | 6 on ext4; tools, receipts | All three | 2 | 296,090 | Held |
| 1222 | `d2fa089a` | 5 on ext4; 4 replicas, 60,000 cold tags, a cache of 16 MiB | Kills of up to four, a power cut, no majority | 0 | 227,144 | Held |
| 1223 | `d2fa089a` | 6; large values, receipts | `aside`, but a syntax error kept the links wide | 0 | 327,204 | Held. Such an error now leaves a run without a verdict |
| 1223 | The same, with the script mended | | `aside` by narrow links | 0 | 315,787 | Held |
| 1224 | `d2fa089a` | 5; pipelines of hot reads | All three, and the hot key's chain | 0 | 277,394 | Held |
| 1225 | `d2fa089a` | 6 on ext4; tools, receipts | `aside` by disks | 7 | 350,154 | Held |
| 1226 | `d2fa089a` | 6; TLS, users, a roll, tools | All three | 0 | 252,078 | Held |
| 1227 | `13ab21b0` | 7 on ext4; regions, receipts | `aside`, `behead`, lost regions | 2 | 231,469 | Held |
| 1228 | `13ab21b0` | 6; users, tools, restores, receipts | A lost node, damaged files, an outage | 0 | 203,293 | **Failed** in the last restore. The record passes |
| 1228 | The same, with the script mended | | | 0 | 246,016 | Held, with one chain lost |
| 1229 | `13ab21b0` | 5; users, tools, restores | `behead`, no majority; five chains lost and restored | 0 | 106,583 | Held |

## The failures

A second reader, who had not written them, read the first four changes below, and found them as strict as before but for the point under 1207.

- **1201.** Two retired chains were lost along with the restored one, so the status never became clean. [An earlier record](independent-record-of-9a9ed2db.md#the-failures) failed in the same way.
  The script now follows the remedy that the status gives, and then demands the same clean status. So a chain's restore after merges is now checked.
- **1203.** The checker counted the pending goods of the new receipts among the traders'. It now passes over their IDs, which `receipts.py` checks.
- **1207.** All nodes were killed, and one came back on a copy from before 16 of the chains were made. Those waited for `picket node lost`, as the changelog says that they now do.
  The script now gives that word, only for disks that it has replaced, and within the same 40 s. **It no longer demands that such a chain resumes by itself,** which `e1856781`'s documents promised.
  The status says that the node has "started on an empty folder", although the folder is only old.
- **1228.** The script restored four lost chains one by one, which is now refused. It names them together.
- **1206.** The script cannot wipe a folder that is a mount. Its README now says so.
- **1210.** With regions, the script ignored the old release, and its roll would have dropped the regions. It now wraps both releases.

## Planted faults

**All 28 of `check_test.go`'s faults were caught,** planted one at a time in the record of 1311, which passes without them. Each run with receipts also plants a lost payment and a second one, and fails unless both are caught.

Three of the simulator's mutants were also built into `eba6c2f8`, and run once each on real processes. **All three were caught.**

| Seed | The mutant | Faults | The checker said |
|---|---|---|---|
| 1211 | A star's head commits on its own mark | `behead` | 172 lost writes, 1,497 stale reads, 2 applied twice, and more |
| 1212 | A member marks without making the keys dirty | `behead`, `crashes` | 4 stale reads |
| 1213 | A head that has stepped aside acknowledges a displaced write | `aside` | 1 lost write, answered just as a node left |

One catch in six tries of `aside` shows that the record reaches that case, and also that it does so seldom.

## Old data and old programs

**Formats 5 to 10 open whole** in `3e26f789`. `TestDataOfFormat5OpensWhole` and its five fellows build each real release, and have it write folders, backups and, from format 6, an archive. All six passed.
In run 1314, `e1856781` was killed under load, just after it had been asked for more chains. Its folders, two of its backups and its archive then gave the shop's purchases and 300 tags of every type, unchanged.

**`e1856781`'s programs run, but for breaks that the changelog lists.** 78 of that release's own tests, chosen as those that act as programs do, ran unchanged against this build, with its Go client, its shop, its examples in Python and TypeScript,
its stock clients' scripts, and the commands of its guide and recipes. Some are its client's unit tests, which need no server. 75 passed:

| Failed | Why | Listed |
|---|---|---|
| `TestStockClientsUseMultiWatchAndStreams`, for ioredis | `WATCH` is refused | Step 2 |
| `TestTwoTitlesShareACluster` | `picket feed` fails for a user whose pattern is `~t1:*`. Its error was not kept | Step 3 |
| `TestSecurity`, in one case | It poses as a manager of format 10, which a cluster of format 11 refuses | Step 8 |

Its shop also compiles against today's Go client. All of its 168 commands, 105 metrics, 63 fields of `status --json` and 36 of `INFO` are still there, as a healthy cluster shows them.
Of its 319 subcommands and flags, only `import --quiet-for` and `--unused-replica` have gone, which step 7 lists.

## After the last two mends

Two mends of the planner came later: a slow commit restarts the learners' wait, and a search is skipped. So the record was repeated on `011f49bb`, which has both.
Two runs shared four cores, with seeds chosen beforehand. No other was started. **Both held,** and neither showed a due key late.

| Seed | Nodes, settings | What struck | Aside | Requests | Verdict |
|---|---|---|--:|--:|---|
| 1401 | 7; 100 s of faults | Six lost nodes and their repairs, eight changes of the number of chains, `aside` by pauses, two outages with no majority | 1 | 241,688 | Held |
| 1207 | 5; receipts, 120 s of faults, as before | `behead`, `crashes`, strikes on moves, eight changes of the number of chains, all nodes killed once | 0 | 288,781 | Held |

- **No old disk returned, so old disks are still not checked.** Seed 1207 was chosen for them, but what a seed draws also depends on timing. This time every node came back on its own disk.
- Writes resumed 1.2 and 1.1 s after the majority's return.
- At the very end of each record, after the faults and moves, it shows no reads or writes on any chain for up to 4 s (1401) and 7 s (1207). That fails no run, and the cause was not traced.
