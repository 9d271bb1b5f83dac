# A move's returning target was erased with no alarm

Scripts: `wharf_returning_target_erased_in_silence`. **Fixed.**

- **Found by** a tester of the fixes to restores. `07516e4a` has it if the archive ends before the move.
- **How it showed.** Two chains finished a move while the managers were down, and the target acknowledged a write. Both then showed as lost, though the target's disks were only unmounted.
  The source was restored with `--partial`. When the target's disks returned, status said that all was well, and no file had the write.
- **Cause.** The managers do not wait for a lost target to call a move off (S7), and that leaves no gap in the target's history. So its rows passed for a move's leftovers (S8), or for the copy of a chain that has gone (C9).
- **Fix.** The copy itself has the fact: its tenure says Acquired, and the managers' very next epoch leaves it without those slots (`Tenure.Forfeits`).
  A chain that has gone sets such a copy aside before it drops it. In a chain that goes on, the head sets the state aside before it logs the outcome, and so before any row can be dropped. Status reports the files.
- **Not chosen.** A gap for the target would halt the slots' owner whenever any copy returned, even one that had only begun to copy, and a merge's target would lose its own slots to it.
  Waiting for the lost target would keep the slots closed for good if its disks never return. Setting aside before a replica offers its log (C3) would race with the map that calls the move off.
- **Test.** `TestATargetThatReturnsAfterItsMoveWasCalledOffSetsItsWritesAside` in `test`, for a split and a merge. The script holds as it is, and with `--early`.
  With `--merge` it held until `b1b9a476`, which refuses its restore of the source, so it now gives no verdict. The test, whose backup is from before the move, still covers a merge.
- **Cost.** One file of the chain's whole state. With no room for it, a merge's target serves its own slots but takes no further move. Reads and writes are untouched.
- **With a damaged log,** a split's target was still dropped in silence: no replica runs on such a log, and its mender judged by gaps alone (D4). The tenure may be in the very entry that is lost,
  so the mender goes by the map, and sets aside every unmendable copy of a gone chain that never got slots. The test has that case too, and it failed before. The price is a needless file if that target had only begun to copy.
- **Left.** The slots are not halted: they go on from the restored rows, and the operator settles the file.
