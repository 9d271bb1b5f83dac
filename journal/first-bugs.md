# The first bugs that the checks found

Later bugs have a file each in [bugs](bugs), and the open ones are among the [known issues](../docs/known-issues.md).

Each of those below has a test that keeps it mended. A simulator seed replays only on the code that it was found in, since any
change shifts the random draws, so the scenario is the lasting record.

| Bug | How it was found | Seed or test |
|---|---|---|
| Four members died and the survivor said so at once. Their last reports were still fresh, so the planner took them for the larger group and removed the survivor. The chain was down until an operator acted (M2) | Simulator: writes did not resume | Seeds 3521, 8846; `internal/protocol/plan/testdata/failover` |
| A new chain stayed down for good although a member of its only opened view had its disk: C3 did not wait for the members of provisional views | Simulator: writes did not resume | Seed 35742; `internal/protocol/plan/testdata/bootstrap` |
| A newcomer that could not be brought level was reported as slow, and so was shown the patience meant for overload. Three in a row stopped a chain's writes for 6.7 s (V4, M2) | Simulator: the slowest of 10,000 seeds to resume | Seed 7150; `internal/protocol/plan/testdata/repair` |
| After one misrouted write, a `PICKET DIRECT` connection that had asked for the map got MOVED for a second's worth of reads that the node could serve | `moment`: errors on whole chains | Seed 1; `TestDirectNeverForwards` |
| Under overload, healthy nodes were removed as silent or slow, and their repair added to the load. Lease messages queued behind entries, and behind other work for the CPU (M2) | `overload` | Seed 1; `TestLeaseMessagesDoNotWaitBehindEntries`, `internal/protocol/plan/testdata/slow` |
| Under overload, heads logged writes that they could not commit in time: 82,000 INDOUBT in 15 s, where TRYAGAIN was due | `overload` | Seed 1; `drill overload`, which now allows no error at all |
| With `min-replicas` 2 and a dead middle member, a read of a dirty key was refused at once, although the tail would have answered (R2) | `moment --min-replicas 2` | Seed 11; `internal/protocol/chain/testdata/outage` |
| The protocol claimed that `min-replicas` 2 serves every read past one silent member. Keys that a silent *tail* has left dirty cannot be served. The claim was corrected | `moment --min-replicas 2` | Seed 11; `internal/protocol/chain/testdata/outage` |
| A node crashed when a read held up 32 KiB of replies while the node had no replica of its chain | The audit: a node died unasked | Seed 1; `TestAReadOfAChainWithNoReplicaHereHoldsUpOthers` |
| In a pipeline of write, read, read at the head, the second read could show an older value than the first: it was admitted before the first one's entry was applied | Reading the code | `TestAReadIsNoOlderThanTheOneThatFollowedAWriteBeforeIt` |
| A compaction that met a missing blob file made Pebble panic, and a missing format marker gave a plain error. Both came again on every start, so the node never set its data aside | Spoiling each file in turn | `TestOpenFindsAMissingBlobFile`, `TestSpoiledFiles` |
| A node that was removed for its slow disk had nothing left to sync, seemed cured, and was taken back within 7 s to hold its chains up again (M2) | `slow`, at a light load | Seed 5; `TestOnlyFastSyncsCureASlowDiskSoon` |
| A node that answered late was taken back on its first answer, before any lateness had been counted (M2) | `slow` | Seeds 5, 6; the drill itself |
| A node that was briefly away copied its whole chain again, because its source had just joined and kept no older entries (C1) | `catch-up` at its real size | Seed 266968733; `internal/protocol/chain/testdata/repair` |
| Members were removed as slow just after an overload, on evidence from during it (M2) | `overload`, on two cores | Seed 6; `internal/protocol/plan/testdata/slow` |
| Heads stopped shedding writes once lease answers were late, so a real overload gave tens of thousands of INDOUBT | `overload` | Seed 6; `drill overload`, which now allows no error at all |
| Lease rounds waited for replicas' locks whose holders the scheduler had set aside | `overload`, with each round timed | Seed 6; the drill itself |
| On a slow disk the managers elected nobody: a candidate gave up before its votes were synced | `moment`: writes resumed after 16.7 s | `TestTimersFollowTheDisk`; [the journal](election-timers.md) |
| One failure held writes up to three times over (for the view, then the lease, then the manager), so whole chains on the same connection stalled for 4 s and the generator dropped operations. It was first blamed on the generator (7dae0db), which had a real but different fault | `moment` at 16,000 operations/s | Seeds 7001, 7003; `internal/protocol/chain/testdata/outage` |
| A hot slot's writes followed a stale MOVED to a head that was cut off, for a whole outage. Each ended INDOUBT after 1.45 s, and held up the whole chains behind it on its connection | `moment`: the generator dropped operations | Seeds 1, 8004, 8005; `TestADetourEndsWhenItLeadsNowhere`, `TestAHeadThatIsLongGoneHoldsUpNoOtherChain` |
| A very late promise gave a lease of a few milliseconds, so a read was answered between two sights of no lease (L2) | `moment`, on an overloaded machine | Seed 7010; `TestAVeryLatePromiseStartsNoLease` |
| A node that returned at peak stalled the others for seconds: they read its missed entries from disk under their replicas' locks | `bench/measure kill` | The measurement itself; [the journal](returning-node.md) |
| Replies that waited for a hot key's read behind them could wait for as long as such reads kept coming | Reading the code | `TestAStreamOfHotReadsDoesNotHoldRepliesBack` |
| The cache's warm-up could miss a field that was added while it ran. No command could cause that | Reading the code | `TestConcurrentUse` |
| After two nodes died together, chains that lacked one member took every window for copies, because their places had been emptied 100 ms before those of the chains that lacked two | `repair` | Seed 1; `TestTheShortestChainsGetTheWindowsAlthoughTheirPlacesWereEmptiedLater` |
| A head that had not yet noticed a death logged a write, and acknowledged it when a half-told short view committed it, although the majority had gone before it arrived (W5) | `moment`: one write in 9,159, in one run | Seed 1; `internal/protocol/chain/testdata/outage`; [the journal](protocol-changes.md) |
| A node's log could go on after the line that said why it stopped | `full-disk`, about once in 45 rounds | The drill itself |
| Thousands of connections on a cold cache held lease rounds up for over half a second, and healthy nodes were removed (M2) | What is now `bench/measure shallow-4000` | `TestSlowReadsOverlap`, for the pool that now bounds the misses; [the journal](overload.md) |
| The example shop credited one receipt to every player who presented it, since a request ID is unique only within its slot. Of two drops that shared a slot, the second could not open | Using the example from outside | `TestShop` |
| A second restore into a cluster that had changed since said "restored", and did nothing | Using the tools from outside | `TestBackupAndRestore`, `TestRestoreOwnsUpToChainsThatItLeftAlone` |
| Status said "All is well" while an interrupted restore had every chain sealed, and exited with 0 while a chain was down | Using the tools from outside | `TestBackupAndRestore`, `TestStatusOfADyingChain` |
| Status said "no node holds its data" when a former member did. It said "mends by itself" of any trouble for which it knew no remedy, such as a chain whose members were all dead | Using the tools from outside | `TestStatusOfADyingChain`, `TestAnAlarmOverridesEveryChainsFix`, `internal/protocol/plan/testdata/diagnose` |
| `CLIENT TRACKING ON` said OK and tracked nothing, so a client with a cache of its own went on reading an old wallet | node-redis with `clientSideCache` | `TestWhatIsNotDoneIsRefused` |
| `SCAN` on a replica covered the chains that its node heads, so a client that scans replicas silently missed keys. The tests had scanned only masters | valkey-glide found 88 keys of 200 | `TestScan`; [the journal](scan.md) |
| Replies between nodes kept their order, so a write to a stalled chain held up other clients' forwarded writes to healthy chains with the same head | Freezing one tail | `TestAStalledChainHoldsUpNoForwardedWriteToAnother`, `TestAStuckChainHoldsUpNoOtherOnTheSameLink` |
| The HTTP ports took 1 MiB of headers, bodies of any size or pace, and any number of connections, so a stranger could take a process's memory | Oversized headers on a node's admin port | `TestHTTPPortsAreBounded` |
| One lost chain kept all the others from being backed up | Using the tools from outside | `TestPartialBackup` |
| SIGHUP killed a node, a manager or `picket dev` | Sending it | `TestHangupIsHarmless`, `TestDev` |
| After a refused `MULTI` a connection refused data commands until `EXEC`, which phpredis then never sends. Commands that name no key ran regardless | phpredis | `TestWhatIsNotDoneIsRefused`; [the journal](multi.md#before-refusing-multi) |
| Connections that waited to have a wrong password checked, or never logged in, took every slot and locked the others out | A client that kept retrying | `TestWrongPasswordsDoNotLockOthersOut` |
| Once a user had logged in, the right password was confirmed at once while wrong ones queued, so a guesser had no need to wait | Trying it from outside | `TestARightGuessWaitsBehindTheWrongOnes`; [the journal](security.md) |
| Managers that had all forgotten, and started before the nodes, took each other's word for their floors. They restarted a chain from its former members, lost acknowledged writes, and said that all was well (M3) | Putting old disks back by hand. The simulator's manager could not forget | `TestManagersOnOldDisksLoseNoWrite`, `TestTwoEmptyManagersAndOneThatWasAwayLoseNoWrite`; [the journal](manager-memory.md) |
| The alarm for forgotten views never came if the nodes had restarted, and ended with the leader or once the view's number was used again (M4) | The same | `TestNodesStopManagersThatNoWitnessCould`, `TestM4WhatARestartedNodeCanShow`, `TestARestartedNodeIgnoresAForkedMap` |
| One DEL of 16,500 sets killed every replica, and again at each restart. The store deleted their rows one by one, in a single batch of over 4 GB. No test had an entry that was small and stood for much data | From outside | `TestClearingKeysCostsLittleWhateverTheyHold` |
| One SADD of 300,000 members caused 1,368 view changes. It ran under its replica's lock, for which the node's ticker and links waited. In the simulator a write took no time; now some run for long (W1) | From outside | `TestLargeRequestsCauseNoFailover`, `internal/protocol/chain/testdata/writes` |
| The limits on unread replies were checked only after a reply had been built, and each connection could pass them by one reply of up to 128 MiB. Half-received requests and the replies to writes had no limit over the node | Forty connections that never read | `TestClientsCannotTakeANodesMemory`; [the journal](client-memory.md) |
| A large read that followed a write ran at the head, where it held up the chain until other clients' writes were refused | `TestClientsCannotTakeANodesMemory` | `TestRepliesOfAnySizeKeepTheirPlaceAmongWrites`, `TestAStreamedReplyIsOfOneInstantAndHoldsUpNobodyElse` |
| `picket dev` waited in silence for ever on a cluster whose restore had been interrupted | Restarting it by hand | `TestDevExplainsAnUnfinishedRestore` |
| A manager took its floor's term onto an empty disk, without the vote that it had cast in that term. If its acceptors then forgot as well, it voted in that term again (M3) | Simulator: a term had two leaders | Seeds 10215, 13127; `TestNoVoteInTheTermOnTheDisk` |
| The rebuilt store held a chain's lock for 1.3 s while it applied an entry of 8 MiB, and for 250 ms in a read of 200,000 keys. A replica's lock waits for that one | Review, and then timing the lock | `TestAReadOfOneKeyDoesNotWaitForAWholeEntry`, `TestVeryManyKeysAreReadAtOneInstantWithoutTheLock` |
| A restart took quadratic time in the writes to one growing key, since a replay never wrote back | Review | `TestReplayOfOneGrowingKeyCostsLittle` |
| Reads that missed the cache added to the store's backlog, but only a write could start the write-back that ends it, and a node with a backlog refuses writes | Review | `TestReadsAloneLeaveNoBacklog` |
| An entry that pushed many keys past the limit of a small key held all their records on the heap: 160 times its own size in the test | Review | `TestPushingManyKeysPastTheLimitCostsLittle` |
| Forty connections that each pipelined writes of a 1 MiB value queued them all at the head, and another client's small write ran out of time behind them | `TestClientsCannotTakeANodesMemory` under the race detector | `TestSaversTakeTurnsAndPurchasesDoNotWait` |
| A node that kept freezing rejoined each time that it woke, and each of its chains went through 90 views a minute while status said that all was well (M6) | Freezing a node by hand | `stutter`; `internal/protocol/plan/testdata/quarantine` |
| A node that lost packets got healthy members removed, since one chain cannot tell which end of a stalled link is at fault (M6) | Packet loss in a network namespace | `lossy`; `internal/protocol/plan/testdata/quarantine` |
| The end of a cut link that had been removed was asked back at once, and kept a spare from its place for ten leases (C1, M6) | Cutting one link by hand | `cut-link`; `internal/protocol/plan/testdata/repair` |
| A node that died along with the managers' majority stopped its chains' reads for the whole outage, and a view that only a node outside its chain held went no further | Runs on separate machines | `internal/protocol/chain/testdata/arbiters`, `drill moment` |
| An overloaded node did not call itself busy, since its ticker left the work for locked replicas in their mailboxes and was on time. The planner then removed healthy members (M2) | `drill overload` on two slow cores, about one run in seven | `TestALateTickInAMailboxMakesTheNodeBusy` |
| Nothing limited how many large reads ran at once, and each first copied its whole value inside the event loop. Four hundred connections of them starved a node | `TestClientsCannotTakeANodesMemory` under the race detector | The same |
| A large reply that lay in a pooled buffer was written after the buffer had gone back, and could show another client's data | Review | `TestLargeRepliesOfDifferentClientsDoNotMix` |
| In one pipeline, a read showed a TXN and the next read, of another key in that slot, did not. The store changes an entry's keys one by one, and a pipeline's reads are admitted together. The store's tests compared only reads that named their keys together | The audit, on the rebuilt store | `TestAReadShowsAllOfAnEntryThatAnEarlierReadShowed` |
| Built without cgo, a node with a large cache collected garbage without pause, since Pebble's blocks were then on Go's heap and over its limit. After a power cut of all, some chains took no writes for 90 s | The run with 40 million players | `TestTheHeapHasRoomForPebbleWithoutCgo` |
| With busy nodes, a new leader waited two leases before it removed a node that had died during the outage, since it had never seen that node's connection close. Writes resumed after 3.06 s, where the aim is 3 | `drill moment`, beside other work | `internal/protocol/plan/testdata/slow` |
| Shedding reordered one connection's writes: a stock client sends a refused write again after those that it had pipelined behind it | ioredis beside a flood of GETs | `TestAConnectionsWritesKeepTheirOrderUnderAFlood` |
| Idle connections used up a node's open files, and it stopped as if its disk had failed | 4,200 connections under a limit of 4,096 | `TestIdleConnectionsLeaveFilesForTheDisk` |
| A TCP urgent byte stranded the request behind it, since a short read was taken to mean that no more input waited | From outside | `TestAnUrgentByteStrandsNoInput` |
| Managers with intact disks waited for dead witnesses, and status pointed to a rebuild, which served a stale copy and said "ready". When the newer disks returned they were overwritten, with no alarm (M3, M5, C5) | From outside | `TestManagersThatRestartBesideStaleCopiesLoseNoWrite`, `TestACopyWithWritesThatItsChainLacksIsKept` |
| After M4's alarm, both histories of a chain went on taking writes | From outside | `TestNeitherOfTwoHistoriesTakesWrites` |
| With three nodes of five dead, two managers that restarted never voted again, and `node lost` hung (M3) | From outside | `TestFollowersRestartAfterThreeNodesDie`, `TestAManagerDiesWithThreeNodes`; the simulator's third story |
| Witnesses were known by address, so nothing was served after a restart on new ones. A node that inherited an address also answered for its last owner (M3) | From outside | `TestEverythingRestartsOnNewAddresses` |
| A dead node kept its witness's seat, so the later loss of a zone froze the managers. Nor did seats change while a manager was down (M3) | From outside | `TestAZoneIsLostAfterANodeWasReplaced`; the simulator's third story |
| A leader that was cut off from the nodes, but not from its peers, led for good and repaired nothing (M7) | From outside | `TestALeaderThatIsCutOffFromTheNodesHandsOver` |
| A node that lost 10% of its packets was seldom silent, so it was never removed, or was released while it still lost them (M6) | Runs on separate machines | `TestRealPacketLoss`; `internal/protocol/plan/testdata/quarantine` |
| With loss on every link, six nodes of eight were quarantined at once: each verdict left fewer peers to outvote (M6) | Packet loss in a network namespace | The same |
| One greedy client made everyone's purchases fail, and views change. Each of a dozen limits guarded one case by refusing, and they interfered | Six such clients, from outside | `drill greedy`; `internal/server/overload_test.go`; [the journal](fair-shares.md) |
| A stale pointer to one finished request kept all that came after it alive, with their replies: 500 MB after a client had read values of 1 MiB | `drill greedy`, before it was merged | Its limit on memory |
| A drop of 100 sold 96. Claimants who could not pay kept the last units in the air, so those who could were refused as if it were sold out (T1) | The `sell-out` drill | Seed 1, on a busy machine; `internal/command/testdata/scenarios/transfer` |
| A rebuild whose answer took over 2 s was sent again, and then failed with "nothing to rebuild" although it had succeeded | A test on an overloaded machine | `TestRebuildAfterEveryManagersDiskIsLost` |
| One bad bit on each of five nodes, in five different values, made all five set all their data aside. So did one in each log, in entries that nothing needed. The node's log then advised deleting the folder, and a second quarantine did delete it (D1 to D5) | Flipping bits from outside | `TestOneBadBitOnEachNode`, `drill rot` |
| Cutting a damaged table out lost keys of its neighbour in silence: Pebble's excise takes a bad block for the end of the table. It also shows neither the old keys nor the new for a moment (D1) | Random bits on five stores, before it was merged | `TestRandomDamageOnEveryReplica`, with `-damage-runs 30` |
| Twelve `SCAN ... TYPE` over large values took a node to 3.3 GB. A reading kept every large value that it touched, and read each only to learn its type | A review from outside | `TestAReadingDoesNotKeepTheLargeValuesThatItHasShown`, `TestCommandsThatNeedOnlyAKeysTypeDoNotReadItsValue` |
| Replicas filled their disks together and stopped. Each start then replayed the log into new blob files, failed, and left those behind, so adding room did not help (W8) | A review from outside | `TestANearlyFullDiskRefusesOnlyNewData`, `TestFailedStartsDoNotEatTheRoomThatIsLeft`, `internal/protocol/chain/testdata/space` |
| The first reserve left out the changes that were still in memory, so a flood of small keys filled the disk after writes had been refused (W8) | `TestANearlyFullDiskRefusesOnlyNewData` | The same |
| While one chain was backed up, no blob file of any chain was freed: a snapshot held every later file too | A review from outside | `TestASnapshotKeepsOnlyTheFilesThatItBeganWith` |
| A drained node kept its tables and log, which only new writes pushed out | A review from outside | `TestADrainedStoreFreesItsTablesAndLog` |
| A node that returned took in entries for 400 chains faster than it applied them, and its log's queues then kept that size. A replay could likewise hold all of the log's large values at once (C1) | A review from outside; a heap profile | `TestANodesLearnersShareWhatTheyMayFetch`, `TestAReplayWritesLargeValuesAsItGoes` |
| A head that four connections kept busy with costly writes fell silent and was removed. Its lease messages waited in the mailbox, and each took a turn of its own at the lock among the writes. Refusing writes had hidden it | `TestHotKey` under the race detector | `TestMailDoesNotTakeTurnsWithEachOfAClientsWrites` |
| A node that started on a nearly full disk panicked, since it walked its tables with chains that had no feed yet | `TestANearlyFullDiskRefusesOnlyNewData` | `TestFailedStartsDoNotEatTheRoomThatIsLeft` |
| A node that was away for 10 s had all its replicas copied to others, and then copied back. Its places were kept for four leases whatever it held, and a node that was loading its keys counted as stuck (C6) | Six real machines | `TestARestartCopiesNoReplica`, the planner's `absence` story |
| The Go client gave each attempt 2 s, counting the time behind its own earlier requests. Under backpressure it closed a working connection and sent all again; of 25,000 saves at once, 4,806 were still in doubt after 40 s. It now gives up only a connection that is silent for 2 s | The independent check | `TestARequestWaitsInAQueueThatMoves`, `TestASilentConnectionIsGivenUp` |
| `OUTCOME` showed the refusal of a TXN with a UUIDv7 after its player had been erased, and an error can quote a word of its step (X2) | The independent check | `TestOutcomeDoesNotShowAnErasedRefusal` |
| `picket purge` reported success and left erased data in the log of a node that had not filled a segment since it started. The log's writer told its place only when it rotated | The independent check, by hand and then in the audit | Seed 1; `TestAPurgeSoonAfterAStartEmptiesTheLogToo` |
| A node that had been declared lost returned with writes that its chain lacked, and one bad bit in its log. It cut the log back, since the other history's ended higher, and joined with no alarm (C5, D4) | The independent check | `TestALogIsNotCutBackOnTheWordOfAnotherHistory` |
| Twenty-six clients that read huge replies slowly but steadily held all the memory for large replies, or 13 through a forwarding node. Another client's GET of 100 KB waited until one of them ended | The independent check | `TestSlowReadersOfHugeRepliesHoldUpNoSave` |
| Idle open transactions held all the memory for large requests, and queued for it ahead of others. Behind 500 of them, a write of 1 MiB waited 50 s | The independent check | `TestOpenTransactionsHoldUpNoSave` |
| A node that restarted with a compaction due answered only once that had ended, at the pace of background work: up to 15 s. After a power cut every chain waited for its slowest member | Stacks taken during repeated restarts under load | `TestOpenDoesNotWaitForACompaction`; [the journal](cold-start.md) |
| Each connection could have 16 KiB of writes under way, so a head's queue grew with their number. Once it took 2 s, clients timed out and connected again, which added to it: one slow machine had 1,977 connections for 240 clients, and never recovered | Loading 40 million players on 135 machines | `TestManyWritersShareTheirAllowance` |
| Two `picket archive` commands on one folder could both believe that they had written a cut, and no later cut could be restored. The folder's "only if new" was two steps, and a rival's cut was told by its millisecond alone | The independent check | `TestOnlyOneProcessWritesEachCut`, `TestARivalsCutOfTheSameMillisecondIsNotOurs` |
| `restore --tag` listed a transfer that was pending at the cut as if its goods now existed twice, so an operator would have taken them from a player wrongly | The independent check | `TestATransferThatWasPendingAtTheCutLosesOnlyItsPayout` |
| A node that was added just under a lease after a witness had died took a new seat, while the dead one kept its own. Losing two more nodes and a manager within 10 s then froze the cluster (M3) | The simulator | Seeds 8864 and 59488; `TestNoSeatIsGivenOutWhileAWitnessMayHaveJustDied` |
| A lost chain that was restored later than `request-retention` left the transfers that were pending at its cut pending for ever, since their other chains had forgotten the outcomes | Reading the code | `TestALateRestoreEndsEveryTransfer` |
| A node went on with the requests of connections that their clients had closed. Under clients that gave up after 2 s and sent them again, a slow head did a fifth of its useful work | Loading 40 million players, and then one machine | `TestASlowHeadKeepsItsGoodputUnderImpatientClients`, `TestWhatHasNotBegunIsDroppedOnceItsClientHasGone` |
| A stream kept its memory until its end, so twenty slow readers could hold up every other reply of over 1 MiB for many minutes | The independent check | `TestSlowReadersHoldUpAnotherStreamForOnePieceAtMost` |
| A node that stopped on request closed its connections while clients still routed to it. `picket bench` failed reads, and stock clients stalled on their retries | Runs on 135 machines | `TestALeavingNodeSendsItsClientsElsewhere`, `TestADrainingNodeMovesItsClients` |
| A head that stopped on request, or was replaced, answered INDOUBT to the writes that it had under way (R5) | The test above | The same; `internal/protocol/plan/testdata/failover` |
| Clients waited out their own 2 s on a dead head's connection, a second longer than the failover | Runs on 135 machines | `TestASilentHeadIsGivenUpOnceAnotherNodeNamesItsSuccessor`, `TestRequestsToASilentNodeGoElsewhereAfterTheFailover` |
| After a power cut that took a few seconds to reach all machines, the last to go were alone in their chains, or headed all of them, while they loaded their keys (C3) | Runs on 135 machines | `internal/protocol/plan/testdata/recovery` |
| After a restart of all, a node that had reported but not yet started its replicas passed for a survivor. The others were removed one by one, and the last headed all of its chains (M2) | Cold starts of five nodes | `internal/protocol/plan/testdata/recovery` |
| A slow machine got a healthy peer quarantined for the link between them, again and again, and each was refilled as soon as it was released (M6) | Runs on five machines | `internal/protocol/plan/testdata/slow`, `absence` |
| A node that had just started wrote its replayed changes back before it loaded their chains, with a miss for each key, and the loader waited for that. If the log was due to free a segment, every write waited too | Restarts under load, with chains of the real size | `TestAChainIsLoadedBeforeItIsWrittenBack`, `TestTheLogGrowsWhileTheStoreLoads`; [the journal](cold-start.md) |
| A node that loaded its keys under traffic took 1.5 GB more than its cache, since malloc kept Pebble's freed blocks in an arena for each thread | The same | `bench/measure restart-all` shows the peak |
| `picket status --wait` could say that all was well just after a manager had been stopped, from what the leader had heard a quarter of a second before. A script could then stop a second one too soon | `TestUpgradeAndRollBack` | The same |
| The status page's Writes tile counted writes that were told to retry, so it rose in an outage | Looking at it | `TestStatsTellWritesThatSucceed` |
| A forwarded write could wait 1.3 s at a head whose chain was stuck, and 1.4 s more if that head then fell silent | The independent check | `TestAForwardedWriteWaitsNoLongerBecauseItsStuckHeadFallsSilent` |
| A replica that left a chain and rejoined within a lease could still have a promise out to a member that had left meanwhile. The chain then took no write for the rest of that lease (C1, L3) | `TestALeavingNodeSendsItsClientsElsewhere`, on busy cores | `internal/protocol/chain/testdata/repair` |
| An interrupted restore of a lost chain could not be finished without `--partial` if a transfer was pending between two of its own players. The command asked that chain's head for the outcome | The independent check | `TestALostChainFinishesItsTransfersToItself` |
| A connection that is not polled, as between nodes under TLS, counted as broken just before it was closed. In that moment a write that had been applied could get `TRYAGAIN` (W4) | The independent check, by reading | `TestAClientThatIsBeingCutOffIsNotToldThatItsWriteHadNoEffect` |
| The Go client and `bench` took a healthy node for dead, because one chain had replaced it while it forwarded a request. Requests to its other chains failed | `moment`: errors on whole chains | Seed 1; `TestANodeThatHasLeftOneChainIsNotGivenUp` |
| With hundreds of clients at a slow head, a round of the window took longer than their timeout. One whose next write was over 16 KiB was never served | Loading 40 million players | `TestARoundOfTheWindowIsShortHoweverManyClientsTakeTurns` |
| A lost chain's restore promised every write that was acknowledged before the time of its cut. That time is taken after the heads have gone on, so the last milliseconds' writes were missing | The independent check, by restoring chains under traffic | `TestALostChainIsPromisedNoWriteFromAfterItsCut` |
| `bench` dialled as nodes do, with `TCP_USER_TIMEOUT`. The kernel then ended a connection that a node had held back for 3 s, although replies were arriving | `overload`, about one run in four | Seed 809759320; `TestAClientOutlastsANodeThatDoesNotReadIt` |
| A link for forwarding had the same limit, so a head that held it back for 3 s broke it, and its writes were in doubt | Reading | The same test, for the way that both now dial |
| A TRANSFER that had fetched its keys, and was then held back behind a large reply, waited a second for the outcome of its dry run | Reading | `TestATransferThatDidNotRunAwaitsNoOutcome` |
| A large transaction waited 6 s behind fifty idle ones, each of which had reserved all that it might come to | Its test, which had been loosened to 10 s and is back at 5 | `TestIdleTransactionsHoldUpALargeOneOnlyUntilTheyAreCutOff` |
| With about 120 streams open, a further one got `TRYAGAIN` in place of waiting, since stopping its first try marked it as torn | The independent check, by reading. Of 300 at once, 186 were refused | `TestStreamsBeyondTheLimitWaitTheirTurn` |
| Forwarded streams that waited for others to end held all of their own node's room for relays, which those others needed. None ever ended | The independent check, by reading | The same test |
| A dirty read did not give way in a failover if the replies behind it came in its own batch, and nothing followed. They waited 1.3 s | `TestAReadGivesWayOnlyInAFailoverAndOnlyToManyOthers`, one run in 300 | `TestAReadGivesWayToTheRestOfItsOwnBatch` |
