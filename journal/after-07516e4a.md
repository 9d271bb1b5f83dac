# Testing 07516e4a, and its fixes

Independent testing of `07516e4a` left 148 failing cases. This page records what was done about them: who tried to break what,
what the fixes cost, and what nobody has tried. Each bug has [its own file](bugs), and the README lists the open ones.
All testers and fixers were models. Most causes come from reading the code.

## Up to `0675b329`

Written on 9 January 2027. [The next part](#after-0675b329) says what became of the untried fixes and leads.

### No new format

We expected to need format 10, and had it ready. No fix did: the new facts fit in JSON fields that `07516e4a` ignores, and in
marks of a receipt that it takes for an owner whom nobody has. So a cluster can still roll back. The price is that managers of that
release drop the new fields, and its nodes do not heed them. Three open bugs come of that
([1](bugs/dusk_old_node_drops_history_yet_halts.md), [2](bugs/dusk_rolled_back_managers_keep_gone_rival.md),
[3](bugs/atlas_merge_back_still_reopens_old_rows.md)), and a level that shuts the older program out would narrow them.

### New testers of the release

| Part | New bugs | What held |
|---|---|---|
| The core (`ledger_`) | 5, all hangs | 17 recorded runs with 4,644,025 requests and 225 faults lost no write, and had no stale read or double purchase. The checker caught 5 of 5 planted faults. One run failed (seed 1104), on the known gap in a `SCAN` across a rebuild, and was not run again. The record had no wrong clocks, restores, users, imports, stock clients or upgrades |
| Clients (`apps_`) | 9 | 207,000 commits, 41,000 transfers and 837,000 feed entries through 82 faults. 7,874 random transactions agreed with Valkey. No fault was planted for that checker |
| The operator's tools (`tools_`) | 8 | Two runs of 150 s under faults; 40 cuts, 8 backups and both restores were exact. No fault was planted there either |

### Testers of the fixes

Six more testers each read a group of fixes, and tried it on real processes. **They found 34 bugs, and the fixes had caused about two thirds of them.**
Every fix had passed its own test and its script. What broke was mostly a cluster of two releases, a state that the old bug
had left behind, or a use that the new guard took for a fault.

| Fixes | Found | The worst |
|---|---|---|
| Import and export (`carry_`) | 8 | A promoted replica that lacked the last second's writes still deleted them |
| Old commands, the feed, scripts and examples (`elder_`) | 5 | With compiling taken out of the steps, nothing bounded it |
| Repeats and rights (`again_`) | 4 | A new node and an old head half applied an oversized `EXEC` |
| Clocks, and a chain's end (`dusk_`) | 6 | A minority of slow clocks set deadlines that the majority then enforced |
| Rebuilds and status (`atlas_`) | 7 | The rebuild that was to mend a spoilt cluster deleted half of its keys |
| Restores and archives (`vault_`) | 4 | A feed that had been unreadable became readable, in the wrong order |

**No new tester has tried the mends of those finds** (`e20e9245` to `6667c9c9`), nor the mend of
[a seed that CI found](bugs/sim_minority_jump_asks_for_operator.md). They come first
for the next testers, the rebuild's and the clocks' above all. Nor did any tester try these:

- the archive through a long outage, its pruning, and leftovers that cannot be deleted;
- the fixes for ioredis's aborted `MULTI`, for go-redis's repeated pipeline, and for the Go client's reading of scripts' errors, beyond their scripts;
- `Reply.Fields`, `Line.Pairs`, `buy.py`, `buy.ts`, and a feed of over 16,384 chains.

### The scripts

| Cases | Code | Result |
|---|---|---|
| 159 of bugs that were mended before | `e20e9245` | All hold |
| 78 of the bugs that are now fixed, but for the import's | `39a5106b` | All hold |
| 26 of the import | before `1a867547`, with the same importer | 24 hold. One is [open](bugs/movein_k14_safe_beside_idle_writer.md), and one is [wrong](changed-checks.md#with-the-fixes-after-07516e4a) |
| The open bugs, in `test/known` | | `strain_k30_split_never_catches_up`, `strain_export_made_whole_in_memory` and `strain_k69_unions_outside_budget` held once on two crowded cores, with their causes still there |

The first run of CI on these fixes failed on one seed of the simulator, and was stopped after seven minutes to mend that.

### What the fixes cost

`RATE=300000 PLAYERS=20000 WARMUP=3s FOR=12s bench/measure few-players`, on a quiet machine of 32 cores, the two builds in turn.
Every run kept the latency limits, failed no request, and had a correct ledger.

| Build | Operations for each CPU second | Median | Read p99, ms | Write p99, ms |
|---|---|---|---|---|
| `07516e4a` | 52,536, 60,235, 60,828, 60,984 | 60,532 | 3.4 to 4.8 | 15.6 to 17.6 |
| `39a5106b` | 55,266, 56,755, 62,022, 60,426 | 58,591 | 3.5 to 4.3 | 15.8 to 17.4 |

The median is 3% lower, which is within the release's own range. Not timed: a TXN with a script, which is now hashed twice and has
16 more bytes of receipt; a node's start, which reads each chain's tenure; and `import --follow`, which syncs a small file for each batch.
The costs in availability are in the changelog, and in each bug's file.

### Leads that nobody has tried

- **Moves.** A cut between two heads may stall a move between their chains. Slow disks may keep a move from ever ending. A disk may
  return amid a move. Forked managers may order different moves at one epoch.
- **A chain's end.** `cluster.found` keeps listing a dropped chain, which may make a halt stick. Each restart of a diverged node writes
  another whole copy to `aside/`. A gone chain's copy is dropped on the map's word alone. `restore --tag` still skips gone chains.
- **Transfers.** 64 deliveries to one damaged key may block all others between two chains.
- **Repeats.** `spendAtHome` writes, so a full disk may deny a repeat its reply. `spendAgain` may move a receipt to which a pointer
  leads. A TXN of two tags may get `IDERASED refused` though the other tag's use was applied. `LoadFunctions` now writes even if the
  source is unchanged, and so may fail on a full disk.
- **Logins.** Seen once: an `AUTH` of over 4 MiB is refused, and the connection keeps its user.
- **The feed.** Two `OLDEST` cursors may wait for each other if one feed has aged just to a merge. `XFollow` from `$` may miss lines.
  `picket feed` may mangle an outcome that is not UTF-8.
- **Restores.** One that lowers the count of erasures may let `--tag` bring a player back. `--to` may choose an older cut after the
  archive's clock steps back. Restore and export of a backup of no one instant exit with 0. An old archive's `recent/` may cross a split.
- **Import.** An empty file, or an export that has lost its beginning, loads with exit code 0. An old RDB that differs only by deleted
  keys brings those back. Replicas of replicas, `FAILOVER TAKEOVER` and renamed commands were not tried by a tester.

## After `0675b329`

Written later that day.

### CI refused `0675b329`

It had passed all 533 jobs once, and failed two on a machine whose hypervisor took more of its cores. One was the product's fault
([writes resumed late](bugs/drill_moment_resumes_late.md)), and one a test's ([a mutant escaped](bugs/drill_mutant_escapes_on_busy_cores.md)).
Both also showed on four crowded cores. One pass on quiet cores had proved little.

The next run, on `e22092cd`, found [a data race](bugs/restored_node_races_on_report.md) in a new fix. And one drill [missed its staging](bugs/drill_moment_misses_its_staging.md), which is not mended.
That run was stopped before its last drills, to start again without the race. The next, on `7219f618`, found that [the drills' recorder stopped its own clients](bugs/drill_record_stops_its_clients.md).
The scripts of the bugs that were mended before were run only near each change, and not as a whole.

### Still no new format

Three open bugs now wait for a level that keeps `07516e4a` out: [a horizon for each range of slots](bugs/recover_merge_expires_fresh_ids.md),
[rolled-back managers](bugs/dusk_rolled_back_managers_keep_gone_rival.md), and perhaps [the wait for witnesses](bugs/known_arbiters_away.md).
For the first we tried two encodings that the release would ignore, and found a way to pay twice beside it. The level was put off so as not to risk a second refusal of all the other fixes.

### Testers

Ten new testers found 54 bugs. The first three took the fixes that had been left untried, and the others each a group of new ones.

| Part | Found | Caused by fixes | The worst |
|---|--:|--:|---|
| Rebuilds and clocks (`maps_`) | 8 | 5 | Clocks 3 s apart at a start let a later jump delete every rental |
| Import and archive (`crate_`) | 8 | 4 | Keys that a new master had evicted were deleted in Picket |
| Clients (`tally_`) | 5 | 3 | An `EXEC` over a new limit was half applied |
| Restores (`relic_`) | 4 | 4 | A paid seller was listed as unpaid |
| Import and scripts again (`ferry_`) | 6 | 3 | A failover hid the old master's evictions |
| Copied folders (`mirror_`) | 6 | 2 | Counting small steps of the clocks ended a lock early |
| Moves and rebuilds (`shift_`) | 3 | 2 | Old nodes dropped a chain whose ID had been passed over |
| Failure detection (`pulse_`) | 3 | 1 | A full network had sound members removed |
| Clocks again, and erasing (`trace_`) | 7 | 3 | Scripts got the time of the wrong half of the clocks |
| The feed (`brook_`), in only five minutes | 4 | 2 | A reader that waited for one chain skipped others' entries |

The clocks, the import and rebuilds have now each given new bugs to three testers in a row.
The testers of new fixes stopped after 5 to 25 minutes, and not the 30 that they had been meant to take.

**No new tester has tried the mends of the last seven rows' finds.** Those are the commits from `dd83a1d4` on, but for the feed's first fixes.
They include the backup amid a split, the encrypted scratch files, and `95700e9e`. They come first for the next testers.

**The record,** of `86546d56`, with a checker that caught 19 of 19 kinds of planted fault:

| Faults | Requests | Verdict |
|---|--:|---|
| Cuts, kills, disks and moves, beside the feed, a backup and an archive | 223,064 | Held |
| Wrong clocks on up to two machines of seven, with moves and users | 165,159 | **Failed,** twice over. A second tester agreed that [the checker was wrong](changed-checks.md#with-the-fixes-after-07516e4a) |
| A roll from `07516e4a` and partly back, and then cuts | 239,452 | Held |
| Power cuts, damage, disks, a rebuild and moves | 129,742 | Held |
| The managers' outages with silent members, and users | 172,169 | Held |

It had no restores, imports, stock clients, restricted users, regions, TLS or full disks.

### What the fixes cost

By the same command as above, at `dd83a1d4`, in three runs each. No request failed, and every ledger was correct.

| Build | Operations for each CPU second | Median | Seconds that its cores waited for the host |
|---|---|---|---|
| `07516e4a` | 51,232, 54,891, 56,230 | 54,891 | 23, 17, 1 |
| `dd83a1d4` | 41,358, 54,818, 56,970 | 54,818 | 122, 6, 1 |

The first run of each missed the latency limits, on a busy host. Not timed: a sale with further payees, whose delivery logs its request once more;
writes during a move, which the source now filters as it applies them; and an export's encrypted scratch files.

### Leads that nobody has tried

- **Moves and rebuilds.** A move that waits at a lost span of a table may never end. A node that holds only reused IDs may raise no alarm. The model test of rebuilds has only one line of managers.
- **Managers.** If each misses a different head, their counts tie, and the lead may never move. Both followers' disks may be full.
- **Folders.** `FromCopies` across a rebuild, a move or an old leader. Real reboots and mounts. The shipped unit may make every restart of a manager unsure. A second power cut that is staggered.
- **Clocks.** Halves that are over 10 s apart at a start, and then jump together. A machine with no replica may be a silent voter. A cluster of two releases with a spread.
- **Restores.** Different chains lost one after another. A sale whose home slot was gained after the cut. The old release's feed beside the new notes of sales.
- **The feed.** A copy's source whose feed is merely shorter may spread that. A backup's reads of the feed have no pace. Each piece of a copied feed syncs under the feed's lock; repairs were not timed.
- **Links.** A saturated network commits nothing, since a batch has 3 s however well it flows. If every link loses large packets, chains fall to one member (seen once).
- **Scripts.** 15 of 9,600 whole powers differ from Valkey's. [Picket's were later found right](bugs/scripts_powers_differ.md).

## After `7d0ed973`

### Format 10

It holds a restore's refusal of old IDs for each range of slots, the release of a payee's share, the second list of a table's keys, and the sums of damaged keys.
`07516e4a`'s restore is refused there. Its backup, archive and verify were run at that level, and work. Its export and feed were only read.
The script `rolling_paid_order_gets_err` waits for the mark of format 9, and so gives no verdict now. A copy that waits for 10 held, and `TestNoMishapMakesAPaidOrderLookUnpaid` goes from 8 to both.

### Testers

Eight new testers found 36 bugs, of which one was a known bug that had wrongly been called fixed. Fixes had caused at least 18.

| Part | Found | Caused by fixes | The worst |
|---|--:|--:|---|
| The core (`hour_`) | 5 | 3 | A blocked hand-over of the lead stopped all failovers |
| Import and restores (`cargo_`) | 8 | 3 | After a takeover in Redis, the import deleted the only copy of wallets |
| Clients, and [the record](independent-record.md) (`audit_`) | 4 | 1 | New readers of the feed fell off after a split |
| Damage and erasing (`rust_`) | 3 | 2 | A backup just after a split lost request IDs, and passed its check |
| Pipelines and transfers (`relay_`) | 7 | 5 | go-redis applied writes twice on a healthy cluster |
| Format 10 and managers (`tenth_`) | 3 | 1 | A `chown` of the managers' folders stopped failovers |
| Budgets (`spool_`) | 5 | 3, and probably a fourth | A node passed its bound on memory |
| Import again (`depot_`) | 1 | 0 | A dropped slot's keys were deleted |

**One fix was undone.** To keep a `MOVED` for a connection's life [was worse than its bug](bugs/callers_k13_pipeline_passes_moved.md), and did not even end it.
It had passed the simulator and its script, neither of which used a real library.

**No new tester has tried** the mends of the last five rows' finds, which are the commits from `2de53e09` on. Of `8fa7e869`, only the old scripts were run again. Function calls' waits and expiry after long writes were mostly only read.

### What the fixes cost

By the same command as above. No request failed, and every ledger was correct.

| Build | Operations for each CPU second | Median | Seconds that its cores waited for the host |
|---|---|---|---|
| `07516e4a` | 57,301, 61,695, 59,419 | 59,419 | 0.5, 0.3, 0.5 |
| `23d986c5` | 52,598, 59,919, 53,016 | 53,016 | 4.5, 0.3, 8.6 |

That is 11% less, and 3% in the one pair in which neither waited for the host. Two runs of the release and one of the fixes missed the latency limits.
Not timed: repairs, sales, slow readers, and the larger lists of keys under heavy saves.

### Leads that nobody has tried

- **Restores.** A second restore may list a whole sale as undone once a deadline has passed. The rehearsal ignores refunds within the chain. An upgrade amid an old restore. A move's target that returns amid one.
  Three tests of restores timed out once, with no manager answering, while nine ran on three cores beside builds. They passed on other cores, and the cause was not shown.
- **Import.** `CONFIG RESETSTAT` may make a sound reshard look unsound. On Valkey 9, any past atomic migration turns the guard of moved slots off. Both counts have since [been dropped](bugs/depot_one_migration_hides_dropped_slot.md).
- **Copies.** One that fills its feed from other members opens a connection for each block. `wouldReplayErased` looks only at its own chain.
- **Folders.** Mount IDs that are used again, before Linux 6.8. A `chown` of a stopped manager's folder still makes it a copy. A restarted empty twin forgets that it began empty.
- **Clocks.** In a model, lifetimes came 3 to 9 s short after creep with one machine down.
- **Clients.** A `WATCH` and its `EXEC` that reach different nodes. At a planned stop, valkey-glide raised 29 errors, and go-redis failed three transactions between two releases; neither was compared with the release.
- **Waits.** A call that gets its library late can still wait for its own chain. Expiry still lags if many thousands of keys fall due during each long write. Neither has a script.

## After `e1856781`

### Testers

Sixteen new testers found 71 bugs. Fixes had caused 30 of them.

| Part | Found | Caused by fixes | The worst |
|---|--:|--:|---|
| Managers' folders, above all (`keel_`, `cairn_`, `latch_`, `hasp_`) | 15 | 5 | Old folders forked a chain in six ways |
| Lost chains' restores (`wharf_`, `anvil_`, `rivet_`) | 10 | 4 | A returning target's writes were dropped in silence |
| Import and backups (`sieve_`, `weir_`, `sluice_`) | 20 | 7 | A failover amid a reshard deleted 3,330 wallets |
| Clients (`quill_`, `bobbin_`, `tape_`) | 12 | 5 | valkey-glide's `WATCH` loses updates |
| Scripts and heavy requests (`lathe_`, `plumb_`) | 8 | 6 | Forwarded patches failed with no fault |
| Expiry, the feed and scans (`tide_`) | 6 | 3 | New readers fell off the feed after merges |

**Five fixes were undone,** each because its own bug was worse, or broke what `07516e4a` does:
[erased players in a backup](bugs/sieve_archive_stops_at_hand_over.md), [go-redis at a stop](bugs/bobbin_stop_fails_plain_go_redis.md), [the feed after a roll-back](bugs/cairn_broken_start_ends_feed_early.md),
[patches of saves](bugs/plumb_forwarded_patches_fail.md) and [fields that run out](bugs/sluice_spent_field_is_safe_to_switch.md).
Three regressions stay, since undoing their causes would lose data or order: [the import's refusals](bugs/sluice_plain_import_refuses_clean_heir.md),
[a large forfeited outbox](bugs/rivet_forgetting_too_large.md) and [new readers of the feed](bugs/tide_new_reader_falls_off_while_growing.md).

**Three places did not settle.** Each tester of the import's proof of a Redis Cluster, of managers' folders and of fast IDs found another case.
All three infer a history from traces that were not made for it: Redis's counters, a file's identity, a row's name. Expect more there.

**Promise 4 is narrower.** A key whose expiry is due counts as dirty, so [an outage refuses its read](bugs/audit_no_expiry_in_outage.md), where it gave a wrong answer.

Every fix was tried by a new tester. The last four, from `a0de3831` to `9a4fc98c`, had under twenty minutes between them, and are later than [the record](independent-record-of-9a9ed2db.md).

### The scripts that first showed the release's bugs

All 307 were run once on each of two commits, without `--control`. They are the testers' own, and not in the project.

| Commit | Hold | Broken | No verdict |
|---|--:|---|---|
| `e1856781` | 299 | The three below, `studio_board_too_large_to_rename`, `strain_many_callers_copy_library` and `strain_k26_one_user_holds_up_all` | The two below |
| `9a9ed2db` | 302 | `movein_k14_safe_beside_idle_writer`, `callers_k13_pipeline_passes_moved` and `strain_patches_of_saves_fail_writes`, all known issues | `movein_second_redis_deletes_the_first` and `rolling_paid_order_gets_err`, which [are wrong](changed-checks.md) or [wait for format 9](#format-10) |

### What the fixes cost

By the same command as above, five runs each. No request failed, and every ledger was correct. Later commits do not touch the path of a read or write.

| Build | Operations for each CPU second | Median | Seconds that its cores waited for the host |
|---|---|---|---|
| `07516e4a` | 44,975, 53,442, 49,174, 47,880, 60,396 | 49,174 | 140, 1.5, 139, 135, 22 |
| `9a9ed2db` | 49,760, 49,648, 52,001, 61,781, 51,377 | 51,377 | 3.9, 3.3, 0.8, 0.2, 79 |

The host was busy, and more so under the release, so the medians show no gain. The ranges overlap. In the one pair in which neither waited long, the fixes gave 7% less.
With the earlier sets, that puts their cost between nothing and about a tenth. Four runs of the release and three of the fixes missed the latency limits.
Not timed: forwarding, transfers with UUIDv7s, and scripts.

`picket-lab scale --nodes 200 --chains 4096`, with its restored checks, passed three runs of three at `1ffc8ce8`, on 32 cores. It was not run with 1,000 nodes.
[Growth](bugs/growth_at_half_the_highest_rate_fails_requests.md) failed no request in three runs, and nor did the release.

### Leads that nobody has tried

- **Restores.** If `--erase` ends a sale, payees in the buyer's chain go unpaid and unlisted. A forfeited sale can leave its further payee unpaid. A blind spot can outlast the restore that was to end it.
  Two frozen nodes held all of an archive's recent changes up for 5 s each. Each was seen on real processes, and has no script.
- **Expiry.** Six reads showed a key up to 8.4 s late after a paused member resumed. After an outage with 20,000 due keys, a refused key was shown again for 0.5 s.
- **The feed.** One reader had not ended after 60 s under uneven retentions; `findMove` may search on from a cursor that has aged out.
- **Budgets.** 64 `TAGEXPORT`s past 1.5 million foreign names held another tenant's large read up for 8 s, where it had been 1.2. `FUNCTION LOAD` got `INDOUBT` under heavy patches.
- **Folders.** A node's copy from before the upgrade passes for the original. Five managers, and real remounts.
- **From before `07516e4a`,** and never reproduced: failures on crowded cores, a slow node that holds chains up, the time to resume after a power cut of 96 machines, and a repair that fills a node.

## After `a864a0e2`

CI failed on that commit in one job of 562, the moment drill. [The cause](bugs/lead_marker_stops_feed.md) was a view that the planner had issued just as an outage began.
That had met two faults of the product, both now fixed, and [a wrong assumption of the drill](bugs/moment_planner_moves_as_outage_begins.md).

### Testers

| Part | Found | Caused by these fixes | The worst |
|---|--:|--:|---|
| The core (`gauge_`) | 2 | | Two swaps are both refused |
| Clients (`coral_`) | 5 | | Newest cursors left a silent gap |
| The operator's tools (`winch_`) | 4 | | An archive lacked a chain, and a resumed restore skipped rows |
| Fixes of forwarded reads and the feed (`marlin_`, `petrel_`, `umber_`) | 5 | 2 | A reader gets changes backwards |
| Fixes of the import, backups and restores (`otter_`, `thorn_`, `vesper_`) | 13 | 3 | A follower deleted evicted wallets |
| Fixes of folders, transfers and backups (`sable_`, `yarrow_`) | 5 | 1 | A damaged record forked a chain |

Of the last part's three regressions, the import's refusals and the large outbox are fixed, and new readers' `FELLOFF` is narrowed.
Two new ones stay, since their causes mended worse bugs: [newest cursors](bugs/petrel_newest_cursors_wait_out_reshape.md) and [a nearly full Redis](bugs/vesper_full_source_ends_proof_needlessly.md).
**The import's proof, managers' folders and backups that are carried on did not settle:** each of three testers in turn found another case, mostly on a path of errors that dropped what had been seen.

The core's tester recorded 4,158,655 requests in 14 runs of `test/record`, and 9,141,028 in 19 runs with a checker of their own, under faults, splits and merges.
They showed no lost write, stale read or ID applied twice. That was on `a864a0e2`, so before these fixes. A tester of forwarded reads checked 1.5 million under faults afterwards.

Of the 307 scripts that first showed the release's bugs, 302 hold at `2b68791e`, without `--control`. The three broken ones and the two with no verdict are those of the table above.

### What the fixes cost

By the same command, five runs each, on a quiet host. No request failed, and every ledger was correct. Later commits do not touch the path of a read or write.

| Build | Operations for each CPU second | Median |
|---|---|---|
| `07516e4a` | 53,917, 59,890, 61,397, 57,949, 64,569 | 59,890 |
| `039114c8` | 56,907, 58,211, 55,911, 62,177, 61,632 | 58,211 |

That is 3% less, within the release's range. Two runs of the fixes missed the limit on writes' latency, in seconds in which a bare sync took up to 48 ms; no run of the release did.

### Leads that nobody has tried

- **No majority.** A read that is pipelined behind a doomed write is refused at a node that is no member. Forwarded waits add up beside a silent head. Backups still wait for a marker in doubt.
- **The feed.** A held reader ignores `BADCURSOR`. `--feed-size` may remove a freeze while earlier blocks linger. A reader of `e1856781` cannot parse these nodes' replies after a split.
- **Import.** A look stops at a master that is dead or disputed, and so misses the others' evictions.
- **Backups.** One that begins within 0.4 s of a merge that is called off can hold a player who has just been erased. That was seen on real processes, and has no script.
- **Transfers.** A head of `07516e4a` still delivers forfeited transfers. A new head may start a transfer's 15 s again.
