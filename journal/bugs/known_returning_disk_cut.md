# A returning disk's acknowledged writes were cut or overwritten, and status had no problem

Scripts: `known_returning_disk_cut`, `known_learner_ahead_erased`, and against the first fix `core_gap_forgotten`, `core_gap_merged_away`. **Partly fixed.**

- **Found by** the project's own documents, and then shown by independent testing.
- **How it showed.** A chain started again from old disks. A learner then returned with 100 later writes, or a member with one. Those were destroyed, and all was said to be well.
- **Cause.** A gap was recorded only if a disk was lost or empty, and only four were kept. An entry in a gap that was not known to have committed was taken to have been in flight.
- **Fix.** Every restart leaves a gap, so the learner halts the chain (C5). A first fix forgot a gap once every node had reported nothing in it, and dropped the gaps of a history that was given up. Testing showed that such a report may come from an old disk, and that a chain may go back. So gaps are kept by count: 32 in all, and eight routine ones unless a node is away, or has come back with a log in one. The record says how far the forgotten ones reach. A copy from before that compares its last entries with a member's, and unless they are the same its whole state is written to `aside/` before it is replaced or dropped. Those of the chosen log's ancestry are in force. An entry that may or may not have committed is written to `aside/` before it is cut, and status reports that until the file is removed (C7). Such an entry does not halt the chain, so the older value is still served. The disks look exactly the same when a head logged a write, the power went before anyone else had it, and that head came back late; that takes no old disk, and must not need an operator.
- **Second fix.** Only a later entry said that one had committed, so an idle chain's last write stayed in doubt for good. From format 8 on, the empty frame that follows a burst by a second has a mark of how far each chain is applied,
  and an apply that comes after that frame asks for another. Such a copy now halts its chain. Only what has committed is applied, and every member of its view has that, so a power cut on true disks halts nothing.
- **What is left.** A write of the last second before its node crashed, and folders below format 8. To close that second, every member would have to sync the commit point before the reply: a second round through the chain for each write. That was not tried.
- **Test.** `test/known/known_returning_disk_cut.py` shows what is left; with three seconds between the write and the kill, as it first had, it holds. `TestC5AnIdleLogSaysHowFarItIsApplied` and `TestC5ALogThatIsClosedHasMarksIfItsFormatAllows` in `internal/store`. `TestC5EveryRestartLeavesAGap`, `TestC5TheGapOfANodeThatHasReturnedStays`, `TestC5AGapForAMissingDiskOutlastsRoutineOnes` and `TestC5TheGapsFollowTheHistoryThatIsChosen` in `internal/plan`, `TestC7AGapThatIsForgottenLeavesADoubt` there too, the fourth story and those that say `forget` of `internal/chain/testdata/copies`, and `TestEntriesThatAreSetAsideStayUntilAnOperatorRemovesThem` in `internal/store`. Two mutants in the simulator.
- **Cost.** A chain's record grows by about 60 bytes with each restart of all its members, up to 500 as a rule, and a node syncs them before it acts. With 32 routine gaps a restart of 1,200 chains took 7.6 s in place of 1.5, which is why there are eight. A write that really was in flight can be reported as set aside, and so can a harmless copy that is older than the forgotten gaps and the members' feeds. A node with no room for that keeps its copy, and does not rejoin that chain. Marks take 26 bytes for each chain in each second with writes, and at most one more sync after a burst. An idle node writes none.
