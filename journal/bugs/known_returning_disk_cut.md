# A returning disk's acknowledged writes were cut or overwritten, and status had no problem

Scripts: `known_returning_disk_cut`, `known_learner_ahead_erased`, and against the first fix `core_gap_forgotten`, `core_gap_merged_away`. **Partly fixed.** The rest is a [limit](../../docs/use/promises.md#limits).

- **Found by** the project's own documents, and then shown by independent testing.
- **How it showed.** A chain started again from old disks. A learner then returned with 100 later writes, or a member with one. Those were destroyed, and all was said to be well.
- **Cause.** A gap was recorded only if a disk was lost or empty, and only four were kept. An entry in a gap that was not known to have committed was taken to have been in flight.
- **Fix.** Every restart leaves a gap, so the learner halts the chain (C5). A first fix forgot a gap once every node had reported nothing in it, and dropped the gaps of a history that was given up. Testing showed that such a report may come from an old disk, and that a chain may go back. So gaps are kept by count: 32 in all, and eight routine ones unless a node is away, or has come back with a log in one. The record says how far the forgotten ones reach. A copy from before that compares its last entries with a member's, and unless they are the same its whole state is written to `aside/` before it is replaced or dropped. Those of the chosen log's ancestry are in force. An entry that may or may not have committed is written to `aside/` before it is cut, and status reports that until the file is removed (C7). Such an entry does not halt the chain, so the older value is still served. The disks look exactly the same when a head logged a write, the power went before anyone else had it, and that head came back late; that takes no old disk, and must not need an operator.
- **Second fix.** Only a later entry said that one had committed, so an idle chain's last write stayed in doubt for good. From format 8 on, the empty frame that follows a burst by a second has a mark of how far each chain is applied,
  and an apply that comes after that frame asks for another. Such a copy now halts its chain. Only what has committed is applied, and every member of its view has that, so a power cut on true disks halts nothing.
- **Third fix.** A node now [sees that its folder is a copy](../copied-folders.md). If C3 had only such folders to choose from, the gap says so, and any write in it halts the chain.
  The script then held. A power cut on true disks leaves no such gap, so the case of seed 2011, below, still needs no operator. The script now stages snapshots of whole devices, which do not show as copies.
- **Fourth fix.** [An empty folder is no answer](../notices.md#an-empty-folder-is-no-answer-c3), so the chain waits for the unmounted disk. What follows is left only if every member is on an old snapshot, or the true disk was declared lost.
- **Not built: closing only the keys of an entry that is set aside.** It would cover snapshots too. But the closed keys must be agreed through the log, checked by every read and write, and carried through moves and backups,
  and a write that was merely in flight would close a wallet until an operator acts. It is the fix that is left to try.
- **What is left.** If the old disks do not show as copies, or the returning log is damaged: a write of the last second before its node crashed, and logs that were last written below format 8. It is kept, in `aside/`, but the chain is not halted for it.
- **What no fix can do.** Until the true disk returns, the others are byte for byte those of a power cut that came just before the write. A chain that restarts then must restart now, and serves the old value.
  Nor can it take the write back in later, since it has gone on. All that a fix can gain is a halt in place of the file.
- **Why the returning disk cannot tell.** Take any member M, and two histories. In one, M syncs the entry, and the power goes before any other member has. In the other, all sync it, the client is answered,
  the power goes before M writes again, and the others return on copies from just before it. Every disk and every message after that is the same. That holds for the tail too, since members forward an entry before they sync it (W2), so the place in the view says nothing.
  So either both halt, though the first has lost nothing, or every member syncs something more before each reply.
- **Tried: halt in both, unless a node was declared lost.** A gap noted that every node had answered C3. An entry can then be in it only if some node showed a disk that was not its newest, so a plain power cut still needed no operator.
  The script held. But the simulator's seed 2011 failed: a head started once on an empty disk, then on one with a write that had been in flight, and a chain that had lost nothing stopped serving.
  A disk that is mounted late after a power cut under load would do the same. A head that had been declared lost would have kept the bug as well. It was taken out.
- **Tried: write the mark at once,** not after a second. That takes a second sync for each write of a quiet node, and the reply still overtakes it: the script showed the bug in two runs of six. It was taken out.
- **Not built.** The reply could wait until every member has synced its mark. That would close the second, for a second round of syncs and messages in every write, and a new format.
- **Test.** `TestC5AGapSaysThatNoTrueDiskBoundsIt` in `internal/protocol/plan`, and the story with `gap-from-copies` in `internal/protocol/chain/testdata/copies`.
  `TestAStoppedChainWaitsForTheDiskOfAnEmptyFolder` in `test` is the script's case; `TestTheLastWriteOfAKilledNodeHaltsAChainThatLacksIt` in `test` is the part that is mended, on real processes. `TestC5AnIdleLogSaysHowFarItIsApplied` and `TestC5ALogThatIsClosedHasMarks` in `internal/store`. `TestC5EveryRestartLeavesAGap`, `TestC5TheGapOfANodeThatHasReturnedStays`, `TestC5AGapForAMissingDiskOutlastsRoutineOnes` and `TestC5TheGapsFollowTheHistoryThatIsChosen` in `internal/protocol/plan`, `TestC7AGapThatIsForgottenLeavesADoubt` there too, the fourth story and those that say `forget` of `internal/protocol/chain/testdata/copies`, and `TestEntriesThatAreSetAsideStayUntilAnOperatorRemovesThem` in `internal/store`. Two mutants in the simulator.
- **Cost.** After a restart from copies, [a write that was only in flight halts the chain too](mirror_late_copy_halts_sound_chain.md). A chain's record grows by about 60 bytes with each restart of all its members, up to 500 as a rule, and a node syncs them before it acts. With 32 routine gaps a restart of 1,200 chains took 7.6 s in place of 1.5, which is why there are eight. A write that really was in flight can be reported as set aside, and so can a harmless copy that is older than the forgotten gaps and the members' feeds. A node with no room for that keeps its copy, and does not rejoin that chain. Marks take 26 bytes for each chain in each second with writes, and at most one more sync after a burst. An idle node writes none.
