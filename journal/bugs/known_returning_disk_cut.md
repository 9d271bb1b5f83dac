# A returning disk's acknowledged writes were cut or overwritten, and status had no problem

Scripts: `known_returning_disk_cut`, `known_learner_ahead_erased`. **Fixed.**

- **Found by** the project's own documents, and then shown by independent testing.
- **How it showed.** A chain started again from old disks. A learner then returned with 100 later writes, or a member with one. Those were destroyed, and all was said to be well.
- **Cause.** A gap was recorded only if a disk was lost or empty, and only four were kept. An entry in a gap that was not known to have committed was taken to have been in flight.
- **Fix.** Every restart leaves a gap, and a gap is forgotten by evidence and not by count (C5). The learner thus halts the chain. An entry that may or may not have committed is written to `aside/` before it is cut, and status reports that until the file is removed (C7). Such an entry does not halt the chain, so the older value is still served. The disks look exactly the same when a head logged a write, the power went before anyone else had it, and that head came back late; that takes no old disk, and must not need an operator.
- **Test.** `TestC5EveryRestartLeavesAGap` and `TestC5AGapStaysWhileADiskMayHaveSomethingInIt` in `internal/plan`, the fourth story of `internal/chain/testdata/copies`, and `TestEntriesThatAreSetAsideStayUntilAnOperatorRemovesThem` in `internal/store`. Two mutants in the simulator.
- **Cost.** Maps carry two gaps or more for each chain that has restarted, and a node syncs them before it acts. A write that really was in flight can be reported as set aside.
